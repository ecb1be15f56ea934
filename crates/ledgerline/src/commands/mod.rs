//! The commands that every application gets, one file each.

use std::sync::Arc;

use crate::Application;

/// The engine's commands. Flatten this into a `clap` parser to offer them beside your own.
#[derive(Debug, clap::Subcommand)]
#[non_exhaustive]
pub enum Command {}

impl Command {
    /// Carries out the command for `application`.
    pub async fn run(self, _application: Arc<Application>) -> anyhow::Result<()> {
        match self {}
    }
}
