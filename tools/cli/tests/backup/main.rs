//! Backups of real ledgers, which are then destroyed.

mod archives;
mod claims;
mod damage;
mod decisions;
mod disasters;
mod feeds;
mod followers;
mod inheritance;
mod leases;
mod moves;
mod regions;
mod repairs;
mod returns;
mod settings;
mod site;
mod start_overs;
mod strangers;
mod takeovers;
mod topics;
mod traffic;
