//! Which log servers a ledger has: following them, changing them, and going on without some.
//!
//! A change of the servers and the adding of lanes exclude each other, with no lock that a dead
//! command could keep. `order-log apply` records that it has begun, which stops any command that
//! read an earlier record, and no lane is added until an `order-log apply` has recorded its success.
//! So either the change sees a new lane and moves it, or the lane's adder sees the change.

use std::convert::Infallible;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use ledgerline_checkpoints::CheckpointStore;
use ledgerline_config::identity::Identity;
use ledgerline_config::{Config, LogServerConfig, LogServers, zones_of};
use ledgerline_order_log::{Client, LaneSummary, LogStatus, Member};
use ledgerline_protocol::Layout;
use tokio::time::{Instant, sleep};

const FOLLOW_EVERY: Duration = Duration::from_secs(2);
/// A new log server has to copy each of its lanes, which hold some tens of seconds of events.
const APPLY_PATIENCE: Duration = Duration::from_secs(600);
const ADD_PATIENCE: Duration = Duration::from_secs(30);
const RECOVER_PATIENCE: Duration = Duration::from_secs(30);
/// How long a successor that was started just before the command may take to answer.
const SUCCESSOR_PATIENCE: Duration = Duration::from_secs(3);
/// A request that has just passed the fence gets this long to take effect. Otherwise the next try
/// could miss the lane that it founds, and found that lane again on the new servers.
const LAST_REQUEST_PATIENCE: Duration = Duration::from_secs(5);
/// Reading the whole record of the log servers takes three requests, so the polls in between make one.
const READ_WHOLE_EVERY: Duration = Duration::from_secs(9);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

const OVERTAKEN: &str = "another `order-log apply` has begun since this one did, so this one has \
    stopped. Run the command once more with the file that you want, before you stop any log server";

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
    let mut poller = store.poller();
    let mut last_read: Option<(u64, Instant)> = None;
    loop {
        if let Some((revision, _)) = last_read.filter(|(_, at)| at.elapsed() < READ_WHOLE_EVERY)
            && matches!(store.log_servers_seem_changed_since(revision).await, Ok(false))
        {
            poller.repeat();
        } else if let Ok(servers) = store.log_servers().await {
            last_read = servers.as_ref().map(|servers| (servers.revision, Instant::now()));
            configure(servers.map(|servers| members(&servers.update(listed))));
        } else {
            poller.repeat();
        }
        poller.next(FOLLOW_EVERY).await;
    }
}

/// Moves the lanes, so that exactly the servers in `config` hold them. It creates those of a new ledger.
pub async fn apply(config: &Config, store: &CheckpointStore) -> Result<()> {
    let replication = config.log_replication();
    ensure!(
        replication > 1 || config.order_log.replication.is_some(),
        "the configuration lists one log server, whose disk would then hold the only copy of the \
         order log. List every server that is to stay, or for a trial set `replication = 1` under \
         [order_log]"
    );
    if !store.has_used_log_servers().await? {
        config.check_zones()?;
        let identity = store.current_identity().await?;
        let (client, listed) = (config.log_client(identity.ledger)?, LogServers::listed_in(config));
        super::creation::create(&client, &listed, &identity, store, ADD_PATIENCE).await?;
    }
    let (client, mut servers) = connect_as_listed(config, store).await?;
    let config = &Config { log_servers: servers.with_zones(&config.log_servers), ..config.clone() };
    config.check_zones()?;
    let (listed, current) = (config.log_members(), members(&servers.current));
    let new: Vec<_> = listed.iter().filter(|server| !current.contains(server)).cloned().collect();
    client.await_servers(&new, APPLY_PATIENCE).await?;
    check_successors(config, store, &client, &servers).await?;
    let is_done = || async {
        let lanes = client.status().await.lanes;
        !lanes.is_empty() && are_on(&lanes, &listed, replication)
    };
    loop {
        // While the lanes move, others need both lists, and the new address of a server that has one.
        servers.replace(servers.added_to(&config.log_servers));
        servers.moving_to = Some(listed.iter().map(|server| server.name.clone()).collect());
        servers.replication = Some(replication);
        ensure!(store.replace_log_servers(&mut servers).await?, OVERTAKEN);
        let fenced = fenced(&client, store, &servers).in_zones(zones_of(&servers.current));
        let move_all = async {
            loop {
                fenced.set_servers(&listed, replication, APPLY_PATIENCE).await?;
                if is_done().await {
                    return Ok(());
                }
            }
        };
        ensure!(unless_overtaken(store, &servers, move_all).await?, OVERTAKEN);
        servers.replace(config.log_servers.clone());
        servers.moving_to = None;
        ensure!(store.replace_log_servers(&mut servers).await?, OVERTAKEN);
        // A `layout apply` that has just given way to this change may have left one more lane.
        if is_done().await {
            return Ok(());
        }
    }
}

/// Refuses a list whose servers would hide those that hold the log. Everybody follows the record,
/// so the ledger would stall, and its lanes could not move either.
async fn check_successors(
    config: &Config,
    store: &CheckpointStore,
    client: &Client,
    servers: &LogServers,
) -> Result<()> {
    let holds_lanes = |status: &LogStatus, name: &str| {
        let report = status.servers.iter().find(|report| report.member.name == name)?;
        report.status.as_ref().ok().map(|it| it.opening || !it.lanes.is_empty())
    };
    let is_moved = |old: &&LogServerConfig| {
        config.log_server(&old.name).is_ok_and(|new| new.address != old.address)
    };
    let moved: Vec<_> = servers.current.iter().filter(is_moved).collect();
    if !moved.is_empty() {
        let as_recorded = Config { log_servers: servers.current.clone(), ..config.clone() };
        // Both addresses may lead to one server that is being filled, so the old one is asked first.
        let old = as_recorded.log_client(store.identity_in(0).await?.ledger)?.status().await;
        let new = client.status().await;
        for LogServerConfig { name, address, .. } in moved {
            ensure!(
                (holds_lanes(&old, name), holds_lanes(&new, name)) != (Some(true), Some(false)),
                "log server {name} still runs at {address} and holds lanes, but the file lists an \
                 empty one of that name at another address. Stop the old one first, or give the new \
                 one another name. If this file is for a second cluster, give that a [checkpoints] \
                 of its own"
            );
        }
    }
    await_lanes(client, |lanes| !lanes.is_empty()).await.map(drop)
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
    if added.is_empty() {
        return Ok(());
    }
    // It outlives a change of the servers, and so still finds a lane that it made on the old ones.
    let client = config.log_client(running.ledger)?;
    loop {
        let servers = recorded(store).await?;
        if let Some(names) = &servers.moving_to {
            bail!(
                "an `order-log apply` is under way, to {}, and no lane can be added meanwhile. Let \
                 it finish, or repeat it if it was interrupted, and then run this command again",
                names.join(", ")
            );
        }
        let mut reached = members(&servers.update(&config.log_servers));
        reached.retain(|server| servers.current.iter().any(|it| it.name == server.name));
        client.configure(&reached);
        let zones = zones_of(&servers.update(&config.log_servers));
        let fenced = fenced(&client, store, &servers).in_zones(zones);
        if unless_overtaken(store, &servers, add(&fenced, config, &servers, added.clone())).await? {
            return Ok(());
        }
    }
}

async fn add(
    client: &Client,
    config: &Config,
    servers: &LogServers,
    added: Range<u16>,
) -> Result<()> {
    let (used, all) = (usize::from(added.start), usize::from(added.end));
    let are_led = |lanes: &[LaneSummary], count| {
        lanes.get(..count).is_some_and(|lanes| lanes.iter().all(|lane| lane.leader.is_some()))
    };
    let lanes = await_lanes(client, |lanes| are_led(lanes, used)).await?;
    let (current, copies) = (members(&servers.current), copies(config, servers, &lanes[..used]));
    check_copies(&lanes[..used], copies)?;
    // An earlier try may have left a lane elsewhere, or with fewer copies.
    if are_led(&lanes, lanes.len()) && !are_on(&lanes[used..], &current, copies) {
        client.set_servers(&current, copies, ADD_PATIENCE).await?;
    }
    client.add_lanes(added, &current, copies, ADD_PATIENCE).await?;
    let lanes = await_lanes(client, |lanes| are_led(lanes, all)).await?;
    check_copies(&lanes[..used], copies)?;
    if !are_on(&lanes[used..all], &current, copies) {
        client.set_servers(&current, copies, ADD_PATIENCE).await?;
    }
    Ok(())
}

/// How many servers each lane should have. Where the record does not say, the larger of the file's
/// number and the lanes' own counts, since the file may be old and a lane may have lost a server.
fn copies(config: &Config, servers: &LogServers, lanes: &[LaneSummary]) -> usize {
    let largest_group = lanes.iter().map(|lane| lane.members.len() | 1).max().unwrap_or(1);
    servers.replication.unwrap_or(config.log_replication()).max(largest_group)
}

/// A server that was given up stays in the record until `order-log apply`, and only this tells.
fn check_copies(lanes: &[LaneSummary], copies: usize) -> Result<()> {
    let Some(short) = lanes.iter().find(|lane| lane.members.len() < copies) else { return Ok(()) };
    bail!(
        "lane {} has {} of its {copies} log servers, as after one was given up. List the servers \
         that are to hold the order log, and run `order-log apply` first",
        short.lane,
        short.members.len()
    )
}

/// Whether each lane is assigned to so many of these servers, and to no other.
fn are_on(lanes: &[LaneSummary], servers: &[Member], copies: usize) -> bool {
    let is_listed = |name: &String| servers.iter().any(|server| server.name == *name);
    lanes.iter().all(|lane| lane.members.len() == copies && lane.members.iter().all(is_listed))
}

async fn await_lanes(
    client: &Client,
    are_there: impl Fn(&[LaneSummary]) -> bool,
) -> Result<Vec<LaneSummary>> {
    let deadline = Instant::now() + ADD_PATIENCE;
    loop {
        let LogStatus { lanes, problems, .. } = client.status().await;
        if are_there(&lanes) {
            return Ok(lanes);
        }
        ensure!(
            Instant::now() < deadline,
            "the order log is not ready for this change: {}. It is safe to repeat",
            problems.join("; ")
        );
        sleep(POLL_INTERVAL).await;
    }
}

/// A client that creates and moves no lane once `servers` is not the newest record.
fn fenced(client: &Client, store: &CheckpointStore, servers: &LogServers) -> Client {
    let (store, revision) = (store.clone(), servers.revision);
    client.fenced(move || {
        let store = store.clone();
        async move {
            match store.log_servers_changed_since(revision).await {
                Ok(false) => Ok(()),
                Ok(true) => Err("the log servers have changed".to_owned()),
                Err(error) => Err(error.to_string()),
            }
        }
    })
}

/// Does `work`, and says whether `servers` was the newest record throughout. If it was not, the
/// work is broken off, and its outcome means nothing.
async fn unless_overtaken(
    store: &CheckpointStore,
    servers: &LogServers,
    work: impl Future<Output = Result<()>>,
) -> Result<bool> {
    let is_overtaken = || store.log_servers_changed_since(servers.revision);
    let overtaken = async {
        while !matches!(is_overtaken().await, Ok(true)) {
            sleep(POLL_INTERVAL).await;
        }
        sleep(LAST_REQUEST_PATIENCE).await;
    };
    let outcome = tokio::select! {
        biased;
        () = overtaken => return Ok(false),
        outcome = work => outcome,
    };
    if is_overtaken().await? { Ok(false) } else { outcome.map(|()| true) }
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
    let copies = copies(config, &servers, &client.status().await.lanes);
    client.go_on_without(names, RECOVER_PATIENCE).await?;
    // An old file must not remove a server that the operator has not named, nor lower the replication.
    let mut staying = servers.current.iter().filter(|server| !names.contains(&server.name));
    let is_complete = staying.all(|server| config.log_server(&server.name).is_ok())
        && config.log_replication() >= copies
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
