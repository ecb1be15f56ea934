//! Reading a transaction as it travels from its chunk into a frame.

use ledgerline_api::erased::{EventHead, PackedKeys, StreamId};
use ledgerline_protocol::LaneId;
use ledgerline_protocol::codec::{Malformed, Reader, is_stored_key};

use crate::frames;
use crate::guard::Origin;
use crate::transaction::{Key, Transaction};

/// A transaction that has been read as far as its keys.
#[derive(Clone, Copy)]
pub(super) enum Opened<'a> {
    Event(EventHead, &'a [u8]),
    /// An event whose keys its lane had no room for.
    Undeclared(StreamId, &'a [u8]),
    /// Its keys, and the scan of a search.
    Read(&'a [u8]),
    DeferredRead,
}

impl<'a> Opened<'a> {
    #[inline(always)]
    pub fn read(lane: LaneId, reader: &mut Reader<'a>) -> Result<Opened<'a>, Malformed> {
        match Transaction::read(reader)? {
            Transaction::Event(stream, parcel) => {
                let mut parcel = Reader(parcel);
                let origin = Origin::read(stream, &mut parcel)?;
                Ok(Opened::Event(frames::head(lane, origin), parcel.0))
            }
            Transaction::Read(keys) => Ok(Opened::Read(keys)),
            Transaction::DeferredRead => Ok(Opened::DeferredRead),
            Transaction::Undeclared(stream, record) => Ok(Opened::Undeclared(stream, record)),
        }
    }

    /// Gives `each` its keys, in their order.
    #[inline(always)]
    pub fn each_key(
        self,
        mut each: impl FnMut(&'a [u8]) -> Result<(), Malformed>,
    ) -> Result<(), Malformed> {
        self.each_access(
            #[inline(always)]
            |key, _| each(key),
        )
    }

    /// The same, each with whether it may be written.
    #[inline(always)]
    pub fn each_access(
        self,
        mut each: impl FnMut(&'a [u8], bool) -> Result<(), Malformed>,
    ) -> Result<(), Malformed> {
        match self {
            Opened::Event(_, packed) => {
                for (key, writes) in PackedKeys(packed) {
                    if !is_stored_key(key) {
                        return Err(Malformed("a key has no table and slot"));
                    }
                    each(key, writes)?;
                }
                Ok(())
            }
            Opened::Read(keys) => {
                let mut keys = Reader(keys);
                (0..keys.count()?).try_for_each(|_| each(Key::read(&mut keys)?.bytes, false))
            }
            Opened::Undeclared(..) | Opened::DeferredRead => Ok(()),
        }
    }
}
