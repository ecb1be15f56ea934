//! Keeping a deploy from changing an answer: only the [named build](ledgerline_protocol::build)
//! appends to the order log, and no replica that may come to do so runs on another build's payloads.
//!
//! ```text
//!              a shard has no replica of this build
//!   Shadowing <------------------------------------- Trying --> Cleared --> Named
//!       '-------- every shard has one: restart -------^  ^-- a higher claim --'
//! ```
//!
//! A build that has a replica of every shard runs beside the named one, and is held to its receipts.
//! It claims the name once the named build has lost a shard, or is about to. Until it has so many replicas it cannot
//! run by itself, so they shadow the named build. One that differs in any standing stops alone.
//!
//! Replicas of one build may start from different checkpoints, and the build may disagree with the
//! epochs between those. So each keeps the stretch of epochs on which its build is known to *agree*
//! with every lane, and trusts only peers that started within that.

mod roster;

use std::time::Duration;

use ledgerline_protocol::{Build, Candidacy, Claim, Epoch, NodeId, Pedigree, Progress, Standing};

use self::roster::{Peer, Roster};
use crate::Setup;

/// While nodes differ in their builds, they tell each other of their progress this often.
pub(crate) const BEAT: Duration = Duration::from_millis(100);
/// The named build has lost this shard once its replicas here have been silent for this long.
const SIBLING_SILENCE: Duration = Duration::from_millis(400);
/// A replica that has just started gives its peers this long to connect.
const GREETING: Duration = Duration::from_secs(2);
/// It waits this long for those that restart along with it.
const REGROUPING: Duration = Duration::from_secs(30);
/// The named build puts checkpoints off for this long at most, while another one regroups.
const LONGEST_TRUCE: Duration = Duration::from_secs(20);
/// A claim stands for at least this long, in case two builds only cannot hear each other.
const LEAST_TENURE: Duration = Duration::from_secs(1);
/// A named build that lives and yet gives no receipt for this long may hang on an event.
const RECEIPT_PATIENCE: Duration = Duration::from_secs(4);

pub(crate) struct Builds {
    own: Pedigree,
    pub candidacy: Candidacy,
    /// The claim that this shard's lanes should hold, if this build makes one.
    pub bid: Option<Claim>,
    /// Whether this shadow's build has a replica of every shard, so that it is to restart.
    pub regroups: bool,
    /// The checkpoint that it will restart from. It lends no rows after that, and so can keep its
    /// resident tables.
    pub cut: Option<Epoch>,
    roster: Roster,
    /// The last epoch that a trusted replica of each other shard has done.
    done_elsewhere: Epoch,
    /// When the claim last changed hands, if it has since the start.
    claimed_at: Option<Duration>,
    /// Since when another build has been [regrouping](Self::has_regrouping_rival).
    truce_since: Option<Duration>,
    started_at: Duration,
    has_regrouped: bool,
}

/// What a replica's own lanes and epochs show.
pub(crate) struct Evidence {
    /// The lowest and the highest of its lanes' claims, if it has any lane.
    pub claims: Option<(Claim, Claim)>,
    /// Whether it has matched every receipt of another build that it has read.
    pub has_matched: bool,
    /// Whether it has searched each lane to its end.
    pub reached_end: bool,
    /// For how long an answer has waited for its receipt.
    pub receipt_wait: Duration,
}

impl Builds {
    /// `claim` is the highest in the checkpoint of epoch `since`.
    pub fn new(setup: &Setup, since: Epoch, claim: Claim, now: Duration) -> Builds {
        let own = Pedigree { build: setup.issuer.build, since };
        // Nothing comes before the first claim, so there is nothing to match.
        let is_named = claim.is_first() && claim.build == own.build;
        let standing = if is_named { Standing::Named } else { Standing::Trying };
        Builds {
            own,
            candidacy: Candidacy {
                claim,
                standing,
                agreed: (since, since),
                ..Candidacy::default()
            },
            bid: None,
            regroups: false,
            cut: None,
            roster: Roster::new(setup),
            done_elsewhere: Epoch(if setup.layout.shards == 1 { u64::MAX } else { 0 }),
            claimed_at: None,
            truce_since: None,
            started_at: now,
            has_regrouped: setup.issuer.has_regrouped,
        }
    }

    pub fn is_named(&self) -> bool {
        self.candidacy.standing == Standing::Named
    }

    pub fn is_shadowing(&self) -> bool {
        self.candidacy.standing == Standing::Shadowing
    }

    /// Whether the highest claim is this build's.
    pub fn holds_claim(&self) -> bool {
        self.candidacy.claim.build == self.own.build
    }

    /// Whether this build held the claim in the checkpoint that the replica started from, and still
    /// does. No other build has then had a part in what it replays.
    pub fn resumes_own_work(&self) -> bool {
        self.holds_claim() && self.claimed_at.is_none() && !self.is_shadowing()
    }

    /// The last epoch up to which this build is known to match every lane's receipts.
    pub fn agreed_through(&self) -> Epoch {
        self.candidacy.agreed.1
    }

    /// Whether some replica of each other shard has spoken lately.
    pub fn hears_every_shard(&self, now: Duration) -> bool {
        self.roster.is_in_every_other_shard(now, |_| true)
    }

    /// Whether a replica of this pedigree is in the same state as this one in every epoch.
    fn trusts(&self, Pedigree { build, since }: Pedigree) -> bool {
        let (from, through) = self.candidacy.agreed;
        build == self.own.build
            && ((from..=through).contains(&since) || planted!("a-straggler-is-trusted"))
    }

    /// Whether that peer is trusted, and sends its payloads.
    fn is_partner(&self, peer: &Peer) -> bool {
        self.trusts(peer.pedigree) && peer.candidacy.standing != Standing::Shadowing
    }

    /// Whether to use and compare the payloads of a peer.
    pub fn takes_from(&self, node: NodeId, pedigree: Pedigree) -> bool {
        if !self.is_shadowing() {
            return self.trusts(pedigree) || planted!("any-builds-payloads-are-used");
        }
        self.roster.get(node).is_some_and(|Peer { pedigree: known, candidacy, .. }| {
            *known == pedigree
                && (candidacy.claim, candidacy.standing) == (self.candidacy.claim, Standing::Named)
        })
    }

    /// Whether a peer is worth asking for payloads, as far as is known.
    pub fn is_source(&self, node: NodeId) -> bool {
        self.roster.get(node).is_none_or(|peer| {
            peer.candidacy.standing != Standing::Shadowing && self.takes_from(node, peer.pedigree)
        })
    }

    /// Whether a peer is known to shadow this replica's build.
    pub fn is_shadowed_by(&self, node: NodeId) -> bool {
        let is_shadow = |peer: &Peer| peer.candidacy.standing == Standing::Shadowing;
        self.is_named() && self.roster.get(node).is_some_and(is_shadow)
    }

    /// Whether a peer is known to run another build.
    pub fn is_stranger(&self, node: NodeId) -> bool {
        self.roster.get(node).is_some_and(|peer| peer.pedigree.build != self.own.build)
    }

    pub fn note_progress(
        &mut self,
        node: NodeId,
        pedigree: Pedigree,
        progress: &Progress,
        now: Duration,
    ) {
        let Progress { done, candidacy, .. } = *progress;
        self.roster.note(node, Peer { pedigree, candidacy, done, heard_at: now });
        self.learn(candidacy.claim, now);
        let ((from, through), (their_from, their_through)) =
            (self.candidacy.agreed, candidacy.agreed);
        if pedigree.build == self.own.build && their_from <= through && from <= their_through {
            self.candidacy.agreed = (from.min(their_from), through.max(their_through));
        }
        let done_by = |peers: &[Option<Peer>]| {
            let partners = peers.iter().flatten().filter(|peer| self.is_partner(peer));
            partners.map(|peer| peer.done).max().unwrap_or_default()
        };
        let done_elsewhere = self.roster.other_shards().map(done_by).min();
        self.done_elsewhere =
            done_elsewhere.map_or(Epoch(u64::MAX), |it| it.max(self.done_elsewhere));
    }

    /// This replica has done an epoch, and so has matched its own lanes' receipts up to there.
    pub fn note_done(&mut self, done: Epoch) {
        if !self.is_shadowing() {
            self.candidacy.agreed.1 = self.agreed_through().max(done.min(self.done_elsewhere));
        }
    }

    fn learn(&mut self, claim: Claim, now: Duration) {
        if claim > self.candidacy.claim {
            let standing = self.candidacy.standing.min(Standing::Trying);
            self.candidacy = Candidacy { claim, standing, wants_name: false, ..self.candidacy };
            (self.bid, self.claimed_at) = (None, Some(now));
        }
    }

    /// Moves to the standing that the evidence and the peers' words allow.
    pub fn review(&mut self, evidence: &Evidence, now: Duration) {
        if let Some((_, highest)) = evidence.claims {
            self.learn(highest, now);
        }
        self.candidacy.is_contested =
            !self.holds_claim() || self.roster.has_other_than(self.own.build, now);
        self.truce_since = self.has_regrouping_rival(now).then(|| self.truce_since.unwrap_or(now));
        match self.candidacy.standing {
            Standing::Named => {}
            Standing::Shadowing => {
                self.regroups |= self.holds_claim() || self.is_everywhere(self.own.build, now);
            }
            _ if self.holds_claim() => self.prove(evidence),
            _ if self.lacks_a_shard(now) => {
                (self.candidacy.standing, self.candidacy.wants_name) = (Standing::Shadowing, false);
                self.bid = None;
            }
            _ => self.consider_a_bid(evidence, now),
        }
    }

    /// Whether checkpoints should wait. Another build's replicas can work together only from the same
    /// one. If their starts took longer than the time between two, they would never find each other.
    pub fn puts_off_checkpoints(&self, now: Duration) -> bool {
        self.truce_since.is_some_and(|since| now < since + LONGEST_TRUCE)
    }

    /// Whether another build was last seen in every shard, and some of it is restarting or will have to.
    /// That leaves out the time in which its shadows still wait for their checkpoint.
    fn has_regrouping_rival(&self, now: Duration) -> bool {
        let stays = |peer: &&Peer| !peer.candidacy.is_leaving;
        let mut siblings = self.roster.siblings().flatten().filter(stays);
        let Some(sibling) = siblings.find(|peer| peer.pedigree.build != self.own.build) else {
            return false;
        };
        let is_rival = |peer: &&Peer| peer.pedigree.build == sibling.pedigree.build && stays(peer);
        let is_shadow = |peer: &Peer| peer.candidacy.standing == Standing::Shadowing;
        let (from, through) = sibling.candidacy.agreed;
        let works_with_sibling = |peer: &Peer| {
            let (their_from, their_through) = peer.candidacy.agreed;
            is_rival(&peer) && their_from <= through && from <= their_through
        };
        let mut shards = self.roster.other_shards().peekable();
        shards.peek().is_some()
            && shards.all(|peers| peers.iter().flatten().any(|peer| is_rival(&peer)))
            && !self.roster.live(now).filter(is_rival).any(is_shadow)
            && !(self.roster.is_live(sibling, now)
                && self.roster.is_in_every_other_shard(now, works_with_sibling))
    }

    /// Whether the name is surely another build's, as its own lanes or a live peer of that build show.
    pub fn would_succeed_another(&self, evidence: &Evidence, now: Duration) -> bool {
        let named = (self.candidacy.claim, Standing::Named);
        let is_named = |peer: &Peer| (peer.candidacy.claim, peer.candidacy.standing) == named;
        !self.holds_claim()
            && (self.bid.is_some() && evidence.claims.is_some()
                || self.roster.live(now).any(is_named))
    }

    /// Whether its answers have long waited for some shard, perhaps this one, to match later receipts.
    pub fn has_long_awaited_name(&self, evidence: &Evidence) -> bool {
        matches!(self.candidacy.standing, Standing::Trying | Standing::Cleared)
            && evidence.receipt_wait >= RECEIPT_PATIENCE
    }

    /// Being cleared or named under a claim is a fact for good, so it counts however old it is.
    fn prove(&mut self, evidence: &Evidence) {
        let claim = self.candidacy.claim;
        self.bid = Some(claim);
        let is_fenced = evidence.claims.is_none_or(|(lowest, _)| lowest == claim);
        let is_fenced = is_fenced || planted!("a-lane-is-cleared-without-its-claim");
        let has_matched =
            evidence.has_matched || planted!("a-build-is-cleared-before-it-has-matched");
        let has = |standing, peers: &[Option<Peer>]| {
            let mut trusted = peers.iter().flatten().filter(|peer| self.trusts(peer.pedigree));
            trusted.any(|it| it.candidacy.claim == claim && it.candidacy.standing >= standing)
        };
        let all_are_cleared = self.roster.other_shards().all(|peers| has(Standing::Cleared, peers))
            || planted!("one-shard-names-its-build");
        self.candidacy.standing = match is_fenced && has_matched {
            _ if has(Standing::Named, self.roster.all()) => Standing::Named,
            true if all_are_cleared => Standing::Named,
            true => Standing::Cleared,
            false => Standing::Trying,
        };
    }

    /// A bid is safe at any time. It stops the named build, so it waits until that is of no use.
    fn consider_a_bid(&mut self, evidence: &Evidence, now: Duration) {
        let claim = self.candidacy.claim;
        let may_be_named = |peer: &Option<Peer>| match peer {
            None => now < self.started_at + GREETING,
            Some(it) if it.candidacy.is_leaving => false,
            Some(it) => it.pedigree.build == claim.build && now < it.heard_at + SIBLING_SILENCE,
        };
        let is_new = self.claimed_at.is_some_and(|at| now < at + LEAST_TENURE);
        let has_a_rival = self.roster.siblings().any(may_be_named);
        self.candidacy.wants_name = claim.is_first()
            || !has_a_rival && (!is_new || !self.roster.has_other_than(self.own.build, now))
            || evidence.receipt_wait >= RECEIPT_PATIENCE && !is_new;
        let wants_it_too = |peer: &Peer| {
            self.is_partner(peer) && peer.candidacy.claim == claim && peer.candidacy.wants_name
        };
        let is_wanted = self.candidacy.wants_name || self.roster.live(now).any(wants_it_too);
        let is_able = evidence.reached_end && evidence.has_matched && self.is_whole(now);
        self.bid = (is_wanted && is_able).then(|| claim.outbid_by(self.own.build));
    }

    /// Whether every other shard has a live partner.
    fn is_whole(&self, now: Duration) -> bool {
        self.roster.is_in_every_other_shard(now, |peer| self.is_partner(peer))
    }

    /// Whether every shard has a live replica of `build`.
    fn is_everywhere(&self, build: Build, now: Duration) -> bool {
        let has_it = |peer: &Peer| peer.pedigree.build == build;
        let mut siblings = self.roster.siblings().flatten();
        (build == self.own.build || siblings.any(|it| has_it(it) && self.roster.is_live(it, now)))
            && self.roster.is_in_every_other_shard(now, has_it)
    }

    /// Whether some shard runs the named build, and no replica of this one is to be expected there.
    fn lacks_a_shard(&self, now: Duration) -> bool {
        let patience = if self.has_regrouped { REGROUPING } else { GREETING };
        let runs =
            |build, peer: &Peer| peer.pedigree.build == build && self.roster.is_live(peer, now);
        let may_come = |peer: &Option<Peer>| match peer {
            Some(peer) if runs(self.own.build, peer) => true,
            Some(peer) if peer.pedigree.build != self.own.build => false,
            Some(peer) if peer.candidacy.is_leaving => false,
            Some(_) => self.has_regrouped && now < self.started_at + patience,
            None => now < self.started_at + patience,
        };
        let named = self.candidacy.claim.build;
        self.roster.other_shards().any(|peers| {
            !peers.iter().any(may_come) && peers.iter().flatten().any(|peer| runs(named, peer))
        })
    }

    /// Whether only a restart from a later checkpoint can find it a partner in every shard.
    pub fn is_stranded(&self, complete: Epoch, now: Duration) -> bool {
        complete > self.agreed_through()
            && !self.is_shadowing()
            && !self.is_whole(now)
            && self.is_everywhere(self.own.build, now)
    }

    /// Whether the named build still has a replica of every shard.
    pub fn named_is_everywhere(&self, now: Duration) -> bool {
        self.is_everywhere(self.candidacy.claim.build, now)
    }

    /// Whether every shard has a live node, and yet no build that could go on has one of each.
    pub fn awaits_rollout(&self, now: Duration) -> bool {
        let is_everywhere = |peer: &Peer| self.is_everywhere(peer.pedigree.build, now);
        self.roster.has_other_than(self.own.build, now)
            && self.roster.is_in_every_other_shard(now, |_| true)
            && !self.is_everywhere(self.own.build, now)
            && !self.roster.siblings().flatten().any(is_everywhere)
    }

    /// Whether a rollout may go on to its next node, if this replica keeps up. Once its build has
    /// every shard, that node may be the one that the named build cannot do without.
    pub fn is_settled(&self, now: Duration) -> bool {
        match self.candidacy.standing {
            Standing::Named => true,
            Standing::Shadowing => !self.regroups,
            _ => !self.holds_claim() && !self.candidacy.wants_name && self.is_whole(now),
        }
    }
}
