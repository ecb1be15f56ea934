//! Keeps a new ledger off the results topics of another one. Both would run every event.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use ledgerline_kafka::{Client, OffsetOf};
use tokio::time::{sleep, timeout};

use super::settings;

/// A topic's list of `PARTITION:BROKER` pairs. A bid names a partition that does not exist, and so
/// throttles nothing.
const BIDS: &str = "leader.replication.throttled.replicas";
const NO_PARTITION: &str = "2147483647:";
/// How long brokers get to learn of a bid.
const SPREAD_PATIENCE: Duration = Duration::from_secs(60);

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
    let is_ours = match settings::claimant(&client.topic_settings(name).await?) {
        Some(claimant) => claimant == mark,
        None => claim_unless_outbid(client, name, mark).await.with_context(|| {
            let (setting, value) = settings::claim(mark);
            format!(
                "cannot claim topic `{name}` for this ledger. Make sure that no other ledger has \
                 this `topic_prefix`, have Kafka's administrator run `kafka-configs.sh \
                 --bootstrap-server BROKER --alter --topic {name} --add-config {setting}={value}`, \
                 and try again"
            )
        })?,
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

/// Kafka cannot set a setting on condition, but it appends to a list atomically. So each `init`
/// appends a bid, and the first bid in the list wins.
async fn claim_unless_outbid(client: &Client, name: &str, mark: u32) -> Result<bool> {
    let bid = format!("{NO_PARTITION}{}", mark >> 1);
    client.append_to_setting(name, BIDS, &bid).await?;
    let first_bid = async {
        loop {
            let list = client.topic_settings(name).await?.remove(BIDS).unwrap_or_default();
            match list.split(',').find(|item| item.starts_with(NO_PARTITION)) {
                Some(first) => return anyhow::Ok(first.to_owned()),
                None => sleep(Duration::from_millis(20)).await,
            }
        }
    };
    let has_won = bid == timeout(SPREAD_PATIENCE, first_bid).await??;
    // The label outlasts the list, which Kafka's tool for reassignments empties.
    if has_won {
        client.alter_topic(name, &[settings::claim(mark)]).await?;
    }
    Ok(has_won)
}
