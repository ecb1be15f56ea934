//! Nodes and log servers, which are asked to time their own disks.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use ledgerline_config::security::Role;
use ledgerline_runtime::status::{addressed_to, listening};
use ledgerline_server::Probe;
use ledgerline_support::folders::time_fsync;

use super::report::{Kind, Server, Severity, Timing};
use super::{Exam, PATIENCE, sample};

pub(super) async fn check(exam: &Exam, ledger: Option<u64>) {
    let config = &exam.config;
    let nodes = config.nodes.iter().map(|it| (&it.name, &it.http, it.mesh.as_ref()));
    let servers = config.log_servers.iter().map(|it| (&it.name, &it.http, Some(&it.address)));
    let (are_nodes_up, are_servers_up) = tokio::join!(
        check_peers(exam, ledger, Kind::Node, nodes.collect()),
        check_peers(exam, ledger, Kind::LogServer, servers.collect()),
    );
    if are_nodes_up && !are_servers_up && config.is_cluster() {
        exam.find(Severity::Problem, "nodes run without log servers. Fix: start the log servers");
    }
    let order_log = match config.log_servers.first() {
        Some(server) => Some(&server.dir).filter(|_| !are_servers_up),
        None => Some(&config.nodes[0].dir).filter(|_| !are_nodes_up && !config.is_cluster()),
    };
    if let Some(folder) = order_log {
        // That folder may well be meant for another machine.
        if let Err(error) = check_folder(exam, Kind::LocalDisk, folder).await {
            exam.find(Severity::Warning, format!("{error:#}, so no fsync was timed"));
        }
    }
}

/// Takes each process's name, HTTP address and address for peers. Returns whether any runs.
async fn check_peers(
    exam: &Exam,
    ledger: Option<u64>,
    kind: Kind,
    peers: Vec<(&String, &String, Option<&String>)>,
) -> bool {
    let open = listening(peers.iter().flat_map(|it| it.2.into_iter().chain([it.1]))).await;
    if open.is_empty() {
        if !peers.is_empty() {
            let message = format!(
                "no {kind} is running or reachable, so none was measured. Run `doctor` again once \
                 they are up"
            );
            exam.find(Severity::Warning, message);
        }
        return false;
    }
    let client = exam.config.security.client(Role::Admin);
    let client = match client.and_then(|it| Ok(it.default_headers(addressed_to(ledger)).build()?)) {
        Ok(client) => client,
        Err(error) => {
            exam.find(Severity::Warning, format!("no {kind} was measured: {error:#}"));
            return true;
        }
    };
    let check = async |&(name, http, address): &(&String, &String, Option<&String>)| {
        let closed = [http].into_iter().chain(address).find(|it| !open.contains(it));
        let measured = match closed {
            Some(at) => {
                Err(anyhow::anyhow!("nothing listens at {at}. Fix: start it, or open that port"))
            }
            None => measure(exam, &client, Server::new(kind, name), http).await,
        };
        let server = measured.unwrap_or_else(|error| {
            exam.fail(&format!("{kind} {name}"), &error);
            Server::new(kind, name)
        });
        exam.report().servers.push(server);
    };
    join_all(peers.iter().map(check)).await;
    true
}

async fn measure(
    exam: &Exam,
    client: &reqwest::Client,
    server: Server,
    http: &str,
) -> Result<Server> {
    let url = exam.config.security.url(http);
    let samples = sample(async || {
        let answer = client.post(format!("{url}/v1/probe")).send().await?;
        let status = answer.status();
        ensure!(status.is_success(), "{http} answers {status}: {}", answer.text().await?);
        let probe: Probe = answer.json().await?;
        ensure!(probe.name == server.name, "`{}` answers at {http} instead", probe.name);
        Ok(probe)
    });
    let samples = samples.await?;
    let readiness = client.get(format!("{url}/readyz")).timeout(PATIENCE).send().await?;
    if !readiness.status().is_success() && exam.report().initialized {
        let reason = readiness.text().await?;
        let message = format!("{server} is not ready: {}. `status` says more", reason.trim());
        exam.find(Severity::Warning, message);
    }
    Ok(Server {
        round_trip: Timing::of(samples.iter().map(|it| it.ms - it.answer.held_us as f64 / 1e3)),
        fsync: Timing::of(samples.iter().map(|it| it.answer.fsync_us as f64 / 1e3)),
        clock_ms: samples.last().map(|it| it.clock_ms(it.answer.time_ms as i64, 1)),
        ..server
    })
}

/// Times the disk on which a folder of this machine is, or would be.
pub(super) async fn check_folder(exam: &Exam, kind: Kind, folder: &Path) -> Result<()> {
    let samples = sample(async || {
        let folder = folder.to_owned();
        Ok(tokio::task::spawn_blocking(move || time_fsync(&folder)).await??)
    });
    let samples = samples.await.with_context(|| format!("{} is unusable", folder.display()))?;
    let fsync = Timing::of(samples.iter().map(|it| it.answer.as_secs_f64() * 1e3));
    exam.report().servers.push(Server { fsync, ..Server::new(kind, folder.display()) });
    Ok(())
}
