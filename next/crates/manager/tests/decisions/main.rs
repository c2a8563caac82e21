//! The manager's decisions, beside the real members, holders and steward, with no sockets and no clock.

mod admins;
mod attachments;
mod claims;
mod doubts;
mod extremes;
mod faults;
mod full_clusters;
mod histories;
mod membership;
mod neighbours;
mod reports;
mod restores;
mod retirement;
mod rights;
mod space;
mod turns;
mod world;
