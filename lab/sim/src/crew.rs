//! A host's couriers and keepers: further drivers, which take their turns when the simulator lets them.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::task::Wake;

use rand::Rng;
use rand_chacha::ChaCha8Rng;
use stonework_task::{Crew, Desk, Driver, Staffing, Task, Time};

use crate::keys;

#[derive(Default)]
struct Bell(AtomicBool);

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Ordering::Relaxed);
    }
}

pub(crate) struct Threads {
    crew: Arc<Crew>,
    new_desks: Arc<Mutex<Vec<Desk>>>,
    running: Vec<(Task<()>, Driver)>,
    /// Rings when any of the host's drivers has a task to run.
    bell: Arc<Bell>,
}

impl Threads {
    /// The loads are so low that all four threads get errands, and some stay with the holder.
    pub fn join(driver: &Driver, rng: &mut ChaCha8Rng) -> Self {
        let staffing = Staffing {
            lone_bytes: rng.random_range(0..2) << 13,
            small_bytes: 4096,
            small_load: 1,
            courier_load: 1,
            keeper_load: 1,
            ..Staffing::of(2, 2)
        };
        let (new_desks, bell) = (Arc::<Mutex<Vec<_>>>::default(), Arc::<Bell>::default());
        let desks = new_desks.clone();
        let crew = Crew::new(staffing, move |desk| {
            desks.lock().unwrap().push(desk);
            true
        });
        driver.join(crew.clone(), bell.clone().into());
        Self {
            crew,
            new_desks,
            running: Vec::new(),
            bell,
        }
    }

    pub fn drivers(&self) -> impl Iterator<Item = &Driver> {
        self.running.iter().map(|(_, driver)| driver)
    }

    /// Gives a turn to each thread that `may_run`, and says whether the host needs another.
    pub fn turn(
        &mut self,
        holder: &Driver,
        servers: impl Iterator<Item = stonework_map::ServerId> + Clone,
        now: Time,
        mut may_run: impl FnMut() -> bool,
    ) -> bool {
        let context = holder.context();
        for desk in std::mem::take(&mut *self.new_desks.lock().unwrap()) {
            let driver = Driver::new(keys::manager().public(), context.random());
            (servers.clone().filter(|&it| context.is_down(it)))
                .for_each(|it| driver.handle_link_down(it));
            self.running
                .push((desk.open(&driver, self.bell.clone().into()), driver));
        }

        self.bell.0.store(false, Ordering::Relaxed);
        let mut is_behind = false;
        for driver in self.drivers() {
            driver.set_time(now);
            match may_run() {
                true => driver.run(),
                false => is_behind = true,
            }
        }
        is_behind
            || self.bell.0.load(Ordering::Relaxed)
            || !self.new_desks.lock().unwrap().is_empty()
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        self.crew.dismiss();
        self.new_desks.lock().unwrap().clear();
    }
}
