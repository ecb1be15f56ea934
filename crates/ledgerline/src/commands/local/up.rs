//! `local up` and `local down`.
//!
//! A first start either succeeds or leaves nothing behind, unless it has taken over from another ledger.
//! Every later one only repairs.
//! Ctrl-C or SIGTERM ends the processes that this start began, and no others.

use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use anyhow::{Context, Result, bail, ensure};
use ledgerline_backup::Heir;
use ledgerline_checkpoints::{CheckpointStore, block_on};
use ledgerline_config::identity::SqlFile;
use ledgerline_config::{ChangeFeedConfig, Config, Tuning};
use ledgerline_local::{Child, Jars, Lifetime, Role, Server, bring_up, shut_down};
use ledgerline_runtime::creation::StartingPoint;
use ledgerline_security::TestFiles;
use tokio::runtime::Handle;

use super::cluster::{Cluster, START_PATIENCE, STOP_PATIENCE, lock, no_cluster_in};
use super::node::this_executable;
use super::shape::ShapeFlags;
use super::{order_log, resize};
use crate::commands::origin::OriginFlags;
use crate::commands::reconfiguration::show_progress;
use crate::reconfiguration::{Change, apply_change};
use crate::{Application, shutdown_signal};

/// How long an interrupted start may take to notice that its processes are gone, and to clean up.
const CLEANING_PATIENCE: Duration = Duration::from_secs(20);

#[derive(Debug, clap::Args)]
pub struct Up {
    /// The folder for everything: settings, data and logs
    #[arg(long)]
    dir: PathBuf,
    #[command(flatten)]
    shape: ShapeFlags,
    #[command(flatten)]
    origin: OriginFlags,
    /// Publishes these tables' changes, each to `TABLE.changes`. It is remembered
    #[arg(long, value_name = "TABLES", value_delimiter = ',')]
    change_feed: Vec<String>,
    /// A line for the [tuning] section of a new cluster's ledgerline.toml; may be repeated
    #[arg(long, value_name = "NAME=VALUE")]
    tune: Vec<String>,
    /// Confirms, for a cluster of the earliest builds, that the application's types are those that it ran
    #[arg(long)]
    application_unchanged: bool,
}

impl Up {
    pub async fn run(self, application: Arc<Application>) -> Result<()> {
        let mut interrupted = std::pin::pin!(shutdown_signal());
        // The handlers must be in place before the first process starts.
        ensure!(futures::poll!(&mut interrupted).is_pending(), "interrupted");
        let mut starting = tokio::task::spawn_blocking(move || self.start(&application));
        tokio::select! {
            biased;
            () = interrupted => {}
            outcome = &mut starting => return outcome?,
        }
        if tokio::task::spawn_blocking(Child::kill_all).await? {
            let _ = tokio::time::timeout(CLEANING_PATIENCE, starting).await;
        }
        bail!("interrupted; every process that this command started has been stopped")
    }

    fn start(self, application: &Arc<Application>) -> Result<()> {
        application.check_overflow()?;
        ChangeFeedConfig::of(self.change_feed.clone()).check_tables(application)?;
        let may_take_over = self.origin.resolve(None)?.may_take_over();
        let tuning = Tuning::default().with_lines(&self.tune)?;
        fs::create_dir_all(&self.dir)
            .with_context(|| format!("can't create {}", self.dir.display()))?;
        let (dir, _lock) = lock(&self.dir)?;
        let found = Cluster::open(&dir)?;
        if let Some(former) = found.as_ref().map_or(Ok(None), Cluster::before_its_move)? {
            // Whatever still runs holds the ports, and looks for its files at the old path.
            former.stop(STOP_PATIENCE);
        }
        let cluster = match found {
            Some(cluster) if cluster.shape.created => self.repair(cluster, tuning, application)?,
            // Its store may have the token by which the old ledger knows its only successor.
            Some(interrupted) if may_take_over && self.shape.check(&interrupted.shape).is_ok() => {
                interrupted.stop(Duration::ZERO);
                self.start_or_remove(interrupted, tuning)?
            }
            Some(interrupted) => {
                interrupted.remove()?;
                self.create(&dir, tuning, application)?
            }
            None => self.create(&dir, tuning, application)?,
        };
        println!("The cluster is up.");
        if !cluster.bootstrap().is_empty() {
            println!("  Kafka:   {}", cluster.bootstrap());
        }
        let scheme = if cluster.shape.secure { "https" } else { "http" };
        println!("  HTTP:    {scheme}://{} (the API and the console)", cluster.nodes[0].http);
        cluster.secrets_dir().inspect(|dir| println!("  secrets: {}", dir.display()));
        println!("  config:  {}", cluster.config_file().display());
        Ok(())
    }

    fn repair(
        &self,
        cluster: Cluster,
        tuning: Tuning,
        application: &Arc<Application>,
    ) -> Result<Cluster> {
        self.shape.check(&cluster.shape).with_context(|| {
            let dir = cluster.dir.display();
            format!("{dir} holds a cluster of another layout; leave those flags out, use `local resize`, or name another --dir")
        })?;
        if self.origin.resolve(None)?.from.tables().is_some() || !self.tune.is_empty() {
            eprintln!("The cluster exists already, so --from and --tune have no effect.");
        }
        if !cluster.config_file().exists() {
            cluster.write_config(tuning)?;
        }
        cluster.drop_dedicated()?;
        check_controllers(&cluster)?;
        let started = give_up_lost_disks(&cluster).and_then(|()| cluster.start_servers());
        let started = started.and_then(|()| self.confirm_unchanged(&cluster, application));
        let started = started.and_then(|()| self.check_restored(&cluster));
        let cluster = match started.and_then(|()| order_log::await_majorities(&cluster)) {
            Ok(()) => resize::finish(cluster, application)?,
            Err(error) => return cluster.write_listing().and(Err(error)),
        };
        let started = cluster.start_nodes();
        started.and(cluster.write_listing())?;
        if !self.change_feed.is_empty() {
            cluster.write_change_feed(&self.change_feed)?;
        }
        let (config, runtime) = (Config::load(&cluster.config_file())?, Handle::current());
        let change = Change::of_feed(&self.change_feed);
        if runtime.block_on(change.is_due(application, &config))? {
            runtime.block_on(apply_change(application, &config, change, show_progress()))?;
        }
        Ok(cluster)
    }

    fn check_restored(&self, cluster: &Cluster) -> Result<()> {
        let own = Config::load(&cluster.config_file())?.checkpoints;
        let provenance = self.origin.resolve(Some(&own))?;
        if provenance.may_take_over() || matches!(provenance.from, StartingPoint::Backup(..)) {
            let store = CheckpointStore::open(&own)?.for_a_long_command();
            block_on(provenance.check_succeeded((&own, &store), true))?;
        }
        Ok(())
    }

    fn confirm_unchanged(&self, cluster: &Cluster, application: &Arc<Application>) -> Result<()> {
        if !self.application_unchanged {
            return Ok(());
        }
        let store = CheckpointStore::open(&Config::load(&cluster.config_file())?.checkpoints)?;
        block_on(store.for_a_long_command().confirm_forms(application))
    }

    fn create(&self, dir: &Path, tuning: Tuning, application: &Application) -> Result<Cluster> {
        if let StartingPoint::Folder(tables) = self.origin.resolve(None)?.from {
            ensure!(tables.is_dir(), "--from {} is not a folder of tables", tables.display());
        }
        let (mut shape, _reserved_ports) = self.shape.new_shape()?;
        shape.sql = SqlFile::of(application);
        if shape.brokers > 0 {
            Jars::locate()?.fetch()?;
        } else if !shape.no_s3
            && let Err(error) = Jars::locate().and_then(|it| it.fetch_s3())
        {
            eprintln!("Checkpoints go to a folder, as there can be no S3 server: {error}");
            shape.no_s3 = true;
        }
        let cluster = Cluster::new(dir, shape);
        cluster.check_vacant()?;
        self.start_or_remove(cluster, tuning)
    }

    fn start_or_remove(&self, mut cluster: Cluster, tuning: Tuning) -> Result<Cluster> {
        if let Err(error) = self.start_first_time(&mut cluster, tuning) {
            if self.may_have_taken_over(&cluster) {
                cluster.stop(STOP_PATIENCE);
                let _ = cluster.write_listing();
                return Err(error.context(
                    "the cluster did not start. It is kept, as it may have taken over from the \
                     old ledger; repeat this command once the cause is mended",
                ));
            }
            // If removing is cut short, the next start must not take the remains for a cluster.
            if std::mem::take(&mut cluster.shape.created) {
                let _ = cluster.write_shape();
            }
            cluster.remove().with_context(|| format!("can't clean up after: {error:#}"))?;
            return Err(error.context("the cluster did not start, and has been removed"));
        }
        Ok(cluster)
    }

    /// The old ledger allows no other heir, and this one may have answered. So in doubt, it says yes.
    fn may_have_taken_over(&self, cluster: &Cluster) -> bool {
        let has_token = || {
            let store = CheckpointStore::open(&Config::load(&cluster.config_file())?.checkpoints)?;
            block_on(Heir::may_be_in(&store))
        };
        self.origin.resolve(None).is_ok_and(|provenance| provenance.may_take_over())
            && cluster.config_file().exists()
            && has_token().unwrap_or(true)
    }

    fn start_first_time(&self, cluster: &mut Cluster, tuning: Tuning) -> Result<()> {
        cluster.write_shape()?;
        // The servers of a start that is resumed know the secrets of its first attempt.
        if let Some(dir) = cluster.secrets_dir().filter(|_| !cluster.config_file().exists()) {
            TestFiles::create(&dir, &["localhost".into(), "127.0.0.1".into()])?;
        }
        cluster.write_config(tuning)?;
        cluster.write_change_feed(&self.change_feed)?;
        eprintln!("Starting the servers");
        cluster.start_servers()?;

        let mut init = this_executable()?;
        init.arg("init").arg("--config").arg(cluster.config_file()).stdin(Stdio::null());
        // These brokers are new, so the starting tables include nothing that they hold.
        init.args(["--start", "earliest", "--fix-topics"]);
        self.origin.pass_to(&mut init);
        // A later version has come from the old ledger, where `init` finds it too.
        let file = cluster.shape.sql.as_ref().filter(|sql| sql.source.lineage.is_none());
        let scratch = file.map(|sql| Ok::<_, io::Error>((sql, tempfile::tempdir()?)));
        let scratch = scratch.transpose().context("can't make a temporary folder")?;
        if let Some((sql, folder)) = &scratch {
            let file = folder.path().join(format!("{}.sql", sql.name));
            fs::write(&file, &sql.source.text)
                .with_context(|| format!("can't write {}", file.display()))?;
            init.arg(file);
        }
        let status =
            Child::spawn(&mut init).and_then(Child::wait).context("can't run `init`")?.status;
        ensure!(status.success(), "`init` failed ({status}); its error is above");
        cluster.shape.created = true;
        cluster.write_shape()?;

        eprintln!("Starting the nodes");
        cluster.start_nodes()?;
        cluster.write_listing()
    }
}

/// Controllers that are all empty would found a new cluster, whose brokers set every partition aside.
fn check_controllers(cluster: &Cluster) -> Result<()> {
    let servers = &cluster.servers;
    ensure!(
        !servers.controllers.iter().all(Server::is_empty)
            || servers.brokers.iter().all(Server::is_empty),
        "no controller in {} has its data, which alone says what the brokers' topics are. Put a controller's \
         folder back if you can. Otherwise the topics are lost, with the events in them that have not run: run \
         `local down`, delete the brokers' folders too, run `local up`, and then `topics replace`",
        cluster.dir.display()
    );
    Ok(())
}

/// Kafka would elect an empty broker wherever it was the last in sync. So if some brokers have lost
/// their folders, the others start first, and take over those partitions.
fn give_up_lost_disks(cluster: &Cluster) -> Result<()> {
    let servers = &cluster.servers;
    let (lost, mut others): (Vec<_>, Vec<_>) =
        servers.brokers.iter().cloned().partition(Server::is_empty);
    if lost.is_empty() || others.is_empty() {
        return Ok(());
    }
    shut_down(&lost, Duration::ZERO);
    others.iter_mut().for_each(|broker| broker.absent_brokers = lost.len() as u32);
    others.extend_from_slice(&servers.controllers);
    bring_up(&others, Lifetime::Detached, START_PATIENCE)?;

    let ids = lost.iter().filter_map(|broker| match broker.role {
        Role::Broker { id, .. } => Some(id.to_string()),
        _ => None,
    });
    let mut command = this_executable()?;
    command.args(["kafka", "lost-disk"]).args(ids).arg("--config").arg(cluster.config_file());
    let ended = Child::spawn(command.stdin(Stdio::null())).and_then(Child::wait);
    let status = ended.context("can't run `kafka lost-disk`")?.status;
    ensure!(status.success(), "`kafka lost-disk` failed ({status}); its error is above");
    Ok(())
}

pub fn down(dir: &Path) -> Result<()> {
    let (dir, _lock) = lock(dir)?;
    let cluster = Cluster::open(&dir)?.ok_or_else(|| no_cluster_in(&dir))?;
    cluster.before_its_move()?.inspect(|former| former.stop(STOP_PATIENCE));
    cluster.stop(STOP_PATIENCE);
    // The folder may be deleted next. If it is not, the cluster starts as after a reboot.
    ledgerline_local::remove_notes_under(&dir);
    // Clear the pids in `cluster.json`, which the system may soon give to other processes. A
    // failure, as on a full disk, does not fail the command.
    if let Err(error) = cluster.write_listing() {
        eprintln!("The listed process ids are out of date: {error:#}");
    }
    println!("The cluster is down. `local up --dir {}` starts it again.", dir.display());
    Ok(())
}
