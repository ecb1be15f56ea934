//! The operator, who creates the ledger, reconfigures it, releases held results partitions, and
//! gives up log servers and nodes.

use std::cmp::Ordering;
use std::time::Duration;

use anyhow::Result;
use ledgerline_api::Application;
use ledgerline_api::erased::{LedgerTime, TableSchema, slot_of, table_of};
use ledgerline_checkpoints::{CheckpointStore, Proposal, StartingTables, Verdict, patiently};
use ledgerline_config::Config;
use ledgerline_config::identity::Identity;
use ledgerline_kafka_connector as connector;
use ledgerline_protocol::{Checkpoint, Decision, Layout, Partition};
use ledgerline_publisher::Hold;
use ledgerline_runtime::ORDER_LOG_FOLDER;
use ledgerline_runtime::log::embedded::Segments;
use ledgerline_runtime::log::order;
use ledgerline_runtime::status::Status;
use ledgerline_simulated_os as os;
use ledgerline_simulator::Promise;
use ledgerline_simulator::shared::{Tables, millis};
use reqwest::Method;
use tokio::time::{sleep, timeout};

use super::clients::success_of;
use super::machines::Role;
use super::scenario::Scenario;
use super::{STALL_AFTERMATH, World, world};

const POLL_INTERVAL: Duration = millis(100);
/// Where waits are timed, the nodes get this long to be ready, as `layout apply` waits for them.
const PREPARATION: Duration = millis(2_000);
const HOLDS_INTERVAL: Duration = millis(700);

/// What `init` does, and the first start of an embedded ledger.
pub async fn create_ledger(scenario: &'static Scenario) -> Result<()> {
    let (config, application) =
        (scenario.config(scenario.shapes[0], 0, "".as_ref()), scenario.version(1));
    let store = CheckpointStore::open(&config.checkpoints)?;
    let (kafka, starts) = match &config.kafka {
        Some(brokers) => {
            let prepared =
                connector::prepare(brokers, (&application, &config.layout(&application)), &store)
                    .await?;
            (Some(prepared.identity), prepared.starts)
        }
        None => (None, Vec::new()),
    };
    let identity = Identity::draw(&application, &config, kafka);
    if !config.is_cluster() {
        let disk = world(|world| world.machines[0].disk());
        std::fs::create_dir(&disk)?;
        Segments::create(&disk.join(ORDER_LOG_FOLDER), identity.ledger)?;
        os::count_as_synced(&disk);
    }
    let (rows, layout) = (world(|it| it.starting_model().checkpoint()), identity.layout.clone());
    let target = store.clone();
    let stage = move || stage_tables(&application, &layout, &rows, &target);
    let tables = tokio::task::spawn_blocking(stage).await??;
    let genesis = Checkpoint::genesis(&identity.layout, starts);
    store.create_ledger(&identity, &genesis, &tables).await?;
    Ok(())
}

/// An import of files would name its objects by their inodes, which differ from run to run.
fn stage_tables(
    application: &Application,
    layout: &Layout,
    rows: &Tables,
    store: &CheckpointStore,
) -> Result<StartingTables> {
    let mut tables = StartingTables::of(application, layout, LedgerTime::START);
    let ranges: Vec<_> = layout.all_shards().map(|shard| layout.slots_of(shard)).collect();
    for table in application.tables().iter().map(TableSchema::id) {
        let staged = store.staged_table(layout, table, "the seed");
        for slots in &ranges {
            let mut writer = staged.writer(slots);
            let is_here = |key: &[u8]| table_of(key) == table && slots.contains(&slot_of(key));
            let mut own = rows.iter().filter(|(key, _)| is_here(key));
            own.try_for_each(|(key, row)| writer.push(key, Some(row)))?;
            staged.record(slots, writer)?;
        }
        tables.add(&staged, &ranges)?;
    }
    Ok(tables)
}

/// Moves the ledger through the scenario's configurations. Unlike `layout apply`, it approves each
/// without waiting until the nodes are ready, as only speed may depend on that.
pub async fn reconfigure(scenario: &'static Scenario) -> Result<()> {
    let a_while = |longest| sleep(world(|world| world.dice.up_to(longest)));
    for (number, &shape) in scenario.shapes.iter().enumerate().skip(1) {
        let is_timed = scenario.mishap.is_some();
        a_while(scenario.storm / (scenario.shapes.len() as u32 - 1)).await;
        let (config, version) =
            (scenario.config(shape, 0, "".as_ref()), scenario.version(shape.version));
        let store = CheckpointStore::open(&config.checkpoints)?;
        let running = patiently(|| store.current_identity()).await?;
        let members = running.configuration.with_members(&config);
        let mut layout = config.layout(&version).after(&running.layout);
        if shape.balances {
            let lanes = patiently(|| store.newest_manifest()).await?.checkpoint.lanes;
            let load = |partition| (partition, world(|world| world.dice.within(0..=9)));
            let sources = lanes.iter().flat_map(|lane| &lane.sources);
            layout = layout.balanced(&sources.map(|it| load(it.partition)).collect());
        }
        let identity = Identity {
            fingerprint: version.fingerprint(),
            layout,
            configuration: members.with_version(&version),
            ..running.clone()
        };
        let tables = version.tables().iter().map(|table| table.name().into()).collect();
        let expiring = version.expiring_tables().collect();
        let mut proposal = Proposal {
            identity,
            tables,
            expiring,
            starts: Vec::new(),
            replacements: Vec::new(),
            indexes: Vec::new(),
            checked: None,
        };
        let upgrades = shape.version > running.configuration.version;
        while let Some(brokers) = config.kafka.as_ref().filter(|_| upgrades) {
            if let Ok(prepared) = connector::prepare_next(
                brokers,
                (&version, &proposal.identity.layout),
                &running,
                &store,
            )
            .await
            {
                (proposal.identity.kafka, proposal.starts) =
                    (Some(prepared.identity), prepared.starts);
                break;
            }
            sleep(POLL_INTERVAL).await;
        }
        while add_lanes(&config, &version, &running, &proposal.identity).await.is_err() {
            sleep(POLL_INTERVAL).await;
        }
        let is_cancelled_once = world(|world| world.dice.one_in(5));
        for verdict in [Verdict::Cancelled, Verdict::Approved]
            .into_iter()
            .skip(usize::from(!is_cancelled_once))
        {
            let propose = || store.propose(running.configuration.number, proposal.clone());
            let proposed = patiently(propose).await?.configuration();
            world(World::prompt_nodes);
            match is_timed {
                true => sleep(PREPARATION).await,
                false => a_while(world(|it| it.dice.pick(&[millis(10), millis(1_500)]))).await,
            }
            if verdict == Verdict::Approved {
                // A switch can take seconds.
                world(|world| world.stall_excused_until = Duration::MAX);
            }
            patiently(|| store.decide(proposed, verdict)).await?;
            world(World::prompt_nodes);
        }
        // Traffic goes on during the switch.
        if !is_timed {
            world(|world| world.plan_traffic(30, millis(300) + scenario.store_latency * 20));
        }
        while patiently(|| store.current_identity()).await? == running {
            sleep(POLL_INTERVAL).await;
        }
        world(|world| {
            world.configuration = number;
            world.stall_excused_until = os::now() + STALL_AFTERMATH;
            world.note(if upgrades { "versions activated" } else { "layouts changed" });
            match proposal.identity.layout.lanes.cmp(&running.layout.lanes) {
                Ordering::Greater => world.note("lanes added"),
                Ordering::Less => world.note("lanes retired"),
                Ordering::Equal => {}
            }
        });
    }
    Ok(())
}

/// What `layout apply` does before it proposes more lanes. Now and then it is interrupted.
async fn add_lanes(
    config: &Config,
    version: &Application,
    running: &Identity,
    next: &Identity,
) -> Result<()> {
    if next.layout.lanes <= running.layout.lanes_ever() {
        return Ok(());
    }
    world(World::doubt_log_servers);
    if world(|world| world.scenario.changes_log && world.dice.one_in(3)) {
        let (config, running, layout) = (config.clone(), running.clone(), next.layout.clone());
        let repeat = async move || {
            let store = CheckpointStore::open(&config.checkpoints)?;
            order::add_lanes(&config, &store, &running, &layout).await
        };
        world(|world| world.delay_command(repeat));
    }
    let add = async {
        let store = CheckpointStore::open(&config.checkpoints)?;
        order::add_lanes(config, &store, running, &next.layout).await?;
        let Some(brokers) = &config.kafka else { return Ok(()) };
        connector::prepare_lanes(brokers, version, next).await
    };
    timeout(world(|world| world.dice.pick(&[50, 300, 60_000].map(millis))), add).await?
}

/// What `order-log recover --without` does.
pub async fn go_on_without(names: &[String]) -> Result<()> {
    let scenario = world(|world| world.scenario);
    let config = scenario.config(scenario.shapes[0], 0, "".as_ref());
    order::go_on_without(&config, &CheckpointStore::open(&config.checkpoints)?, names).await?;
    Ok(())
}

/// Gives up those of these machines that a lane says it waits for. Only one that has resumed may.
pub async fn go_on_without_replicas(lost: Vec<usize>) {
    let lost = world(|world| Vec::from_iter(lost.iter().map(|&at| world.machines[at].role)));
    let scenario = world(|world| world.scenario);
    let config = scenario.config(scenario.shapes[0], 0, "".as_ref());
    loop {
        sleep(millis(2_000)).await;
        if !world(|world| world.has_resumed()) {
            continue;
        }
        let mut alerts = Vec::new();
        for role in world(|world| world.nodes()).into_iter().filter(|it| !lost.contains(it)) {
            alerts.extend(status_of(role).await.into_iter().flat_map(|it| it.alerts));
        }
        for name in lost.iter().filter(|it| matches!(it, Role::Node(_))).map(|it| it.name()) {
            if alerts.iter().any(|it| it.message.contains(&format!("--without {name}"))) {
                let store = CheckpointStore::open(&config.checkpoints).expect("it opens");
                if order::go_on_without_node(&config, &store, &name).await.is_ok() {
                    world(|world| world.note("replicas given up"));
                }
            }
        }
    }
}

impl World {
    /// Whether any lane has begun a new timeline.
    pub(super) fn has_resumed(&self) -> bool {
        [super::proofs::RESUMED, "log servers given up"].iter().any(|it| self.witness.has_noted(it))
    }

    /// A node that misses this finds out by itself, later.
    fn prompt_nodes(&mut self) {
        for role in self.nodes() {
            if !self.dice.one_in(20) || self.scenario.mishap.is_some() {
                tokio::spawn(success_of(self.request(Method::POST, role, "/v1/changes/look")));
            }
        }
    }

    fn nodes(&self) -> Vec<Role> {
        self.machines.iter().filter(|it| it.is_node() && !it.is_twin).map(|it| it.role).collect()
    }
}

pub async fn status_of(role: Role) -> Option<Status> {
    let body = success_of(world(|world| world.status_request(role))).await?;
    Some(serde_json::from_slice(&body).expect("a status can be read"))
}

/// Watches every node for held results partitions, and releases each with its true count.
pub fn release_holds(world: &mut World) {
    for role in world.nodes() {
        tokio::spawn(async move {
            loop {
                sleep(HOLDS_INTERVAL).await;
                for held in status_of(role).await.into_iter().flat_map(|it| it.held_results) {
                    if let Some(request) =
                        super::world(|it| it.release(role, held.partition, held.hold))
                    {
                        // The hold may have ended meanwhile.
                        let _ = timeout(HOLDS_INTERVAL * 2, request.send()).await;
                    }
                }
            }
        });
    }
}

impl World {
    fn release(
        &mut self,
        role: Role,
        partition: Partition,
        hold: Hold,
    ) -> Option<reqwest::RequestBuilder> {
        let (log, Hold { resume, least, most, .. }) = (self.kafka.results_log(partition), hold);
        let count = log.results_before(resume.place).filter(|it| (least..=most).contains(it));
        if !log.may_be_held {
            self.fail(Promise::Progress, format!("{partition:?} is held for no reason: {hold:?}"));
        }
        let decision = Decision::ReleaseResults { partition, mark: hold.release(count?) };
        self.note("results partitions released");
        Some(self.request(Method::POST, role, "/v1/decisions").json(&decision))
    }
}
