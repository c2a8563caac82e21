//! Keeps a fleet's overview for a few seconds.
//!
//! An overview looks at every volume while the loop waits, and each `top`, web page and scraper asks for one about
//! once a second. So one is kept for a time that grows with the volumes, and all overviews together cost the same in
//! a second, however many volumes and viewers there are. A status is never kept, since scripts act on it.

use std::time::{Duration, Instant};

use stonework_control::Overview;

use crate::settings::Settings;

/// For each tick's worth of reviews that the volumes make, beyond the first.
const LIFE_PER_TICK: Duration = Duration::from_millis(100);

pub(crate) struct Overviews {
    reviews_per_tick: usize,
    /// With the end of its life.
    last: Option<(Overview, Instant)>,
}

impl Overviews {
    pub(crate) fn new(settings: &Settings) -> Self {
        Self {
            reviews_per_tick: settings.reviews_per_tick,
            last: None,
        }
    }

    pub(crate) fn recent(&self, now: Instant) -> Option<Overview> {
        let (overview, until) = self.last.as_ref()?;
        (now < *until).then(|| overview.clone())
    }

    pub(crate) fn keep(&mut self, overview: &Overview, volumes: usize, now: Instant) {
        let life = LIFE_PER_TICK * (volumes / self.reviews_per_tick).saturating_sub(1) as u32;
        self.last = (!life.is_zero()).then(|| (overview.clone(), now + life));
    }
}
