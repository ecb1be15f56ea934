//! An executor's attempts at a client's [search](crate::search).

use std::cell::Cell;

use ledgerline_api::erased::LookUps;
use ledgerline_protocol::codec::Malformed;

use super::{Scoped, View};
use crate::Setup;
use crate::executor::worked::Worked;
use crate::search::{find, scan_of};

impl Scoped {
    /// Attempts a read, if it is a search.
    pub fn search(
        &self,
        read: &[u8],
        rows: &Worked,
        setup: &Setup,
    ) -> Result<Option<Searched>, Malformed> {
        let Some(scan) = scan_of(read, &setup.application)? else { return Ok(None) };
        let view = View { setup, scoped: self, rows, has_missed: Cell::new(false) };
        let outcome = find(scan, &view)?;
        let is_hasty =
            planted!("a-search-leaves-out-the-rows-that-it-missed") && outcome.len() > 16;
        Ok(Some(Searched { outcome, has_missed: view.has_missed() && !is_hasty }))
    }
}

/// One attempt at a search.
pub(crate) struct Searched {
    /// A [`Found`](ledgerline_protocol::Found), without its epoch and position.
    pub outcome: Vec<u8>,
    /// The outcome then does not count.
    pub has_missed: bool,
}
