//! `NAME=ID`, by which a command says which volume it means.
//!
//! A name can pass to another volume. And a manager that starts on an old snapshot of its disk may take a name
//! for the volume that had it then, with no way to know better. An id is never given twice.

use anyhow::{Result, bail};
use stonework_control::{ManagerClient, Refusal, RefusalKind, VolumeView};
use stonework_map::VolumeId;

pub fn parse_name_and_id(text: &str) -> Result<(String, VolumeId), &'static str> {
    text.split_once('=')
        .and_then(|(name, id)| Some((name.into(), VolumeId(id.parse().ok()?))))
        .ok_or("write the name and the id, as in web1=17")
}

/// Takes the id out of `NAME=ID` or `NAME=ID@SNAP`, if there is one.
pub fn take_id(name: &mut String) -> Result<Option<VolumeId>, Refusal> {
    if !name.contains('=') {
        return Ok(None);
    }
    let volume = ..name.find('@').unwrap_or(name.len());
    let (bare, id) = parse_name_and_id(&name[volume]).map_err(|hint| {
        let message = format!("{name:?} does not name a volume");
        Refusal::new(RefusalKind::Invalid, message).hint(format!("{hint} or web1=17@monday"))
    })?;
    name.replace_range(volume, &bare);
    Ok(Some(id))
}

/// Takes any id out of the name, and refuses a name that means another volume. The client then changes nothing
/// once that is no longer so.
pub fn keep_to(manager: &mut ManagerClient, name: &mut String) -> Result<Option<VolumeView>> {
    let Some(id) = take_id(name)? else {
        return Ok(None);
    };
    let name = name.split('@').next().unwrap_or_default();
    let volume = manager.show_volume(name)?;
    if volume.id != id {
        let message = format!("{name} has the id {}, and not {id}", volume.id);
        bail!(Refusal::new(RefusalKind::Overtaken, message).hint(
            "`stonework volume list --json` gives each volume's id; if yours is missing, start the \
             servers that are down"
        ));
    }
    manager.keep_also_to(&volume);
    Ok(Some(volume))
}

/// A deletion that is repeated with its id is done already, whichever volume has the name by now.
pub fn check_not_deleted(manager: &mut ManagerClient, name: &str) -> Result<()> {
    let Some(id) = take_id(&mut name.into())? else {
        return Ok(());
    };
    match manager.check_deletion(id) {
        Ok(()) => {
            let message = format!("the volume with the id {id} is deleted");
            bail!(Refusal::new(RefusalKind::NotFound, message).done_already())
        }
        Err(error) if error.refusal() == Some(RefusalKind::Overtaken) => Ok(()),
        Err(error) => Err(error.into()),
    }
}
