//! An admin's calls about who belongs to the cluster: nodes, keys, tenants and tokens.

use std::time::Duration;

use stonework_map::PublicKey;

use super::{Error, ManagerClient, all_pages, reply};
use crate::message::{AdminRequest, BadMessage, Reply, Request};
use crate::{
    Allowance, ApiSecret, ApiTokenView, Invitation, Joined, NodeView, Purpose, Refusal,
    RefusalKind, Role, Scope, ServerView, TenancyRequest, TenantView, Token, TokenSecret,
};

/// For admins: nodes.
impl ManagerClient {
    /// Registers a server, which takes its share once it reports. Repeating it changes nothing.
    pub fn add_server(
        &mut self,
        name: &str,
        key: PublicKey,
        domain: &str,
    ) -> Result<ServerView, Error> {
        reply!(
            self.admin(AdminRequest::AddServer {
                name: name.into(),
                key,
                domain: domain.into()
            }),
            Server
        )
        .map(|view| *view)
    }

    /// Every server, in the order in which they were added.
    pub fn list_servers(&mut self) -> Result<Vec<ServerView>, Error> {
        reply!(self.admin(AdminRequest::ListServers), Servers)
    }

    /// Begins to move a server's groups to others; or, if `drain` is false, lets it take its share
    /// again.
    pub fn drain_server(&mut self, name: &str, drain: bool) -> Result<ServerView, Error> {
        reply!(
            self.admin(AdminRequest::DrainServer {
                name: name.into(),
                drain
            }),
            Server
        )
        .map(|view| *view)
    }

    /// Says which failure domain these servers are in. A group that then has two members in one domain
    /// replaces one of them.
    pub fn move_servers(&mut self, names: &[String], domain: &str) -> Result<(), Error> {
        let (names, domain) = (names.to_vec(), domain.into());
        self.admin(AdminRequest::MoveServers { names, domain })
            .map(drop)
    }

    /// Says how much disk each of these servers has been given. One that alone claims much less is then
    /// taken to be faulty, and does not limit its groups.
    pub fn state_size(&mut self, names: &[String], size_bytes: u64) -> Result<(), Error> {
        let names = names.to_vec();
        self.admin(AdminRequest::StateSize { names, size_bytes })
            .map(drop)
    }

    /// Says that the former disks of these servers will not be put back, so that their present ones may take writes.
    pub fn accept_disks(&mut self, names: &[String]) -> Result<(), Error> {
        let names = names.to_vec();
        self.admin(AdminRequest::AcceptDisks { names }).map(drop)
    }

    /// Keeps these servers from being replaced for so long, unless their groups are in danger. A time
    /// of 0 ends that.
    pub fn set_maintenance(&mut self, names: &[String], seconds: u64) -> Result<(), Error> {
        let names = names.to_vec();
        self.admin(AdminRequest::SetMaintenance { names, seconds })
            .map(drop)
    }

    /// Why these servers should not be stopped together now. If it is empty, their groups can do
    /// without them. A report counts only if it was made `within` that time.
    pub fn blockers_to_stopping(
        &mut self,
        servers: &[String],
        within: Duration,
    ) -> Result<Vec<String>, Error> {
        let within_ms = within.as_millis().try_into().unwrap_or(u32::MAX);
        reply!(
            self.admin(AdminRequest::CanStop {
                servers: servers.to_vec(),
                within_ms
            }),
            Blockers
        )
    }

    /// Forgets a server that holds nothing. With `force`, one that still does is given up for dead:
    /// it is replaced without a grace period, and forgotten once that is done. Without `force`, the
    /// refusal is [`OldRecords`](crate::RefusalKind::OldRecords) until every client has heard that the server has left.
    pub fn remove_server(&mut self, name: &str, force: bool) -> Result<(), Error> {
        self.admin(AdminRequest::RemoveServer {
            name: name.into(),
            force,
        })
        .map(drop)
    }

    /// Registers a gateway or a library client. Repeating it changes nothing.
    pub fn add_node(&mut self, name: &str, key: PublicKey, role: Role) -> Result<(), Error> {
        self.admin(AdminRequest::AddNode {
            name: name.into(),
            key,
            role,
        })
        .map(drop)
    }

    /// Every gateway and library client, by name.
    pub fn list_nodes(&mut self) -> Result<Vec<NodeView>, Error> {
        all_pages(|last: Option<&NodeView>| {
            reply!(
                self.admin(AdminRequest::ListNodes {
                    after: last.map(|view| view.name.clone())
                }),
                Nodes
            )
        })
    }

    /// Forgets a gateway or a library client. One with attachments takes `force`, which revokes
    /// them.
    pub fn remove_node(&mut self, name: &str, force: bool) -> Result<(), Error> {
        self.admin(AdminRequest::RemoveNode {
            name: name.into(),
            force,
            revoke: false,
        })
        .map(drop)
    }

    /// The same, and revokes the key in that change, unless it is an admin's. That is safe once
    /// [`Self::check_revocation`] succeeds.
    pub fn remove_and_revoke_node(&mut self, name: &str, force: bool) -> Result<(), Error> {
        self.admin(AdminRequest::RemoveNode {
            name: name.into(),
            force,
            revoke: true,
        })
        .map(drop)
    }
}

/// Tokens and keys.
impl ManagerClient {
    /// For admins: makes a token, in place of any that the name has. The manager is told only its
    /// hash.
    pub fn make_token(
        &mut self,
        name: &str,
        purpose: Purpose,
        lifetime: Duration,
    ) -> Result<Token, Error> {
        let secret = TokenSecret(rand::random());
        let is_for_new_key = purpose == Purpose::NewKey;
        let invitation = Invitation {
            name: name.into(),
            purpose,
            hash: secret.hash(),
            lifetime_seconds: lifetime.as_secs(),
        };
        let kind = reply!(self.admin(AdminRequest::Invite(invitation)), Invited)?;
        Ok(Token {
            name: name.into(),
            kind,
            is_for_new_key,
            manager: self.manager.clone(),
            secret,
        })
    }

    /// Registers this client's key by a token. Repeating it changes nothing, and no other key can
    /// use the token again.
    pub fn join(&mut self, token: &Token) -> Result<Joined, Error> {
        let request = Request::Join {
            name: token.name.clone(),
            secret: token.secret.clone(),
        };
        reply!(self.call(&request, Duration::ZERO), Joined)
    }

    /// For admins: ends every right of a node's key, for good, and withdraws the name's token.
    /// `who` is a name or a key. A server without which some group could not take writes needs
    /// `force`. The servers refuse the key once [`Self::check_revocation`] succeeds.
    pub fn revoke(&mut self, who: &str, force: bool) -> Result<(), Error> {
        self.admin(AdminRequest::Revoke {
            who: who.into(),
            force,
        })
        .map(drop)
    }

    /// For admins: succeeds if the key is refused for good. The refusal is
    /// [`Unconfirmed`](crate::RefusalKind::Unconfirmed) while too few servers know of that.
    pub fn check_revocation(&mut self, key: PublicKey) -> Result<(), Error> {
        self.admin(AdminRequest::CheckRevocation(key)).map(drop)
    }
}

/// For admins: tenants and API tokens.
impl ManagerClient {
    /// Creates a tenant, or replaces its allowance. Volumes that it has already stay as they are.
    /// `change` gets the present allowance, if there is one. The call is refused if another admin changes that meanwhile.
    pub fn change_tenant(
        &mut self,
        name: &str,
        change: impl FnOnce(Option<Allowance>) -> Result<Allowance, Refusal>,
    ) -> Result<(), Error> {
        let stamp = self.stamp()?;
        let old = match self.show_tenant(name) {
            Err(error) if error.refusal() == Some(RefusalKind::NotFound) => None,
            shown => Some(shown?.allowance),
        };
        let (name, allowance) = (name.into(), change(old)?);
        let request = TenancyRequest::SetTenant { name, allowance }.into();
        self.call(&Request::Once(stamp, request), Duration::ZERO)
            .map(drop)
    }

    /// One tenant.
    pub fn show_tenant(&mut self, name: &str) -> Result<TenantView, Error> {
        let request = TenancyRequest::ShowTenant { name: name.into() };
        let found = reply!(self.admin(request.into()), Tenants)?.pop();
        found.ok_or(BadMessage::Malformed.into())
    }

    /// Every tenant, by name.
    pub fn list_tenants(&mut self) -> Result<Vec<TenantView>, Error> {
        all_pages(|last: Option<&TenantView>| {
            let after = last.map(|view| view.name.clone());
            let request = TenancyRequest::ListTenants { after };
            reply!(self.admin(request.into()), Tenants)
        })
    }

    /// Removes a tenant that has no volumes, and revokes its tokens.
    pub fn remove_tenant(&mut self, name: &str) -> Result<(), Error> {
        let request = TenancyRequest::RemoveTenant { name: name.into() };
        self.admin(request.into()).map(drop)
    }

    /// Makes an API token, which ends with this client's key at the latest. The manager is told only
    /// its hash.
    pub fn make_api_token(
        &mut self,
        name: &str,
        scope: Scope,
        lifetime_seconds: Option<u64>,
    ) -> Result<ApiSecret, Error> {
        let secret = ApiSecret(rand::random());
        let request = TenancyRequest::CreateToken {
            name: name.into(),
            scope,
            hash: secret.hash(),
            lifetime_seconds,
        };
        self.admin(request.into()).map(|_| secret)
    }

    /// Every valid API token, by name.
    pub fn list_api_tokens(&mut self) -> Result<Vec<ApiTokenView>, Error> {
        all_pages(|last: Option<&ApiTokenView>| {
            let after = last.map(|view| view.name.clone());
            let request = TenancyRequest::ListTokens { after };
            reply!(self.admin(request.into()), ApiTokens)
        })
    }

    /// Ends an API token at once, and for good once [`Self::check_last_change`] succeeds.
    pub fn revoke_api_token(&mut self, name: &str) -> Result<(), Error> {
        let request = TenancyRequest::RevokeToken { name: name.into() };
        self.admin(request.into()).map(drop)
    }
}
