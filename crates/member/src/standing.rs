//! What a server knows of itself: whether it is admitted, how far its disk has come, and which
//! managers it no longer heeds. [`Admission`] says why a server that starts is not trusted.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use borsh::{BorshDeserialize, BorshSerialize};
use stonework_map::{Admission, Incarnation, LogSeat, Runs, ServerId, Term};
use stonework_mutant::mutant;
use stonework_storage::{Key, Storage, Unreadable};
use stonework_task::Context;

use crate::rows::{self, SERVER, Table};

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
struct Row {
    server: Option<ServerId>,
    promised: Term,
    odometer: Odometer,
}

/// Turns the disk's count of batches into the position that the manager notes.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
struct Odometer {
    position: u64,
    /// While the server is admitted, each batch beyond this count adds one.
    running_since: Option<u64>,
}

impl Odometer {
    fn read(self, storage: &dyn Storage) -> u64 {
        let since = |since: u64| storage.position().saturating_sub(since);
        self.position + self.running_since.map_or(0, since)
    }
}

pub struct Standing {
    context: Context,
    storage: Rc<dyn Storage>,
    incarnation: Incarnation,
    row: Cell<Row>,
    /// What all the admissions of this disk have in common, since a restored manager does not know when the
    /// disk came. It is stored with the row.
    sound_runs: RefCell<Runs>,
    /// The last term that a manager has asked for, and the process that has got it.
    promisee: Cell<Option<(Term, Incarnation)>>,
    admission: RefCell<Option<Admission>>,
    /// Whether the server is admitted, and its odometer, as far as those are durable. If it reported
    /// more, a crash would look like an old disk.
    reported: Rc<Cell<(bool, Odometer)>>,
}

fn key() -> Key {
    Table::Standing.key(SERVER, 0)
}

/// A disk lacks this row until a manager asks it for a promise.
fn promisee_key() -> Key {
    Table::Standing.key(SERVER, 1)
}

impl Standing {
    pub fn new(context: &Context, storage: &Rc<dyn Storage>) -> Self {
        Self {
            context: context.clone(),
            storage: storage.clone(),
            incarnation: Incarnation(context.random()),
            row: Cell::default(),
            sound_runs: RefCell::default(),
            promisee: Cell::default(),
            admission: RefCell::default(),
            reported: Rc::default(),
        }
    }

    /// Stops the position, so that an old disk cannot catch up while it waits for admission. This must
    /// be the first batch of the run.
    pub async fn load(&self, has_unreadable_rows: bool) {
        let read = rows::read::<(Row, Runs)>(&*self.storage, key()).await;
        let promisee = rows::read(&*self.storage, promisee_key()).await;
        let has_lost_rows = has_unreadable_rows
            || self.storage.has_lost_rows()
            || matches!(read, Err(Unreadable::Damaged))
            || matches!(promisee, Err(Unreadable::Damaged));

        let (row, sound_runs) = read.unwrap_or_default();
        self.sound_runs.replace(sound_runs);
        self.promisee.set(promisee.ok());
        mutant!(forgets_promisee => self.promisee.set(None));
        let odometer = Odometer {
            position: if has_lost_rows {
                0
            } else {
                row.odometer.read(&*self.storage)
            },
            running_since: mutant!(admit_running_position).then(|| self.storage.position()),
        };
        self.row.set(Row { odometer, ..row });
        self.reported.set((false, odometer));
        self.save();
    }

    /// Takes an admission. A restored manager may admit one run a second time.
    pub fn admit(&self, mut admission: Admission) {
        if admission.incarnation != self.incarnation && !mutant!(admit_any_start) {
            return;
        }
        self.promise(admission.term);
        if (self.admission.borrow().as_ref()).is_some_and(|it| admission.start <= it.start) {
            return;
        }
        if !mutant!(admit_forgets_refusal) {
            admission.sound_runs = admission.sound_runs.intersection(&self.sound_runs.borrow());
        }
        self.sound_runs.replace(admission.sound_runs.clone());
        self.admission.replace(Some(admission.clone()));

        let odometer = Odometer {
            position: self.position().max(admission.position) + 1,
            running_since: Some(self.storage.position()),
        };
        self.row.update(|row| Row {
            server: Some(admission.server),
            odometer,
            ..row
        });
        self.save();

        let (durable, reported) = (self.storage.sync(), self.reported.clone());
        let report = async move {
            durable.await;
            reported.set((true, odometer));
        };
        self.context.spawn(report).detach();
    }

    /// Refuses the proposals of lower terms from now on.
    fn promise(&self, term: Term) {
        if term > self.promised() {
            self.row.update(|row| Row {
                promised: term,
                ..row
            });
            self.save();
        }
    }

    /// Promises the term to one process of the manager, unless the term is past or another's. `log_term` is that
    /// of the log that it asks, if it asks one.
    ///
    /// Two managers on copies of one database may draw one term. The server then gives that term up, which
    /// its reports tell them, so that they take higher ones.
    pub fn promise_to(&self, process: Incarnation, term: Term, log_term: Option<Term>) -> bool {
        if term < self.promised() {
            return false;
        }
        let is_given = (self.promisee.get()).is_some_and(|it| it.0 == term && it.1 != process);
        mutant!(promises_term_twice => let is_given = false);
        // A manager does not ask a log that it has made, so that log's members need not know it.
        let has_made_log = log_term == Some(term) && !mutant!(promises_twins_log);
        let is_anothers = is_given || has_made_log;
        if is_anothers {
            self.promise(Term(term.0.saturating_add(1)));
        } else if self.promisee.replace(Some((term, process))) != Some((term, process)) {
            self.row.update(|row| Row {
                promised: row.promised.max(term),
                ..row
            });
            self.save();
        }
        !is_anothers
    }

    pub fn promised(&self) -> Term {
        self.row.get().promised
    }

    /// Writes the rows, which also mends them.
    pub fn save(&self) {
        let row = rows::put(key(), &(self.row.get(), &*self.sound_runs.borrow()));
        let promisee = match self.promisee.get() {
            Some(it) => rows::put(promisee_key(), &it),
            None => rows::remove(promisee_key()),
        };
        self.storage.apply(vec![row, promisee]);
    }

    /// Whether this run speaks for a log in which the server has this seat.
    pub fn covers(&self, seat: LogSeat, is_from_the_manager: bool) -> bool {
        (self.admission.borrow().as_ref()).is_some_and(|it| it.covers(seat, is_from_the_manager))
    }

    /// Whether the server took this seat during this run.
    pub fn is_of_this_run(&self, seat: LogSeat) -> bool {
        (self.admission.borrow().as_ref()).is_some_and(|it| seat.start >= it.start)
    }

    /// Whether the server has the disk that it had when it took this seat. Only an admission tells a disk
    /// that another has been used since its last run.
    pub fn is_witness(&self, seat: LogSeat) -> bool {
        self.admission.borrow().is_some() && self.sound_runs.borrow().contains(seat.start)
    }

    /// Whether this run may give receipts and votes. No disk can tell by itself that it is an old one.
    pub fn may_sign(&self) -> bool {
        mutant!(old_disks_sign => return self.server().is_some());
        self.admission.borrow().is_some() || mutant!(blank_disks_sign)
    }

    pub fn sound_runs(&self) -> Runs {
        self.sound_runs.borrow().clone()
    }

    /// The server's id, if any run on this disk has been admitted.
    pub fn server(&self) -> Option<ServerId> {
        self.row.get().server
    }

    pub fn incarnation(&self) -> Incarnation {
        self.incarnation
    }

    pub fn is_admitted(&self) -> bool {
        self.reported.get().0
    }

    pub fn position(&self) -> u64 {
        self.reported.get().1.read(&*self.storage)
    }
}
