//! Which gateways and library clients are in touch, and which attachments each says that it serves.
//!
//! A node hears of its attachments by a long poll, its *watch*. A node is up while one of its
//! watches is held, and for a short time after the response, in which it should send the next. An
//! ephemeral client is removed once it has been missed for long enough, so that its attachments do
//! not outlive it.
//!
//! **Invariant.** A node is shown as serving only attachments of its own. Nothing here is stored.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use stonework_control::{AttachmentId, Serving, ShutOut};

use crate::liveness::MAX_SILENCE;
use crate::long_polls::Link;

/// Long enough for an ephemeral client to find the manager again after a break in the network.
const EPHEMERAL_GRACE: Duration = Duration::from_secs(15);
/// Opening a volume takes milliseconds, so one that is not served after this long is stuck.
const MAX_OPENING_TIME: Duration = Duration::from_secs(10);
/// A node whose watch is this late may have requests that have hung for as long.
const MAX_LATENESS: Duration = Duration::from_secs(10);
/// Long enough for a host of release 0.3.0, which repeats a refused takeover after half a second.
const MAX_TAKEOVER_AGE: Duration = Duration::from_secs(2);
const MAX_URI_BYTES: usize = 512;

/// See [`Serving`].
struct Progress {
    revision: u64,
    size_bytes: u64,
    reconnects_below_bytes: u64,
    shut_out: Option<ShutOut>,
}

#[derive(Default)]
struct Watcher {
    /// The links on which the node has watched, and by when each should be heard from again.
    links: BTreeMap<Link, Instant>,
    /// What the node last said that it serves, and at which URI.
    serving: BTreeMap<AttachmentId, Option<String>>,
    /// The attachments that it has said it serves, now or earlier, and by when it should say so again.
    ever_served: BTreeMap<AttachmentId, Instant>,
    /// How far it last said that it has come in each of those, if it has watched at all.
    progress: Option<BTreeMap<AttachmentId, Progress>>,
    /// Since when it has been saying of each of its other attachments that it does not serve it.
    unserved_since: BTreeMap<AttachmentId, Instant>,
    /// The link on which it said what it serves.
    serving_link: Link,
    /// When its next watch is due.
    expected_at: Option<Instant>,
    /// When it last lost a link on which it had watched.
    lost_link_at: Option<Instant>,
    /// How many of its attachments it last said that it can serve, if it has a limit.
    max_volumes: Option<u32>,
    /// For an ephemeral client, since when the manager has been listening for it in vain.
    missed_since: Option<Instant>,
    /// The takeovers that it has just asked for, each with its link and its time.
    takeovers: BTreeMap<(AttachmentId, Link), Instant>,
}

#[derive(Default)]
pub(crate) struct Watchers {
    by_node: BTreeMap<String, Watcher>,
    /// Since when the manager has been taking watches, if it is.
    listening_since: Option<Instant>,
}

impl Watchers {
    /// The node, which has these attachments, has sent a watch that will be held from `now` `until`.
    pub(crate) fn handle_watch(
        &mut self,
        node: &str,
        link: Link,
        (now, until): (Instant, Instant),
        serving: Vec<Serving>,
        attachments: &BTreeSet<AttachmentId>,
    ) {
        let is_printable =
            |uri: &String| uri.len() <= MAX_URI_BYTES && !uri.chars().any(char::is_control);
        let own = serving
            .into_iter()
            .filter(|serving| attachments.contains(&serving.attachment));

        let watcher = self.by_node.entry(node.into()).or_default();
        let progress = |it: Serving| Progress {
            revision: it.revision,
            size_bytes: it.size_bytes,
            reconnects_below_bytes: it.reconnects_below_bytes,
            shut_out: it.shut_out.filter(|it| match it {
                ShutOut::Guest(client) | ShutOut::All(client) => is_printable(client),
                ShutOut::Remote => true,
            }),
        };
        watcher.progress = Some(
            own.clone()
                .map(|it| (it.attachment, progress(it)))
                .collect(),
        );
        watcher.serving = own
            .map(|serving| (serving.attachment, serving.uri.filter(is_printable)))
            .collect();
        let unserved = attachments
            .iter()
            .filter(|id| !watcher.serving.contains_key(id));
        watcher.unserved_since = unserved
            .map(|id| (*id, *watcher.unserved_since.get(id).unwrap_or(&now)))
            .collect();
        (watcher.ever_served).extend(watcher.serving.keys().map(|&id| (id, until + MAX_SILENCE)));
        watcher.serving_link = link;
        watcher.expected_at = Some(until);
        watcher.links.insert(link, until + MAX_SILENCE);
    }

    pub(crate) fn note_max_volumes(&mut self, node: &str, max_volumes: Option<u32>) {
        self.by_node.entry(node.into()).or_default().max_volumes = max_volumes;
    }

    /// Notes a standby's request to take over, and says whether it is known to be fresh.
    ///
    /// A request may have waited in the network, or for a paused manager, while its guest has gone back to the old
    /// host. But a link has one request at a time, so the second on a link was sent after the answer to the first.
    pub(crate) fn is_fresh_takeover(
        &mut self,
        node: &str,
        attachment: AttachmentId,
        link: Link,
        now: Instant,
    ) -> bool {
        let takeovers = &mut self.by_node.entry(node.into()).or_default().takeovers;
        takeovers.retain(|_, asked_at| now < *asked_at + MAX_TAKEOVER_AGE);
        takeovers.insert((attachment, link), now).is_some()
    }

    /// How many attachments the node has told this process that it can serve, the oldest first.
    pub(crate) fn max_volumes(&self, node: &str) -> Option<usize> {
        Some(self.by_node.get(node)?.max_volumes? as usize)
    }

    /// Whether the node has said that it works by this revision or a later one, or not at all.
    pub(crate) fn has_heard(&self, node: &str, attachment: AttachmentId, revision: u64) -> bool {
        self.has_reached(node, attachment, |it| it.revision >= revision)
    }

    /// Whether the node has said that it tells new clients at least this size, or serves none.
    pub(crate) fn serves_size(&self, node: &str, attachment: AttachmentId, bytes: u64) -> bool {
        self.has_reached(node, attachment, |it| it.size_bytes >= bytes)
    }

    /// Whether the node has said that it serves no client that was told less than this size.
    pub(crate) fn reconnects_below(
        &self,
        node: &str,
        attachment: AttachmentId,
        bytes: u64,
    ) -> bool {
        self.has_reached(node, attachment, |it| it.reconnects_below_bytes >= bytes)
    }

    fn has_reached(
        &self,
        node: &str,
        attachment: AttachmentId,
        is_far: impl Fn(&Progress) -> bool,
    ) -> bool {
        let progress = self.by_node.get(node).and_then(|it| it.progress.as_ref());
        progress.is_some_and(|it| it.get(&attachment).is_none_or(is_far))
    }

    /// Whether the node has sent this process a watch, which names its limit.
    pub(crate) fn has_watched(&self, node: &str) -> bool {
        (self.by_node.get(node)).is_some_and(|it| it.expected_at.is_some())
    }

    pub(crate) fn handle_link_down(&mut self, node: &str, link: Link, now: Instant) {
        let Some(watcher) = self.by_node.get_mut(node) else {
            return;
        };
        if watcher.links.remove(&link).is_none() {
            return;
        }
        watcher.lost_link_at = Some(now);
        if watcher.serving_link == link {
            watcher.serving.clear();
        }
    }

    pub(crate) fn set_listening(&mut self, is_listening: bool, now: Instant) {
        self.listening_since = is_listening.then(|| self.listening_since.unwrap_or(now));
    }

    /// How late the node's next watch is, if it is very late. The node has then exited, or is paused
    /// or cut off, or its host has lost power.
    pub(crate) fn silence(&self, node: &str, now: Instant) -> Option<Duration> {
        let expected_at = self.by_node.get(node).and_then(|it| it.expected_at);
        let since = expected_at.max(Some(self.listening_since?))?;
        Some(now.saturating_duration_since(since)).filter(|&time| time >= MAX_LATENESS)
    }

    /// The attachments that a node which is up has long failed to serve, each with the node and
    /// the time.
    pub(crate) fn unserved(
        &self,
        now: Instant,
    ) -> impl Iterator<Item = (&str, AttachmentId, Duration)> {
        let all = self.by_node.iter().flat_map(move |(node, watcher)| {
            let unserved = watcher.unserved_since.iter();
            unserved.map(move |(&id, &since)| (node.as_str(), id, now - since))
        });
        all.filter(move |&(node, _, time)| time >= MAX_OPENING_TIME && self.is_up(node, now))
    }

    pub(crate) fn has_served(&self, node: &str, attachment: AttachmentId) -> bool {
        (self.by_node.get(node)).is_some_and(|it| it.ever_served.contains_key(&attachment))
    }

    /// Whether the process that has served the attachment says so no more. Another with its key may still be up.
    pub(crate) fn has_ceased_serving(
        &self,
        node: &str,
        attachment: AttachmentId,
        now: Instant,
    ) -> bool {
        let due = self
            .by_node
            .get(node)
            .and_then(|it| it.ever_served.get(&attachment));
        due.is_some_and(|&due| due <= now)
    }

    /// Whether the node has long been saying that it does not serve the attachment.
    pub(crate) fn has_long_left_out(
        &self,
        node: &str,
        attachment: AttachmentId,
        now: Instant,
    ) -> bool {
        let since = (self.by_node.get(node)).and_then(|it| it.unserved_since.get(&attachment));
        since.is_some_and(|&since| since + MAX_OPENING_TIME <= now)
    }

    pub(crate) fn is_up(&self, node: &str, now: Instant) -> bool {
        self.by_node
            .get(node)
            .is_some_and(|watcher| watcher.links.values().any(|&due| now < due))
    }

    /// Whether the node is up, or has yet to find this process, or to find it again, and is not very late in that.
    pub(crate) fn may_be_up(&self, node: &str, now: Instant) -> bool {
        let lost_link_at = self.by_node.get(node).and_then(|it| it.lost_link_at);
        let is_expected = |since| now < lost_link_at.unwrap_or(since).max(since) + MAX_LATENESS;
        self.is_up(node, now) || self.listening_since.is_none_or(is_expected)
    }

    /// The links on which the node may have a watch.
    pub(crate) fn links(&self, node: &str) -> impl Iterator<Item = Link> {
        self.by_node
            .get(node)
            .into_iter()
            .flat_map(|watcher| watcher.links.keys().copied())
    }

    /// `Some` if the node is up and serves the attachment, with the URI if the node gave one.
    pub(crate) fn serving(
        &self,
        node: &str,
        attachment: AttachmentId,
        now: Instant,
    ) -> Option<&Option<String>> {
        self.by_node
            .get(node)?
            .serving
            .get(&attachment)
            .filter(|_| self.is_up(node, now))
    }

    /// Whom the node refuses on an attachment that it serves.
    pub(crate) fn shut_out(&self, node: &str, id: AttachmentId, now: Instant) -> Option<&ShutOut> {
        self.serving(node, id, now)?;
        (self.by_node[node].progress.as_ref()?.get(&id)?.shut_out).as_ref()
    }

    /// Keeps count of an ephemeral client's absence, and returns whether the client should be
    /// removed.
    pub(crate) fn review_absence(&mut self, node: &str, is_listening: bool, now: Instant) -> bool {
        let is_missed = is_listening && !self.is_up(node, now);
        let watcher = self.by_node.entry(node.into()).or_default();
        watcher.missed_since = is_missed.then(|| watcher.missed_since.unwrap_or(now));
        watcher
            .missed_since
            .is_some_and(|since| now >= since + EPHEMERAL_GRACE)
    }

    pub(crate) fn forget_attachment(&mut self, node: &str, attachment: AttachmentId) {
        if let Some(watcher) = self.by_node.get_mut(node) {
            watcher.serving.remove(&attachment);
            watcher.ever_served.remove(&attachment);
            watcher.unserved_since.remove(&attachment);
        }
    }

    /// The node's watches were sent under a key or a name that is no longer the node's.
    pub(crate) fn forget_watches(&mut self, node: &str) {
        if let Some(watcher) = self.by_node.get_mut(node) {
            watcher.links.clear();
            watcher.serving.clear();
        }
    }

    pub(crate) fn rename_node(&mut self, old: &str, new: String) {
        self.forget_watches(old);
        let watcher = self.by_node.remove(old).unwrap_or_default();
        self.by_node.insert(new, watcher);
    }

    pub(crate) fn remove_node(&mut self, node: &str) {
        self.by_node.remove(node);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_serves_only_its_own_attachments_and_only_while_it_is_up() {
        let now = Instant::now();
        let [own, foreign] = [1, 2].map(AttachmentId);
        let serving = [own, foreign].map(|attachment| Serving {
            attachment,
            volume: stonework_map::VolumeId(1),
            revision: 1,
            size_bytes: 0,
            reconnects_below_bytes: 0,
            uri: Some("bad\nuri".into()),
            shut_out: Some(ShutOut::All("bad\nname".into())),
        });
        let mut watchers = Watchers::default();
        watchers.handle_watch("a", 7, (now, now), serving.into(), &[own].into());

        assert_eq!(watchers.serving("a", own, now), Some(&None));
        assert_eq!(watchers.shut_out("a", own, now), None);
        assert_eq!(watchers.serving("a", foreign, now), None);
        assert_eq!(watchers.serving("a", own, now + MAX_SILENCE), None);
    }

    #[test]
    fn a_node_between_two_links_may_be_up() {
        let start = Instant::now();
        let now = start + 2 * MAX_LATENESS;
        let mut watchers = Watchers::default();
        watchers.set_listening(true, start);
        watchers.handle_watch("a", 7, (now, now), Vec::new(), &[].into());
        watchers.handle_link_down("a", 7, now);

        assert!(watchers.may_be_up("a", now + MAX_LATENESS / 2));
        assert!(!watchers.may_be_up("a", now + MAX_LATENESS));
    }

    #[test]
    fn an_absence_counts_only_while_the_manager_listens() {
        let start = Instant::now();
        let mut watchers = Watchers::default();
        assert!(!watchers.review_absence("a", true, start));
        assert!(!watchers.review_absence("a", false, start + EPHEMERAL_GRACE));
        assert!(!watchers.review_absence("a", true, start + 2 * EPHEMERAL_GRACE));
        assert!(watchers.review_absence("a", true, start + 3 * EPHEMERAL_GRACE));
    }
}
