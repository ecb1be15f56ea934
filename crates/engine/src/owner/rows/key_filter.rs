//! Knowing that the state store has no row under a key, without fetching it.
//!
//! Nearly every key of a table that is mostly inserted into is new, and is looked up only to make
//! sure of that. The owners' threads ask this filter as they reserve, and fetch only the rest.

use std::sync::Arc;

type RuleOut = dyn Fn(&[&[u8]]) -> Vec<bool> + Send + Sync;

/// Lets the shell rule keys out. Results never depend on it. The default rules out none.
#[derive(Clone)]
pub struct KeyFilter(Arc<RuleOut>);

impl KeyFilter {
    /// `rule_out` answers for each key, and must not wait for a disk. It may say true only if a
    /// [`Fetch`](crate::Fetch) of that key would find no row.
    pub fn new(rule_out: impl Fn(&[&[u8]]) -> Vec<bool> + Send + Sync + 'static) -> KeyFilter {
        KeyFilter(Arc::new(rule_out))
    }

    /// Says for each key whether the state store is known to lack it.
    pub fn rule_out(&self, keys: &[&[u8]]) -> Vec<bool> {
        (self.0)(keys)
    }
}

impl Default for KeyFilter {
    fn default() -> KeyFilter {
        KeyFilter::new(|keys| vec![false; keys.len()])
    }
}
