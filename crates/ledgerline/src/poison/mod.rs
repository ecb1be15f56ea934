//! Rejecting an event on which the application hangs or crashes.
//!
//! [`ledgerline_runtime::poison`] describes the nodes' side. The verdict must contradict nothing that
//! anyone has seen. So the nodes replay with the event held back, and must still get as far as
//! they ever did: as far as every published result, every part of a checkpoint and every answer
//! that they remember. Whatever they reach in that way cannot depend on the event.

pub(crate) mod trial;
mod witnesses;

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use ledgerline_checkpoints::{Case, CheckpointStore, Finding};
use ledgerline_config::Config;
use ledgerline_engine::CallId;
use ledgerline_runtime::poison::Exhibit;
use tokio::time::sleep;

use self::witnesses::{Heard, Witnesses};
use crate::Application;

const POLL: Duration = Duration::from_millis(200);
/// A node that was just started listens within this time, or finds a call hung once more.
const RESTART: Duration = Duration::from_secs(6);

/// Which event to reject, and at what risk.
#[derive(Debug, clap::Args)]
pub(crate) struct Options {
    /// The event, as `status` and the log name it.
    #[arg(value_name = "EPOCH:POSITION")]
    event: String,
    /// How long the event may run in its trial before it counts as an endless loop.
    #[arg(long, value_name = "SECONDS", default_value_t = 30)]
    #[arg(value_parser = clap::value_parser!(u64).range(10..1 << 20))]
    time_limit: u64,
    /// How long to wait for the nodes to replay up to the event.
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    #[arg(value_parser = clap::value_parser!(u64).range(1..1 << 20))]
    wait: u64,
    /// Goes on without this node, which must be gone for good. If it still runs, or answered
    /// before it went, a client may have another result for the event. It can be repeated.
    #[arg(long, value_name = "NAME")]
    risk_unfenced_node: Vec<String>,
    /// Goes on although another build ran shortly before. If that one could run the event, an HTTP
    /// client may have another result for it.
    #[arg(long)]
    risk_earlier_build: bool,
}

/// Rejects the event, or says why not. Progress goes to `tell`.
pub(crate) async fn reject(
    application: &Arc<Application>,
    config: &Config,
    options: &Options,
    tell: impl Fn(&str),
) -> Result<()> {
    let (checkpoint_store, _) = crate::snapshot::open(application, config).await?;
    let witnesses =
        Witnesses::new(application, config, &checkpoint_store, &options.risk_unfenced_node)?;
    let Some(call) = find(&checkpoint_store, &witnesses, options, &tell).await? else {
        tell("The event has been rejected already.");
        return Ok(());
    };
    let case = checkpoint_store.open_case(call).await?;
    let judged = tokio::select! {
        judged = judge(&checkpoint_store, &witnesses, (case, call), options, &tell) => judged,
        () = crate::shutdown_signal() => Err(anyhow!("interrupted")),
    };
    let wanted = *judged.as_ref().unwrap_or(&Finding::Withdrawn);
    let found = checkpoint_store.close_case(case, wanted).await;
    let found = found.context("the nodes hold the event back until this command is repeated")?;
    // Asking the nodes prompts them to read the verdict. A node that misses the request finds it at
    // its next poll.
    let _ = witnesses.hear().await;
    match (found, judged) {
        (Finding::Poison, _) => {
            tell(&format!("Event {call} is rejected, with the reason `poison`."));
            Ok(())
        }
        (Finding::Healthy, _) => bail!(
            "event {call} is not rejected: the application finishes it. The nodes now run it again"
        ),
        (Finding::Withdrawn, Err(error)) => bail!("event {call} is not rejected: {error:#}"),
        (Finding::Withdrawn, Ok(_)) => {
            bail!("event {call} is not rejected: another command took over; try again afterwards")
        }
    }
}

/// The suspected call of the event that the operator names; `None` if it has been rejected.
async fn find(
    checkpoint_store: &CheckpointStore,
    witnesses: &Witnesses<'_>,
    Options { event, wait, .. }: &Options,
    tell: &impl Fn(&str),
) -> Result<Option<CallId>> {
    let (began, wait) = (Instant::now(), Duration::from_secs(*wait));
    let (mut deadline, mut has_told) = (began + RESTART.min(wait), false);
    loop {
        let (cases, heard) = (checkpoint_store.cases(&[]).await?, witnesses.hear().await);
        let call = named(event, &cases, heard.as_ref().ok());
        let is_rejected = |it: &Case| it.finding == Some(Finding::Poison);
        if call.is_none() && cases.iter().any(|it| is_rejected(it) && it.call.to_string() == *event)
        {
            return Ok(None);
        }
        let failure = match (heard, call) {
            (Err(error), _) => error,
            // Check the builds before opening a case, since a case that cannot succeed would make
            // the nodes replay for nothing.
            (Ok(heard), Some(call)) => return heard.check_builds().await.map(|()| Some(call)),
            (Ok(heard), None) => match heard.starting() {
                Some(node) => {
                    if !std::mem::replace(&mut has_told, true) {
                        tell(&format!("Waiting for {node} to start."));
                    }
                    deadline = (Instant::now() + RESTART).min(began + wait);
                    anyhow!("{node} is still starting; see `status`, or raise --wait")
                }
                None => {
                    heard.check_builds().await?;
                    anyhow!(
                        "no node has found the application hung or crashed on event {event}; see \
                         `status`"
                    )
                }
            },
        };
        if Instant::now() >= deadline {
            return Err(failure);
        }
        sleep(POLL).await;
    }
}

/// The event's call that is suspected or has a case open, unless that has been rejected.
fn named(event: &str, cases: &[Case], heard: Option<&Heard>) -> Option<CallId> {
    let calls_with =
        |finding| cases.iter().filter(move |it| it.finding == finding).map(|it| it.call);
    let is_rejected = |call| calls_with(Some(Finding::Poison)).any(|rejected| rejected == call);
    let suspects =
        heard.iter().flat_map(|heard| &heard.testimonies).flat_map(|(_, it)| &it.suspects);
    let suspects = suspects.copied().chain(calls_with(None).map(|call| (call, false)));
    // Prefer a call that is held, since a replay really reaches it. Any other suspect may come from
    // a batch that the order log has lost.
    let named = suspects.filter(|(call, _)| call.to_string() == event && !is_rejected(*call));
    named.max_by_key(|(_, is_held)| *is_held).map(|(call, _)| call)
}

async fn judge(
    checkpoint_store: &CheckpointStore,
    witnesses: &Witnesses<'_>,
    (case, call): (usize, CallId),
    options: &Options,
    tell: &impl Fn(&str),
) -> Result<Finding> {
    if checkpoint_store.has_finished(call).await? {
        return Ok(Finding::Healthy);
    }
    tell("Fencing every node, and replaying with the event held back.");
    let (exhibit, has_crashed) = fence(checkpoint_store, witnesses, (case, call), options).await?;
    if checkpoint_store.has_finished(call).await? {
        return Ok(Finding::Healthy);
    }
    tell("Nothing that has been published or saved depends on it. Trying it once more.");
    let limit = Duration::from_secs(options.time_limit);
    let sql = checkpoint_store.current_identity().await?.sql();
    let Some(failure) = trial::fails((exhibit, sql), has_crashed, limit).await? else {
        return Ok(Finding::Healthy);
    };
    tell(&format!("The application {failure}."));
    // An append or an upload from before the fence may have landed since, or a configuration begun.
    fence(checkpoint_store, witnesses, (case, call), options).await?;
    Ok(if checkpoint_store.has_finished(call).await? { Finding::Healthy } else { Finding::Poison })
}

/// Waits until every node holds the call back, and has recomputed without it everything that has
/// already left the ledger. Also returns whether a node has overflowed its stack or aborted in it.
async fn fence(
    checkpoint_store: &CheckpointStore,
    witnesses: &Witnesses<'_>,
    (case, call): (usize, CallId),
    options: &Options,
) -> Result<(Exhibit, bool)> {
    let deadline = Instant::now() + Duration::from_secs(options.wait);
    loop {
        let checkpoint = checkpoint_store.newest_manifest().await?.epoch();
        ensure!(checkpoint < call.epoch, "checkpoint {checkpoint} includes its outcome");
        let check = async {
            let heard = witnesses.hear().await?;
            heard.check_fenced(case)?;
            heard.check_builds().await?;
            heard.check_nothing_depends(checkpoint).await?;
            let exhibit = heard.exhibit().context(
                "no node comes to it in its replay. If `status` names other events, begin with those",
            )?;
            let evidence = (exhibit.clone(), heard.has_crashed_in(call));
            anyhow::Ok((evidence, heard.with_earlier_build().await?))
        };
        match check.await {
            Ok((_, Some(node))) if !options.risk_earlier_build => bail!(
                "{node} ran another build shortly before, which may have answered it over HTTP. \
                 Go back to that build, or if it failed too, pass --risk-earlier-build"
            ),
            Ok((evidence, _)) => return Ok(evidence),
            Err(error) if Instant::now() >= deadline => {
                bail!("after {} s, {error:#}", options.wait)
            }
            Err(_) => sleep(POLL).await,
        }
    }
}
