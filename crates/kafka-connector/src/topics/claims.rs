//! Keeps a new ledger off the results topics of another one. Both would run every event.

use anyhow::{Result, ensure};
use ledgerline_kafka::{Client, ErrorCode, OffsetOf};

use super::settings;

pub async fn check_unused(client: &Client, name: &str) -> Result<()> {
    ensure!(
        client.offsets(name, OffsetOf::End).await?.iter().all(|end| *end == 0),
        "topic `{name}` has been written to, probably by another ledger, and this one needs it \
         unused. Give a second ledger another `topic_prefix` under [kafka]. To replace the other \
         ledger, follow \"Starting over\" in docs/operations.md",
    );
    Ok(())
}

/// Refuses a results topic that a ledger with another mark has claimed. A topic that a ledger
/// creates has the claim from the start. One that somebody else created gets it here.
pub async fn claim(client: &Client, name: &str, mark: u32) -> Result<()> {
    if let Some(claimant) = settings::claimant(&client.topic_settings(name).await?) {
        ensure!(
            claimant == mark,
            "topic `{name}` was claimed by `init` for another ledger, with another checkpoint \
             store. Give a second ledger another `topic_prefix` under [kafka]. If the other ledger \
             is gone for good, as when you have emptied its checkpoint store, delete its `.results` \
             topics and try again",
        );
        return Ok(());
    }
    match client.alter_topic(name, &[settings::claim(mark)]).await {
        Err(error) if is_forbidden(&error) => {
            tracing::warn!(
                "cannot claim topic `{name}`, so make sure that no other ledger has this \
                 `topic_prefix`: {error}"
            );
            Ok(())
        }
        altered => Ok(altered?),
    }
}

fn is_forbidden(error: &ledgerline_kafka::Error) -> bool {
    matches!(error.code(), Some(ErrorCode::TopicAuthorizationFailed | ErrorCode::PolicyViolation))
}
