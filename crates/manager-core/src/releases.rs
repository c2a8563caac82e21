//! Which release each node runs, and when the cluster may switch to a new format.
//!
//! **Problem.** A node that has no format in common with the manager cannot report, and would seem dead. Its
//! data would then be moved, and its admin told to give it up. And a node that meets data in a format which it
//! does not know would take that for damage.
//!
//! **Rule.** Every frame names its sender's formats. A node with none in common is *mismatched*: it is named
//! as such, and is waited for as long as it keeps calling. A switch begins only if every node has named the
//! new format, and [takes effect](crate::registry::FormatState) once every server has it on its disk.
//!
//! A liar can claim a mismatch and so keep its place, as it could by false reports. It can hold up a switch
//! until it is removed. It cannot bring one about, since a switch bears the manager's signature.
//!
//! Nothing here is stored, since the nodes tell the next manager again.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::{Duration, Instant};

use stonework_control::{Greeting, Refusal, RefusalKind, ReleaseStatus, Role, Speaker};
use stonework_map::PublicKey;

use crate::audit::audit;
use crate::long_polls::Link;
use crate::names;
use crate::registry::{FormatState, Intent, Principal, Registry};

/// A mismatched node that has not called for this long has stopped. It calls far more often.
const MAX_SILENCE: Duration = Duration::from_secs(10);

/// What a node has last said.
struct Heard {
    speaker: Speaker,
    switched_to: u8,
    at: Instant,
}

pub(crate) struct Releases {
    own: Greeting,
    /// It has only keys that are registered.
    heard: HashMap<PublicKey, Heard>,
    /// The links whose callers lack the manager's newest format. Several processes may have one key.
    behind: HashMap<Link, PublicKey>,
}

/// The cluster has been switched to this format, which the manager does not know. It must stop.
#[derive(Debug, PartialEq, Eq)]
pub struct LaterFormat(pub u8);

impl Releases {
    pub(crate) fn new(registry: &Registry) -> Self {
        Self {
            own: Greeting::new(registry.sign_switch()),
            heard: HashMap::new(),
            behind: HashMap::new(),
        }
    }

    pub(crate) fn greeting(&self) -> &Greeting {
        &self.own
    }

    /// Takes a switch that the manager's state lacks, because it is from a back-up or an old copy.
    pub(crate) fn relearn(
        &mut self,
        registry: &mut Registry,
        greeting: &Greeting,
    ) -> Result<(), LaterFormat> {
        let shown = greeting.switch.clone();
        let shown = shown.filter(|it| it.claim().format > self.own.switched_to());
        let Some(switch) = shown.and_then(|it| it.verify(&registry.meta.manager).ok()) else {
            return Ok(());
        };
        if switch.format > self.own.known.newest {
            return Err(LaterFormat(switch.format));
        }
        self.require(registry, switch.format);
        Ok(())
    }

    /// Returns the format in which to talk to the sender, if there is one.
    pub(crate) fn handle_frame(
        &mut self,
        registry: &mut Registry,
        (link, key): (Link, PublicKey),
        (speaker, switched_to): (Speaker, u8),
        now: Instant,
    ) -> Option<u8> {
        let format = self.format_for(speaker);
        let Some(principal) = registry.principal(&key) else {
            return format;
        };
        let is_server = matches!(principal, Principal::Server(_));
        if format.is_none() && !self.is_mismatched(&key, now) {
            let (node, own) = (registry.name_of(&key), self.own.speaker());
            tracing::warn!(
                node,
                "the releases do not match: {node} runs {speaker}, and the manager {own}"
            );
        }
        if speaker.formats.newest < self.own.known.newest {
            self.behind.insert(link, key);
        }
        let at = now;
        self.heard.insert(
            key,
            Heard {
                speaker,
                switched_to,
                at,
            },
        );

        // An admin may have skipped a switch, or a whole release. This manager cannot write what it has left.
        if is_server && format.is_some() {
            self.require(registry, self.own.known.oldest);
        }
        format
    }

    pub(crate) fn handle_link_down(&mut self, link: Link) {
        self.behind.remove(&link);
    }

    fn format_for(&self, speaker: Speaker) -> Option<u8> {
        self.own.speaker().formats.agree(speaker.formats)
    }

    fn require(&mut self, registry: &mut Registry, format: u8) {
        if registry.require_format(format) {
            self.own.switch = registry.sign_switch();
            audit!(WARN, format, "began a switch of the cluster's format");
        }
    }

    /// Forgets the nodes that are gone, and confirms a switch that every server has on its disk.
    pub(crate) fn review(&mut self, registry: &mut Registry) {
        self.heard.retain(|key, _| registry.is_registered(key));
        // An old copy of the state may lack servers.
        if let FormatState::SwitchingTo(format) = registry.format_state()
            && registry.is_current()
            && self.unswitched(registry, format).next().is_none()
        {
            registry.confirm_format();
            tracing::info!("the cluster now stores its data in format {format}");
        }
    }

    fn unswitched<'a>(
        &'a self,
        registry: &'a Registry,
        format: u8,
    ) -> impl Iterator<Item = &'a str> {
        let lacks = move |key| self.heard.get(key).is_none_or(|it| it.switched_to < format);
        servers_in_use(registry).filter_map(move |(name, key)| lacks(key).then_some(name))
    }

    /// An admin's request to switch. It is refused as unconfirmed until the switch has taken effect.
    pub(crate) fn switch(
        &mut self,
        registry: &mut Registry,
        format: u8,
        force: bool,
    ) -> Result<(), Refusal> {
        if format > self.own.known.newest {
            let message = format!(
                "the manager runs {}, and knows no format {format}",
                self.own.speaker()
            );
            return Err(
                Refusal::new(RefusalKind::Invalid, message).hint("upgrade the managers first")
            );
        }
        if format > registry.format_state().required() {
            self.check_all_know(registry, format, force)?;
            self.require(registry, format);
        }
        self.review(registry);
        if registry.format_state() != FormatState::SwitchingTo(format) {
            return Ok(());
        }
        let message = format!(
            "the switch to format {format} has begun, and waits for {}",
            names::list(self.unswitched(registry, format))
        );
        Err(Refusal::new(RefusalKind::Unconfirmed, message)
            .hint("it ends by itself once they report"))
    }

    fn check_all_know(&self, registry: &Registry, format: u8, force: bool) -> Result<(), Refusal> {
        let is_behind = |key: &PublicKey| {
            self.heard
                .get(key)
                .is_some_and(|it| it.speaker.formats.newest < format)
        };
        let hosts = || {
            hosts(registry)
                .filter(|(name, _)| registry.attachments_of(name).is_ok_and(|it| !it.is_empty()))
        };
        let connected = Vec::from_iter(self.behind.values());
        let needed = || servers_in_use(registry).chain(hosts());
        let old = needed().filter(|(_, key)| is_behind(key) && !force || connected.contains(key));
        // The switch would shut out a host that runs, though it has no attachment yet.
        let idle = self::hosts(registry).filter(|(_, key)| !force && connected.contains(key));
        let old = names::list(BTreeSet::from_iter(old.chain(idle).map(|(name, _)| name)));
        if !old.is_empty() {
            let message = format!("the release of {old} does not know format {format}");
            return Err(Refusal::new(RefusalKind::InUse, message).hint(
                "upgrade them first; `stonework server list` and `node list` show the releases",
            ));
        }

        let silent = needed().filter(|(_, key)| !force && !self.heard.contains_key(key));
        let silent = names::list(silent.map(|(name, _)| name));
        if !silent.is_empty() {
            let message = format!("this manager has not heard which release runs on {silent}");
            return Err(Refusal::new(RefusalKind::InUse, message).hint(
                "start them; or use --force, after which they can return only with the new release",
            ));
        }
        Ok(())
    }

    pub(crate) fn release_of(&self, key: &PublicKey) -> Option<String> {
        self.heard.get(key)?.speaker.release_name()
    }

    pub(crate) fn is_mismatched(&self, key: &PublicKey, now: Instant) -> bool {
        self.mismatch(key, now).is_some()
    }

    fn mismatch(&self, key: &PublicKey, now: Instant) -> Option<Speaker> {
        let heard = self.heard.get(key).filter(|it| now < it.at + MAX_SILENCE)?;
        self.format_for(heard.speaker)
            .is_none()
            .then_some(heard.speaker)
    }

    /// A reason for each release that some nodes run, and that has no format in common with the manager's.
    pub(crate) fn reasons(&self, registry: &Registry, now: Instant) -> Vec<String> {
        let mut by_release = BTreeMap::<_, Vec<_>>::new();
        for (name, key) in all_nodes(registry) {
            if let Some(speaker) = self.mismatch(key, now) {
                by_release
                    .entry(speaker.to_string())
                    .or_default()
                    .push(name);
            }
        }
        let explain = |(release, names): (String, Vec<&str>)| {
            format!(
                "the releases do not match: {release} runs on {}, and {} on the manager; install the \
                 manager's release there, and remove nothing",
                names::list(names),
                self.own.speaker()
            )
        };
        by_release.into_iter().map(explain).collect()
    }

    /// What is left to do of an upgrade.
    pub(crate) fn note(&self, registry: &Registry) -> Option<String> {
        let newest = self.own.known.newest;
        match registry.format_state() {
            FormatState::SwitchingTo(format) => Some(format!(
                "the switch to format {format} waits for {}",
                names::list(self.unswitched(registry, format))
            )),
            FormatState::Confirmed(format) if format < newest => {
                self.check_all_know(registry, newest, false).ok().map(|()| {
                    format!("every node knows format {newest}; end the upgrade with `stonework cluster switch-format`")
                })
            }
            FormatState::Confirmed(_) => None,
        }
    }

    pub(crate) fn status(&self, registry: &Registry, now: Instant) -> ReleaseStatus {
        let manager = self.own.release.to_string();
        let count = |is_it: &dyn Fn(&PublicKey) -> bool| {
            all_nodes(registry).filter(|(_, key)| is_it(key)).count() as u32
        };
        ReleaseStatus {
            format: registry.format(),
            newest_format: self.own.known.newest,
            nodes_on_other_releases: count(&|key| {
                self.release_of(key).is_some_and(|it| it != manager)
            }),
            mismatched_nodes: count(&|key| self.is_mismatched(key, now)),
            manager,
        }
    }
}

/// The servers that a group or a log names, and that no admin has given up.
fn servers_in_use(registry: &Registry) -> impl Iterator<Item = (&str, &PublicKey)> {
    let servers = registry.servers.iter();
    let used = servers.filter(|&(&id, it)| it.intent != Intent::Abandon && registry.is_named(id));
    used.map(|(_, it)| (it.name.as_str(), &it.key))
}

fn hosts(registry: &Registry) -> impl Iterator<Item = (&str, &PublicKey)> {
    let hosts = registry
        .nodes
        .iter()
        .filter(|(_, it)| it.role != Role::Admin);
    hosts.map(|(name, it)| (name.as_str(), &it.key))
}

fn all_nodes(registry: &Registry) -> impl Iterator<Item = (&str, &PublicKey)> {
    let servers = registry
        .servers
        .values()
        .map(|it| (it.name.as_str(), &it.key));
    servers.chain(hosts(registry))
}

#[cfg(test)]
mod tests {
    use stonework_control::{FORMATS, Switch};
    use stonework_map::{NodeKey, Signed};

    use super::*;
    use crate::registry::State;

    #[test]
    fn only_the_managers_own_word_of_a_later_format_stops_it() {
        let key = NodeKey::from_seed([1; 32]);
        let mut registry = Registry::new(
            State::of_new_cluster(key.public()),
            key.clone(),
            Default::default(),
            &[],
        );
        let mut releases = Releases::new(&registry);
        let format = FORMATS.newest + 1;
        let signed_by = |key| Greeting::new(Some(Signed::new(Switch { format }, key)));

        let liar = NodeKey::from_seed([2; 32]);
        assert_eq!(releases.relearn(&mut registry, &signed_by(&liar)), Ok(()));
        assert_eq!(registry.format_state().required(), FORMATS.newest);
        let shown = signed_by(&key);
        assert_eq!(
            releases.relearn(&mut registry, &shown),
            Err(LaterFormat(format))
        );
        assert!(releases.switch(&mut registry, format, true).is_err());
    }
}
