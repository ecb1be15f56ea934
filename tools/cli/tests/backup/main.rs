//! Backups of real ledgers, which are then destroyed.

mod claims;
mod damage;
mod disasters;
mod feeds;
mod followers;
mod inheritance;
mod leases;
mod regions;
mod settings;
mod site;
mod topics;
mod traffic;
