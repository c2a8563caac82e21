//! Stalls a few answers. The others overtake them, so the server never looks slow until it is too
//! late.

use std::time::Duration;

use bytes::Bytes;
use rand::Rng;

use super::{Delivery, Lie, LieContext};

const STALLED_SHARE: f64 = 0.03;
const SHORTEST: Duration = Duration::from_millis(10);
const LONGEST: Duration = Duration::from_secs(3);

pub(super) struct Stutter;

impl Lie for Stutter {
    fn deliver(&mut self, context: &mut LieContext, _frame: &Bytes) -> Delivery {
        if !context.rng.random_bool(STALLED_SHARE) {
            return Delivery::Now;
        }
        // Even on a logarithmic scale, so that some stalls fall on each side of any timer.
        Delivery::After(
            SHORTEST.mul_f64(
                LONGEST
                    .div_duration_f64(SHORTEST)
                    .powf(context.rng.random()),
            ),
        )
    }
}
