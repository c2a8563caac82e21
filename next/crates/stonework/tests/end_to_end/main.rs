//! Real processes, driven through the command and the tools that operators use. One binary, since
//! linking is slow.

mod appends;
mod attachments;
// TO PORT: mod backups;
mod capabilities;
mod closing;
mod dead_links;
mod dev_cluster;
mod fences;
mod full_disks;
mod gateway;
mod harness;
mod healing;
mod images;
// TO PORT: mod intruders;
mod joining;
// TO PORT: mod key_updates;
// TO PORT: mod keys;
mod library;
// TO PORT: mod managers;
mod membership;
mod mistakes;
// TO PORT: mod neighbours;
// TO PORT: mod outages;
// TO PORT: mod pending_budget;
mod rot;
mod seeing;
mod space;
mod standby;
mod tools;
// TO PORT: mod trust;
mod upgrades;
mod volumes;
