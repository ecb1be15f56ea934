//! A [pair](super::pair) obeys only one arbiter, which is its *home*.
//!
//! A copy of the checkpoint store is a second arbiter, and lacks the rulings since it was copied. A
//! server that returns empty cannot say which one it has asked before. So the leader proves that both
//! voters use the same arbiter, and each notes on its disk the address at which it finds that. A voter
//! accepts no ruling from another address, and goes on without the other only if it has such a note.
//!
//! So if one voter has gone on alone, the other's disk leads it to that ruling, or to none.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::PathBuf;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::copy::LaneCopy;
use super::keeper::CALM_TICK;
use super::pair::{self, ARBITER_PATIENCE};
use super::{Question, Ruling, Shared};
use crate::raft::{RaftId, voters};
use crate::store::files::sync_dir;
use crate::wire::{Request, Response};

/// It matches no proposal, so the lane waits for all its servers.
pub(super) const NOT_HOME: &str = "this arbiter is not the pair's home";
/// What the leader proposes under a new name. The other voter proposes something else.
const SHARED: &str = "both voters use this arbiter";
/// Each failed proof may leave an object in the store.
const LONGEST_RETRY: Duration = Duration::from_secs(60);

/// What a voter knows of one pair's home.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Note {
    /// It is at this address, though the other voter may not know yet.
    Proposed(u64),
    /// It is at this address, and the other voter obeys no other arbiter.
    Agreed(u64),
    /// It is changing, or the note is damaged.
    Unknown,
}

/// This server's arbiter's ruling on a founding, or [`NOT_HOME`].
pub(super) async fn ruling(shared: &Shared, question: Question) -> Result<String, String> {
    let note = read(shared, &question.name).await?;
    let goes_on_alone = shared.copy(question.lane).is_some_and(|copy| {
        let report = copy.report();
        let mut own_ids = [Some(report.id), report.heir_of].into_iter().flatten();
        // A lane may lose a voter just as it is created, and has then nothing to lose.
        copy.store.has_held_records() && own_ids.any(|id| question.proposal == pair::alone(id))
    });
    if goes_on_alone && !matches!(note, Some(Note::Agreed(_))) {
        return Ok(NOT_HOME.into());
    }
    let Ruling { proposal, address } = ask(shared, question).await?;
    Ok(match note {
        None => proposal,
        Some(Note::Proposed(home) | Note::Agreed(home)) if home == address => proposal,
        Some(_) => NOT_HOME.into(),
    })
}

/// While this copy leads a pair, or a group that will soon be one, gives that a home. A new label
/// shows that the store has moved, and the home then follows it.
pub(super) async fn keep(shared: &Shared, copy: &LaneCopy) {
    let (mut housed, mut retry) = (None, CALM_TICK);
    loop {
        let wanted = partner(shared, copy).map(|partner| (partner, copy.latest().label));
        if let Some(((id, name), _)) = wanted.as_ref().filter(|_| wanted != housed)
            && let Err(why) = house(shared, copy, *id, name).await
        {
            tracing::warn!(
                lane = copy.lane,
                "this log server and {name} cannot agree on a checkpoint store, so the lane may \
                 not bear a second fault: {why}"
            );
            retry = (retry * 2).min(LONGEST_RETRY);
        } else {
            (housed, retry) = (wanted, CALM_TICK);
        }
        shared.pause(retry).await;
    }
}

/// The id and name of the only other voter that answers this leader, if a third server is assigned.
fn partner(shared: &Shared, copy: &LaneCopy) -> Option<(RaftId, String)> {
    shared.config.arbiter.as_ref()?;
    copy.leads()?;
    let latest = copy.latest();
    let others = voters(latest.meta.last_membership.membership()).filter(|(id, _)| *id != copy.id);
    let mut others = Vec::from_iter(others.map(|(id, node)| (id, node.member.name.clone())));
    if others.len() == 2 && latest.assigned.len() == 3 {
        let soon_dropped = shared.config.tuning.drop_voter_after / 2;
        others.retain(|(_, name)| shared.heartbeats.silence_of(name) < soon_dropped);
    } else if !pair::is_pair(&latest) {
        return None;
    }
    let [(id, name)] = <[_; 1]>::try_from(others).ok()?;
    shared.heartbeats.live(&name, copy.lane).is_some_and(|beat| beat.id == id).then_some((id, name))
}

/// The order of the notes keeps either voter from having agreed while the other obeys another arbiter.
async fn house(shared: &Shared, copy: &LaneCopy, id: RaftId, name: &str) -> Result<(), String> {
    let pair = pair::name(copy.lane, [copy.id.min(id), copy.id.max(id)]);
    let proof = Question {
        lane: copy.lane,
        label: copy.latest().label,
        name: format!("{pair}-home-{:016x}", rand::random::<u64>()),
        proposal: SHARED.into(),
        is_seconded: false,
    };
    let address = prove(shared, proof.clone()).await?;
    let proof = Question { proposal: "the voters use two".into(), is_seconded: true, ..proof };
    let call = async |request| {
        let answer = shared.peers.call(name, request, ARBITER_PATIENCE).await;
        answer.map_err(|failure| failure.to_string())
    };
    match call(Request::Settle(proof.clone())).await? {
        Response::Ruling(ruling) if ruling == SHARED => {}
        _ => return Err("they use different copies of it".into()),
    }
    match read(shared, &pair).await? {
        None => write(shared, &pair, Note::Proposed(address)).await?,
        Some(Note::Proposed(home) | Note::Agreed(home)) if home == address => {}
        Some(_) => write(shared, &pair, Note::Unknown).await?,
    }
    call(Request::NoteHome { id, pair: pair.clone(), proof }).await?;
    write(shared, &pair, Note::Agreed(address)).await
}

/// The other voter's part in [`house`]. An id that has ended may have gone on under an earlier home.
pub(super) async fn agree(
    shared: &Shared,
    id: RaftId,
    pair: &str,
    proof: Question,
) -> Result<(), String> {
    let lane = proof.lane;
    let address = prove(shared, proof).await?;
    if shared.copy(lane).is_none_or(|copy| copy.id != id) {
        return Err(format!("its copy of lane {lane} has another id by now"));
    }
    write(shared, pair, Note::Agreed(address)).await
}

/// The address of this server's arbiter, if that is the one which the leader has asked.
async fn prove(shared: &Shared, proof: Question) -> Result<u64, String> {
    let ruling = timeout(ARBITER_PATIENCE, ask(shared, proof)).await;
    let Ruling { proposal, address } = ruling.map_err(|_| "it does not answer")??;
    if proposal == SHARED { Ok(address) } else { Err(proposal) }
}

async fn ask(shared: &Shared, question: Question) -> Result<Ruling, String> {
    shared.config.arbiter.as_ref().ok_or("it has no arbiter")?(question).await
}

/// The name comes from a peer, so only its hash is used.
fn path(shared: &Shared, pair: &str) -> PathBuf {
    let name = format!("{:016x}", xxhash_rust::xxh3::xxh3_64(pair.as_bytes()));
    shared.folder.path.join("homes").join(name)
}

/// A damaged address is not that of any arbiter, so a note needs no checksum.
async fn read(shared: &Shared, pair: &str) -> Result<Option<Note>, String> {
    on_disk(path(shared, pair), |path| match fs::read(path) {
        Ok(bytes) => Ok(Some(postcard::from_bytes(&bytes).unwrap_or(Note::Unknown))),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        Err(error) => Err(error),
    })
    .await
}

async fn write(shared: &Shared, pair: &str, note: Note) -> Result<(), String> {
    on_disk(path(shared, pair), move |path| {
        let folder = path.parent().expect("a note is in a folder");
        fs::create_dir_all(folder)?;
        let draft = path.with_extension("new");
        let mut file = File::create(&draft)?;
        file.write_all(&postcard::to_stdvec(&note).map_err(io::Error::other)?)?;
        file.sync_all()?;
        fs::rename(draft, path)?;
        folder.ancestors().take(2).try_for_each(sync_dir)
    })
    .await
}

async fn on_disk<T: Send + 'static>(
    path: PathBuf,
    work: impl FnOnce(&PathBuf) -> io::Result<T> + Send + 'static,
) -> Result<T, String> {
    let work = move || work(&path).map_err(|error| format!("{}: {error}", path.display()));
    tokio::task::spawn_blocking(work).await.map_err(|error| error.to_string())?
}
