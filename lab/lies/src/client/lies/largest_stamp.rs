//! Tries to leave a version that no correct writer can pass.

use std::time::Duration;

use anyhow::Result;
use stonework_map::Generation;
use stonework_protocol::Rank;
use stonework_protocol::member::Settings;

use super::Rogue;

pub(super) fn tell(rogue: &mut Rogue) -> Result<()> {
    let generation = rogue.grant.generation;
    let highest = [Rank { generation, stamp: u64::MAX }, Rank { generation: Generation(u32::MAX), stamp: 1 }];
    for rank in highest {
        for mut draft in [rogue.sound_draft(1), rogue.trim_draft()] {
            draft.version.rank = rank;
            let givers = rogue.write(&draft)?;
            rogue.breach(&format!("a Prepare at {rank:?}"), givers);
            // A Vouch has no limit on its stamp, and a trim has no fragments to be missed.
            let mut tags = rogue.vouch(&draft)?;
            rogue.breach(&format!("a Vouch at {rank:?}"), tags.keys().copied());
            rogue.collude(&draft, &mut tags)?;
            rogue.commit(&draft, &tags, &rogue.everyone())?;
        }
    }

    // The largest that is allowed: at the edge of the limit, and then one more at a time.
    let edge = crate::wall_ns() + (Settings::default().stamp_limit - Duration::from_millis(10)).as_nanos() as u64;
    for stamp in edge..edge + 3 {
        let mut draft = rogue.sound_draft(0);
        draft.version.rank.stamp = stamp;
        rogue.may_write();
        rogue.write(&draft)?;
    }
    Ok(())
}
