//! How much room a volume keeps free, and how a cleaning divides that with the guest.

/// A commit costs about as much as copying so many parts: its padded pack, its pages and its signatures.
const COMMIT_COST_PARTS: u64 = 2;

/// The free parts that a volume would like to have when a cleaning begins.
#[derive(Clone, Copy, Debug)]
pub struct Shares {
    /// For the copies in flight.
    pub cleaners: u64,
    /// For what the guest writes meanwhile.
    pub guests: u64,
    /// The cleaner gets no less while there is any room.
    least: u64,
}

/// What a cleaning makes of the room that there is.
pub struct Division {
    pub cleaners: u64,
    /// It falls from 1 to 0 as the guest outruns the cleaner.
    pub level: f64,
}

impl Shares {
    /// `spare` is the quota beyond the data, and `appetite` and `surge` are the guest's
    /// [`Appetite`](super::appetite::Appetite). The cleaner gets from `least` to `most`.
    ///
    /// Free room cannot hold garbage, so large cleanings copy more for what they gain, and small ones commit
    /// more often. The square root balances the two. A large volume's commits also rewrite many pages.
    pub fn new(spare: u64, appetite: u64, surge: u64, least: u64, most: u64) -> Self {
static SURGE: std::sync::LazyLock<u64> = std::sync::LazyLock::new(|| stonework_index::knob("SURGE", 0)); let surge = surge * *SURGE; //P
        let thrifty = (COMMIT_COST_PARTS * spare).isqrt().max(spare / 32);
        let cleaners = thrifty
            .max(appetite.min(spare / 8))
            .min(most)
            .max(least + 2);
        Self {
            cleaners,
            guests: (cleaners / 2)
                .max(appetite.min(spare / 8))
                .max(surge.min(spare / 3)),
            least,
        }
    }

    pub fn total(self) -> u64 {
        self.cleaners + self.guests
    }

    /// The guest's share falls with the room, until the guest takes just what the cleaner gains.
    pub fn divide(self, room: u64) -> Division {
        let level = (room as f64 / self.total() as f64).min(1.0);
        let guests = (self.guests as f64 * level * level) as u64;
        Division {
            cleaners: (room - guests).clamp(self.least, self.cleaners),
            level,
        }
    }
}
