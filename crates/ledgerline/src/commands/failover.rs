//! `backup fence` and `backup lost-events`, by which a restored ledger takes the place of its original.

use std::io::{BufWriter, Write, stdout};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use ledgerline_api::erased::EventPayload;
use ledgerline_backup::{Backup, Damage, LostEvent, Moment, shown};
use ledgerline_checkpoints::CheckpointStore;
use ledgerline_config::Config;
use ledgerline_runtime::backup::{Restore, open_whole_log};
use serde_json::{Value, json};

use crate::Application;

/// For a follower to copy the last epoch of a ledger that has just ended.
const END_PATIENCE: Duration = Duration::from_secs(10);
/// For it to copy the last checkpoint too, which spares the restore its replay.
const CHECKPOINT_PATIENCE: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(500);

pub(super) const AWAITS_WORD: &str = "It is not known as its ledger's first backup, so a takeover needs \
    `backup fence --no-other-takeover`.";

/// What an operator confirms, where the backup cannot tell.
#[derive(Debug, clap::Args)]
pub struct Consent {
    /// Fails over from a ledger that has not ended. Its last acknowledged events may be lost.
    #[arg(long)]
    accept_data_loss: bool,
    /// Confirms that every node of that ledger is stopped, and will stay so. Without it, the backup
    /// must have a lease. This command waits out a lease either way.
    #[arg(long)]
    old_ledger_stopped: bool,
    /// Confirms that no ledger has taken over from another backup of the same ledger, or ever will. Only
    /// its first backup can do without this, and only if the others can be read.
    #[arg(long)]
    no_other_takeover: bool,
}

pub(super) async fn fence(
    application: &Arc<Application>,
    mut backup: Backup,
    consent: Consent,
) -> Result<()> {
    let is_fenced = backup.fence().is_some();
    let has_ended =
        holds_the_end(application, &backup, !is_fenced && !consent.accept_data_loss).await?;
    if !is_fenced {
        ensure!(
            has_ended || consent.accept_data_loss,
            "the backup does not hold its ledger's end, so it may lack acknowledged events. Nothing \
             was fenced. To lose none, end that ledger with `snapshot export --final` while `backup \
             follow` runs. If it is out of reach, pass --accept-data-loss. See docs/how-to/failover.md"
        );
        let lease = match backup.lease().await {
            _ if has_ended => None,
            Err(error) if error.is::<Damage>() && consent.old_ledger_stopped => {
                tracing::warn!("no lease is waited out, as its length is unknown: {error}");
                None
            }
            lease => lease?,
        };
        ensure!(
            has_ended || lease.is_some() || consent.old_ledger_stopped,
            "the old ledger has no lease, so it goes on answering if it is only cut off. Nothing was \
             fenced. See to it that its nodes are stopped and stay so, and pass --old-ledger-stopped"
        );
        if let Some(lease) = lease {
            eprintln!("Waiting out the old ledger's lease of {} s.", lease.as_secs());
        }
        backup.raise_fence(lease.unwrap_or_default()).await?;
    }
    if consent.no_other_takeover {
        backup.note_no_other_takeover().await?;
    }
    // A follower or an earlier try may have ended between a document's two writes.
    if let Err(error) = backup.files().mend_copies().await {
        tracing::warn!("some of the backup's documents may be stored only once: {error}");
    }
    let fence = backup.fence().expect("it was raised");
    println!("{} is fenced for good, after epoch {}.", backup.url(), fence.epoch());
    match has_ended {
        true => println!("Its ledger ended there, so nothing is lost."),
        false => {
            println!("It may lack what its ledger answered after {}.", shown(fence.current_to_ms()))
        }
    }
    if backup.awaits_word().await? {
        println!("{AWAITS_WORD}");
    }
    Ok(())
}

/// It also refuses a backup that this binary could not restore, before that is fenced. If it
/// `is_strict`, it waits for the follower, and refuses whatever would cost the heir anything.
async fn holds_the_end(
    application: &Arc<Application>,
    backup: &Backup,
    is_strict: bool,
) -> Result<bool> {
    let began = Instant::now();
    loop {
        let (fenced, damage) = backup.as_if_fenced().await?;
        if let Some(damage) = damage.filter(|_| is_strict) {
            return Err(damage.context(
                "the backup's last epochs cannot be read. Nothing was fenced. Repeat this once `backup \
                 follow` has copied a later checkpoint, or to go without them, pass --accept-data-loss",
            ));
        }
        let restore = Restore::find(application, fenced, Moment::Latest).await?;
        let identity = restore.identity().await?;
        let has_ended = identity.configuration.has_ended;
        // The follower copies that note a moment after the end.
        let awaits_note =
            has_ended && identity.kafka.is_some() && backup.files().publication().await?.is_none();
        let patience = match (has_ended, is_strict) {
            (true, true) => CHECKPOINT_PATIENCE,
            (false, true) => END_PATIENCE,
            (_, false) if awaits_note && backup.fence().is_none() => END_PATIENCE,
            (_, false) => Duration::ZERO,
        };
        let is_whole = has_ended && !restore.replays_a_switch() && !awaits_note;
        if is_whole || began.elapsed() >= patience {
            ensure!(
                !(awaits_note && is_strict),
                "the backup does not say which records Kafka held at its ledger's end, so the new \
                 ledger would publish the last ones again. Nothing was fenced. Repeat `snapshot export \
                 --final` and this command while `backup follow` runs. If that ledger is out of \
                 reach, pass --accept-data-loss"
            );
            return Ok(has_ended);
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

pub(super) async fn list_lost_events(
    application: &Arc<Application>,
    config: &Config,
    backup: &Backup,
) -> Result<()> {
    let (store, url) =
        (CheckpointStore::open(&config.checkpoints)?.for_a_long_command(), backup.url());
    let identity = store.current_identity().await?;
    ensure!(
        identity.ledger == backup.ledger(),
        "{url} is the backup of another ledger than that in {}; name the old ledger's file",
        store.url()
    );
    let fence = backup.fence().with_context(|| {
        format!(
            "{url} is not fenced, so it has lost nothing: `backup follow` can bring it up to date"
        )
    })?;
    let streams = identity.version_in(application)?.streams();
    let log = open_whole_log(config, identity.ledger, &store).await?;
    let (mut out, mut count) = (BufWriter::new(stdout()), 0u64);
    let print = |event: LostEvent| {
        // Timers fire again by themselves, and a record without a value was no event.
        let EventPayload::Value(value) = event.record.payload else { return Ok(()) };
        let stream = streams.get(usize::from(event.partition.stream.0));
        let stream = stream.context("an event is of a stream that this version lacks")?;
        count += 1;
        Ok(writeln!(out, "{}", line(&stream.name, value, &event, identity.kafka.is_none()))?)
    };
    backup.lost_events(fence, (&store, log), print).await?;
    out.flush()?;
    eprintln!("The old ledger has {count} events after epoch {}.", fence.epoch());
    Ok(())
}

fn line(stream: &str, value: &[u8], event: &LostEvent, is_native: bool) -> Value {
    let mut line = json!({"epoch": event.epoch, "stream": stream, "value": text(value)});
    if !event.partition.is_posted() {
        let metadata = event.record.metadata;
        line["partition"] = event.partition.index.into();
        line["key"] = metadata.key.map(text).into();
        line["headers"] =
            metadata.headers().map(|(name, value)| json!([text(name), value.map(text)])).collect();
        line["offset"] = event.offset.into();
        if is_native {
            line["retry"] = false.into();
        }
    }
    line
}

fn text(bytes: &[u8]) -> Value {
    str::from_utf8(bytes)
        .map_or_else(|_| json!({"base64": BASE64_STANDARD.encode(bytes)}), Value::from)
}
