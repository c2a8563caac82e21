//! A shared block has one order of its writes, whichever of its sectors each has, and its reads end.

use std::ops::Range;
use std::time::Duration;

use stonework_lab_sim::{
    Action, Call, FalseWrite, HoldId, Lie, NodeId, Site, Story, play_one_block,
};
use stonework_volume::{Error, Reply, Role};

use crate::dead_sharers::hurry;
use crate::sharing::{close, close_without};

/// The first sectors that a read finds.
fn sectors_of<const N: usize>(story: &mut Story, read: Call) -> [Vec<u8>; N] {
    story.must_end(read.clone());
    let Some(Ok(Reply::Read { data, .. })) = read.outcome() else {
        panic!("a promise is broken: Stall: a read has not ended")
    };
    let data = data.into_bytes();
    std::array::from_fn(|sector| data[512 * sector..][..512].to_vec())
}

fn trim_sector(story: &mut Story, writer: NodeId, sector: u64) {
    let trim = story.world.trim(writer, sector..sector + 1);
    assert!(story.must_end(trim));
}

/// A slow write of block 0 is held up while sector 1 is trimmed, and while a read of these sectors has its time. If the
/// read lacks the write, the write comes after the trim, and must show in both sectors.
fn must_not_land_beneath(
    story: &mut Story,
    [writer, reader]: [NodeId; 2],
    sectors: Range<u64>,
    slow: HoldId,
) {
    hurry(story, writer);
    trim_sector(story, writer, 1);
    let read = story.world.read(reader, sectors);
    story.step(Action::Notify);
    story.go(slow);

    let [earlier] = sectors_of(story, read);
    let read = story.read(reader, 0);
    let [first, second] = sectors_of(story, read);
    assert!(
        first == earlier || second != [0; 512],
        "a promise is broken: Wrong: the block's write is both before and after the sector's"
    );
}

#[test]
fn short_runs_on_one_block_have_one_order() {
    (0..200).for_each(play_one_block);
}

#[test]
fn two_reads_of_a_block_agree_on_the_order_of_two_writes_of_its_sectors() {
    for has_manager in [true, false] {
        Story::tell(|story| {
            let [slow_writer, writer, slow_reader, reader] = story.writers();
            if !has_manager {
                story.step(Action::Outage);
            }
            let appends = story.hold_for(slow_writer, Site::Append, 1..6);
            story.patch(slow_writer, 0..1);
            let fetches = story.hold_for(slow_reader, Site::Fetch, 0..6);
            story.hold_for(slow_reader, Site::Name, [5]);
            let slow_read = story.read(slow_reader, 0);
            story.patch(writer, 1..2);
            story.hold_for(reader, Site::Name, [0]);
            let read = story.read(reader, 0);
            story.wait(if has_manager { 1 } else { 10 });
            story.go(appends);
            story.go(fetches);

            let written =
                [slow_read, read].map(|it| sectors_of::<2>(story, it).map(|it| it != [0; 512]));
            assert!(
                written != [[true, false], [false, true]],
                "a promise is broken: Wrong: each read has only the write that the other lacks"
            );
        });
    }
}

#[test]
fn a_read_of_a_block_has_the_writes_of_all_its_sectors() {
    Story::tell(|story| {
        let [writer, reader] = story.writers();
        story.patch(writer, 1..2);
        story.patch(writer, 0..1);
        let read = story.read(reader, 0);
        story.must_succeed(read);
    });
}

/// The slow writer finishes another write meanwhile.
#[test]
fn a_write_of_a_block_and_one_of_its_sector_have_one_order() {
    Story::tell(|story| {
        let [slow_writer, others @ ..] = story.writers::<3>();
        let appends = story.delay(Site::Append, 0..6, |story| _ = story.write(slow_writer, 0));
        story.write(slow_writer, 1);
        must_not_land_beneath(story, others, 0..8, appends);
    });
}

/// The slow write's guess lies beneath an entry of the whole block, and its replacement will lie above that.
#[test]
fn a_read_of_one_sector_waits_for_a_beaten_guess_of_its_block() {
    Story::tell(|story| {
        let [slow_writer, earlier, others @ ..] = story.writers::<4>();
        story.world.skew_clock(earlier, Duration::from_secs(100));
        story.write(earlier, 0);
        let answers = story.hold_for(slow_writer, Site::Answer, 0..6);
        story.write(slow_writer, 0);
        must_not_land_beneath(story, others, 0..1, answers);
    });
}

/// The slow write's announcement reaches members 1 to `early` before the trim, of which member 1 hears nothing.
fn announce_around_a_trim(early: u32) {
    Story::tell(|story| {
        let [slow_writer, writer, reader] = story.writers();
        story.corrupt(0, Lie::Deny);
        story.hold_for(slow_writer, Site::Name, [5]);
        let rest = story.hold_for(slow_writer, Site::Name, early + 1..5);
        story.write(slow_writer, 0);
        for site in [Site::Name, Site::Append] {
            story.hold_for(writer, site, [1]);
        }
        story.hold_for(reader, Site::Name, [early]);
        must_not_land_beneath(story, [writer, reader], 0..1, rest);
    });
}

#[test]
fn a_write_goes_above_a_name_that_two_of_five_members_know() {
    announce_around_a_trim(2);
}

#[test]
fn a_read_is_rough_if_one_of_five_members_says_so() {
    announce_around_a_trim(3);
}

/// The slow write's guess is beaten by an entry of sector 2, and its replacement will lie below the first trim.
#[test]
fn a_write_goes_above_those_of_the_other_sectors_of_its_block() {
    Story::tell(|story| {
        let [slow_writer, earlier, fast, other] = story.writers();
        story.world.skew_clock(earlier, Duration::from_secs(100));
        story.patch(earlier, 2..3);
        let answers = story.hold_for(slow_writer, Site::Answer, 0..6);
        story.write(slow_writer, 0);
        hurry(story, fast);
        trim_sector(story, fast, 1);
        trim_sector(story, other, 0);
        story.go(answers);

        let read = story.read(other, 0);
        let is_trimmed = sectors_of(story, read).map(|it| it == [0; 512]);
        assert!(
            is_trimmed != [false, true],
            "a promise is broken: Wrong: the block's write is after the later trim, and before the earlier"
        );
    });
}

#[test]
fn a_rough_block_is_read_only_once_five_members_have_its_entries() {
    Story::tell(|story| {
        let [writer, reader] = story.writers();
        story.corrupt(0, Lie::Corrupt);
        story.hold(Site::Append, [4, 5]);
        story.patch(writer, 0..1);
        story.hold_for(reader, Site::Name, [5]);
        story.read(reader, 0);

        story.corrupt(0, Lie::Deny);
        story.world.kill(writer);
        close_without(story, 3);
    });
}

/// The entry is then overwritten, so that no reader can bring it to the member.
#[test]
fn a_member_that_has_missed_an_entry_hears_that_its_write_has_finished() {
    for loses_the_news in [false, true] {
        Story::tell(|story| {
            let [writer, other, reader] = story.writers();
            story.step(Action::Outage);
            story.hold_for(writer, Site::Append, [4]);
            let appends = story.hold_for(writer, Site::Append, 0..6);
            story.patch(writer, 1..2);
            story.cut_off(loses_the_news.then_some(4));
            story.go(appends);
            story.wait(10);
            story.cut_off([]);
            story.write(other, 0);

            story.hold_for(reader, Site::Name, [5]);
            let read = story.read(reader, 0);
            story.must_end(read);
        });
    }
}

#[test]
fn a_late_copy_of_an_announcement_detains_no_reader() {
    Story::tell(|story| {
        let [fast, writer, reader] = story.writers();
        story.step(Action::Outage);
        hurry(story, fast);
        story.write(fast, 0);
        let late =
            [4, 5].map(|it| story.delay(Site::Name, [it], |story| _ = story.patch(writer, 1..2)));
        late.into_iter().for_each(|it| story.go(it));
        let read = story.read(reader, 0);
        story.must_end(read);
    });
}

#[test]
fn a_reader_gives_each_member_the_entries_of_a_rough_block_that_it_lacks() {
    Story::tell(|story| {
        let [writer, reader] = story.writers();
        story.step(Action::Outage);
        for sector in [4, 5] {
            let sectors = u64::from(sector)..u64::from(sector) + 1;
            story.delay(Site::Append, [sector], |story| {
                _ = story.patch(writer, sectors)
            });
        }
        let read = story.read(reader, 0);
        story.must_end(read);
    });
}

#[test]
fn a_liar_that_calls_every_block_rough_detains_no_reader() {
    Story::tell(|story| {
        let [writer, reader] = story.writers();
        story.step(Action::Outage);
        story.write(writer, 0);
        story.corrupt(0, Lie::Boast);
        let read = story.read(reader, 0);
        story.must_end(read);
        story.world.kill(reader);
    });
}

/// Each answer to the reader has a new entry of one sector, which member 5 lacks.
#[test]
fn a_writer_that_keeps_changing_a_sector_does_not_detain_a_reader_of_its_block() {
    Story::tell(|story| {
        let [writer, reader] = story.writers();
        story.hold_for(writer, Site::Append, [5]);
        story.hold_for(reader, Site::Name, [0]);
        story.hold_for(reader, Site::Append, [5]);
        story.patch(writer, 0..1);
        let (read, log) = (story.read(reader, 0), story.record().log.id);
        for _ in 0..10 {
            let write = story.patch(writer, 0..1);
            assert!(story.must_end(write));
            story.wait(1);
        }
        story.must_succeed(read);
        assert!(story.record().log.id > log);
    });
}

#[test]
fn sectors_that_have_a_writer_each_are_read_without_waiting_for_their_neighbours() {
    Story::tell(|story| {
        let [dead, writer] = story.writers();
        story.step(Action::Outage);
        story.hold_for(dead, Site::Append, 0..6);
        story.patch(dead, 0..1);
        story.patch(writer, 1..2);
        let read = story.world.read(writer, 1..2);
        story.wait(1);
        story.must_succeed(read);
        story.world.kill(dead);
    });
}

/// The first close drops the block's write. The next log has one sector, which is read beside the old ones, and
/// then the others.
#[test]
fn a_write_whose_block_was_overwritten_in_pieces_after_a_close_is_in_doubt() {
    Story::tell(|story| {
        let [sleeper, writer] = story.writers();
        story.hold_for(sleeper, Site::Append, 0..6);
        let write = story.write(sleeper, 0);
        let news = story.hold_for(sleeper, Site::Learn, Story::ALL);
        story.step(Action::Reclose);
        for sectors in [0..1, 1..8] {
            let patch = story.patch(writer, sectors);
            assert!(story.must_end(patch));
            story.read(writer, 0);
        }
        story.step(Action::Reclose);

        story.go(news);
        story.must_end(write.clone());
        assert!(
            write.outcome() == Some(Err(Error::InDoubt)),
            "a promise is broken: Wrong: a write is acknowledged that has no place in its block's order"
        );
    });
}

#[test]
fn a_write_goes_above_an_entry_that_was_never_announced() {
    for sectors in [0..8, 1..2] {
        Story::tell(|story| {
            let [writer, reader] = story.writers();
            let liar = story.join_lying(Role::Sharer);
            story.write_falsely(liar, FalseWrite::new(sectors.clone(), FalseWrite::AHEAD));
            story.read(reader, 0);
            story.write(writer, 0);
            story.read(reader, 0);
            close(story);
        });
    }
}
