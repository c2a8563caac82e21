//! The row that counts: `stonework-lab bench`, with every subject.

use std::sync::atomic::AtomicBool;

use anyhow::Result;
use clap::Parser;

use super::LIVED_IN;
use crate::performance::lived_in::{self, Arguments, Report};
use crate::performance::record::Records;
use crate::performance::rig::Rig;

const OPTIONS: &str = "bench --subject stonework,cached,ceph-rep,ceph-ec --fill 85,30";
const QUICK_OPTIONS: &str = "--data 512M --duration 1 --max-age-duration 5";
const SERIES: &str = "report";

pub(crate) fn measure(rig: &mut Rig) -> Result<()> {
    let scratch = format!("--scratch={}", rig.arguments.dir.display());
    let quick = QUICK_OPTIONS.split(' ').filter(|_| rig.arguments.quick);
    let arguments =
        Arguments::try_parse_from(OPTIONS.split(' ').chain(quick).chain([scratch.as_str()]))?;

    // The supervisor ends this process and removes its clusters if it is interrupted.
    let report = lived_in::measure(&arguments, &AtomicBool::new(false))?;
    println!("{}", lived_in::table(&report));

    rig.add(SERIES, &report)?;
    report.check()
}

pub(crate) fn table(records: &Records) -> String {
    let saved = records[LIVED_IN].runs(SERIES).0.last().cloned();
    let report = saved.and_then(|report| serde_json::from_value::<Report>(report).ok());
    report.map_or("Not measured.".into(), |report| lived_in::table(&report))
}
