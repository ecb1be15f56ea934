//! Reading what a batch's answers are made of, though it may lie in spill files on a bad disk.

use ledgerline_protocol::Spillable;
use ledgerline_protocol::codec::{Malformed, Reader};
use ledgerline_protocol::spilled::Opened;

/// Reads several parts as one. No item spans two of them.
pub(super) struct Parts<'a> {
    current: Reader<'a>,
    later: std::slice::Iter<'a, Opened>,
}

impl<'a> Parts<'a> {
    pub fn new(parts: &'a [Opened]) -> Parts<'a> {
        Parts { current: Reader(&[]), later: parts.iter() }
    }

    /// Where the next item is.
    #[inline]
    pub fn reader(&mut self) -> &mut Reader<'a> {
        if self.current.is_empty()
            && let Some(next) = self.later.next()
        {
            // Long work on earlier parts may have passed since it was opened.
            next.check_again();
            self.current = Reader(next);
        }
        &mut self.current
    }
}

/// Passes on what was `made` of these. If they seemed malformed because the disk has damaged them,
/// it stops this node alone, where the error would halt the ledger.
pub(super) fn unless_damaged<'a, T>(
    inputs: impl Iterator<Item = &'a Spillable>,
    made: Result<T, Malformed>,
) -> Result<T, Malformed> {
    made.inspect_err(|_| Spillable::read_all(inputs, |_| ()))
}

#[cfg(test)]
mod tests {
    use std::ops::Range;
    use std::sync::Arc;
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

    use bytes::Bytes;
    use ledgerline_protocol::spilled::{SpillFile, Spilled};

    use super::*;

    struct File {
        bytes: Vec<u8>,
        is_damaged: AtomicBool,
    }

    impl SpillFile for File {
        fn bytes(&self) -> &[u8] {
            &self.bytes
        }

        fn check(&self, _: Range<usize>) {
            assert!(!self.is_damaged.load(Relaxed), "the disk is bad");
        }
    }

    fn spilled() -> (Arc<File>, Spillable) {
        let file = Arc::new(File { bytes: vec![7], is_damaged: false.into() });
        (file.clone(), Bytes::from_owner(Spilled::new(file)).into())
    }

    #[test]
    #[should_panic(expected = "the disk is bad")]
    fn a_part_is_checked_again_when_its_turn_comes() {
        let (file, part) = spilled();
        let opened = [part.open()];
        file.is_damaged.store(true, Relaxed);
        Parts::new(&opened).reader();
    }

    #[test]
    #[should_panic(expected = "the disk is bad")]
    fn damage_that_makes_an_outcome_malformed_is_blamed_on_the_disk() {
        let (file, part) = spilled();
        file.is_damaged.store(true, Relaxed);
        _ = unless_damaged::<()>([&part].into_iter(), Err(Malformed("an outcome is damaged")));
    }
}
