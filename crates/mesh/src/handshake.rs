//! The first bytes on a connection: the dialler says who it is, and the listener gives a verdict. A
//! welcome names the newest format that both know. The dialler then adds its pedigree. Those two hold
//! for all that it sends. Every release starts with a hello of the same shape.
//!
//! A refusal reveals nothing about the listener. Neither side can know which of the two is set up
//! wrongly, so a refusal is reported on both and stops neither.

use std::{fmt, io};

use anyhow::{bail, ensure};
use ledgerline_config::identity::Identity;
use ledgerline_protocol::{Build, Epoch, NodeId, Pedigree, ShardId};
use ledgerline_release::{Format, Formats};
use ledgerline_security::{frames, is_tls_failure};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use xxhash_rust::xxh3::xxh3_64;

const MAGIC: [u8; 8] = *b"LDGRMESH";
const WELCOME: u8 = 0;
/// Stands for the dialler in the hello of a [probe](super::probe), which asks for a node by name.
const PROBE: u64 = u64::MAX;

/// Why a listener turned a dialler away.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Refusal {
    Version = 1,
    Ledger,
    Application,
    Layout,
    Address,
    /// This is no misconfiguration: a ledger's nodes move to a new configuration one by one.
    Configuration,
    /// Found by TLS, and so never sent as a verdict.
    Certificate,
}

impl Refusal {
    /// In the order of the hello's words.
    const ALL: [Refusal; 6] = [
        Refusal::Version,
        Refusal::Ledger,
        Refusal::Application,
        Refusal::Layout,
        Refusal::Address,
        Refusal::Configuration,
    ];
}

impl fmt::Display for Refusal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Refusal::Version => {
                "the two speak different versions of the mesh protocol; \
                 only consecutive releases of Ledgerline work together, see docs/how-to/upgrade.md"
            }
            Refusal::Ledger => {
                "the two belong to different ledgers; \
                 give every node the same [checkpoints], and each ledger its own `mesh` addresses"
            }
            Refusal::Application => {
                "the two hold different applications; run the same binary on every node"
            }
            Refusal::Layout => {
                "the two differ in layout; \
                 give every node the configuration file that the ledger was created with"
            }
            Refusal::Address => {
                "another node than the one dialled listens at that address; \
                 list the nodes in the same order, with the same `mesh` addresses, on every machine"
            }
            Refusal::Configuration => {
                "one of the two has yet to follow a reconfiguration, or a \
                 `poison reject`; if this lasts, check that it reaches the checkpoint store"
            }
            Refusal::Certificate => {
                "TLS failed; give every node [security.mesh] with the same `ca`, and a certificate \
                 from it that names the node's `mesh` host and serves both clients and servers"
            }
        })
    }
}

impl std::error::Error for Refusal {}

/// Marks a failure of TLS as a refusal. Either side may find it as late as its first read.
pub(super) fn blame_certificates(error: anyhow::Error) -> anyhow::Error {
    let is_tls = error.downcast_ref::<io::Error>().is_some_and(is_tls_failure);
    if is_tls { error.context(Refusal::Certificate) } else { error }
}

/// What a node says about itself, and expects its peers to agree with.
pub(super) struct Credentials {
    facts: [u64; 4],
    /// The configuration's number, mixed with the number of cases against poison events.
    configuration: u32,
    node: NodeId,
    /// A hash of its name, which outlasts a reconfiguration.
    name: u64,
    pedigree: Pedigree,
}

impl Credentials {
    pub fn new(
        (identity, cases, pedigree): (&Identity, usize, Pedigree),
        node: NodeId,
    ) -> Credentials {
        let shape = serde_json::to_vec(&identity.layout).expect("a layout is plain data");
        let formats = Formats::own().to_word();
        let facts = [formats, identity.ledger, identity.fingerprint, xxh3_64(&shape)];
        let configuration = identity.configuration.number ^ (cases as u32).reverse_bits();
        let member = identity.configuration.members.iter().find(|member| member.id == node);
        let name = member.map_or(node_word(node), |member| xxh3_64(member.name.as_bytes()));
        Credentials { facts, configuration, node, name, pedigree }
    }

    /// Introduces this node to `peer`, and returns the format to speak. If it is turned away, the error
    /// is a [`Refusal`].
    pub async fn introduce(
        &self,
        socket: &mut (impl AsyncRead + AsyncWrite + Unpin),
        peer: NodeId,
    ) -> anyhow::Result<Format> {
        let [version, ledger, application, layout] = self.facts;
        let (from, to) =
            (u64::from(self.configuration) << 32 | node_word(self.node), node_word(peer));
        let hello = [version, ledger, application, layout, from, to];
        frames::write_hello(socket, MAGIC, &hello).await?;
        hear_verdict(socket).await?;
        let format = Format(socket.read_u32_le().await?);
        ensure!(Formats::own().contains(format), Refusal::Version);
        let Pedigree { build, since } = self.pedigree;
        frames::write_hello(socket, MAGIC, &[build.0, since.0]).await?;
        Ok(format)
    }

    /// Fails unless the listener is this node, in whichever configuration.
    pub async fn ask_for(
        &self,
        socket: &mut (impl AsyncRead + AsyncWrite + Unpin),
    ) -> anyhow::Result<()> {
        let [version, ledger, ..] = self.facts;
        frames::write_hello(socket, MAGIC, &[version, ledger, 0, 0, PROBE, self.name]).await?;
        hear_verdict(socket).await
    }

    /// Gives a probe its verdict. Any other dialler gets none, and tries again.
    pub async fn answer_probe(
        &self,
        socket: &mut (impl AsyncRead + AsyncWrite + Unpin),
    ) -> anyhow::Result<()> {
        let [facts @ .., from, to] = frames::read_hello::<6>(socket, MAGIC).await?;
        ensure!(from == PROBE, "this node only stands by");
        give_verdict(socket, self.judge_probe(facts, to)).await
    }

    fn judge_probe(&self, [version, ledger, ..]: [u64; 4], name: u64) -> Result<(), Refusal> {
        match [shared_format(version).is_some(), ledger == self.facts[1], name == self.name] {
            [false, _, _] => Err(Refusal::Version),
            [_, false, _] => Err(Refusal::Ledger),
            [_, _, false] => Err(Refusal::Address),
            _ => Ok(()),
        }
    }

    /// Hears a dialler out and says who it is. If it is turned away, the error is a [`Refusal`].
    pub async fn admit(
        &self,
        socket: &mut (impl AsyncRead + AsyncWrite + Unpin),
        is_peer: impl Fn(NodeId) -> bool,
    ) -> anyhow::Result<Dialler> {
        let [facts @ .., from, to] = frames::read_hello::<6>(socket, MAGIC).await?;
        if from == PROBE {
            give_verdict(socket, self.judge_probe(facts, to)).await?;
            bail!("it only asked who listens here");
        }
        let peer = NodeId { shard: ShardId((from >> 8) as u16), replica: from as u8 };
        let Some(format) = shared_format(facts[0]) else {
            return give_verdict(socket, Err(Refusal::Version)).await;
        };
        let verdict = match (1..facts.len()).find(|&index| facts[index] != self.facts[index]) {
            _ if facts[1] == self.facts[1] && from >> 32 != u64::from(self.configuration) => {
                Err(Refusal::Configuration)
            }
            Some(index) => Err(Refusal::ALL[index]),
            None if to == node_word(self.node) && is_peer(peer) => Ok(peer),
            None => Err(Refusal::Address),
        };
        let peer = give_verdict(socket, verdict).await?;
        socket.write_u32_le(format.0).await?;
        socket.flush().await?;
        let [build, since] = frames::read_hello(socket, MAGIC).await?;
        Ok(Dialler {
            peer,
            pedigree: Pedigree { build: Build(build), since: Epoch(since) },
            format,
        })
    }
}

/// Who is at the other end of a connection that was admitted.
#[derive(Clone, Copy)]
pub(super) struct Dialler {
    pub peer: NodeId,
    pub pedigree: Pedigree,
    pub format: Format,
}

fn shared_format(word: u64) -> Option<Format> {
    Formats::own().newest_shared_with(Formats::from_word(word))
}

async fn give_verdict<T: Copy>(
    socket: &mut (impl AsyncWrite + Unpin),
    verdict: Result<T, Refusal>,
) -> anyhow::Result<T> {
    let code = verdict.map_or_else(|refusal| refusal as u8, |_| WELCOME);
    socket.write_all(&[&MAGIC[..], &[code]].concat()).await?;
    socket.flush().await?;
    Ok(verdict?)
}

async fn hear_verdict(socket: &mut (impl AsyncRead + Unpin)) -> anyhow::Result<()> {
    let mut answer = [0; MAGIC.len() + 1];
    socket.read_exact(&mut answer).await?;
    let [magic @ .., verdict] = answer;
    match Refusal::ALL.into_iter().find(|&refusal| refusal as u8 == verdict) {
        None if magic == MAGIC && verdict == WELCOME => Ok(()),
        Some(refusal) if magic == MAGIC => Err(refusal.into()),
        _ => bail!("what listens there is no Ledgerline node; check its `mesh` address"),
    }
}

fn node_word(node: NodeId) -> u64 {
    u64::from(node.shard.0) << 8 | u64::from(node.replica)
}
