//! Which ledger the proxy serves. Another can come to listen at a stopped node's address, and its brokers
//! have the same numbers. It does no I/O.

use std::io;

use kafka_protocol::messages::MetadataResponse;

use crate::marks::MARKS_TAG;
use crate::{Marks, Whereabouts};

/// What a node says of its ledger.
#[derive(Clone, Debug)]
pub(super) struct Claim {
    cluster_id: String,
    /// A node of format 8's release sends none.
    marks: Option<Marks>,
}

/// What a ledger has in common with the proxy's file. The most comes last.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Likeness {
    Nothing,
    Unknown,
    /// The proxy never uses the store, so its file may spell that differently.
    Nodes,
    /// The file may be from before a resize.
    Store,
    Both,
}

impl Claim {
    pub fn of(metadata: &MetadataResponse) -> Claim {
        let marks = metadata.unknown_tagged_fields.get(&MARKS_TAG);
        Claim {
            cluster_id: metadata.cluster_id.as_deref().unwrap_or_default().into(),
            marks: marks.and_then(|bytes| Marks::decode(bytes)),
        }
    }

    fn is_same_ledger(&self, other: &Claim) -> bool {
        self.cluster_id == other.cluster_id
            && self.marks.zip(other.marks).is_none_or(|(own, other)| own.ledger == other.ledger)
    }

    fn has_replaced(&self, other: &Claim) -> bool {
        self.marks.zip(other.marks).is_some_and(|(own, other)| own.replaced == Some(other.ledger))
    }

    fn likeness(&self, file: &Whereabouts) -> Likeness {
        let Some(Marks { whereabouts, .. }) = self.marks else { return Likeness::Unknown };
        match (whereabouts.store == file.store, whereabouts.nodes == file.nodes) {
            (false, false) => Likeness::Nothing,
            (false, true) => Likeness::Nodes,
            (true, false) => Likeness::Store,
            (true, true) => Likeness::Both,
        }
    }
}

/// The proxy's ledger, once it has chosen one.
#[derive(Default)]
pub(super) struct Ownership(Option<Claim>);

impl Ownership {
    fn is_own(&self, claim: &Claim) -> bool {
        self.0.as_ref().is_some_and(|own| own.is_same_ledger(claim) || claim.has_replaced(own))
    }

    /// Refuses any other ledger's node. A ledger that has taken over from the proxy's becomes the proxy's.
    pub fn check(&mut self, claim: Claim) -> io::Result<()> {
        if !self.is_own(&claim) {
            return Err(io::Error::other(format!(
                "it serves {}, which is not known to be this proxy's ledger. If it should be, give \
                 the proxy that ledger's configuration file",
                claim.cluster_id
            )));
        }
        if claim.marks.is_some() {
            self.0 = Some(claim);
        }
        Ok(())
    }

    /// Whether to choose without waiting for further answers.
    pub fn is_certain(&self, claim: &Claim, file: &Whereabouts) -> bool {
        self.is_own(claim) || claim.likeness(file) == Likeness::Both
    }

    /// Chooses among the answers from the file's addresses: the ledger that is most like the file, if there
    /// is just one such. It leaves a ledger only for one that is exactly the file's, as after a start-over.
    pub fn choose(&mut self, claims: &[Claim], file: &Whereabouts) {
        let Some(best) = claims.iter().max_by_key(|claim| claim.likeness(file)) else { return };
        let likeness = best.likeness(file);
        let needed = if self.0.is_some() { Likeness::Both } else { Likeness::Unknown };
        let is_rival =
            |claim: &Claim| claim.likeness(file) == likeness && !claim.is_same_ledger(best);
        if likeness >= needed && !claims.iter().any(|claim| self.is_own(claim) || is_rival(claim)) {
            self.0 = Some(best.clone());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FILE: Whereabouts = Whereabouts { store: 1, nodes: 1 };

    fn marked(cluster_id: &str, ledger: u64, store: u64, nodes: u64) -> Claim {
        let marks = Marks { ledger, replaced: None, whereabouts: Whereabouts { store, nodes } };
        Claim { cluster_id: cluster_id.into(), marks: Marks::decode(&marks.encode()) }
    }

    fn heir_of(parent: u64) -> Claim {
        let marks = Marks { ledger: 9, replaced: Some(parent), ..Marks::default() };
        Claim { cluster_id: "own".into(), marks: Marks::decode(&marks.encode()) }
    }

    fn unmarked(cluster_id: &str) -> Claim {
        Claim { cluster_id: cluster_id.into(), marks: None }
    }

    #[test]
    fn a_new_proxy_takes_the_ledger_that_is_most_like_its_file_and_never_guesses() {
        let cases = [
            (vec![marked("other", 2, 2, 2), marked("own", 1, 1, 2)], Some("own")),
            (vec![marked("own", 1, 2, 1)], Some("own")),
            (vec![marked("other", 2, 2, 2)], None),
            (vec![unmarked("own"), marked("other", 2, 2, 2)], Some("own")),
            (vec![unmarked("other"), marked("own", 1, 1, 1)], Some("own")),
            (vec![unmarked("own"), unmarked("own")], Some("own")),
            (vec![unmarked("own"), unmarked("other")], None),
        ];
        for (claims, expected) in cases {
            let mut ownership = Ownership::default();
            ownership.choose(&claims, &FILE);
            assert_eq!(ownership.0.map(|own| own.cluster_id).as_deref(), expected, "{claims:?}");
        }
    }

    #[test]
    fn a_proxy_follows_its_ledger_anywhere_and_leaves_it_only_for_exactly_the_files() {
        let cases = [
            ("a resize", marked("own", 1, 2, 2), true),
            ("a failover", heir_of(1), true),
            ("a failover of a restored copy", heir_of(2), false),
            ("a rollback", unmarked("own"), true),
            ("a start-over", marked("new", 2, 1, 1), true),
            ("a restored copy", marked("own", 2, 2, 2), false),
            ("another ledger at the same addresses", marked("other", 2, 2, 1), false),
            ("another with a store of the same name", marked("other", 2, 1, 2), false),
            ("another of the last release", unmarked("other"), false),
        ];
        for (case, claim, is_served) in cases {
            let mut ownership = Ownership(Some(marked("own", 1, 1, 1)));
            ownership.choose(std::slice::from_ref(&claim), &FILE);
            assert_eq!(ownership.check(claim).is_ok(), is_served, "{case}");
        }
    }
}
