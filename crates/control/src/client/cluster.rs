//! An admin's calls about the whole cluster: its health, back-ups and recovery.

use std::time::{Duration, Instant};

use stonework_map::{PublicKey, VolumeId};

use super::{Error, ManagerClient, all_pages, reply};
use crate::message::{self, AdminRequest, BadMessage, Reply, Request};
use crate::{Health, Overview, Recovered, Refusal, RefusalKind, Status, Waiting};

/// Back-ups and recovery.
impl ManagerClient {
    /// For the manager's own key: every row of its database, as of one moment.
    pub fn rows(&mut self) -> Result<Vec<message::Row>, Error> {
        let mut from = 0;
        all_pages(|_| {
            reply!(self.call(&Request::Rows { from }, Duration::ZERO), Rows)
                .inspect(|page| from += page.len() as u32)
        })
    }

    /// For the manager's own key: has the manager obey this admin, and no other, until most servers
    /// have reported. That lasts until the manager stops.
    pub fn vouch_for(&mut self, admin: PublicKey) -> Result<(), Error> {
        self.call(&Request::Vouch(admin), Duration::ZERO).map(drop)
    }

    /// For admins: ends a recovery. While servers have yet to show their records, that takes
    /// `force`.
    pub fn resume(&mut self, force: bool) -> Result<Recovered, Error> {
        reply!(self.admin(AdminRequest::Resume { force }), Recovered)
    }

    /// For admins: succeeds if the name means this volume.
    pub fn confirm_name(&mut self, name: &str, id: VolumeId) -> Result<(), Error> {
        let name = name.into();
        self.admin(AdminRequest::ConfirmName { name, id }).map(drop)
    }

    /// For admins: names a volume, a node or a server that a recovery found without a name.
    pub fn rename(&mut self, old: &str, new: &str, domain: Option<&str>) -> Result<(), Error> {
        self.give_name(AdminRequest::Rename {
            old: old.into(),
            new: new.into(),
            domain: domain.map(Into::into),
        })
        .map(drop)
    }
}

/// For admins: the cluster.
impl ManagerClient {
    /// Succeeds if the manager's state has the last change that this client has made. That of a
    /// manager on an old copy does not. A change to a node, a server, a tenant or a token is
    /// [`Unconfirmed`](RefusalKind::Unconfirmed) until the servers know of each right that has ended.
    pub fn check_last_change(&mut self) -> Result<(), Error> {
        self.admin(AdminRequest::CheckChange(self.last_change))
            .map(drop)
    }

    /// The cluster, by the latest reports.
    pub fn status(&mut self) -> Result<Status, Error> {
        self.status_since(0)
    }

    /// The status, every server, and the gateways' work.
    pub fn overview(&mut self) -> Result<Overview, Error> {
        reply!(self.admin(AdminRequest::Overview), Overview).map(|overview| *overview)
    }

    /// Starts a sync check, in which every server compares all that it holds with its peers.
    /// Returns the check's number.
    pub fn start_sync_check(&mut self) -> Result<u64, Error> {
        reply!(self.admin(AdminRequest::StartSyncCheck), Number)
    }

    /// The cluster, where a member counts as in sync only if it has passed that check or a later
    /// one.
    pub fn status_since(&mut self, check: u64) -> Result<Status, Error> {
        reply!(
            self.admin(AdminRequest::Status { sync_check: check }),
            Status
        )
        .map(|status| *status)
    }

    /// Starts a sync check, and waits until all members have passed it, through any restart of the
    /// manager. Each status on the way goes to `progress`. Returns the last status, which is not
    /// `ok` if the time ran out.
    pub fn wait_ok(
        &mut self,
        timeout: Duration,
        mut progress: impl FnMut(&Status),
    ) -> Result<Status, Error> {
        let started = Instant::now();
        let (mut check, mut waiting) = (None, None);
        loop {
            let status = check
                .map_or_else(|| self.start_sync_check(), Ok)
                .and_then(|number| {
                    check = Some(number);
                    self.status_since(number)
                });
            match status {
                _ if started.elapsed() >= timeout => return status,
                Ok(status) if status.health != Health::Ok => {
                    waiting = None;
                    progress(&status)
                }
                Err(
                    error @ (Error::Unreachable { .. }
                    | Error::Refused(Refusal {
                        kind: RefusalKind::NotLeader,
                        ..
                    })),
                ) => {
                    waiting.get_or_insert_with(|| Waiting::because(error));
                }
                _ => return status,
            }
            std::thread::sleep(
                (started.elapsed() / 8)
                    .clamp(Duration::from_millis(20), Duration::from_millis(250)),
            );
        }
    }

    /// Has every server read and check all that it holds now. Returns the number that
    /// [`Status::scrub`] will show.
    pub fn start_scrub(&mut self) -> Result<u64, Error> {
        reply!(self.admin(AdminRequest::StartScrub), Number)
    }

    /// Has the cluster leave the formats before this one, for good. That is
    /// [`Unconfirmed`](RefusalKind::Unconfirmed) until every server has it on its disk.
    pub fn switch_format(&mut self, format: u8, force: bool) -> Result<(), Error> {
        self.admin(AdminRequest::SwitchFormat { format, force })
            .map(drop)
    }

    /// Sets the throttle on each server's rebuilding; `None` for no limit.
    pub fn set_rebuild_rate(&mut self, bytes_per_second: Option<u64>) -> Result<(), Error> {
        self.admin(AdminRequest::SetRebuildRate { bytes_per_second })
            .map(drop)
    }
}
