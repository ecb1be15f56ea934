//! Trying a new version on events that the ledger has run, since an activation cannot be undone.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::future::join_all;
use ledgerline_api::erased::{StreamId, table_of};
use ledgerline_checkpoints::Sample;
use ledgerline_runtime::samples::{KeptEvent, Samples};
use ledgerline_runtime::status::accepted;
use ledgerline_support::STACK_BYTES;
use tokio::sync::oneshot;
use tokio::time::timeout;

use super::{REFUSED, Reconfiguration};
use crate::Application;

const SAVE_PATIENCE: Duration = Duration::from_secs(30);
const TRIAL_PATIENCE: Duration = Duration::from_secs(120);
/// How much of an event a refusal shows.
const SHOWN_BYTES: usize = 200;

/// How the new version did on one stream's samples.
#[derive(Default)]
struct Findings {
    tried: usize,
    /// Why it rejected each event that it did.
    rejections: Vec<String>,
}

impl Reconfiguration<'_> {
    /// Fails if the engine would reject, in the `next` version, a kept event that the `current` one
    /// can run. The streams whose rejections are `accepted` are not tried.
    pub(super) async fn try_samples(
        &self,
        (current, next): (&Arc<Application>, &Arc<Application>),
        accepted: &[String],
        progress: &mut impl FnMut(&str),
    ) -> Result<()> {
        if let Some(name) = accepted.iter().find(|name| next.stream_named(name).is_none()) {
            bail!("--accept-rejections-in names `{name}`, but there is no such stream");
        }
        let mut samples = self.gather_samples(current, progress).await.context(REFUSED)?;
        samples.retain(|it| !accepted.contains(&next.streams()[usize::from(it.stream.0)].name));
        let ((done, findings), versions) = (oneshot::channel(), (current.clone(), next.clone()));
        let thread = std::thread::Builder::new().name("samples".into()).stack_size(STACK_BYTES);
        thread.spawn(move || done.send(try_all(&versions.0, &versions.1, &samples)))?;
        let version = next.version();
        let findings = timeout(TRIAL_PATIENCE, findings).await.with_context(|| {
            format!("{REFUSED}: version {version} does not return from an event that was kept")
        })??;

        let (mut untried, mut refusal) = (Vec::new(), String::new());
        for (stream, id) in
            next.streams().iter().zip(0..).filter(|it| !accepted.contains(&it.0.name))
        {
            let name = &stream.name;
            let Some(Findings { tried, rejections }) = findings.get(&StreamId(id)) else {
                untried.push(name.as_str());
                continue;
            };
            let count = rejections.len();
            progress(&format!("tried {tried} kept events of {name}, and {count} were rejected"));
            if let Some(first) = rejections.first() {
                refusal += &format!("\n  {count} of {tried} in {name}, such as {first}");
            }
        }
        if !untried.is_empty() {
            let names = untried.join(", ");
            progress(&format!("version {version} is untried on streams with no samples: {names}"));
        }
        ensure!(
            refusal.is_empty(),
            "{REFUSED}: version {version} would reject events that version {} runs:{refusal}\n\
             Fix it, or if no such events come any more, pass --accept-rejections-in STREAM",
            current.version()
        );
        Ok(())
    }

    async fn gather_samples(
        &self,
        current: &Application,
        progress: &mut impl FnMut(&str),
    ) -> Result<Vec<Sample>> {
        let nodes = self.running.configure(self.config).nodes;
        let saves = nodes.iter().map(async |node| {
            let url = format!("{}/v1/changes/samples", self.config.security.url(&node.http));
            let save = async { accepted(self.post(url)?.timeout(SAVE_PATIENCE).send().await?) };
            save.await
                .map(drop)
                .with_context(|| format!("{} did not save its latest samples", node.name))
        });
        for error in join_all(saves).await.into_iter().filter_map(Result::err) {
            progress(&format!("{error:#}"));
        }
        // A rare stream may have had its last event on a node that has left since.
        let samplers = self.checkpoint_store.samplers().await?;
        let members = self.running.configuration.members.iter().map(|member| &member.name);
        let names = BTreeSet::from_iter(members.chain(&samplers).map(String::as_str));
        Samples::gather(&self.checkpoint_store, names, current.streams().len()).await
    }
}

/// Leaves out the streams of which no sample could be tried.
fn try_all(
    current: &Application,
    next: &Application,
    samples: &[Sample],
) -> BTreeMap<StreamId, Findings> {
    let mut findings = BTreeMap::<StreamId, Findings>::new();
    for event in KeptEvent::all_in(samples) {
        let (stream, metadata, value) = (event.stream, event.metadata(), event.value);
        // Only calls that have returned are made again. Without rows, it may be a poison event.
        let was_applied = event.rows.is_some();
        let row = |key: &[u8]| match usize::from(table_of(key).0) < current.tables().len() {
            true => event.rows.as_ref()?.get(key).copied(),
            false => Some(None),
        };
        let fault_in = |version: &Application| match was_applied {
            true => version.fault_in(stream, (metadata, value), row),
            false => version.fault_in_declaring(stream, (metadata, value)),
        };
        if fault_in(current).is_some() {
            continue;
        }
        let findings = findings.entry(stream).or_default();
        findings.tried += 1;
        findings.rejections.extend(fault_in(next).map(|fault| {
            let shown = value[..value.len().min(SHOWN_BYTES)].escape_ascii().to_string();
            format!("{}: {fault}", shown.replace("\\\"", "\""))
        }));
    }
    findings
}
