//! Keeps a new ledger off the results topics of another one. Both would run every event.
//!
//! A topic that has records shows that it is taken. Until then, a note in the consumer group
//! `TOPIC.ledgerline` does, for as long as Kafka keeps offsets. Where Kafka denies that group, only the
//! ledger that has created a topic may take it.

use anyhow::{Context, Result, ensure};
use ledgerline_kafka::{Client, ErrorCode, OffsetOf, Settings, TopicId};

use super::creation::Creator;
use super::visible_settings;

/// The ways in which a cluster can have no such group for this user.
const NO_GROUP: [ErrorCode; 3] = [
    ErrorCode::GroupAuthorizationFailed,
    ErrorCode::CoordinatorNotAvailable,
    ErrorCode::UnsupportedVersion,
];

pub async fn check_unused(client: &Client, name: &str) -> Result<()> {
    ensure!(
        client.offsets(name, OffsetOf::End).await?.iter().all(|end| *end == 0),
        "topic `{name}` has been written to, probably by another ledger, and this one needs it \
         unused. Give a second ledger another `topic_prefix` under [kafka]. To replace the other \
         ledger, follow \"Starting over\" in docs/how-to/start-over.md",
    );
    Ok(())
}

/// Claims a topic, and refuses one that a ledger with another mark has claimed.
pub(super) async fn claim(
    creator: &Creator<'_>,
    (name, id): (&str, TopicId),
    mark: u32,
) -> Result<()> {
    let client = &creator.client;
    let is_ours = match earlier_claimant(&visible_settings(client, name).await?) {
        Some(claimant) => claimant == mark,
        None => match bid(client, (name, id), mark).await {
            Err(error) if error.code().is_some_and(|code| NO_GROUP.contains(&code)) => {
                ensure!(
                    creator.config.allow_unclaimed_topics || creator.has_created(name).await?,
                    "topic `{name}` cannot be claimed, so another ledger may have it, and consumers \
                     would then get the results of both. Grant `Read` on the group \
                     `{name}.ledgerline`. Or make sure that no other ledger names this topic, and set \
                     `allow_unclaimed_topics = true` under [kafka]. Kafka says: {error}"
                );
                tracing::warn!(
                    "topic `{name}` cannot be claimed, so give it to no other ledger: {error}"
                );
                true
            }
            won => won.with_context(|| format!("cannot claim topic `{name}`"))?,
        },
    };
    ensure!(
        is_ours,
        "topic `{name}` was claimed by `init` for another ledger, with another checkpoint store. \
         Give a second ledger another `topic_prefix` under [kafka]. If the other ledger is gone for \
         good, as when you have emptied its checkpoint store, delete its `.results` topics and try \
         again",
    );
    Ok(())
}

async fn bid(
    client: &Client,
    (name, id): (&str, TopicId),
    mark: u32,
) -> ledgerline_kafka::Result<bool> {
    let (group, prefix) = (format!("{name}.ledgerline"), format!("topic {id} is claimed by "));
    let own = format!("{prefix}{mark}");
    Ok(client.note_once((&group, name), &own, |note| note.starts_with(&prefix)).await? == own)
}

/// Ledgers before format 4 have their claim in a setting, as their mark plus 222 years.
fn earlier_claimant(settings: &Settings) -> Option<u32> {
    let label: i64 = settings.get("delete.retention.ms")?.parse().ok()?;
    label.checked_sub(7_000_000_000_000)?.try_into().ok()
}
