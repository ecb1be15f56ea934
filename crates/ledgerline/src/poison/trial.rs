//! Making one call of the application in a process of its own, which may hang or crash.

use std::io::Read;
use std::os::unix::process::ExitStatusExt;
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use ledgerline_runtime::poison::{self, Exhibit};
use ledgerline_support::STACK_BYTES;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::process::Command;
use tokio::time::timeout;

use crate::Application;

/// What the child prints just before the call. Nothing that happens earlier counts as a failure.
const CALLING: &str = "calling the application";

/// How the call fails, or `None` if it returns.
pub(super) async fn fails(exhibit: &Exhibit, limit: Duration) -> Result<Option<String>> {
    let mut command = Command::new(poison::executable()?);
    command.args(["poison", "try"]).stdin(Stdio::piped()).stdout(Stdio::piped()).kill_on_drop(true);
    let mut child = command.spawn().context("cannot start a process for the trial")?;
    let mut input = child.stdin.take().expect("it is piped");
    let mut lines = BufReader::new(child.stdout.take().expect("it is piped")).lines();
    input.write_all((serde_json::to_string(exhibit)? + "\n").as_bytes()).await?;
    while lines.next_line().await?.context("the trial did not begin")? != CALLING {}
    // An application that prints must not be held up by a full pipe.
    let ended = async {
        let _ = tokio::io::copy(&mut lines.into_inner(), &mut tokio::io::sink()).await;
        child.wait().await
    };
    let Ok(status) = timeout(limit, ended).await else {
        return Ok(Some(format!("did not return within {} s", limit.as_secs())));
    };
    let status = status?;
    if status.signal() == Some(libc::SIGABRT) {
        return Ok(Some(format!("aborted, or overflowed its stack of {} MiB", STACK_BYTES >> 20)));
    }
    ensure!(status.success(), "its trial ended with {status}, which proves nothing");
    Ok(None)
}

/// The child's side. It ends with its parent, which keeps its standard input open.
pub(crate) async fn run(application: Arc<Application>) -> Result<()> {
    let mut line = String::new();
    std::io::stdin().read_line(&mut line)?;
    let exhibit: Exhibit = serde_json::from_str(&line).context("only `poison reject` runs this")?;
    let version = application.versions().find(|it| it.version() == exhibit.version);
    let version = version.context("this binary lacks the ledger's version")?.clone();
    let (returned, has_returned) = tokio::sync::oneshot::channel();
    println!("{CALLING}");
    std::thread::Builder::new().name("trial".into()).stack_size(STACK_BYTES).spawn(move || {
        exhibit.run(&version);
        let _ = returned.send(());
    })?;
    tokio::select! {
        returned = has_returned => Ok(returned?),
        _ = tokio::task::spawn_blocking(|| std::io::stdin().read(&mut [0])) => {
            bail!("the command that began this trial has ended")
        }
    }
}
