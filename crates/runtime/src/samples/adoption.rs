//! Taking in the samples of nodes that have left, and those that the ledger has inherited.
//!
//! Their conduct is that of the build which answered then, and stops counting with the next deploy.
//! So a running node keeps them as its own, and tries each later build on them.

use ledgerline_checkpoints::CheckpointStoreError;

use super::Samples;

impl Samples {
    /// Has the next save take in the samples of all but these `members`.
    pub(crate) fn adopt_all_but(&self, members: Vec<String>) {
        *self.adopts_all_but.lock() = Some(members);
    }

    pub(super) async fn adopt(&self) -> Result<(), CheckpointStoreError> {
        let store = self.saver.lock().await.as_ref().map(|saver| saver.store.clone());
        let members = self.adopts_all_but.lock().clone();
        let Some((store, members)) = store.zip(members) else { return Ok(()) };
        for node in store.samplers().await?.iter().filter(|node| !members.contains(node)) {
            store.samples_of(node).await?.into_iter().for_each(|sample| self.keep(sample));
        }
        self.adopts_all_but.lock().take_if(|latest| *latest == members);
        Ok(())
    }
}
