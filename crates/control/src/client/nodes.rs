//! The calls that servers, gateways and library clients make.

use std::collections::HashMap;
use std::time::Duration;

use stonework_map::{Accusation, Credentials, Petition, VolumeId};

use super::{Error, ManagerClient, reply};
use crate::message::{self, BadMessage, MAX_ACCUSATIONS, NodeRequest, Reply, Request};
use crate::{
    Attachment, AttachmentId, Attachments, FoundAttachment, HeartbeatReport, ManagerCommands,
    RefusalKind, Serving, Traffic,
};

/// So many claims fit into the request of a node that the manager does not know.
const CLAIMS_PER_REQUEST: usize = 128;

/// For servers.
impl ManagerClient {
    /// Reports, and waits about a second at most for commands. Call it again at once, on the same
    /// client: a server counts as down when its connection closes, or when it has been silent for a
    /// few seconds.
    pub fn heartbeat(&mut self, mut report: HeartbeatReport) -> Result<ManagerCommands, Error> {
        report.accusations.truncate(MAX_ACCUSATIONS);
        let mut reply = Reply::Done;
        for page in report.into_pages(HeartbeatReport::PAGE_BYTES) {
            reply = self.call(&Request::Heartbeat(page.into()), Duration::from_secs(1))?;
        }
        reply!(Ok::<_, Error>(reply), ManagerCommands)
    }
}

/// For gateways and library clients.
impl ManagerClient {
    /// Says which volumes this node serves, and returns its attachments as soon as their digest
    /// differs from `seen`, which is 0 in the first call. Otherwise it returns after `wait`, or
    /// after a minute if that is sooner.
    ///
    /// A restored manager may lack an attachment that the last call has returned. That is then claimed,
    /// and stays on the list until the manager says that it has ended.
    pub fn watch(
        &mut self,
        seen: u64,
        serving: &[Serving],
        wait: Duration,
    ) -> Result<Attachments, Error> {
        let wait_ms = wait.as_millis().try_into().unwrap_or(u32::MAX);
        let (last, managers_digest) = &self.watched;
        let request = Request::Node(NodeRequest::Watch {
            seen: if seen == last.digest {
                *managers_digest
            } else {
                seen
            },
            serving: serving.to_vec(),
            max_volumes: self.max_volumes,
            wait_ms,
        });
        let reply = self.call(&request, Duration::from_millis(wait_ms.into()));
        if reply
            .as_ref()
            .is_err_and(|it| it.refusal() == Some(RefusalKind::Forgotten))
        {
            self.claim(&self.watched.0.list.clone())?;
        }
        let mut listed = reply!(reply, Attachments)?;

        let known: HashMap<_, _> = self.watched.0.list.iter().map(|it| (it.id, it)).collect();
        for attachment in &mut listed.list {
            if let Some(earlier) = known.get(&attachment.id) {
                attachment.keep_newer_proof(earlier);
            }
        }

        let is_standby: HashMap<_, _> = listed
            .list
            .iter()
            .map(|it| (it.id, it.is_standby))
            .collect();
        let is_lost = |it: &&Attachment| {
            is_standby
                .get(&it.id)
                .is_none_or(|&now| now && !it.is_standby)
        };
        let lost = Vec::from_iter(self.watched.0.list.iter().filter(is_lost).cloned());
        let kept = self.claim(&lost)?;

        let managers_digest = listed.digest;
        for attachment in lost.into_iter().filter(|it| kept.contains(&it.id)) {
            listed.digest ^= attachment.id.0 << 1;
            listed.list.retain(|it| it.id != attachment.id);
            listed.list.push(attachment);
        }
        listed.list.sort_by_key(|it| it.id);
        self.watched = (listed.clone(), managers_digest);
        Ok(listed)
    }

    /// Has the first [watch](Self::watch) claim these attachments of an earlier process, if need be.
    pub fn inherit(&mut self, attachments: Vec<Attachment>) {
        self.watched.0.list = attachments;
    }

    /// Has the next [watch](Self::watch) claim this attachment too, if the manager lacks it.
    pub fn remember(&mut self, attachment: Attachment) {
        let known = &mut self.watched.0.list;
        if known.iter().all(|it| it.id != attachment.id) {
            known.push(attachment);
        }
    }

    /// Shows the manager attachments that it may have forgotten. Returns those that are valid, or that it
    /// cannot judge yet.
    pub fn claim(&mut self, attachments: &[Attachment]) -> Result<Vec<AttachmentId>, Error> {
        let mut kept = Vec::new();
        for claims in attachments.chunks(CLAIMS_PER_REQUEST) {
            kept.extend(reply!(self.node(NodeRequest::Claim(claims.into())), Kept)?);
        }
        Ok(kept)
    }

    /// This node's attachment of the volume with this name. It changes nothing: to open the volume
    /// is a petition.
    pub fn find(&mut self, volume: &str) -> Result<FoundAttachment, Error> {
        let volume = volume.into();
        self.find_with_keys(NodeRequest::Find { volume })
    }

    /// The same as [`Self::find`], for an attachment of this node's list.
    pub fn find_by_id(&mut self, listed: &Attachment) -> Result<FoundAttachment, Error> {
        let (attachment, volume) = (listed.id, listed.volume);
        self.find_with_keys(NodeRequest::FindById { attachment, volume })
    }

    fn find_with_keys(&mut self, request: NodeRequest) -> Result<FoundAttachment, Error> {
        let reply = self.call(&Request::Node(request), message::PETITION_WAIT);
        let found = reply!(reply, Attachment)?;
        let credentials = found.credentials.verify(&self.manager.key)?;
        credentials.keyring()?;
        Ok(FoundAttachment {
            attachment: found.attachment,
            credentials,
        })
    }

    /// Sends a petition, and returns the newest credentials once the manager has acted on it. That
    /// takes milliseconds. While too few members of the volume's log answer, the call fails after
    /// [`PETITION_WAIT`](message::PETITION_WAIT). See [`Error::declined`].
    pub fn petition(
        &mut self,
        attachment: AttachmentId,
        volume: VolumeId,
        petition: Petition,
    ) -> Result<Credentials, Error> {
        let request = Request::Node(NodeRequest::Petition {
            attachment,
            volume,
            petition,
        });
        let signed = reply!(self.call(&request, message::PETITION_WAIT), Credentials)?;
        Ok(signed.verify(&self.manager.key)?)
    }

    /// Makes a standby the volume's only writer. The credentials have the old one fenced. Repeating it
    /// changes nothing.
    ///
    /// A request can be on its way for longer than it is wanted. So the manager refuses the first, and acts only on
    /// one that follows its refusal at once. `is_wanted` is asked between the two.
    pub fn take_over(
        &mut self,
        attachment: AttachmentId,
        volume: VolumeId,
        is_wanted: impl FnOnce() -> bool,
    ) -> Result<Credentials, Error> {
        let request = Request::Node(NodeRequest::TakeOver { attachment, volume });
        let mut outcome = self.call(&request, message::PETITION_WAIT);
        let is_deferred = |it: &Error| it.refusal() == Some(RefusalKind::Unavailable);
        if outcome.as_ref().is_err_and(is_deferred) && is_wanted() {
            outcome = self.call(&request, message::PETITION_WAIT);
        }
        let signed = reply!(outcome, Credentials)?;
        Ok(signed.verify(&self.manager.key)?)
    }

    /// Tells the manager of this gateway's work. Returns how soon it would like to hear again.
    pub fn report_traffic(&mut self, traffic: Traffic) -> Result<Duration, Error> {
        reply!(self.node(NodeRequest::Traffic(Box::new(traffic))), Number)
            .map(Duration::from_millis)
    }

    /// Tells the manager what this node saw others do wrong.
    pub fn accuse(&mut self, accusations: &[Accusation]) -> Result<(), Error> {
        self.node(NodeRequest::Accuse(
            accusations.iter().take(MAX_ACCUSATIONS).copied().collect(),
        ))
        .map(drop)
    }
}
