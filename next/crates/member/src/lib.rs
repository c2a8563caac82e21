//! A server's side of the protocol: it keeps entries, columns and catalogs, and reconciles them with
//! the volumes' records.
#![allow(unused_variables)]

use std::rc::Rc;

use stonework_map::{MemberReport, NodeKey, Orders, PublicKey};
use stonework_storage::Storage;
use stonework_task::Driver;
use stonework_wire::{Request, Response};

/// Tells the server's loop where a response goes.
pub type ReplyTo = u64;

/// One server, as tasks on a [`Driver`]. The driver's own requests are those of rebuilds.
pub struct Member {}

impl Member {
    /// Starts on a disk. Requests and orders wait until its records have been read.
    pub fn new(driver: &Driver, key: NodeKey, storage: Rc<dyn Storage>) -> Self {
        unimplemented!()
    }

    /// Takes a request, which may be anything at all, from the owner of `caller`. Each request gets
    /// exactly one response, so that the loop can bound what is in flight.
    pub fn handle_request(&self, reply_to: ReplyTo, caller: PublicKey, request: Request) {
        unimplemented!()
    }

    /// Takes the manager's orders.
    pub fn handle_orders(&self, orders: Orders) {
        unimplemented!()
    }

    /// The next response.
    pub fn poll_response(&self) -> Option<(ReplyTo, Response)> {
        unimplemented!()
    }

    /// What to tell the manager, or `None` until the records have been read.
    pub fn report(&self) -> Option<MemberReport> {
        unimplemented!()
    }
}
