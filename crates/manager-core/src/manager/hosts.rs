//! Hands the requests of gateways and library clients to the parts, and responds once those have acted.

use std::time::Duration;

use stonework_control::message::{NodeRequest, PETITION_WAIT, Reply, Request, Response};
use stonework_control::{AttachmentId, Refusal, RefusalKind, Serving, SignedAttachment};
use stonework_map::{GoodSignatures, Petition, PublicKey, VolumeId};

use super::{Awaited, Held, Manager};
use crate::audit::act_as;
use crate::claims::{self};
use crate::key_release::KeysAwait;
use crate::long_polls::Link;
use crate::records::{Sender, Ticket};
use crate::registry::log_members;
use crate::requests::attachments;

const MAX_WATCH_WAIT: Duration = Duration::from_secs(60);

/// How long a petition is held whose record cannot be stored for now. Each takes one of its host's few
/// threads for calls, for which the host's other volumes would wait.
const STALLED_PETITION_WAIT: Duration = Duration::from_millis(50);

/// How often the manager looks whether a held opening may have its keys.
const KEYS_WAIT: Duration = Duration::from_millis(50);

impl Manager {
    pub(super) fn hold_for_record(
        &mut self,
        volume: VolumeId,
        ticket: Ticket,
        link: Link,
        awaited: Awaited,
    ) {
        let held = if self.vote_checks.takes(&self.registry, volume, &ticket) {
            let present = self.registry.credentials(volume);
            Held::Votes(self.vote_checks.begin(present, ticket), volume, awaited)
        } else {
            self.records.submit(volume, ticket);
            Held::Record(volume, awaited)
        };
        let wait = match held {
            Held::Record(_, Awaited::Petition { .. } | Awaited::Find { .. })
                if self.lacks_servers(volume) =>
            {
                STALLED_PETITION_WAIT
            }
            _ => PETITION_WAIT,
        };
        self.polls.hold(link, self.liveness.now() + wait, held);
    }

    /// Whether the volume's next record has to wait for members of its log that are down.
    fn lacks_servers(&self, volume: VolumeId) -> bool {
        let record = self.registry.volume(volume);
        let up = log_members(record)
            .filter(|&it| self.liveness.is_probably_up(it))
            .count();
        2 * up < record.log.members.len()
            || up < record.code.log().quorum()
                && self.records.has_stalled(volume, self.liveness.now())
    }

    /// A commit that the manager has left waiting must not count against its holder. But a liar could make its
    /// own commits late, by a queue of petitions that each get a record. So this holds only if there was none.
    pub(super) fn note_lateness(&mut self, volume: VolumeId, awaited: Awaited) {
        let record = self.registry.volume(volume);
        if let Awaited::Petition { key, commit_at, .. } = awaited
            && commit_at == Some(record.revision)
            && record.is_used_by(&key)
        {
            self.upkeep.excuse_holder(volume);
        }
    }

    pub(super) fn respond_after_record(
        &mut self,
        link: Link,
        volume: VolumeId,
        awaited: Awaited,
    ) -> Response {
        let is_late = self.records.withdraw(volume, Sender::Link(link));
        if is_late {
            self.note_lateness(volume, awaited);
        }
        match awaited {
            Awaited::Change(snapshot) => Ok(Reply::Volume(self.views().subject(volume, snapshot))),
            Awaited::Petition {
                key,
                attachment,
                is_refresh,
                ..
            } => {
                self.check_attached(attachment, volume, &key)?;
                if is_late && !is_refresh || self.registry.volumes[&volume].needs_relearning {
                    let message = "the volume's next record waits for its servers, or for space";
                    return Err(Refusal::new(RefusalKind::Unavailable, message)
                        .hint("see `stonework status`"));
                }
                Ok(Reply::Credentials(
                    self.registry.credentials_of(attachment).signed().into(),
                ))
            }
            Awaited::Find { key, attachment } => {
                self.check_attached(attachment, volume, &key)?;
                // The revocation may have come to light while the request was held.
                self.registry.check_registered(&key)?;
                self.registry.check_relearned(volume)?;
                if let Some(awaited) = self.keys_await(volume) {
                    return Err(awaited.into());
                }
                let credentials = self.registry.credentials_of(attachment);
                Ok(Reply::Attachment(Box::new(SignedAttachment {
                    attachment: attachments::describe(&self.registry, attachment),
                    credentials: self.registry.with_keys(credentials).signed(),
                })))
            }
        }
    }

    fn keys_await(&self, volume: VolumeId) -> Option<KeysAwait> {
        KeysAwait::of(volume, &self.registry, &self.liveness, &self.recovery)
    }

    /// Answers a host that is about to open a volume. Just after a start, the keys wait for servers that are
    /// usually on their way.
    fn find(
        &mut self,
        link: Link,
        key: PublicKey,
        attachment: AttachmentId,
        volume: VolumeId,
    ) -> Result<Option<Reply>, Refusal> {
        self.check_attached(attachment, volume, &key)?;
        let (awaited, keys_await) = (Awaited::Find { key, attachment }, self.keys_await(volume));
        if keys_await.is_some() && self.liveness.is_in_grace_period() {
            self.records.wake(volume);
            let again = Request::Node(NodeRequest::FindById { attachment, volume });
            let until = self.liveness.now() + KEYS_WAIT;
            self.polls.hold(link, until, Held::Early(key, again));
            return Ok(None);
        }

        // A ticket has the log checked. An opening that followed the present generation would come to nothing.
        if keys_await == Some(KeysAwait::Log) || self.registry.volumes[&volume].needs_fence {
            self.hold_for_record(
                volume,
                Ticket::to_wait(Sender::Link(link), key),
                link,
                awaited,
            );
            return Ok(None);
        }
        self.respond_after_record(link, volume, awaited).map(Some)
    }

    fn check_attached(
        &self,
        id: AttachmentId,
        volume: VolumeId,
        key: &PublicKey,
    ) -> Result<(), Refusal> {
        if self.registry.is_attached(id, volume, key) {
            return Ok(());
        }
        // A recovery that has begun meanwhile may yet find the attachment.
        self.registry.check_current()?;
        if claims::is_awaited(&self.registry, id, volume) {
            let message =
                "the manager's state is from a back-up or a copy, and lacks this attachment";
            return Err(Refusal::new(RefusalKind::Unavailable, message));
        }
        let message = format!(
            "the volume was detached from {}",
            self.registry.name_of(key)
        );
        Err(Refusal::new(RefusalKind::NotAttached, message))
    }

    pub(super) fn handle_node_request(
        &mut self,
        link: Link,
        key: PublicKey,
        node: String,
        request: NodeRequest,
    ) -> Result<Option<Reply>, Refusal> {
        let (now, sender) = (self.liveness.now(), Sender::Link(link));
        let (volume, petition, awaited) = match request {
            NodeRequest::Find { volume } => {
                let (attachment, volume) = attachments::find(&self.registry, &node, &volume)?;
                return self.find(link, key, attachment, volume);
            }
            NodeRequest::FindById { attachment, volume } => {
                return self.find(link, key, attachment, volume);
            }
            NodeRequest::Petition {
                attachment,
                volume,
                petition,
            } => {
                self.check_attached(attachment, volume, &key)?;
                let is_snapshots = self.registry.attachments[&attachment].snapshot.is_some();
                if self.registry.holder(volume) == Some(&node) && !is_snapshots {
                    self.upkeep.note_word_from_holder(volume);
                }
                let record = self.registry.volume(volume);
                let is_readers_close = petition == Petition::Retire(record.log.id)
                    && !self.registry.attachments[&attachment].access.may_write();
                if let Petition::Share | Petition::Retire(_) | Petition::Barrier = petition
                    && !is_snapshots
                    && (!is_readers_close || self.records.allow_readers_close(record, now))
                {
                    attachments::note_petition(&mut self.registry, attachment, &petition);
                    self.upkeep.review_now(volume);
                }
                // A snapshot's reader has no say in the volume.
                // The sender of a `Retire` must hear at once that a manager runs, or it reads past its doubts.
                let is_refresh = matches!(
                    petition,
                    Petition::Refresh | Petition::Retire(_) | Petition::Barrier
                ) || is_snapshots;
                let is_commit = matches!(petition, Petition::Commit(_)) && !is_refresh;
                let commit_at = is_commit.then_some(self.registry.volume(volume).revision);
                let petition = (!is_refresh).then_some((attachment, petition));
                (
                    volume,
                    petition,
                    Awaited::Petition {
                        key,
                        attachment,
                        is_refresh,
                        commit_at,
                    },
                )
            }
            NodeRequest::TakeOver { attachment, volume } => {
                self.check_attached(attachment, volume, &key)?;
                if self.registry.attachments[&attachment].is_standby
                    && !(self.watchers).is_fresh_takeover(&node, attachment, link, now)
                {
                    let message = "a standby must confirm that it still wants to take over";
                    return Err(Refusal::new(RefusalKind::Unavailable, message));
                }
                let _acting = act_as(node);
                attachments::take_over(&mut self.registry, attachment)?;
                let is_refresh = false;
                (
                    volume,
                    None,
                    Awaited::Petition {
                        key,
                        attachment,
                        is_refresh,
                        commit_at: None,
                    },
                )
            }
            NodeRequest::Watch {
                seen,
                serving,
                max_volumes,
                wait_ms,
            } => {
                self.watchers.note_max_volumes(&node, max_volumes);
                return self
                    .handle_watch(link, node, seen, serving, wait_ms)
                    .map(|()| None);
            }
            NodeRequest::Claim(mut claims) => {
                claims.retain(|it| self.claims.submit(&mut self.registry, key, it));
                return Ok(Some(Reply::Kept(claims.iter().map(|it| it.id).collect())));
            }
            NodeRequest::Traffic(mut traffic) => {
                let attached = self.registry.attachments_of(&node)?;
                traffic.volumes.retain(|id, _| attached.contains(id));
                let interval =
                    self.loads
                        .handle_traffic(node, traffic, self.registry.nodes.len(), now);
                return Ok(Some(Reply::Number(interval.as_millis() as u64)));
            }
            NodeRequest::Accuse(accusations) => {
                if self.liveness.note_complaints(key, &accusations) {
                    let own = self.registry.attachments_of(&node)?.iter();
                    (self.upkeep).attend_to(own.map(|it| self.registry.attachments[it].volume));
                }
                self.suspects
                    .handle_accusations(&self.registry, &self.liveness, key, &accusations);
                return Ok(Some(Reply::Done));
            }
        };

        let ticket = match petition {
            Some((attachment, petition)) => Ticket {
                sender,
                key,
                attachment: Some(attachment),
                petition,
                votes: GoodSignatures::default(),
            },
            // An opening that followed the present generation would come to nothing.
            None if self.registry.volumes[&volume].needs_fence => Ticket::to_wait(sender, key),
            None => return self.respond_after_record(link, volume, awaited).map(Some),
        };
        self.hold_for_record(volume, ticket, link, awaited);
        Ok(None)
    }

    /// Holds the watch if the node has `seen` its attachments as they are.
    fn handle_watch(
        &mut self,
        link: Link,
        node: String,
        seen: u64,
        serving: Vec<Serving>,
        wait_ms: u32,
    ) -> Result<(), Refusal> {
        let is_unchanged = self.listed.get(&node) == Some(&seen)
            || attachments::list(&self.registry, &node)?.digest == seen;
        let wait = if is_unchanged {
            Duration::from_millis(wait_ms.into()).min(MAX_WATCH_WAIT)
        } else {
            Duration::ZERO
        };
        let until = self.liveness.now() + wait;

        if self.may_be_full(&node) {
            self.release_early_requests();
        }
        self.watchers.handle_watch(
            &node,
            link,
            (self.liveness.now(), until),
            serving,
            self.registry.attachments_of(&node)?,
        );
        self.polls.hold(link, until, Held::Watch(node));
        Ok(())
    }

    pub(super) fn respond_to_watch(&mut self, node: &str) -> Response {
        let list = attachments::list(&self.registry, node)?;
        self.listed.insert(node.into(), list.digest);
        Ok(Reply::Attachments(list))
    }
}
