//! Making one call of the application in a process of its own, which may hang or crash.

use std::io::Read;
use std::os::unix::process::ExitStatusExt;
use std::process::{ExitStatus, Stdio};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use ledgerline_config::identity::SqlFile;
use ledgerline_runtime::poison::Exhibit;
use ledgerline_support::STACK_BYTES;
use serde::{Deserialize, Serialize};
use signal_hook::low_level::exit;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::process::{Child, ChildStdin, Command};
use tokio::time::timeout;

use crate::Application;

/// What the child prints just before the call. Nothing that happens earlier counts as a failure.
const CALLING: &str = "calling the application";
/// The child's own exit codes. It has any other from the application, which may also exit with 0.
const RETURNED: i32 = 86;
const GAVE_UP: i32 = 87;
/// Far more than the frames that a node has beneath a call, and a trial has not.
const ENGINE_FRAME_BYTES: usize = 256 << 10;
/// A process may be ended from outside, so it must happen this often to count against the event.
const ENDINGS: usize = 3;
/// Whoever kills a trial and its control may come to the control second.
const CONTROL_OUTLASTS: Duration = Duration::from_millis(500);

/// What the child is told.
#[derive(Serialize, Deserialize)]
struct Order {
    /// `None` for a control, which only waits.
    exhibit: Option<Exhibit>,
    stack_bytes: usize,
    /// The exhibit's version, if no binary holds it.
    sql: Option<SqlFile>,
}

/// How the call fails, or `None` if it returns.
///
/// If a node `has_crashed` in it, it gets no more stack than it can have had there. Any other call
/// gets no less.
pub(super) async fn fails(
    (exhibit, sql): (Exhibit, Option<SqlFile>),
    has_crashed: bool,
    limit: Duration,
) -> Result<Option<String>> {
    let stack_bytes = STACK_BYTES - if has_crashed { ENGINE_FRAME_BYTES } else { 0 };
    let order = Order { exhibit: Some(exhibit), stack_bytes, sql };
    // If this idle process ends too, then something else than the event ends processes here.
    let mut control = Trial::begin(&Order { exhibit: None, stack_bytes, sql: None }).await?;
    let mut endings = Vec::new();
    while endings.len() < ENDINGS {
        let Some(status) = Trial::begin(&order).await?.ends_within(limit).await? else {
            return Ok(Some(format!("did not return within {} s", limit.as_secs())));
        };
        match (status.code(), status.signal()) {
            (Some(RETURNED), _) => return Ok(None),
            (Some(GAVE_UP), _) => bail!("its trial has failed, which proves nothing"),
            (_, Some(libc::SIGABRT)) => {
                let mib = STACK_BYTES >> 20;
                return Ok(Some(format!("aborted, or overflowed its stack of {mib} MiB")));
            }
            _ => endings.push(status),
        }
    }
    let status = endings[ENDINGS - 1];
    ensure!(
        control.ends_within(CONTROL_OUTLASTS).await?.is_none(),
        "its trial ended with {status}, but an idle process beside it ended too, which proves nothing"
    );
    Ok(Some(format!("ended its process in each of {ENDINGS} trials, in the last with {status}")))
}

/// A child process, which is killed when this is dropped.
struct Trial {
    child: Child,
    _input: ChildStdin,
}

impl Trial {
    async fn begin(order: &Order) -> Result<Trial> {
        let mut command = Command::new(ledgerline_release::executable()?);
        command.args(["poison", "try"]).stdin(Stdio::piped()).stdout(Stdio::piped());
        let child = command.kill_on_drop(true).spawn();
        let mut child = child.context("cannot start a process for the trial")?;
        let mut input = child.stdin.take().expect("it is piped");
        let mut lines = BufReader::new(child.stdout.take().expect("it is piped")).lines();
        input.write_all((serde_json::to_string(order)? + "\n").as_bytes()).await?;
        while lines.next_line().await?.context("the trial did not begin")? != CALLING {}
        // An application that prints must not be held up by a full pipe.
        let mut output = lines.into_inner();
        tokio::spawn(async move { tokio::io::copy(&mut output, &mut tokio::io::sink()).await });
        Ok(Trial { child, _input: input })
    }

    async fn ends_within(&mut self, limit: Duration) -> Result<Option<ExitStatus>> {
        Ok(timeout(limit, self.child.wait()).await.ok().transpose()?)
    }
}

/// The child's side. It ends with its parent, which keeps its standard input open.
pub(crate) async fn run(application: Arc<Application>) -> Result<()> {
    // This runs again, with the compiled application, if the order has SQL.
    static LINE: LazyLock<Option<String>> = LazyLock::new(|| std::io::stdin().lines().next()?.ok());
    let order = serde_json::from_str(LINE.as_deref().unwrap_or_default());
    let order: Order = order.context("only `poison reject` runs this")?;
    order.sql.map_or(Ok(()), |sql| sql.check(&application))?;
    // If the event takes all memory, the kernel is to kill this process, and not a node. If
    // something else does, it must not spare the control.
    let _ = std::fs::write("/proc/self/oom_score_adj", "1000");
    if let Some(exhibit) = order.exhibit {
        let version = application.versions().find(|it| it.version() == exhibit.version);
        let version = version.context("this binary lacks the ledger's version")?.clone();
        let thread = std::thread::Builder::new().name("trial".into()).stack_size(order.stack_bytes);
        thread.spawn(move || {
            println!("{CALLING}");
            let call = std::panic::AssertUnwindSafe(|| exhibit.run(&version));
            exit(std::panic::catch_unwind(call).map_or(GAVE_UP, |()| RETURNED))
        })?;
    } else {
        println!("{CALLING}");
    }
    let _ = tokio::task::spawn_blocking(|| std::io::stdin().read(&mut [0])).await;
    exit(GAVE_UP)
}
