//! Backups of real ledgers, which are then destroyed.

mod damage;
mod disasters;
mod feeds;
mod followers;
mod inheritance;
mod regions;
mod settings;
mod site;
mod topics;
mod traffic;
