//! What a member keeps of a shared log, in its memory and through a restart.

use bytes::Bytes;
use stonework_log::SharedLog;
use stonework_map::*;
use stonework_storage::{Change, Key, Storage};
use stonework_wire::{
    Announcement, Ask, Body, EntryName, Finished, Named, Refusal, Reply, Sectors,
};

use crate::heap;
use crate::rig::*;

const SHARED_ROWS: u8 = 9;
const FLOOR_ROWS: u8 = 10;

/// The rig's session may write to the log.
pub fn rig_with_shared_log() -> (Rig, Verified<Grant>) {
    let mut rig = Rig::new();
    rig.publish(|volume| {
        (volume.user, volume.log.id, volume.log.quota_bytes) = (None, LogId(2), 1 << 20);
        volume.log.sharing = Some(Sharing {
            keys: (0..6).map(|server| key(server).public()).collect(),
            takes_new_blocks: true,
        });
    });
    let grant = sign(Grant {
        volume: VOLUME,
        epoch: rig.volume.grants.epoch,
        attachment: AttachmentId(1),
        key: key(HOLDER).public(),
        may_write: true,
        pin: None,
    });
    rig.session.update(Credentials {
        grant: Some(grant.clone()),
        ..Credentials::clone(&rig.session.credentials())
    });
    (rig, grant)
}

fn sectors(start: u64, end: u64) -> Sectors {
    Sectors {
        start,
        end,
        is_trim: false,
    }
}

fn write_first_block(rig: &mut Rig, grant: &Verified<Grant>) {
    let (log, grant) = (SharedLog::new(&rig.session), grant.clone());
    let write = rig.spawn(async move {
        let entry = log.announce(sectors(0, 8), &[1; BLOCK_BYTES]).await;
        entry.store((&key(HOLDER), grant.signed())).await;
    });
    rig.finish(write);
}

fn ask(rig: &mut Rig, grant: &Verified<Grant>, ask: Ask) -> Result<Reply, Refusal> {
    let log = rig.volume.log.id;
    let mut request = rig.request((Body::Shared { log, ask }, Bytes::new()));
    request.shown = rig.shown();
    (request.shown.iter_mut()).for_each(|it| it.grant = Some(grant.signed().clone()));
    rig.exchange(0, HOLDER, request).result
}

fn announcement(serial: u64, sectors: Sectors) -> Ask {
    let name = EntryName {
        number: 1 + serial,
        ..EntryName::default()
    };
    Ask::Announce(Announcement {
        writer: 0,
        serial,
        named: Named { name, sectors },
    })
}

/// Earlier releases kept a row for each floor. The new run is admitted as if the log were younger than it.
#[test]
fn a_log_from_the_disk_is_refused_to_its_clients_and_served_to_its_closer() {
    let (mut rig, grant) = rig_with_shared_log();
    write_first_block(&mut rig, &grant);
    let [entry] = rig.rows(0, SHARED_ROWS)[..] else {
        panic!("the member has one entry")
    };
    let floor = Key {
        table: FLOOR_ROWS,
        ..entry
    };
    rig.servers[0]
        .disk
        .apply(vec![Change::Put(floor, Vec::new(), Bytes::new())]);
    rig.settle();

    rig.restart(0);
    rig.admit(0, 1, 1);
    assert_eq!(rig.rows(0, FLOOR_ROWS), [floor]);
    let refusal = ask(&mut rig, &grant, announcement(0, sectors(0, 8)));
    assert_eq!(refusal, Err(Refusal::NeedsClose));

    rig.fence(HOLDER);
    let (log, number, digest) = (rig.volume.log.id, entry.number, entry.digest);
    let entry = EntryName { number, digest };
    assert_eq!(
        rig.ask(0, HOLDER, Body::List { log }),
        Ok(Reply::Entries(vec![entry]))
    );
    let fetched = rig.ask(0, HOLDER, Body::Fetch { log, entry });
    assert!(matches!(fetched, Ok(Reply::Replica(_))), "{fetched:?}");

    rig.publish(|volume| volume.log.id = LogId(volume.revision));
    assert!(
        [SHARED_ROWS, FLOOR_ROWS]
            .iter()
            .all(|&it| rig.rows(0, it).is_empty())
    );
}

#[test]
fn a_liar_that_calls_each_announcement_finished_takes_little_of_a_members_memory() {
    let (mut rig, grant) = rig_with_shared_log();
    let (before, mut refusals) = (heap::bytes_in_use(), 0);
    for serial in 0..5000 {
        let answer = ask(
            &mut rig,
            &grant,
            announcement(serial, sectors(16 * serial, 16 * serial + 1)),
        );
        refusals += usize::from(answer == Err(Refusal::OverQuota));
        let finished = Finished {
            below: serial + 1,
            ..Finished::default()
        };
        let tags = Vec::new();
        assert_eq!(
            ask(&mut rig, &grant, Ask::Collect { tags, finished }),
            Ok(Reply::Done)
        );
    }
    let bytes = heap::bytes_in_use() - before;
    assert!(
        refusals > 4000 && bytes < 1 << 20,
        "{refusals} refusals, {bytes} bytes"
    );
}
