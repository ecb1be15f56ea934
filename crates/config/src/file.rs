//! Reading the file. An error names the line and field, and relative paths start at its folder.

use std::path::Path;

use anyhow::{Context, anyhow, bail};
use serde::Deserialize;
use serde::de::DeserializeOwned;

use super::check::Mistake;
use super::{CheckpointsConfig, Config};

impl Config {
    /// Reads and checks a configuration file.
    pub fn load(path: &Path) -> anyhow::Result<Config> {
        let (text, mut config): (_, Config) = parse_file(path)?;
        if let Err(Mistake { field, occurrence, problem }) = config.check() {
            let line = line_of(&text, field, occurrence).map(|line| format!(", line {line}"));
            bail!("{}{}, field `{field}`: {problem}", path.display(), line.unwrap_or_default());
        }
        let folder = std::path::absolute(path)?.with_file_name("");
        for node in &mut config.nodes {
            node.dir = folder.join(&node.dir).components().collect();
        }
        for server in &mut config.log_servers {
            server.dir = folder.join(&server.dir).components().collect();
        }
        config.order_log.tmpfs.iter_mut().for_each(|tmpfs| *tmpfs = folder.join(&tmpfs));
        config.security.start_at(&folder);
        config.start_schemas_at(&folder);
        let lane_count = config.lanes();
        if let Some(kafka) = &mut config.kafka {
            kafka.lanes = lane_count;
            kafka.start_at(&folder);
        }
        config.checkpoints.start_at(&folder);
        Ok(config)
    }
}

impl CheckpointsConfig {
    /// Reads the `[checkpoints]` section of a configuration file, and ignores any others.
    pub fn load(path: &Path) -> anyhow::Result<CheckpointsConfig> {
        #[derive(Deserialize)]
        struct Sections {
            checkpoints: CheckpointsConfig,
        }
        let Sections { mut checkpoints } = parse_file(path)?.1;
        checkpoints.start_at(&std::path::absolute(path)?.with_file_name(""));
        Ok(checkpoints)
    }

    fn start_at(&mut self, folder: &Path) {
        if !self.url.contains("://") {
            self.url = folder.join(&self.url).display().to_string();
        }
        if let Some(it) = &mut self.credentials {
            let sources = [&mut it.access_key_id, &mut it.secret_access_key].into_iter();
            sources.chain(&mut it.session_token).for_each(|source| source.start_at(folder));
        }
        self.more.iter_mut().for_each(|location| location.start_at(folder));
    }
}

/// A configuration file's text, and what it says.
fn parse_file<T: DeserializeOwned>(path: &Path) -> anyhow::Result<(String, T)> {
    let text = std::fs::read_to_string(path)
        .with_context(|| format!("cannot read the configuration {}", path.display()))?;
    let parsed = toml::from_str(&text)
        .map_err(|error| anyhow!("{}{}", path.display(), without_values(&text, &error)))?;
    Ok((text, parsed))
}

const NO_LONGER_DEDICATED: &str = "`dedicated` is gone, as the nodes no longer sideline brokers. \
    If one may be sidelined now, first run `kafka restore` with the earlier release. Then delete \
    this line, and run `doctor`, which names any throttle that is left";

/// Where and why parsing failed. The parser's own text quotes the line and the value, and either
/// could be a secret that was written in the wrong place.
fn without_values(text: &str, error: &toml::de::Error) -> String {
    let problem = match error.message().rsplit_once(", expected ") {
        Some((found, expected)) if found.starts_with("invalid") => format!("expected {expected}"),
        Some(("unknown field `dedicated`", _)) => NO_LONGER_DEDICATED.to_owned(),
        _ => error.message().to_owned(),
    };
    let Some(before) = error.span().and_then(|span| text.get(..span.start)) else {
        return format!(": {problem}");
    };
    let (line, start) = (1..).zip(before.split('\n')).last().unwrap_or((1, ""));
    match start.split_once('=') {
        Some((field, _)) => format!(", line {line}, field `{}`: {problem}", field.trim()),
        None => format!(", line {line}: {problem}"),
    }
}

fn line_of(text: &str, field: &str, occurrence: usize) -> Option<usize> {
    let sets_field = |line: &str| line.split_once('=').is_some_and(|(key, _)| key.trim() == field);
    (1..).zip(text.lines()).filter(|(_, line)| sets_field(line)).nth(occurrence).map(|(n, _)| n)
}
