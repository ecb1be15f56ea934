//! The streams and consumer groups that a token reaches.
//!
//! Whoever joins a group or commits for it can make its consumers skip records. So the `read` tokens
//! join only the groups that are listed for them, and cannot reset any group's offsets.

use std::collections::BTreeSet;

use super::{LimitedTokens, Role, Tokens};

/// Only a change feed's name has a dot.
const FEED_SUFFIX: &str = ".changes";

/// What a token allows, and where.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Grant {
    /// At a Kafka port, `Read` may consume, `Write` may produce too, and `Metrics` cannot log in.
    pub role: Role,
    /// If given, only these streams, and the consumer groups that are named after them.
    pub streams: Option<BTreeSet<String>>,
    /// The groups that the configuration lists for it.
    groups: BTreeSet<String>,
    /// Those that it lists for any limited token.
    listed_groups: BTreeSet<String>,
    /// Those that it lists for the `read` tokens.
    read_groups: BTreeSet<String>,
}

/// What a client wants of a consumer group.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GroupUse {
    /// To find it, or see its members and offsets.
    Look,
    /// To be its member, and commit as one.
    Join,
    /// To commit without being a member, or to delete it or its offsets.
    SetOffsets,
}

impl Tokens {
    /// The grant of one of these tokens.
    pub fn grant(&self, role: Role, limits: Option<&LimitedTokens>) -> Grant {
        Grant {
            role,
            streams: limits.map(|limits| limits.streams.iter().cloned().collect()),
            groups: limits.iter().flat_map(|limits| limits.groups.clone()).collect(),
            listed_groups: self.limited.iter().flat_map(|any| any.groups.clone()).collect(),
            read_groups: self.read_groups.iter().cloned().collect(),
        }
    }
}

impl Grant {
    /// A role on a ledger that lists no groups and has no limited tokens.
    pub fn of(role: Role) -> Grant {
        Tokens::default().grant(role, None)
    }

    /// Whether it holds for this stream.
    pub fn covers(&self, stream: &str) -> bool {
        self.streams.as_ref().is_none_or(|streams| streams.contains(stream))
    }

    /// Whether it allows this use of a consumer group.
    pub fn allows(&self, wanted: GroupUse, group: &str) -> bool {
        match &self.streams {
            _ if self.role == Role::Admin || self.groups.contains(group) => true,
            None if wanted == GroupUse::Look => true,
            _ if self.listed_groups.contains(group) => false,
            Some(streams) => stream_of(group).is_some_and(|own| streams.contains(own)),
            None if self.role == Role::Write => true,
            None => wanted == GroupUse::Join && self.read_groups.contains(group),
        }
    }
}

/// The stream, output or change feed that a group is named after.
fn stream_of(group: &str) -> Option<&str> {
    let dot = group.find('.')?;
    let is_of_feed =
        group[dot..].strip_prefix(FEED_SUFFIX).is_some_and(|rest| rest.starts_with('.'));
    Some(&group[..if is_of_feed { dot + FEED_SUFFIX.len() } else { dot }])
}
