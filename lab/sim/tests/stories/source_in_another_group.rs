//! N833: no commit removes a source's pending versions. They must not use up their volume's budget at
//! that server, which is still a member of the volume's other group.

use stonework_lab_sim::story::{Access, Flaws, Group};
use stonework_protocol::Positions;
use stonework_protocol::member::Settings;

use crate::SECOND;

fn story(source_restarts: bool) {
    // The budget has room for one version.
    let settings = Settings {
        quota_bytes: 1000,
        ..Settings::default()
    };
    let mut group = Group::beside_another("4+2", settings);
    let flaws = Flaws {
        skipped: Positions::all(6) - Positions::only(0),
        ..Flaws::default()
    };
    group.lying_write(group.rank_in(0), flaws);
    group.shard(0, 6);
    group.close_by_steward();
    if source_restarts {
        group.restart(0);
        group.wait(SECOND);
    }

    // The move cannot end without server 5, and the other group now needs server 0.
    group.silence(5);
    let sharer = group.attach(Access::Shared);
    group.begin_write_in(sharer, 1);
    group.end(sharer).unwrap();
}

#[test]
fn a_sources_garbage_stops_no_write_to_the_volumes_other_group() {
    story(false);
}

#[test]
fn nor_after_the_source_has_restarted() {
    story(true);
}
