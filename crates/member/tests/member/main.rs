//! Members on disks in memory, asked directly and through the client's code.

mod admission;
mod heap;
mod hostile;
mod log;
mod lying_members;
mod lying_writer;
mod pieces;
mod proposals;
mod reading;
mod reconcile;
mod rig;
mod shared;
mod votes;
