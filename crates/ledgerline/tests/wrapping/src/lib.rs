//! An application that the workspace compiles without overflow checks, unlike Ledgerline itself.

use ledgerline_api::{Application, Event, Keys, Rejection, Transaction};

#[derive(serde::Deserialize)]
struct Increment(u8);

impl Event for Increment {
    type Output = u8;

    fn declare(&self, _: &mut Keys) {}

    fn apply(&self, _: &mut Transaction) -> Result<u8, Rejection> {
        Ok(self.0 + 1)
    }
}

/// It is not inlined, so its code is generated here, as an application's is in its own crate.
#[inline(never)]
pub fn application() -> Application {
    Application::builder("wrapping", 1).stream::<Increment>("increments", 1).build().unwrap()
}
