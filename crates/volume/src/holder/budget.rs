//! The memory that one thread's volumes share for what they have not yet packed or committed.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use slab::Slab;
use stonework_task::Signal;

/// What one volume has in memory.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Holding {
    pub bytes: usize,
    /// The part of it that no pack or commit has begun to free.
    pub loose_bytes: usize,
}

struct Member {
    holding: Holding,
    /// Whether the volume has been told to free its loose bytes. They no longer count as loose.
    is_pressed: bool,
    is_waiting: bool,
    wake: Rc<Signal>,
}

/// Shares the memory, so that few busy volumes get large packs, and many get small ones.
///
/// A volume whose servers are away frees nothing, and must not stop the others. So a quarter of the
/// memory is divided equally, and only the rest goes to whoever comes first.
pub struct Budget {
    limit_bytes: usize,
    total: Cell<Holding>,
    members: RefCell<Slab<Member>>,
    waiting: RefCell<Vec<usize>>,
}

impl Budget {
    pub fn new(limit_bytes: usize) -> Rc<Self> {
        Rc::new(Self {
            limit_bytes,
            total: Cell::default(),
            members: RefCell::default(),
            waiting: RefCell::default(),
        })
    }

    /// Adds a volume. `wake` is notified when it is pressed, or when memory that it waits for is free.
    pub fn join(self: &Rc<Self>, wake: Rc<Signal>) -> Account {
        let key = self.members.borrow_mut().insert(Member {
            holding: Holding::default(),
            is_pressed: false,
            is_waiting: false,
            wake,
        });
        Account {
            budget: self.clone(),
            key,
        }
    }

    /// What all the volumes hold.
    pub fn used_bytes(&self) -> usize {
        self.total.get().bytes
    }

    fn common_bytes(&self) -> usize {
        self.limit_bytes / 4 * 3
    }

    fn replace(&self, member: &mut Member, holding: Holding) {
        let (old, total) = (
            std::mem::replace(&mut member.holding, holding),
            self.total.get(),
        );
        self.total.set(Holding {
            bytes: total.bytes - old.bytes + holding.bytes,
            loose_bytes: total.loose_bytes - old.loose_bytes + holding.loose_bytes,
        });
    }

    /// Keeps half of the common memory for writes to go on while packs are stored.
    fn press_the_fattest(&self, members: &mut Slab<Member>) {
        while self.total.get().loose_bytes > self.common_bytes() / 2 {
            let fattest = (members.iter_mut().map(|(_, member)| member))
                .max_by_key(|member| member.holding.loose_bytes)
                .expect("somebody holds the loose bytes");
            let holding = Holding {
                loose_bytes: 0,
                ..fattest.holding
            };
            self.replace(fattest, holding);
            fattest.is_pressed = true;
            fattest.wake.notify();
        }
    }

    fn wake_the_waiting(&self, members: &mut Slab<Member>) {
        for key in self.waiting.take() {
            if let Some(member) = members.get_mut(key) {
                member.is_waiting = false;
                member.wake.notify();
            }
        }
    }
}

/// One volume's part in the [`Budget`].
pub struct Account {
    budget: Rc<Budget>,
    key: usize,
}

impl Account {
    /// Says what the volume holds now.
    pub fn hold(&self, mut holding: Holding) {
        let members = &mut *self.budget.members.borrow_mut();
        let member = &mut members[self.key];
        let has_freed = holding.bytes < member.holding.bytes;
        if member.is_pressed {
            holding.loose_bytes = 0;
        }

        self.budget.replace(member, holding);
        self.budget.press_the_fattest(members);
        if has_freed {
            self.budget.wake_the_waiting(members);
        }
    }

    /// Whether the volume must begin to free its loose bytes. It is told so once.
    pub fn take_pressure(&self) -> bool {
        std::mem::take(&mut self.budget.members.borrow_mut()[self.key].is_pressed)
    }

    /// Whether the volume may hold so many more bytes. If not, it is woken when that may have changed.
    /// It may always hold one unit, since it can write no less.
    pub fn may_take(&self, bytes: usize, unit_bytes: usize) -> bool {
        let (budget, members) = (&self.budget, &mut *self.budget.members.borrow_mut());
        let equal_share = (budget.limit_bytes - budget.common_bytes()) / members.len();
        let member = &mut members[self.key];

        let may = budget.used_bytes() + bytes <= budget.common_bytes()
            || member.holding.bytes + bytes <= equal_share.max(unit_bytes);
        if !may && !std::mem::replace(&mut member.is_waiting, true) {
            budget.waiting.borrow_mut().push(self.key);
        }
        may
    }
}

impl Drop for Account {
    fn drop(&mut self) {
        self.hold(Holding::default());
        self.budget.members.borrow_mut().remove(self.key);
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;
    use stonework_map::BLOCK_BYTES;

    use super::*;

    const LIMIT_BYTES: usize = 32 << 20;

    fn loose(bytes: usize) -> Holding {
        Holding {
            bytes,
            loose_bytes: bytes,
        }
    }

    #[test]
    fn four_hundred_volumes_stay_within_the_budget_although_half_are_stuck() {
        let (budget, mut rng) = (Budget::new(LIMIT_BYTES), ChaCha8Rng::seed_from_u64(1));
        let mut volumes: Vec<_> = (0..400)
            .map(|_| (budget.join(Rc::default()), Holding::default()))
            .collect();

        for _ in 0..200_000 {
            let index = rng.random_range(0..volumes.len());
            let ((account, holding), is_stuck) = (&mut volumes[index], index % 2 == 0);
            let may_take = account.may_take(BLOCK_BYTES, BLOCK_BYTES);
            assert!(
                may_take || holding.bytes > 0,
                "a volume that holds nothing must wait"
            );

            if account.take_pressure() || !may_take {
                holding.loose_bytes = 0;
                holding.bytes *= usize::from(is_stuck);
            } else {
                holding.bytes += BLOCK_BYTES;
                holding.loose_bytes += BLOCK_BYTES;
            }
            account.hold(*holding);
            assert!(budget.used_bytes() <= LIMIT_BYTES);
        }

        assert!(budget.used_bytes() > LIMIT_BYTES / 2);
        drop(volumes);
        assert_eq!(budget.used_bytes(), 0);
    }

    #[test]
    fn the_fattest_volume_is_pressed() {
        let budget = Budget::new(LIMIT_BYTES);
        let accounts = [3, 7, 4].map(|mib| {
            let account = budget.join(Rc::default());
            account.hold(loose(mib << 20));
            account
        });
        assert_eq!(
            accounts.each_ref().map(Account::take_pressure),
            [false, true, false]
        );
    }
}
