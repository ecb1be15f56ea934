//! Backups of real ledgers, which are then destroyed.

mod damage;
mod disasters;
mod followers;
mod site;
mod topics;
mod traffic;
