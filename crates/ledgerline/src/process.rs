//! What every command needs from its process: logging, file descriptors, a runtime, an exit code.

use std::io::IsTerminal;
use std::process::ExitCode;

use anyhow::Context;
use tokio::signal::unix::{SignalKind, signal};
use tracing_subscriber::EnvFilter;

/// Runs `command` as the whole work of this process, and prints its error if it fails.
///
/// Logs go to standard error, filtered by the `LEDGERLINE_LOG` environment variable (`info` by
/// default). Call this instead of [`main`](crate::main) to offer commands of your own beside
/// [`Command`](crate::Command).
pub fn run(command: impl Future<Output = anyhow::Result<()>>) -> ExitCode {
    start_logging();
    #[cfg(feature = "mimalloc")]
    crate::memory::keep_freed();
    // A store and a mesh both need more than the 1,024 descriptors that many systems start with.
    if let Err(error) = rlimit::increase_nofile_limit(u64::MAX) {
        tracing::warn!(%error, "could not raise the limit on open files");
    }
    match block_on(command) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error}");
            for cause in error.chain().skip(1) {
                eprintln!("  caused by: {cause}");
            }
            ExitCode::FAILURE
        }
    }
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

fn start_logging() {
    let filter = EnvFilter::try_from_env("LEDGERLINE_LOG")
        .unwrap_or_else(|_| EnvFilter::new("info,object_store=warn"));
    // This fails only if the application has installed a subscriber of its own, which then stays.
    let _ = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(std::io::stderr)
        .with_ansi(std::io::stderr().is_terminal())
        .with_target(false)
        // Logs may share a full disk with the ledger, and failing to report that would panic.
        .log_internal_errors(false)
        .try_init();
}

fn block_on(command: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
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
