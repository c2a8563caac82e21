//! Decides whether the calls on one register are linearizable.
//!
//! A unique value's write and reads must be adjacent in any valid order, so they form one *cluster*
//! (Gibbons and Korach, 1997). If one of its calls ends before another begins, the register *holds*
//! that value all through the gap, and nothing else can happen there. Otherwise the whole cluster
//! fits in an instant, anywhere in a window.
//!
//! Zeros are not unique, so a read of zeros may be explained by any trim. One sweep through time
//! settles them: it puts off each write and each trim for as long as it can, since a late write
//! leaves the zeros visible for longest and an unspent trim can still serve a later read.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap};

use crate::{Action, Broken, NEVER, Record, Value, Violation};

/// A write with the reads of its value, by the calls that bound them in time.
#[derive(Clone, Copy)]
struct Cluster<'a> {
    write: &'a Record,
    first_to_end: &'a Record,
    last_to_begin: &'a Record,
    must_happen: bool,
}

/// A liar's write may surface at any time, whenever its client gave up.
fn end_ns(call: &Record) -> u64 {
    if call.action == Action::Lie {
        NEVER
    } else {
        call.ended_ns
    }
}

impl<'a> Cluster<'a> {
    fn of(call: &'a Record) -> Self {
        let must_happen = matches!(call.action, Action::Write(_) | Action::Read(_));
        Self {
            write: call,
            first_to_end: call,
            last_to_begin: call,
            must_happen,
        }
    }

    fn add_read(&mut self, read: &'a Record) {
        self.must_happen = true;
        if read.ended_ns < self.first_end_ns() {
            self.first_to_end = read;
        }
        if read.invoked_ns > self.last_begin_ns() {
            self.last_to_begin = read;
        }
    }

    fn first_end_ns(&self) -> u64 {
        end_ns(self.first_to_end)
    }

    fn last_begin_ns(&self) -> u64 {
        self.last_to_begin.invoked_ns
    }

    fn holds(&self) -> bool {
        self.first_end_ns() < self.last_begin_ns()
    }

    fn calls(&self) -> [&'a Record; 3] {
        [self.write, self.first_to_end, self.last_to_begin]
    }
}

/// `calls` are in the order of their invocation.
pub(crate) fn check(calls: &[&Record]) -> Result<(), Violation> {
    let (mut holding, instant): (Vec<_>, Vec<_>) =
        clusters(calls)?.into_iter().partition(Cluster::holds);
    holding.sort_unstable_by_key(Cluster::first_end_ns);
    if let Some(pair) = holding
        .windows(2)
        .find(|pair| pair[1].first_end_ns() < pair[0].last_begin_ns())
    {
        return Err(conflict(&pair[0], &pair[1]));
    }

    let zeros = calls.iter().filter_map(|call| match call.action {
        Action::Read(Value::Zeros) => Some((Step::ReadZeros, Cluster::of(call))),
        _ if call.written() == Some(Value::Zeros) => Some((Step::Trim, Cluster::of(call))),
        _ => None,
    });
    let holder_at = |ns: u64| {
        let begun = holding.partition_point(|holder| holder.first_end_ns() < ns);
        holding[..begun]
            .last()
            .filter(|holder| ns < holder.last_begin_ns())
    };
    let mut windows = Vec::new();
    for (step, cluster) in instant
        .into_iter()
        .map(|cluster| (Step::Write, cluster))
        .chain(zeros)
    {
        let from_ns = cluster.last_begin_ns();
        let until_ns = cluster.first_end_ns();
        match holder_at(from_ns) {
            Some(holder) if until_ns < holder.last_begin_ns() => {
                if cluster.must_happen {
                    return Err(conflict(holder, &cluster));
                }
            }
            holder => windows.push(Window {
                from_ns: holder.map_or(from_ns, Cluster::last_begin_ns),
                until_ns: holder_at(until_ns).map_or(until_ns, Cluster::first_end_ns),
                step,
                cluster,
            }),
        }
    }
    if !windows.iter().any(|window| window.step == Step::ReadZeros) {
        return Ok(());
    }
    windows.extend(holding.into_iter().map(|cluster| Window {
        from_ns: cluster.first_end_ns(),
        until_ns: cluster.first_end_ns(),
        step: Step::Hold,
        cluster,
    }));
    explain_zeros(&windows)
}

/// The clusters of all the values but zeros, leaving out attempts that nobody saw.
fn clusters<'a>(calls: &[&'a Record]) -> Result<Vec<Cluster<'a>>, Violation> {
    let mut clusters: Vec<Cluster> = Vec::new();
    let mut by_value = HashMap::new();
    for &call in calls {
        let Some(value) = call.written().filter(|&value| value != Value::Zeros) else {
            continue;
        };
        if let Some(earlier) = by_value.insert(value, clusters.len()) {
            return Err(Violation::new(
                Broken::BadRecord,
                [clusters[earlier].write, call],
            ));
        }
        clusters.push(Cluster::of(call));
    }
    let lies: Vec<&Record> = calls
        .iter()
        .copied()
        .filter(|call| call.action == Action::Lie)
        .collect();
    let first_foreign = clusters.len();
    for &call in calls {
        let Action::Read(value @ (Value::Written(_) | Value::Foreign(_))) = call.action else {
            continue;
        };
        // Nobody knows which lie a foreign value came from. The earliest one constrains it least.
        if let (Value::Foreign(_), Some(lie)) = (value, lies.first()) {
            by_value.entry(value).or_insert_with(|| {
                clusters.push(Cluster::of(lie));
                clusters.len() - 1
            });
        }
        match by_value.get(&value).map(|&index| &mut clusters[index]) {
            Some(cluster) if cluster.write.invoked_ns <= call.ended_ns => cluster.add_read(call),
            cluster => {
                let is_write = |other: &&Record| !matches!(other.action, Action::Read(_));
                let written = calls
                    .iter()
                    .copied()
                    .filter(is_write)
                    .any(|write| write.invoked_ns <= call.ended_ns);
                let broken = if written {
                    Broken::Invented
                } else {
                    Broken::UnwrittenNotZeros
                };
                return Err(Violation::new(
                    broken,
                    cluster
                        .map(|cluster| cluster.write)
                        .into_iter()
                        .chain([call]),
                ));
            }
        }
    }
    count_foreign(&mut clusters[first_foreign..], &lies)?;
    clusters.retain(|cluster| cluster.must_happen);
    Ok(clusters)
}

/// Each foreign value needs a lie of its own, begun before the value was first seen.
fn count_foreign(foreign: &mut [Cluster], lies: &[&Record]) -> Result<(), Violation> {
    foreign.sort_unstable_by_key(Cluster::first_end_ns);
    for (index, cluster) in foreign.iter().enumerate().skip(1) {
        if lies
            .get(index)
            .is_none_or(|lie| lie.invoked_ns > cluster.first_end_ns())
        {
            let calls = [
                lies[index - 1],
                foreign[index - 1].first_to_end,
                cluster.first_to_end,
            ];
            return Err(Violation::new(Broken::LiarSplitReaders, calls));
        }
    }
    Ok(())
}

/// Each of the two clusters has a call that ended before a call of the other began.
fn conflict(a: &Cluster, b: &Cluster) -> Violation {
    let missed = |old: &Cluster, new: &Cluster| {
        matches!(new.write.action, Action::Write(_))
            && old.first_end_ns() < new.write.invoked_ns
            && new.write.ended_ns < old.last_begin_ns()
    };
    let broken = if missed(a, b) || missed(b, a) {
        Broken::LostWrite
    } else {
        Broken::NotLinearizable
    };
    Violation::new(broken, a.calls().into_iter().chain(b.calls()))
}

/// Among steps that are due at one instant, `Hold` must come last.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Step {
    Write,
    Trim,
    ReadZeros,
    Hold,
}

/// When a step may happen. Neither end lies where the register holds a value.
struct Window<'a> {
    from_ns: u64,
    until_ns: u64,
    step: Step,
    cluster: Cluster<'a>,
}

fn explain_zeros(windows: &[Window]) -> Result<(), Violation> {
    let mut opening: Vec<usize> = (0..windows.len()).collect();
    let mut closing = opening.clone();
    opening.sort_unstable_by_key(|&index| Reverse(windows[index].from_ns));
    closing.sort_unstable_by_key(|&index| (windows[index].until_ns, windows[index].step));

    let mut done = vec![false; windows.len()];
    let (mut open_writes, mut open_reads, mut open_trims) =
        (Vec::new(), Vec::new(), BinaryHeap::new());
    let mut last_trim: Option<&Window> = None;
    // The write that hides the zeros, if any.
    let mut cover: Option<&Window> = None;
    for due in closing {
        let window = &windows[due];
        while let Some(index) = opening.pop_if(|index| windows[*index].from_ns <= window.until_ns) {
            match windows[index].step {
                Step::Write => open_writes.push(index),
                Step::Trim => open_trims.push(Reverse((windows[index].until_ns, index))),
                Step::ReadZeros if cover.is_none() => done[index] = true,
                Step::ReadZeros => open_reads.push(index),
                Step::Hold => {}
            }
        }
        if done[due] {
            continue;
        }
        // Whatever happens now hides the open writes, which then never trouble a reader.
        open_writes.drain(..).for_each(|index| done[index] = true);
        let trim = match window.step {
            Step::Write | Step::Hold => {
                cover = Some(window);
                continue;
            }
            Step::Trim => Some(due),
            Step::ReadZeros => std::iter::from_fn(|| open_trims.pop())
                .map(|Reverse((_, index))| index)
                .find(|&index| !done[index]),
        };
        let Some(trim) = trim else {
            return Err(unexplained(window, cover, last_trim));
        };
        open_reads
            .drain(..)
            .chain([trim])
            .for_each(|index| done[index] = true);
        (cover, last_trim) = (None, Some(&windows[trim]));
    }
    Ok(())
}

fn unexplained(read: &Window, cover: Option<&Window>, last_trim: Option<&Window>) -> Violation {
    let missed = cover.map(|cover| cover.cluster.write).is_some_and(|write| {
        matches!(write.action, Action::Write(_)) && write.ended_ns < read.cluster.last_begin_ns()
    });
    let broken = if missed {
        Broken::LostWrite
    } else {
        Broken::NotLinearizable
    };
    Violation::new(
        broken,
        [last_trim, cover, Some(read)]
            .into_iter()
            .flatten()
            .flat_map(|window| window.cluster.calls()),
    )
}
