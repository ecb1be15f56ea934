//! What a node tells the proxy of its ledger, in a field of Metadata that no other client asks for.
//!
//! The cluster's id is not enough. A configuration file does not have it, and a restored copy shares it.

use std::collections::BTreeSet;

use bytes::{Buf, Bytes};
use ledgerline_config::Config;
use ledgerline_config::identity::Identity;
use xxhash_rust::xxh3::xxh3_64;

/// The tag of the field, in the request and in the response.
pub(crate) const MARKS_TAG: i32 = 10_001;

/// The tag of a field of that request, which asks the node to relay the connection to another.
pub(crate) const RELAY_TAG: i32 = 10_002;

/// Digests of what a configuration file says of its ledger.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Whereabouts {
    /// Of the checkpoint store's address.
    pub store: u64,
    /// Of all the nodes' Kafka addresses.
    pub nodes: u64,
}

impl Whereabouts {
    /// Those of this file.
    pub fn of(Config { checkpoints, nodes, .. }: &Config) -> Whereabouts {
        let addresses = BTreeSet::from_iter(nodes.iter().filter_map(|node| node.kafka.as_deref()));
        Whereabouts {
            store: xxh3_64(checkpoints.url.trim_end_matches('/').as_bytes()),
            nodes: xxh3_64(Vec::from_iter(addresses).join(" ").as_bytes()),
        }
    }
}

/// What tells a ledger from others.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Marks {
    /// Its own id.
    pub ledger: u64,
    /// That of the ledger from which it has taken over, if it is no mere copy.
    pub replaced: Option<u64>,
    /// Where it is now.
    pub whereabouts: Whereabouts,
}

impl Marks {
    /// Those of a ledger, whose nodes `config` lists.
    pub fn of(identity: &Identity, config: &Config) -> Marks {
        let ancestry = identity.configuration.ancestry;
        let takeover = ancestry.filter(|past| past.has_taken_over == Some(true));
        Marks {
            ledger: identity.ledger,
            replaced: takeover.map(|past| past.parent),
            whereabouts: Whereabouts::of(config),
        }
    }

    pub(crate) fn encode(self) -> Bytes {
        let Marks { ledger, replaced, whereabouts: Whereabouts { store, nodes } } = self;
        [ledger, store, nodes].into_iter().chain(replaced).flat_map(u64::to_be_bytes).collect()
    }

    pub(crate) fn decode(mut bytes: &[u8]) -> Option<Marks> {
        let mut next = || bytes.try_get_u64().ok();
        let ledger = next()?;
        let whereabouts = Whereabouts { store: next()?, nodes: next()? };
        Some(Marks { ledger, replaced: next(), whereabouts })
    }
}
