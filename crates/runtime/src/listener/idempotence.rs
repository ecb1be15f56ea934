//! Where a Kafka producer must be idempotent.
//!
//! A batch without a sequence runs twice if its client sends it again. So from format 9 on, it is refused
//! where that would do harm. An older ledger takes it and raises an alert, so that no producer fails in the
//! midst of an upgrade. That alert holds `upgrade finish` up.

use ledgerline_api::Application;
use ledgerline_api::erased::StreamSchema;
use ledgerline_config::LedgerSettings;
use ledgerline_engine::{Report, UNSEQUENCED_WINDOW};
use ledgerline_release::Format;
use ledgerline_support::Alert;

pub(crate) const ALERT_KIND: &str = "producers_not_idempotent";

fn would_do_harm(stream: &StreamSchema, settings: &LedgerSettings) -> bool {
    !stream.tolerates_repeats() && !settings.allow_repeated_events.contains(&stream.name)
}

pub(super) fn is_required(
    stream: &StreamSchema,
    settings: &LedgerSettings,
    format: Format,
) -> bool {
    format >= Format::NINTH && would_do_harm(stream, settings)
}

/// An alert for each stream that has lately taken batches which it will refuse after the upgrade.
pub(crate) fn alerts(
    report: &Report,
    application: &Application,
    settings: &LedgerSettings,
    format: Format,
) -> Vec<Alert> {
    let alert = |StreamSchema { name, .. }: &StreamSchema| Alert {
        kind: ALERT_KIND.into(),
        subject: name.clone(),
        message: format!(
            "`{name}` has lately had events from a producer without idempotence. They can run twice, \
             and will be refused once the upgrade is finished. Set enable.idempotence=true in its \
             producers and wait {} minutes, or list the stream in `allow_repeated_events` under \
             [topics] and run `settings apply`",
            UNSEQUENCED_WINDOW.as_secs() / 60
        ),
    };
    let recent = report.unsequenced.iter().filter(|_| format < Format::NINTH);
    let streams = recent.filter_map(|id| application.streams().get(usize::from(id.0)));
    streams.filter(|stream| would_do_harm(stream, settings)).map(alert).collect()
}
