//! Real processes, driven through the command and the tools that operators use. One binary, since linking is slow.

mod attachments;
mod gateway;
mod harness;
mod library;
