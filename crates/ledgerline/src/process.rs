//! What every command needs from its process: logging, file descriptors, a runtime, an exit code.

use std::any::Any;
use std::io::{self, IsTerminal, Write};
use std::panic::{self, AssertUnwindSafe};

use anyhow::{Context, bail};
use futures::FutureExt;
use tokio::signal::unix::{SignalKind, signal};
use tokio::task::JoinError;
use tracing_subscriber::EnvFilter;

const FAILURE_EXIT_CODE: i32 = 1;
/// What a shell reports for a process that a broken pipe has ended.
const BROKEN_PIPE_EXIT_CODE: i32 = 128 + libc::SIGPIPE;

/// Runs `command` as the whole work of this process, prints its error if it fails, and exits.
///
/// Logs go to standard error, filtered by the `LEDGERLINE_LOG` environment variable (`info` by
/// default), as JSON lines if `LEDGERLINE_LOG_FORMAT` is `json`. Call this instead of
/// [`main`](crate::main) to offer commands of your own beside [`Command`](crate::Command).
pub fn run(command: impl Future<Output = anyhow::Result<()>>) -> ! {
    let logs_json = std::env::var_os("LEDGERLINE_LOG_FORMAT").is_some_and(|it| it == "json");
    start_logging(logs_json);
    #[cfg(feature = "mimalloc")]
    crate::memory::start_keeping();
    // A state store and a mesh both need more than the 1,024 descriptors that many systems start
    // with.
    if let Err(error) = rlimit::increase_nofile_limit(u64::MAX) {
        tracing::warn!(%error, "could not raise the limit on open files");
    }
    let code = match block_on(until_printing_fails(command)) {
        Ok(code) => code,
        Err(error) if logs_json => {
            tracing::error!("{error:#}");
            FAILURE_EXIT_CODE
        }
        Err(error) => {
            // The error may be that the disk is full, and `eprintln!` panics if it cannot write.
            let _ = report(&error);
            FAILURE_EXIT_CODE
        }
    };
    let _ = io::stdout().flush();
    // Skip the exit handlers. They would free C libraries' globals, which other threads may still
    // be using.
    signal_hook::low_level::exit(code)
}

/// What `--version` prints: Ledgerline's version, the formats that it runs by, and this executable's build.
///
/// Give it to a `clap` parser of your own as its `version`.
pub fn version() -> &'static str {
    // Finding the build reads the whole executable, which no other command should wait for.
    match std::env::args_os().any(|word| word == "--version" || word == "-V") {
        true => ledgerline_release::Release::own().to_string().leak(),
        false => env!("CARGO_PKG_VERSION"),
    }
}

fn report(error: &anyhow::Error) -> io::Result<()> {
    let mut out = io::stderr().lock();
    writeln!(out, "error: {error}")?;
    error.chain().skip(1).try_for_each(|cause| writeln!(out, "  caused by: {cause}"))
}

/// Resolves at the next SIGTERM or Ctrl-C. From its first poll on, neither ends the process.
pub async fn shutdown_signal() {
    let arrival = async |kind| match signal(kind) {
        Ok(mut signals) => drop(signals.recv().await),
        // Without a handler the signal still ends the process, only less gently.
        Err(_) => std::future::pending().await,
    };
    tokio::select! {
        () = arrival(SignalKind::terminate()) => {}
        () = arrival(SignalKind::interrupt()) => {}
    }
}

/// As [`shutdown_signal`], for a process of a cluster, which from this call on outlives SIGHUP. The
/// kernel sends that to a paused process whose parent exits, and it would end without a word.
pub(crate) fn shutdown_of_a_service() -> impl Future<Output = ()> {
    if let Ok(mut hang_ups) = signal(SignalKind::hangup()) {
        tokio::spawn(async move {
            while hang_ups.recv().await.is_some() {
                tracing::warn!("ignoring SIGHUP; stop this process with SIGTERM");
            }
        });
    }
    shutdown_signal()
}

/// Printing panics if the disk is full, or once the reader has gone, as `head` does. Letting SIGPIPE
/// end the process would skip a command's cleaning up, and would let a broken socket end a node.
async fn until_printing_fails(
    command: impl Future<Output = anyhow::Result<()>>,
) -> anyhow::Result<i32> {
    fn printing_failure(payload: &(dyn Any + Send)) -> Option<&str> {
        payload.downcast_ref::<String>()?.strip_prefix("failed printing to ")
    }
    let usual_hook = panic::take_hook();
    panic::set_hook(Box::new(move |info| {
        if printing_failure(info.payload()).is_none() {
            usual_hook(info);
        }
    }));
    let payload = match AssertUnwindSafe(command).catch_unwind().await {
        Ok(Err(error)) if error.downcast_ref().is_some_and(JoinError::is_panic) => {
            error.downcast::<JoinError>()?.into_panic()
        }
        Ok(outcome) => return outcome.map(|()| 0),
        Err(payload) => payload,
    };
    match printing_failure(&*payload) {
        Some(failure) if failure.contains("Broken pipe") => Ok(BROKEN_PIPE_EXIT_CODE),
        Some(failure) => bail!("cannot write to {failure}"),
        None => panic::resume_unwind(payload),
    }
}

fn start_logging(as_json: bool) {
    let filter = EnvFilter::try_from_env("LEDGERLINE_LOG").unwrap_or_else(|_| {
        EnvFilter::new("info,object_store=warn,openraft=off,raft_log=warn,chunked_wal=warn")
    });
    let logger = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(io::stderr)
        .with_ansi(io::stderr().is_terminal())
        .with_target(false)
        // Logs may share a full disk with the ledger, and failing to report that would panic.
        .log_internal_errors(false);
    // This fails only if the application has installed a subscriber of its own, which then stays.
    let _ = if as_json { logger.json().flatten_event(true).try_init() } else { logger.try_init() };
}

fn block_on<T>(command: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .thread_name("io")
        .enable_all()
        .build()
        .context("could not start the I/O threads")?;
    let outcome = runtime.block_on(async {
        // With this handled, a write past a limit on file size fails as on a full disk.
        let _file_too_large = signal(SignalKind::from_raw(libc::SIGXFSZ));
        command.await
    });
    // Everything on disk survives a kill, so exiting need not wait for background work.
    runtime.shutdown_background();
    outcome
}
