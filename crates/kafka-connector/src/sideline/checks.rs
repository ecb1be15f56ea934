//! What is checked before anything is changed: rights, settings, and whether an operator is at work.

use std::collections::BTreeMap;

use ledgerline_kafka::{BrokerId, Error, LeaderChanges, Result};

use super::entries::{self, Entry, FOLLOWER_LIST, Fact, LEADER_LIST, LEADER_RATE};
use super::link::{Change, Link};
use super::rations::NO_RATE;
use super::view::{self, View};

/// What may be done to a broker, with the reason why no more may.
#[derive(Clone, Debug)]
pub enum Fitness {
    MaySideline,
    MayOnlyDemote(String),
    Unfit(String),
}

/// Fails if the cluster cannot say at the moment.
pub async fn fitness(link: &mut Link, view: &View, broker: BrokerId) -> Result<Fitness> {
    match check(link, view, broker).await {
        Err(error @ Error::Refused { .. }) if !error.is_retriable() => Ok(Fitness::Unfit(format!(
            "{error}. Sidelining needs the rights `Describe`, `Alter`, `DescribeConfigs` and \
                 `AlterConfigs` on the cluster, and `AlterConfigs` on the ledger's topics"
        ))),
        checked => checked,
    }
}

async fn check(link: &mut Link, view: &View, broker: BrokerId) -> Result<Fitness> {
    if view.held_by(broker).next().is_none() {
        let holders = view.partitions.values().flat_map(|it| it.replicas.iter().copied());
        let holders = Vec::from_iter(std::collections::BTreeSet::from_iter(holders));
        let reason = format!("it holds none of the ledger's partitions; brokers {holders:?} do");
        return Ok(Fitness::Unfit(reason));
    }
    let (topics, moving) = link
        .ask_reader(async |reader| {
            let metadata = reader.metadata(None).await?;
            let names: Vec<_> = metadata.topic_names().collect();
            let lists = reader.topic_settings(&names, &[LEADER_LIST, FOLLOWER_LIST]).await?;
            let lists = lists.into_iter().filter_map(|(name, it)| Some((name, it.ok()?)));
            Ok((lists.collect(), reader.moving_partitions().await?))
        })
        .await?;
    let moving = view.held_by(broker).find(|(name, _)| moving.contains(name));
    let moving =
        moving.map(|(name, _)| format!("{name} is being reassigned; wait until that is over"));
    if let Some(reason) = moving.or_else(|| view.operators_throttle()) {
        return Ok(Fitness::Unfit(reason));
    }

    let peers = &view.peers(broker) & &view.live;
    let records = view.topics().map(|topic| Entry::new(topic, broker, Fact::Demoted(0)));
    let rate = BTreeMap::from([(LEADER_RATE.to_owned(), entries::set_rate(NO_RATE))]);
    let rates = peers.iter().take(1).map(|peer| (*peer, rate.clone()));
    for change in [
        Change::Add(records.collect()),
        Change::Lead(LeaderChanges::new()),
        Change::Configure(rates.collect()),
    ] {
        link.apply(&change, true).await?;
    }

    let mut reason = view::operators_throttle(&topics);
    for (other, settings) in link.settings(peers.into_iter().chain([broker])).await {
        // The broker itself may be too slow to answer. It is checked again before it is throttled.
        if other != broker || settings.is_ok() {
            reason = reason.or(view::obstacle_at(other, &settings?));
        }
    }
    Ok(reason.map_or(Fitness::MaySideline, Fitness::MayOnlyDemote))
}
