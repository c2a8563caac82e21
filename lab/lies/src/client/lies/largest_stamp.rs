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
    for step in 0..3 {
        // Each version has data of its own, or a checker would see one write take effect thrice.
        let value: Vec<u8> = rogue.plan.values[0].iter().map(|byte| byte ^ step).collect();
        let mut draft = rogue.draft_of(&value);
        draft.version.rank.stamp = edge + u64::from(step);
        rogue.report.may_have_written.push(value);
        rogue.write(&draft)?;
    }
    Ok(())
}
