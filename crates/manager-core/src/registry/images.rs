//! The registry's public images, and [their copies](crate::requests::image_copies).

use stonework_control::{Refusal, RefusalKind};
use stonework_map::{Ancestor, Pin, PinId, VolumeId};

use super::{Registry, VolumeEntry};

/// No admin can give a name with a plus, so only a draft has one that begins so.
const DRAFT_PREFIX: &str = "unfinished-image+";

/// The name of the volume in which an image is copied. It has the form of an import's, which no back-up takes.
pub(crate) fn draft_name(PinId(image): PinId) -> String {
    format!("{DRAFT_PREFIX}{:x}-{:08x}", image >> 32, image as u32)
}

/// Strangers will read whatever a draft holds.
pub(super) fn check_is_no_draft(name: &str) -> Result<(), Refusal> {
    if !name.starts_with(DRAFT_PREFIX) {
        return Ok(());
    }
    let message = format!("the manager is copying a public image into {name}");
    Err(Refusal::new(RefusalKind::InUse, message)
        .hint("it goes by itself when that is done, or after `stonework image unpublish`"))
}

impl Registry {
    /// A row outlasts the deletion of its snapshot until the record has that.
    pub(crate) fn is_public(&self, (volume, pin): (VolumeId, PinId)) -> bool {
        let is_kept = |it: &VolumeEntry| !it.is_deleted && !it.deleted_snapshots.contains(&pin);
        self.images.contains_key(&(volume, pin)) && is_kept(&self.volumes[&volume])
    }

    pub(crate) fn set_public(&mut self, snapshot: (VolumeId, PinId), is_public: bool) {
        match is_public {
            true => self.state.images.insert(snapshot, ()),
            false => _ = self.state.images.remove(&snapshot),
        }
    }

    /// The pin from which the image's clones inherit. Release 0.3.0 may have dropped it, and left the row.
    pub(crate) fn copy_of(&self, image: (VolumeId, PinId)) -> Option<(VolumeId, &Pin)> {
        let &(volume, id) = self.image_copies.get(&image)?;
        let record = &self.volumes.get(&volume)?.record;
        let pin = record
            .pins
            .iter()
            .find(|it| it.id == id && !record.is_deleted);
        Some((volume, pin?))
    }

    /// The volumes that have the copies of this one's images.
    pub(crate) fn copies_of(&self, volume: VolumeId) -> impl Iterator<Item = VolumeId> {
        let images = (self.image_copies).range((volume, PinId(0))..=(volume, PinId(u64::MAX)));
        images.filter_map(|(&image, _)| Some(self.copy_of(image)?.0))
    }

    pub(crate) fn uncopied_images(&self) -> impl Iterator<Item = (VolumeId, PinId)> {
        let images = self.images.keys().copied();
        images.filter(|&it| self.is_public(it) && self.copy_of(it).is_none())
    }

    pub(crate) fn drafts(&self) -> Vec<VolumeId> {
        let from_first = self.volume_names.range(DRAFT_PREFIX.to_owned()..);
        let drafts = from_first.take_while(|(name, _)| name.starts_with(DRAFT_PREFIX));
        Vec::from_iter(drafts.map(|(_, &id)| id))
    }

    pub(crate) fn note_copy(&mut self, image: (VolumeId, PinId), copy: (VolumeId, PinId)) {
        self.state.image_copies.insert(image, copy);
    }

    /// A proposal may drop such a pin from now on, so an image that is published again gets a new copy.
    pub(crate) fn forget_needless_copies(&mut self) {
        let images = self.image_copies.keys().copied();
        for image in Vec::from_iter(images.filter(|&it| !self.is_public(it))) {
            let (copy, _) = (self.state.image_copies.remove(&image)).expect("it was found");
            if self.volumes.contains_key(&copy) {
                self.want_record(copy);
            }
        }
    }

    /// Whether the pin is kept for the clones that an image may yet get.
    pub(crate) fn is_copy(&self, volume: VolumeId, pin: PinId) -> bool {
        let image = (self.volumes.get(&volume)).and_then(|it| it.record.ancestry.ancestors.last());
        image.is_some_and(|it| self.image_copies.get(&(it.volume, it.pin)) == Some(&(volume, pin)))
    }

    /// The snapshot that a clone was made of, which is not its ancestor if that is an image's copy.
    pub(crate) fn source_of(&self, ancestor: &Ancestor) -> (VolumeId, PinId) {
        let copy =
            (self.volumes.get(&ancestor.volume)).filter(|it| it.name.starts_with(DRAFT_PREFIX));
        let image = copy.and_then(|it| it.record.ancestry.ancestors.last());
        let source = image.unwrap_or(ancestor);
        (source.volume, source.pin)
    }
}
