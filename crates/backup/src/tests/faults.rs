//! One fault of the bucket, of a clock or of a rival at a time.

use std::io::Write;
use std::net::TcpListener;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use super::*;
use crate::names::Part;
use crate::transport::Network;

const DAY: u64 = 86_400;

fn not_found() -> Reply {
    (StatusCode::NOT_FOUND, Bytes::new())
}

#[test]
fn no_wrong_reply_makes_a_pruning_delete_what_is_kept() {
    let site = Site::new();
    for (id, is_full) in [
        (1, true),
        (1, false),
        (2, true),
        (2, false),
        (2, true),
        (2, false),
    ] {
        let disk = Disk { id, ..disk(0) };
        (site
            .repository
            .finish(site.upload(b"stream"), disk, is_full))
        .unwrap();
    }
    site.forget_confirmations();
    let objects = site.objects();

    let empty = || {
        (
            StatusCode::OK,
            "<ListBucketResult></ListBucketResult>".into(),
        )
    };
    let garbled = || (StatusCode::OK, "<Error/>".into());
    for (index, lie) in (0..30).flat_map(|it| [not_found, empty, garbled].map(|lie| (it, lie))) {
        let (s3, count) = (site.s3.clone(), AtomicUsize::new(0));
        let lied_to = site.behind(move |it| match count.fetch_add(1, Relaxed) == index {
            true => lie(),
            false => s3.serve(&it),
        });
        let _ = (lied_to.series(NAME)).and_then(|it| lied_to.prune(&it, keep_last(3), 0));
        assert!(site.objects() == objects, "reply {index}");
    }
}

#[test]
fn a_chain_that_lacks_a_piece_is_not_built_on_and_pushes_out_none() {
    let site = Site::new();
    site.back_up(b"1", true);
    let hollow = site.back_up(b"2", true);
    let newest = site.back_up(b"3", false);
    site.tamper(
        &names::part(&site.series().key, hollow.id, Part::Piece(0)),
        None,
    );

    assert!(site.series().base().is_none() && !site.series().is_whole(&newest));
    assert!(
        site.series()
            .newest_with_age(newest.disk.volume(), 400)
            .is_none()
    );
    assert_eq!(site.prune(keep_last(1)), [1, 2, 3]);
}

#[test]
fn a_rival_that_has_failed_takes_no_place() {
    for random in [0, u64::MAX] {
        let site = Site::new();
        site.back_up(b"first", true);
        let mut loser = site
            .repository
            .begin(site.series(), disk(0).volume(), None)
            .unwrap();
        loser.id = BackupId::new(2, disk(0).volume(), random);
        loser.put(b"loser").unwrap();
        let late = Manifest {
            id: loser.id,
            parent: None,
            disk: disk(900),
            stream_bytes: loser.drain().unwrap(),
        };
        let winner = site.back_up(b"winner", true);
        let name = names::manifest(&site.series().key, late.id);
        site.tamper(&name, Some(secret().seal(&name, late.to_bytes())));

        assert_eq!(site.prune(keep_last(2)), [1, 2]);
        assert_eq!(site.series().backups().last(), Some(&winner));
        assert_eq!(site.series().base(), Some(&winner));
    }
}

#[test]
fn the_next_success_removes_what_a_killed_back_up_or_pruning_has_left() {
    let site = Site::new();
    site.back_up(&vec![1; PIECE_BYTES + 1], true);
    drop(site.upload(b"killed"));
    site.back_up(b"2", true);
    let s3 = site.s3.clone();
    let killed =
        site.behind(
            move |it| match it.method == Method::DELETE && it.name.ends_with("/1") {
                true => (StatusCode::FORBIDDEN, Bytes::new()),
                false => s3.serve(&it),
            },
        );
    assert!(killed.prune(&site.series(), keep_last(1), 0).is_err());

    assert_eq!(site.series().backups().count(), 1);
    assert_eq!(site.prune(keep_last(1)), [2]);
    assert_eq!(site.objects().len(), 1 + 3);
}

/// Kills the first back-up of a series and makes another, with the numbers that the manager has heard of elsewhere.
fn check_killed_first_is_removed(taken: [u64; 2]) {
    let site = Site::new();
    let begin = |taken| (site.repository).begin(site.series(), disk(0).volume(), Some(taken));
    let mut killed = begin(taken[0]).unwrap();
    killed.put(b"killed").unwrap();
    killed.drain().unwrap();

    let next = begin(taken[1]).unwrap();
    site.repository.finish(next, disk(300), true).unwrap();
    site.prune(keep_last(1));
    assert!(site.series().attempts.len() == 1, "its pieces stay");
}

#[test]
fn a_killed_first_back_up_under_a_new_name_is_removed() {
    check_killed_first_is_removed([2, 2]);
}

/// Expected to fail: see journal 4284.
#[test]
#[should_panic(expected = "its pieces stay")]
fn a_killed_back_up_is_removed_though_another_bucket_has_got_one_since() {
    check_killed_first_is_removed([2, 3]);
}

#[test]
fn a_hidden_back_up_that_the_manager_knows_is_not_taken_for_a_killed_one() {
    let site = Site::new();
    site.back_up(b"1", true);
    let hidden = site.back_up(b"2", false);
    let mut objects = site.objects();
    objects.retain(|name, _| name.contains("/2-") && !name.ends_with("/0"));
    objects.keys().for_each(|it| site.tamper(it, None));

    let upload = site
        .repository
        .begin(site.series(), disk(0).volume(), Some(2))
        .unwrap();
    site.repository.finish(upload, disk(300), true).unwrap();
    site.prune(Retention::ALL);
    (objects.into_iter()).for_each(|(name, object)| site.tamper(&name, Some(object)));
    assert_eq!(site.restore(&hidden).unwrap(), b"12");
}

#[test]
fn a_hidden_back_up_of_a_namesake_is_not_taken_for_a_killed_one() {
    let site = Site::new();
    let hidden = site.back_up(b"former", true);
    let mut objects = site.objects();
    objects.retain(|name, _| name.contains("/1-") && !name.ends_with("/0"));
    objects.keys().for_each(|it| site.tamper(it, None));

    let disk = Disk { id: 2, ..disk(300) };
    let upload = site.repository.begin(site.series(), disk.volume(), None);
    site.repository.finish(upload.unwrap(), disk, true).unwrap();
    site.prune(keep_last(1));
    (objects.into_iter()).for_each(|(name, object)| site.tamper(&name, Some(object)));
    assert_eq!(site.restore(&hidden).unwrap(), b"former");
}

#[test]
fn a_deletion_takes_only_what_it_has_shown() {
    let site = Site::new();
    site.back_up(b"1", true);
    let running = site.upload(b"2");
    let shown = site.series();
    let newer = site.repository.finish(running, disk(0), true).unwrap();
    site.repository.delete(shown.everything()).unwrap();
    assert_eq!(site.prune(Retention::ALL), [2]);
    assert_eq!(site.series().base(), Some(&newer));

    let shown = site.series();
    site.back_up(b"3", false);
    let objects = site.objects();
    assert!(matches!(
        site.repository.delete(shown.everything()),
        Err(Error::BuiltOn)
    ));
    assert!(site.objects() == objects);
}

#[test]
fn a_slow_pruning_spares_a_new_back_up_with_an_old_number() {
    let site = Site::new();
    site.back_up(b"old", true);
    let slow = site.series();
    site.repository.delete(slow.everything()).unwrap();
    let new = site.back_up(b"new", true);

    site.repository.prune(&slow, keep_last(1), 0).unwrap();
    assert_eq!(site.restore(&new).unwrap(), b"new");
}

#[test]
fn a_former_volumes_back_ups_stay_while_its_copy_builds_on_them() {
    let site = Site::new();
    site.back_up(b"1", true);
    site.back_up(b"2", true);
    let mut copy = site.back_up(b"3", false);
    copy.disk.id = 2;
    site.forget_confirmations();
    let name = names::manifest(&site.series().key, copy.id);
    site.tamper(&name, Some(secret().seal(&name, copy.to_bytes())));

    let series = site.series();
    assert_eq!(series.base(), None);
    (site
        .repository
        .delete(series.those(|it| it.disk.id == 1).unwrap()))
    .unwrap();
    assert_eq!(site.prune(Retention::ALL), [2, 3]);
    assert_eq!(site.restore(&copy).unwrap(), b"23");
}

#[test]
fn a_clock_that_is_ahead_once_neither_prunes_all_nor_stops_pruning() {
    let site = Site::new();
    let prune_after = |taken_at_days: u64, now_days: u64| {
        (site
            .repository
            .finish(site.upload(b"stream"), disk(taken_at_days * DAY), true))
        .unwrap();
        (site
            .repository
            .prune(&site.series(), within(7 * DAY), now_days * DAY))
        .unwrap();
        site.numbers()
    };
    assert_eq!(prune_after(1, 1), [1]);
    assert_eq!(prune_after(999, 2), [1, 2]);
    assert_eq!(prune_after(3, 999), [1, 2, 3]);
    assert_eq!(prune_after(8, 8), [1, 2, 3, 4]);
    assert_eq!(prune_after(11, 11), [3, 4, 5]);
}

#[test]
fn a_stray_manifest_hides_no_later_back_up() {
    let site = Site::new();
    site.back_up(b"1", true);
    let stray = BackupId {
        number: BackupId::MAX_NUMBER,
        nonce: 0,
    };
    site.tamper(
        &names::manifest(&site.series().key, stray),
        Some(b"x".into()),
    );

    let next = site.back_up(b"2", false);
    assert_eq!(site.prune(keep_last(1)), [1, 2]);
    assert_eq!(site.restore(&next).unwrap(), b"12");
}

#[test]
fn an_endless_listing_is_refused() {
    let strays = s3::entry(&"x".repeat(100), 1).repeat(1000);
    for entries in [strays, String::new()] {
        let page = format!(
            "<ListBucketResult>{entries}{}</ListBucketResult>",
            s3::more_after("a")
        );
        let endless = Site::new().behind(move |_| (StatusCode::OK, page.clone().into()));
        assert!(matches!(
            endless.series(NAME),
            Err(Error::EndlessListing(_))
        ));
    }
}

#[test]
fn two_places_with_one_secret_have_two_tags() {
    let site = Site::new();
    assert_ne!(site.repository.tag(), Site::new().repository.tag());
    let again = Repository::open(site.repository.bucket.clone()).unwrap();
    assert_eq!(site.repository.tag(), again.tag());
}

/// A repository at a socket whose first connection `serve` gets.
fn at_socket(
    max_silence: Duration,
    serve: fn(std::net::TcpStream) -> io::Result<()>,
) -> Repository {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || serve(listener.accept()?.0));
    let network = Network::with(reqwest::Client::builder().no_proxy(), max_silence).unwrap();
    let mut repository = Site::new().repository;
    repository.bucket = Bucket::served_by(network, &endpoint, secret());
    repository
}

#[test]
fn an_endless_object_is_cut_short() {
    let repository = at_socket(Duration::from_secs(600), |mut link| {
        _ = link.read(&mut [0; 4096])?;
        link.write_all(b"HTTP/1.1 200 OK\r\ncontent-length: 999999999999999\r\n\r\n")?;
        io::copy(&mut io::repeat(0), &mut link).map(drop)
    });
    assert!(matches!(
        Repository::open(repository.bucket),
        Err(Error::WrongSecret)
    ));
}

#[test]
fn only_silence_ends_a_request() {
    const PAUSE: Duration = Duration::from_millis(100);
    let put = |repository: Repository| {
        let put = repository.bucket.put("object", vec![0; 160 << 20]);
        repository.runtime.block_on(put)
    };
    let slow = at_socket(30 * PAUSE, |mut link| {
        for _ in 0..40 {
            std::thread::sleep(PAUSE);
            io::copy(&mut (&link).take(4 << 20), &mut io::sink())?;
        }
        link.write_all(b"HTTP/1.1 200 OK\r\netag: a\r\ncontent-length: 0\r\n\r\n")?;
        io::copy(&mut link, &mut io::sink()).map(drop)
    });
    put(slow).unwrap();

    let silent = at_socket(PAUSE, |mut link| {
        io::copy(&mut link, &mut io::sink()).map(drop)
    });
    assert!(
        put(silent)
            .unwrap_err()
            .to_string()
            .contains("does not answer")
    );
}
