//! Lies that a host or a server tells the manager alone, with no key but its own.

mod petitions;
mod reports;

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::Result;
use clap::{Args, Subcommand};
use stonework_control::{ManagerAddress, ManagerClient, load_key};
use stonework_map::{NodeKey, PublicKey};

/// Lie to the manager, with one node's key
#[derive(Args)]
pub struct LieManagerArguments {
    /// The node's key file
    #[arg(long)]
    key: PathBuf,
    /// The manager's address
    #[arg(long)]
    manager: String,
    /// The manager's public key
    #[arg(long)]
    manager_key: PublicKey,
    /// For how many seconds to lie
    #[arg(long)]
    duration: u64,
    #[command(subcommand)]
    lie: Lie,
}

#[derive(Subcommand)]
enum Lie {
    /// A reader claims its attachment again and again, and prints how many logs have ended meanwhile
    ClaimLoop { volume: String },
    /// The same with petitions for a close, which a reader may make
    RetireLoop { volume: String },
    /// A reader always has claims of its attachment waiting
    ClaimChain { volume: String },
    /// A holder meets no demand. Its void commits of the volume wait behind those of its other one
    Dodge { volume: String, other: String },
    /// A server that answers no host reports that all is well, and this capacity
    Capacity {
        address: String,
        slots: u64,
        row_bytes: u64,
    },
}

struct Liar {
    key: NodeKey,
    manager: ManagerAddress,
    until: Instant,
}

impl Liar {
    fn client(&self) -> ManagerClient {
        ManagerClient::new(self.key.clone(), self.manager.clone())
    }

    fn goes_on(&self) -> bool {
        Instant::now() < self.until
    }
}

/// Tells the lie until its time is up.
pub fn run_lie_manager(arguments: LieManagerArguments) -> Result<()> {
    let liar = Liar {
        key: load_key(&arguments.key)?,
        manager: ManagerAddress {
            addresses: vec![arguments.manager],
            key: arguments.manager_key,
        },
        until: Instant::now() + Duration::from_secs(arguments.duration),
    };
    match arguments.lie {
        Lie::ClaimLoop { volume } => petitions::end_logs(&liar, &volume, true),
        Lie::RetireLoop { volume } => petitions::end_logs(&liar, &volume, false),
        Lie::ClaimChain { volume } => petitions::keep_claims_waiting(&liar, &volume),
        Lie::Dodge { volume, other } => petitions::dodge(&liar, &volume, &other),
        Lie::Capacity {
            address,
            slots,
            row_bytes,
        } => {
            reports::claim_capacity(&liar, address, slots, row_bytes);
            Ok(())
        }
    }
}
