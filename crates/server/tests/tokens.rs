//! What a process remembers of its token files from one start to the next.

use std::fs;
use std::sync::Arc;

use ledgerline_config::Config;
use ledgerline_server::{Server, listen, log_server};
use tempfile::TempDir;

const TOKEN: &str = "a-token-of-many-characters-0123456789abcdef";

struct Machine {
    folder: TempDir,
    starts: usize,
}

impl Machine {
    fn new() -> Machine {
        Machine { folder: tempfile::tempdir().unwrap(), starts: 0 }
    }

    /// A process reads each path once, so another spelling of it stands for a new process.
    fn config_with(&mut self, tokens: &str) -> Config {
        self.starts += 1;
        let (folder, dots) = (self.folder.path(), "./".repeat(self.starts));
        fs::write(folder.join("read.token"), tokens).unwrap();
        let config = format!(
            "checkpoints.url = '{0}/store'\nsecurity.tokens.read.file = '{0}/{dots}read.token'\n\
             nodes = [{{ name = 'node', shard = 0, dir = '{0}/node', http = 'localhost:1' }}]\n\
             log_servers = [{{ name = 'log', dir = '{0}/log', address = '127.0.0.1:0', \
             http = 'localhost:2' }}]",
            folder.display()
        );
        toml::from_str(&config).unwrap()
    }

    async fn start_node(&mut self, tokens: &str) -> anyhow::Result<()> {
        let (config, listener) = (self.config_with(tokens), listen("127.0.0.1:0").await?);
        Server::new(Arc::new(tallyway::application()), config, "node", listener).map(drop)
    }

    async fn start_log_server(&mut self, tokens: &str) -> anyhow::Result<()> {
        let (config, listener) = (self.config_with(tokens), listen("127.0.0.1:0").await?);
        log_server::run(&config, None, "log", listener, async {}).await
    }
}

#[track_caller]
fn assert_cut(start: anyhow::Result<()>) {
    let error = format!("{:#}", start.expect_err("a part of a token is in force"));
    assert!(error.contains("cut short") && !error.contains(&TOKEN[..16]), "{error}");
}

#[tokio::test]
async fn no_process_starts_with_a_token_file_that_was_cut_since_its_last_start() {
    let mut machine = Machine::new();
    machine.start_node(TOKEN).await.unwrap();
    machine.start_log_server(TOKEN).await.unwrap();
    for length in [16, 16, TOKEN.len() - 1] {
        assert_cut(machine.start_node(&TOKEN[..length]).await);
        assert_cut(machine.start_log_server(&TOKEN[..length]).await);
    }
    machine.start_node(TOKEN).await.unwrap();
}

#[tokio::test]
async fn a_node_starts_with_any_token_that_is_as_long_or_ends_in_a_line_break() {
    let (other, short) = (TOKEN.to_uppercase(), "a-short-token-0123");
    for next in [other, format!("{short}\n"), format!("{short}\n{TOKEN}")] {
        let mut machine = Machine::new();
        machine.start_node(TOKEN).await.unwrap();
        machine.start_node(&next).await.unwrap();
    }
    let (mut machine, unchanged) = (Machine::new(), format!("{TOKEN}\n{short}"));
    machine.start_node(&unchanged).await.unwrap();
    machine.start_node(&unchanged).await.unwrap();
}
