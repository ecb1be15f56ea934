//! Work that needs none of a replica's state, and so can run beside it.

/// A pure computation.
pub struct Job {}

/// What a [`Job`] computed.
pub struct Finished {}

impl Job {
    /// Whether the next epoch waits for it, so that it should not queue behind other jobs.
    pub fn is_urgent(&self) -> bool {
        false
    }

    /// Does the work.
    pub fn run(self) -> Finished {
        Finished {}
    }
}
