//! Each broken promise is caught and named, and what only looks like one is not.

use stonework_lab_history::Action::{Attempt, Lie, Read, Write};
use stonework_lab_history::Value::{Foreign, Written, Zeros};
use stonework_lab_history::clock::{self, Clock};
use stonework_lab_history::{Action, Broken, NEVER, Record, check, file, pattern};

const A: stonework_lab_history::Value = Written(1);
const B: stonework_lab_history::Value = Written(2);

fn part(
    invoked_ns: u64,
    ended_ns: u64,
    first_sector: u8,
    end_sector: u8,
    action: Action,
) -> Record {
    Record {
        first_sector,
        end_sector,
        ..Record::whole(0, 0, 0, invoked_ns, ended_ns, action)
    }
}

fn judge(mut records: Vec<Record>) -> Option<Broken> {
    let violation = check(&mut records).violations.pop()?;
    assert!(violation.calls.len() <= 7, "{violation}");
    Some(violation.broken)
}

fn whole(calls: &[(u64, u64, Action)]) -> Option<Broken> {
    judge(
        calls
            .iter()
            .map(|&(invoked_ns, ended_ns, action)| part(invoked_ns, ended_ns, 0, 8, action))
            .collect(),
    )
}

#[test]
fn an_acknowledged_write_may_not_be_lost() {
    assert_eq!(
        whole(&[(0, 1, Write(A)), (2, 3, Write(B)), (4, 5, Read(A))]),
        Some(Broken::LostWrite)
    );
    assert_eq!(
        whole(&[(0, 1, Write(A)), (2, 3, Read(Zeros))]),
        Some(Broken::LostWrite)
    );
    assert_eq!(
        whole(&[(0, 1, Write(A)), (2, 3, Write(Zeros)), (4, 5, Read(A))]),
        Some(Broken::LostWrite)
    );
    assert_eq!(
        whole(&[(0, 1, Write(A)), (2, 4, Write(B)), (4, 5, Read(A))]),
        None
    );
}

#[test]
fn a_value_that_was_seen_may_not_give_way_to_an_older_one() {
    let flicker = [
        (0, 1, Write(A)),
        (2, 9, Write(B)),
        (3, 4, Read(B)),
        (5, 6, Read(A)),
    ];
    assert_eq!(whole(&flicker), Some(Broken::NotLinearizable));
}

#[test]
fn a_read_returns_only_what_was_written() {
    assert_eq!(
        whole(&[(0, 1, Write(A)), (2, 3, Read(Foreign(9)))]),
        Some(Broken::Invented)
    );
    assert_eq!(
        whole(&[(0, 1, Write(A)), (2, 3, Read(B)), (4, 5, Write(B))]),
        Some(Broken::Invented)
    );
    assert_eq!(whole(&[(0, 1, Read(A))]), Some(Broken::UnwrittenNotZeros));
}

#[test]
fn an_attempt_happens_once_or_never_and_not_after_its_end() {
    assert_eq!(
        whole(&[(0, NEVER, Attempt(A)), (2, 3, Read(Zeros)), (4, 5, Read(A))]),
        None
    );
    assert_eq!(whole(&[(0, 1, Attempt(A)), (2, 3, Read(Zeros))]), None);
    assert!(whole(&[(0, 1, Attempt(A)), (2, 3, Read(Zeros)), (4, 5, Read(A))]).is_some());
    assert!(whole(&[(0, NEVER, Attempt(A)), (2, 3, Read(A)), (4, 5, Read(Zeros))]).is_some());
}

#[test]
fn one_trim_explains_zeros_only_once() {
    let once = [
        (0, NEVER, Attempt(Zeros)),
        (1, 2, Write(A)),
        (3, 4, Read(Zeros)),
    ];
    assert_eq!(whole(&once), None);
    assert_eq!(
        whole(&[&once[..], &[(5, 6, Write(B)), (7, 8, Read(Zeros))]].concat()),
        Some(Broken::LostWrite)
    );
}

#[test]
fn a_lie_gives_all_readers_one_value() {
    assert_eq!(
        whole(&[
            (0, 1, Lie),
            (2, 3, Read(Zeros)),
            (4, 5, Read(Foreign(1))),
            (6, 7, Read(Foreign(1)))
        ]),
        None
    );
    let split = [
        (0, 1, Lie),
        (4, 5, Read(Foreign(1))),
        (6, 7, Read(Foreign(2))),
    ];
    assert_eq!(whole(&split), Some(Broken::LiarSplitReaders));
    assert_eq!(whole(&[&split[..], &[(2, 3, Lie)]].concat()), None);
    assert_eq!(
        whole(&[&split[..], &[(8, 9, Lie)]].concat()),
        Some(Broken::LiarSplitReaders)
    );
    assert!(whole(&[&split[..], &[(2, 3, Lie), (8, 9, Read(Foreign(1)))]].concat()).is_some());
}

#[test]
fn a_write_to_one_sector_may_not_undo_a_write_to_its_neighbour() {
    let writes = [part(0, 3, 0, 1, Write(A)), part(1, 2, 1, 2, Write(B))];
    let read = |second| {
        [
            part(4, 5, 0, 1, Read(A)),
            part(4, 5, 1, 2, Read(second)),
            part(4, 5, 2, 8, Read(Zeros)),
        ]
    };
    assert_eq!(judge([&writes[..], &read(B)].concat()), None);
    assert_eq!(
        judge([&writes[..], &read(Zeros)].concat()),
        Some(Broken::LostWrite)
    );
}

#[test]
fn a_read_sees_all_of_a_write_or_none() {
    let read = |second| {
        vec![
            part(0, 9, 0, 8, Write(A)),
            part(2, 3, 0, 4, Read(A)),
            part(2, 3, 4, 8, Read(second)),
        ]
    };
    assert_eq!(judge(read(Zeros)), Some(Broken::Torn));
    assert_eq!(
        judge([read(B), vec![part(1, 9, 0, 8, Write(B))]].concat()),
        Some(Broken::Torn)
    );
    assert_eq!(
        judge([read(B), vec![part(1, 9, 4, 8, Write(B))]].concat()),
        None
    );
    assert_eq!(
        judge([read(Zeros), vec![part(1, 9, 4, 8, Write(Zeros))]].concat()),
        None
    );
}

#[test]
fn a_value_written_twice_is_the_recorders_fault() {
    assert_eq!(
        whole(&[(0, 1, Write(A)), (2, 3, Write(A))]),
        Some(Broken::BadRecord)
    );
}

#[test]
fn damaged_or_misplaced_data_is_foreign() {
    let mut data = [0; 2048];
    pattern::fill(3, 10, 1, &mut data[..1536]);
    data[1000] ^= 1;
    let values: Vec<_> = pattern::identify(3, 10, &data).collect();
    assert!(
        matches!(values[..], [A, Foreign(_), A, Zeros]),
        "{values:?}"
    );
    assert!(matches!(
        pattern::identify(3, 11, &data).next(),
        Some(Foreign(_))
    ));
    assert!(matches!(
        pattern::identify(4, 10, &data).next(),
        Some(Foreign(_))
    ));
}

#[test]
fn files_merge_unless_one_is_cut_short() {
    let directory = tempfile::tempdir().unwrap();
    let paths = ["first", "second", "cut"].map(|name| directory.path().join(name));
    let record = part(0, 1, 0, 8, Write(A));
    for path in &paths {
        let mut writer = file::Writer::create(path, &Clock::local()).unwrap();
        writer.append(&[record]).unwrap();
        if !path.ends_with("cut") {
            writer.finish().unwrap();
        }
    }
    assert_eq!(file::merge(&paths[..2], |_| true).unwrap(), [record; 2]);
    assert!(
        file::merge(&paths, |_| true)
            .unwrap_err()
            .to_string()
            .contains("incomplete")
    );
}

#[test]
fn a_followed_clock_brackets_its_reference() {
    let socket = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    let address = socket.local_addr().unwrap().to_string();
    std::thread::spawn(move || clock::serve(&socket));
    let follower = Clock::follow(&address).unwrap();
    assert_eq!(follower.name(), Clock::local().name());
    for _ in 0..100_000 {
        assert!(
            [
                follower.earliest_ns(),
                clock::monotonic_ns(),
                follower.latest_ns()
            ]
            .is_sorted()
        );
    }
}
