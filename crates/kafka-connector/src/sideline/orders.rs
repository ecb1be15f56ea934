//! An operator's orders. They need only Kafka, and neither a node nor the checkpoint store.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use ledgerline_kafka::{BrokerId, Client, Error, ErrorCode};
use tokio::time::{Instant, sleep, timeout};

use super::keeper::SPREADING;
use super::{Goal, Sideliner, missing_right};
use crate::TopicNames;

pub(super) const PATIENCE: Duration = Duration::from_secs(60);
const RIGHTS_PATIENCE: Duration = Duration::from_secs(2);
pub(super) const PAUSE: Duration = Duration::from_millis(100);
/// Longer than Kafka takes to drop a follower, under any settings that we accept.
const DROPPING: Duration = Duration::from_millis(3500);
/// A partition that seldom takes a record can escape many kicks. After this long the command leaves such
/// partitions to the nodes, since running out of [`PATIENCE`] would undo a sideline that works.
const CHASING: Duration = Duration::from_secs(45);
/// A copy counts as missing only after this long. Busy brokers drop out for moments, most of all after
/// elections, and Kafka may fence a slow one again and again.
const MOMENT: Duration = Duration::from_secs(5);
const PROGRESS_PAUSE: Duration = Duration::from_secs(1);

/// Is told in a sentence how far an order has come, once it has taken a while.
type Progress<'a> = &'a (dyn Fn(&str) + Sync);

/// The brokers that are sidelined now.
pub async fn sidelined(client: &Client, names: &TopicNames) -> Result<Vec<BrokerId>> {
    let mut sideliner = Sideliner::new(client, names);
    sideliner.link.patience = 4;
    sideliner.look(Goal::Restore(None)).await?;
    Ok(sideliner.holds.into_keys().collect())
}

/// Whether the ledger's topics hold any record or throttle of a sideline. It needs no right to change them.
pub async fn is_anything_to_undo(client: &Client, names: &TopicNames) -> Result<bool> {
    client.describe(&[""; 0]).await.context(crate::topics::UNREACHABLE)?;
    let mut sideliner = Sideliner::new(client, names);
    sideliner.link.patience = 4;
    look_patiently(&mut sideliner).await?;
    Ok(!sideliner.view.entries.is_empty())
}

/// Takes a broker out of sync until [`restore`], or until its triple needs it. Says what came of it.
pub async fn sideline(
    client: &Client,
    names: &TopicNames,
    broker: BrokerId,
    progress: Progress<'_>,
) -> Result<String> {
    let mut sideliner = start(client, names).await?;
    let deadline = Instant::now() + MOMENT;
    while !sideliner.view.live.contains(&broker) && !sideliner.view.peers(broker).is_empty() {
        ensure!(
            Instant::now() < deadline,
            "cannot sideline broker {broker}: it is down, so its partitions already lack a copy, and \
             no write waits for it"
        );
        sleep(PAUSE).await;
        _ = sideliner.look(Goal::Sideline(broker)).await;
    }
    let was_demoted = sideliner.view.demoted().contains(&broker);
    let began = Instant::now();
    let is_out = |it: &Sideliner, quiet: Duration| {
        let dropped = it.view.held_by(broker).map(|(_, it)| !it.in_sync.contains(&broker));
        it.holds.get(&broker).is_some_and(|hold| {
            !hold.needs_kick && quiet > DROPPING
                || is_chase_over(&Vec::from_iter(dropped), began.elapsed())
        })
    };
    let outcome = pursue(&mut sideliner, Goal::Sideline(broker), progress, is_out).await;
    if let Err(error) = outcome {
        // It was refused halfway, as when another broker of the triple fails meanwhile.
        if !was_demoted && sideliner.view.demoted().contains(&broker) {
            _ = pursue(&mut sideliner, Goal::Restore(Some(broker)), progress, |it, _| {
                is_back(it, broker)
            })
            .await;
        }
        return Err(error);
    }
    let held: Vec<_> = sideliner.view.held_by(broker).collect();
    let idle = held.iter().filter(|(_, it)| it.in_sync.contains(&broker)).count();
    let mut report = format!(
        "Broker {broker} is sidelined, and is out of sync for {} of its {} partitions.",
        held.len() - idle,
        held.len()
    );
    if idle > 0 {
        report += " The nodes will take it out of the others, which Kafka allows only while they take records.";
    }
    Ok(format!(
        "{report}\nRunning nodes keep it a few seconds behind, and bring it back if another broker of \
         its triple fails. To bring it back yourself, run `kafka restore {broker} --config FILE`."
    ))
}

/// Takes whether each of the broker's partitions has dropped it.
fn is_chase_over(dropped: &[bool], lasted: Duration) -> bool {
    !dropped.contains(&false) || lasted > CHASING && dropped.contains(&true)
}

/// Undoes the sidelining of a broker, or of all, and waits until they lead again. Says what came of it.
pub async fn restore(
    client: &Client,
    names: &TopicNames,
    broker: Option<BrokerId>,
    progress: Progress<'_>,
) -> Result<String> {
    let mut sideliner = start(client, names).await?;
    // A broker that is behind with the cluster's metadata would show nothing to undo.
    let deadline = Instant::now() + MOMENT;
    loop {
        sideliner.link.behind = sideliner.link.lacking_records(&sideliner.view).await;
        if sideliner.link.behind.is_empty() || Instant::now() > deadline {
            break;
        }
        sleep(PAUSE).await;
    }
    look_patiently(&mut sideliner).await?;
    sideliner.ordered_at = Some(Instant::now());
    let mut brokers = sideliner.view.demoted();
    if let Some(broker) = broker {
        let is_known = brokers.contains(&broker) || sideliner.view.held_by(broker).next().is_some();
        ensure!(
            is_known,
            "cannot restore broker {broker}: it holds none of the ledger's partitions"
        );
        brokers.retain(|it| *it == broker);
    }
    let is_over = |it: &Sideliner, _| brokers.iter().all(|broker| is_back(it, *broker));
    pursue(&mut sideliner, Goal::Restore(broker), progress, is_over).await?;
    let report = |broker: &BrokerId| match sideliner.view.demoted().contains(broker) {
        false => format!("Broker {broker} is in sync, and leads its partitions again."),
        true if sideliner.holds.contains_key(broker) => format!(
            "Broker {broker} was let back, but it is still slow, and the nodes have sidelined it again. \
             To keep it in sync even so, restart them without `dedicated = true` under [kafka]."
        ),
        true => format!(
            "Broker {broker} is no longer held back. It will lead again once all brokers of its triple \
             are up, if a node is running; otherwise repeat this command then."
        ),
    };
    let reports: Vec<_> = brokers.iter().map(report).collect();
    Ok(match (reports.is_empty(), broker) {
        (false, _) => reports.join("\n"),
        (true, Some(broker)) => format!("Broker {broker} is not sidelined."),
        (true, None) => "No broker is sidelined.".to_owned(),
    })
}

/// Whether all has been undone that can be, short of starting a broker or ending another sideline.
fn is_back(sideliner: &Sideliner, broker: BrokerId) -> bool {
    let (view, peers) = (&sideliner.view, sideliner.view.peers(broker));
    let must_wait = !peers.is_subset(&view.live) || !peers.is_disjoint(&view.demoted());
    !view.demoted().contains(&broker)
        || !view.live.contains(&broker)
        || sideliner.holds.contains_key(&broker)
        || must_wait && view.is_in_sync(broker)
}

pub(super) async fn start(client: &Client, names: &TopicNames) -> Result<Sideliner> {
    client.describe(&[""; 0]).await.context(crate::topics::UNREACHABLE)?;
    let mut sideliner = Sideliner::new(client, names);
    sideliner.link.patience = 4;
    // A silent broker must not hold up the command for the sake of this check.
    if let Ok(Ok(Some(missing))) = timeout(RIGHTS_PATIENCE, missing_right(client, names)).await {
        bail!("nothing was changed, because {missing}");
    }
    look_patiently(&mut sideliner).await?;
    ensure!(
        !sideliner.view.partitions.is_empty(),
        "the ledger's topics, such as `{}`, do not exist; check `brokers` and `topic_prefix` under [kafka]",
        sideliner.topics[0]
    );
    Ok(sideliner)
}

async fn look_patiently(sideliner: &mut Sideliner) -> Result<()> {
    let deadline = Instant::now() + PATIENCE;
    while let Err(error) = sideliner.look(Goal::Restore(None)).await {
        if !may_pass(&error) || Instant::now() > deadline {
            return Err(error);
        }
        sleep(PAUSE).await;
    }
    Ok(())
}

/// Makes changes until none is left and `is_over` says so, given how long ago anything last changed.
async fn pursue(
    sideliner: &mut Sideliner,
    goal: Goal<'_>,
    progress: Progress<'_>,
    is_over: impl Fn(&Sideliner, Duration) -> bool,
) -> Result<()> {
    let (began, mut changed_at) = (Instant::now(), Instant::now());
    let (mut lacking_since, mut told) = (None, (began, String::new()));
    loop {
        let step = async {
            let earlier = sideliner.view.partitions.clone();
            let changes = sideliner.next(goal).await?;
            // A producer that writes to one partition at a time has them dropped one after another.
            if sideliner.view.partitions != earlier {
                changed_at = Instant::now();
            }
            for change in &changes {
                sideliner.apply(change).await?;
            }
            anyhow::Ok(changes.is_empty())
        };
        let mut cause = "the broker is slow to catch up or to answer".to_owned();
        let step = step.await;
        let lacks_a_copy = matches!(goal, Goal::Sideline(it) if lacks_a_copy(sideliner, it));
        lacking_since = lacks_a_copy.then(|| lacking_since.unwrap_or_else(Instant::now));
        match step {
            Ok(true) if is_over(sideliner, changed_at.elapsed()) => return Ok(()),
            Ok(true) => sleep(PAUSE).await,
            Ok(false) => changed_at = Instant::now(),
            Err(error)
                if may_pass(&error) || lacking_since.is_some_and(|at| at.elapsed() < MOMENT) =>
            {
                cause = format!("{error:#}");
            }
            Err(error) => return Err(error),
        }
        let standing = standing(sideliner, goal);
        if told.0.elapsed() >= PROGRESS_PAUSE && told.1 != standing && !standing.is_empty() {
            progress(&standing);
            told = (Instant::now(), standing);
        }
        if began.elapsed() > PATIENCE {
            bail!(
                "it is not done after {PATIENCE:?}, as {cause}. It is safe to repeat the command"
            );
        }
        sleep(SPREADING).await;
    }
}

/// What the brokers of an order lead, and where they are in sync.
fn standing(Sideliner { view, .. }: &Sideliner, goal: Goal) -> String {
    let brokers = match goal {
        Goal::Sideline(broker) | Goal::Restore(Some(broker)) => [broker].into(),
        _ => view.demoted(),
    };
    let lines = brokers.into_iter().map(|broker| {
        let held = || view.held_by(broker).map(|(_, partition)| partition);
        format!(
            "Broker {broker} leads {} of its {} partitions, and is in sync for {}.",
            held().filter(|it| it.leader == Some(broker)).count(),
            held().count(),
            held().filter(|it| it.in_sync.contains(&broker)).count(),
        )
    });
    Vec::from_iter(lines).join("\n")
}

/// Whether the triple needs this broker, for another reason than a sideline.
fn lacks_a_copy(sideliner: &Sideliner, broker: BrokerId) -> bool {
    let view = &sideliner.view;
    view.need_for(broker).is_some()
        && !view.peers(broker).iter().any(|it| sideliner.holds.contains_key(it))
}

pub(super) fn may_pass(error: &anyhow::Error) -> bool {
    // A broker refuses a count of fetchers that is too far from one that a node has just given it.
    let has_lost_a_race = |it: &Error| it.code() == Some(ErrorCode::InvalidRequest);
    error.downcast_ref().is_some_and(|it: &Error| it.is_retriable() || has_lost_a_race(it))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sideline_that_some_partitions_escape_succeeds_before_it_would_be_undone() {
        assert!(is_chase_over(&[true, true], Duration::ZERO));
        assert!(!is_chase_over(&[true, false], DROPPING));
        assert!(is_chase_over(&[true, false], PATIENCE - MOMENT));
        assert!(!is_chase_over(&[false, false], PATIENCE));
    }
}
