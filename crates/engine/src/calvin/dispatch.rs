//! Sending each transaction of a batch to the shards that take part in it.

use crate::codec::{Malformed, Put, Reader};
use crate::home::Declared;
use crate::transaction::{Key, Transaction};
use crate::{Layout, ShardId};

/// The shards of one transaction.
#[derive(Default)]
pub(super) struct Participants {
    /// Those that own any of its keys, or else the one that runs it.
    pub all: Vec<ShardId>,
    /// Those that run it, as they own a written key. The first reports the outcome.
    pub active: Vec<ShardId>,
}

impl Participants {
    /// `keys` gives each key's owner and whether it is written.
    #[inline]
    pub fn find(&mut self, keys: impl Iterator<Item = (ShardId, bool)>, home: ShardId) {
        self.all.clear();
        self.active.clear();
        for (owner, writes) in keys {
            if !self.all.contains(&owner) {
                self.all.push(owner);
            }
            if writes && !self.active.contains(&owner) {
                self.active.push(owner);
            }
        }
        if self.all.is_empty() {
            self.all.push(home);
        }
        if self.active.is_empty() {
            self.active.push(self.all[0]);
        }
    }
}

pub(super) struct Dispatch {
    /// For each shard: the checkpoint flag, and then each of its transactions' index in the batch,
    /// keys and, if it is active, the transaction itself.
    pub bodies: Vec<Vec<u8>>,
    /// The shards that report any outcome.
    pub reporters: Vec<ShardId>,
    /// For each transaction, its index into `reporters`.
    pub reporter_of: Vec<u16>,
}

pub(super) fn dispatch(
    declared: &Declared,
    layout: &Layout,
    home: ShardId,
) -> Result<Dispatch, Malformed> {
    let mut out = Dispatch {
        bodies: layout.all_shards().map(|_| vec![declared.checkpoint.into()]).collect(),
        reporters: Vec::new(),
        reporter_of: Vec::with_capacity(declared.count),
    };
    let (mut keys, mut transactions) = (Reader(&declared.keys), Reader(&declared.transactions));
    let (mut owners, mut participants) = (Vec::new(), Participants::default());
    for index in 0..declared.count {
        let start = keys.0;
        owners.clear();
        for _ in 0..keys.count()? {
            let key = Key::read(&mut keys)?;
            owners.push((layout.owner_of(key.bytes), key.writes));
        }
        participants.find(owners.iter().copied(), home);
        let transaction = Transaction::read(&mut transactions)?;
        for shard in &participants.all {
            let body = &mut out.bodies[usize::from(shard.0)];
            body.put_count(index);
            body.extend_from_slice(&start[..start.len() - keys.0.len()]);
            if participants.active.contains(shard) {
                transaction.write(body);
            }
        }
        let reporter = participants.active[0];
        let known = out.reporters.iter().position(|&known| known == reporter);
        out.reporter_of.push(known.unwrap_or(out.reporters.len()) as u16);
        out.reporters.extend(known.is_none().then_some(reporter));
    }
    Ok(out)
}
