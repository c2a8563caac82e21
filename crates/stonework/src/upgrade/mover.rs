//! Moves one volume, such that a kill at any point leaves nothing that could be taken for a finished
//! copy.
//!
//! A copy is made under a temporary name, and gets the volume's name in one step, after it has been
//! read back and compared with a second reading of the old volume. The old cluster is only read, so
//! nothing keeps a writer away from it. Instead, every run checks that the old volume is still what the
//! copy was compared with.

use anyhow::{Context, Result, bail, ensure};
use serde::Serialize;
use stonework_control::{ManagerClient, RefusalKind, Role, VolumeView};

use super::program::{OldVolume, Program};
use super::workspace::{Snapshot, Stage, Workspace};
use super::{digest, tell};
use crate::image::unfinished_name;
use crate::volume::{SETTINGS_SECONDS, await_confirmation, await_settings};

/// The old manager also raises a generation by itself, to close the last writer's or to collect garbage.
/// A reading that meets this proves nothing, and is repeated.
const MAX_READINGS: usize = 5;

#[derive(Clone, Copy, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Outcome {
    Copied,
    AlreadyCopied,
    Failed,
}

impl Outcome {
    pub fn describe(self) -> &'static str {
        match self {
            Self::Copied => "copied and verified",
            Self::AlreadyCopied => "copied earlier, and unchanged in the old cluster since",
            Self::Failed => "FAILED",
        }
    }
}

pub struct Mover {
    old: Program,
    new: Program,
    manager: ManagerClient,
    workspace: Workspace,
}

impl Mover {
    pub fn new(old: Program, new: Program, manager: ManagerClient, workspace: Workspace) -> Self {
        Self {
            old,
            new,
            manager,
            workspace,
        }
    }

    /// Goes on from wherever an earlier run has stopped.
    pub fn upgrade(&mut self, name: &str) -> Result<Outcome> {
        let stage = self.workspace.stage(name);
        if let Some(existing) = self.find(name)? {
            ensure!(
                matches!(stage, Some(Stage::Verified { copy, .. }) if copy == existing.id),
                "the new cluster has a volume named {name} that this upgrade did not make\n\
                 hint: if an earlier run made it, use that run's --work-dir; otherwise name only the other volumes, or delete this one from the new cluster"
            );
            self.check_is_current(name)?;
            // The earlier run may have ended before the servers had the name.
            await_confirmation(SETTINGS_SECONDS, || self.manager.check_name(&existing))?;
            return Ok(Outcome::AlreadyCopied);
        }
        ensure!(
            !name.starts_with("recovered-"),
            "{name} has yet to be given a name after a recovery\n\
             hint: run the old release's `stonework manager rename` first"
        );

        let verified = match stage {
            Some(Stage::Importing(temporary_name)) => {
                self.discard(&temporary_name)?;
                None
            }
            Some(Stage::Imported(temporary_name)) => self
                .verify(name, &temporary_name)?
                .then_some(temporary_name),
            Some(Stage::Verified { temporary_name, .. }) => {
                self.find(&temporary_name)?.map(|copy| copy.name)
            }
            None => None,
        };
        let temporary_name = match verified {
            Some(temporary_name) => temporary_name,
            None => self.copy(name)?,
        };

        let original = self.check_is_current(name)?;
        self.manager
            .limit_volume(&temporary_name, original.limits)?;
        let copy = self.manager.rename_volume(&temporary_name, name)?;
        await_settings(&mut self.manager, &copy)?;
        Ok(Outcome::Copied)
    }

    /// Fails unless the old volume still holds what its copy was verified against.
    pub fn check_is_current(&mut self, name: &str) -> Result<OldVolume> {
        let Some(Stage::Verified {
            temporary_name,
            copy,
            original,
        }) = self.workspace.stage(name)
        else {
            unreachable!("only a verified copy is checked");
        };
        let volume = (self.show_unwritten(name)).context("its copy may be stale")?;
        if volume.version == original.version {
            return Ok(volume);
        }

        let present = self.read_original(name)?;
        if present.digest != original.digest {
            let copy_name = self
                .find(&temporary_name)?
                .map_or(name.into(), |it| it.name);
            bail!(
                "its copy is stale: {name} has changed in the old cluster since it was copied\n\
                 hint: to copy it again, run `stonework volume delete {copy_name}` in the new cluster, which loses all that was written there; \
                 to keep the copy, name only the other volumes"
            );
        }
        let stage = Stage::Verified {
            temporary_name,
            copy,
            original: present,
        };
        self.workspace.set_stage(name, stage)?;
        Ok(volume)
    }

    /// Makes a verified copy, and returns its temporary name.
    fn copy(&mut self, name: &str) -> Result<String> {
        let version = self.show_unwritten(name)?.version;
        let temporary_name = unfinished_name(name);

        (self.workspace).set_stage(name, Stage::Importing(temporary_name.clone()))?;
        self.workspace.with_image(|image| {
            tell(&format!("{name}: reading it from the old cluster"));
            self.old.export_as_reader(name, image)?;
            tell(&format!("{name}: writing it to the new cluster"));
            self.new.import(&temporary_name, version, image)
        })?;
        (self.workspace).set_stage(name, Stage::Imported(temporary_name.clone()))?;

        ensure!(
            self.verify(name, &temporary_name)?,
            "the copy differed from {name}, and was deleted\n\
             hint: see that nothing attaches {name} in the old cluster, check the disk of --work-dir, and run the command again"
        );
        Ok(temporary_name)
    }

    /// Returns whether the copy exists and equals the old volume. One that differs is deleted.
    fn verify(&mut self, name: &str, temporary_name: &str) -> Result<bool> {
        let Some(copy) = self.reclaim(temporary_name)? else {
            return Ok(false);
        };
        tell(&format!("{name}: reading the copy back"));
        let copy_digest = self.workspace.with_image(|image| {
            self.new.export(temporary_name, image)?;
            Ok(digest::of_image(image)?)
        })?;

        let original = self.read_original(name)?;
        let is_equal = original.digest == copy_digest
            && original.version.code == copy.code
            && original.version.block_bytes == copy.block_bytes;
        if is_equal {
            let stage = Stage::Verified {
                temporary_name: temporary_name.into(),
                copy: copy.id,
                original,
            };
            self.workspace.set_stage(name, stage)?;
        } else {
            self.discard(temporary_name)?;
        }
        Ok(is_equal)
    }

    /// Reads the whole old volume, at a time when nobody writes it.
    fn read_original(&self, name: &str) -> Result<Snapshot> {
        for _ in 0..MAX_READINGS {
            let version = self.show_unwritten(name)?.version;
            tell(&format!("{name}: comparing it with the old cluster"));
            let digest = self.workspace.with_image(|image| {
                self.old.export_as_reader(name, image)?;
                Ok(digest::of_image(image)?)
            })?;
            if self.show_unwritten(name)?.version == version {
                return Ok(Snapshot { version, digest });
            }
        }
        bail!(
            "{name} keeps changing hands in the old cluster\n\
             hint: stop whatever attaches it there, and run the command again"
        )
    }

    fn show_unwritten(&self, name: &str) -> Result<OldVolume> {
        let volume = self.old.show(name)?;
        if let Some(writer) = volume.writer() {
            bail!(
                "{name} is attached for writing to {writer} in the old cluster\n\
                 hint: stop its guest, and run the old release's `stonework volume detach {name}`; UPGRADING.md tells how a running guest moves"
            );
        }
        Ok(volume)
    }

    fn discard(&mut self, temporary_name: &str) -> Result<()> {
        if self.reclaim(temporary_name)?.is_some() {
            self.manager.purge_volume(temporary_name, false)?;
        }
        Ok(())
    }

    /// Finds an unfinished copy, and takes it from any import or export that was killed.
    fn reclaim(&mut self, temporary_name: &str) -> Result<Option<VolumeView>> {
        let copy = self.find(temporary_name)?;
        for attachment in copy.iter().flat_map(|copy| &copy.attachments) {
            let node = &attachment.node;
            let nodes = self.manager.list_nodes()?;
            ensure!(
                !(nodes.iter()).any(|it| it.name == *node && it.role != Role::Ephemeral),
                "the unfinished copy {temporary_name} is attached to {node}\n\
                 hint: run `stonework volume detach {temporary_name}`; what was written to it will be lost"
            );
            self.manager.detach(temporary_name, None)?;
        }
        Ok(copy)
    }

    fn find(&mut self, name: &str) -> Result<Option<VolumeView>> {
        match self.manager.show_volume(name) {
            Err(error) if error.refusal() == Some(RefusalKind::NotFound) => Ok(None),
            found => Ok(Some(found?)),
        }
    }
}
