//! Real processes, driven through the command and the tools that operators use. One binary, since
//! linking is slow.

mod appends;
mod attachments;
mod backups;
mod capabilities;
mod closing;
mod dead_links;
mod dev_cluster;
mod fences;
mod full_disks;
mod gateway;
mod harness;
mod healing;
mod hoarders;
mod images;
mod intruders;
mod joining;
mod key_updates;
mod keys;
mod library;
mod managers;
mod membership;
mod mistakes;
mod neighbours;
mod outages;
mod rot;
mod seeing;
mod space;
mod standby;
mod tools;
mod trust;
mod upgrades;
mod volumes;
