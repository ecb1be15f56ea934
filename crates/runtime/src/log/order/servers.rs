//! Which log servers a ledger has: following them, changing them, and going on without some.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use ledgerline_checkpoints::CheckpointStore;
use ledgerline_config::identity::Identity;
use ledgerline_config::{Config, LogServerConfig, LogServers};
use ledgerline_engine::Layout;
use ledgerline_order_log::{Client, Member};
use tokio::time::sleep;

const FOLLOW_EVERY: Duration = Duration::from_secs(2);
/// A new log server has to copy each of its lanes, which hold some tens of seconds of events.
const APPLY_PATIENCE: Duration = Duration::from_secs(600);
const ADD_PATIENCE: Duration = Duration::from_secs(30);
const RECOVER_PATIENCE: Duration = Duration::from_secs(30);
/// How long a successor that was started just before the command may take to answer.
const SUCCESSOR_PATIENCE: Duration = Duration::from_secs(3);

/// A client of the ledger's current log servers, whatever the age of the configuration file.
pub async fn connect(config: &Config, ledger: u64, store: &CheckpointStore) -> Result<Client> {
    let client = config.log_client(ledger)?;
    client.configure(&members(&recorded(store).await?.update(&config.log_servers)));
    Ok(client)
}

/// Keeps telling `configure` the current log servers, or `None` while the order log has not been
/// created. It says nothing while the checkpoint store is down.
pub async fn follow_servers(
    listed: &[LogServerConfig],
    store: &CheckpointStore,
    configure: impl Fn(Option<Vec<Member>>),
) -> Infallible {
    loop {
        if let Ok(servers) = store.log_servers().await {
            configure(servers.map(|servers| members(&servers.update(listed))));
        }
        sleep(FOLLOW_EVERY).await;
    }
}

/// Moves the lanes, so that exactly the servers in `config` hold them.
pub async fn apply(config: &Config, store: &CheckpointStore) -> Result<()> {
    let replication = config.log_replication();
    ensure!(
        replication > 1 || config.order_log.replication.is_some(),
        "the configuration lists one log server, whose disk would then hold the only copy of the \
         order log. List every server that is to stay, or for a trial set `replication = 1` under \
         [order_log]"
    );
    let (client, mut servers) = connect_as_listed(config, store).await?;
    let (listed, current) = (config.log_members(), members(&servers.current));
    let new: Vec<_> = listed.iter().filter(|server| !current.contains(server)).cloned().collect();
    client.await_servers(&new, APPLY_PATIENCE).await?;
    // While the lanes move, others need both lists, and the new address of a server that has one.
    servers.replace(servers.added_to(&config.log_servers));
    store.replace_log_servers(&servers).await?;
    client.set_servers(&listed, replication, APPLY_PATIENCE).await?;
    servers.replace(config.log_servers.clone());
    Ok(store.replace_log_servers(&servers).await?)
}

/// Creates the lanes that `next` has, and no layout up to the `running` one had. Those have never held
/// a batch, so one that is missing is not a lost one.
pub async fn add_lanes(
    config: &Config,
    store: &CheckpointStore,
    running: &Identity,
    next: &Layout,
) -> Result<()> {
    let added = running.layout.lanes_ever()..next.lanes;
    if !added.is_empty() {
        let servers = members(&recorded(store).await?.current);
        let client = connect(config, running.ledger, store).await?;
        client.add_lanes(added, &servers, config.log_replication(), ADD_PATIENCE).await?;
    }
    Ok(())
}

/// Makes every lane go on without the named servers, whose disks count as lost. If `config` lists
/// all the others, and every server in it runs, it also [applies](apply) that list, and says so.
/// Nodes may keep running: they check a lane that resumes this way as they check any other.
pub async fn go_on_without(
    config: &Config,
    store: &CheckpointStore,
    names: &[String],
) -> Result<bool> {
    let (client, servers) = connect_as_listed(config, store).await?;
    let known = servers.added_to(&config.log_servers);
    for name in names {
        ensure!(
            known.iter().any(|server| server.name == *name) || servers.has_had(name),
            "the ledger has no log server named `{name}`; `status` lists those that it has"
        );
    }
    client.go_on_without(names, RECOVER_PATIENCE).await?;
    // An old file must not remove a server that the operator has not named.
    let mut staying = servers.current.iter().filter(|server| !names.contains(&server.name));
    let is_complete = staying.all(|server| config.log_server(&server.name).is_ok())
        && client.await_servers(&config.log_members(), SUCCESSOR_PATIENCE).await.is_ok();
    if is_complete {
        apply(config, store).await?;
    }
    Ok(is_complete)
}

/// For changing the servers, where the file says what the operator wants, and so has the last word.
async fn connect_as_listed(
    config: &Config,
    store: &CheckpointStore,
) -> Result<(Client, LogServers)> {
    let servers = recorded(store).await?;
    let client = config.log_client(store.identity_in(0).await?.ledger)?;
    client.configure(&members(&servers.added_to(&config.log_servers)));
    Ok((client, servers))
}

async fn recorded(store: &CheckpointStore) -> Result<LogServers> {
    let never =
        "the order log does not exist yet; start the log servers and the nodes, which create it";
    store.log_servers().await?.context(never)
}

fn members(servers: &[LogServerConfig]) -> Vec<Member> {
    servers.iter().map(LogServerConfig::member).collect()
}
