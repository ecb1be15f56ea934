//! The ports at which nodes serve topics, tried as a Kafka client would.

use anyhow::{Context, Result};
use futures::future::join_all;
use ledgerline_config::NodeConfig;
use ledgerline_config::security::Role;
use ledgerline_kafka::Client;
use ledgerline_runtime::status::listening;
use tokio::net::lookup_host;

use super::report::Severity;
use super::{Exam, patiently};

pub(super) async fn check(exam: &Exam, ledger: Option<u64>) -> Result<()> {
    let config = &exam.config;
    let nodes = Vec::from_iter(config.nodes.iter().filter_map(|it| Some((it, it.kafka.as_ref()?))));
    for (_, kafka) in &nodes {
        let mut addresses = lookup_host(kafka).await.into_iter().flatten();
        addresses.try_for_each(|it| config.security.check_client_port("the Kafka port", it))?;
    }
    let running = listening(nodes.iter().map(|(node, _)| &node.http)).await;
    let try_port = async |&(NodeConfig { name, .. }, kafka): &(&NodeConfig, &String)| {
        let topics = config.topics_access(Role::Read)?.expect("its nodes serve topics");
        let client = Client::secured([kafka], &topics.security)?;
        let described = patiently(async { Ok(client.describe(&[""; 0]).await?) }).await;
        described.map(drop).with_context(|| {
            format!(
                "clients cannot use {name} at {kafka}. Fix: open that port, correct its `kafka`, or \
                 see in `status` why the node is not ready"
            )
        })
    };
    let tried = nodes.iter().filter(|(node, _)| ledger.is_some() && running.contains(&node.http));
    for error in join_all(tried.map(try_port)).await.into_iter().flat_map(Result::err) {
        exam.find(Severity::Problem, format!("{error:#}"));
    }
    Ok(())
}
