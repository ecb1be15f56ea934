//! Keeping what a cluster has inherited from a backup or an export, though its file does not mention it.
//!
//! `layout apply` turns off whatever its file leaves out. That is an operator's wish only if some file
//! of this ledger has had it. So `init` notes that its file is silent, and until a file that has it
//! all is applied, none may take anything away.

use anyhow::{Result, bail};
use ledgerline_checkpoints::{CheckpointStore, Files};
use ledgerline_config::Config;
use ledgerline_protocol::Layout;
use ledgerline_registry::{Derivation, derive_layout, schema_sections, withdrawals};

use crate::Application;

const IS_UNLISTED: &str = "backups/unlisted-inheritance.json";

/// Notes whether the file of `init` lacks some of the new ledger's `layout`. If so, it returns what
/// to tell the operator.
pub(crate) async fn note(
    (config, store): (&Config, &CheckpointStore),
    (application, version): (&Application, &Application),
    layout: &Layout,
) -> Result<Option<String>> {
    let listed = derive_layout(config, (application, version), Derivation::File(layout)).await;
    // A file that lacks a topic's name has no layout at all, as it would rename that topic.
    let is_unlisted = !listed.is_ok_and(|listed| withdrawals(version, layout, &listed).is_empty());
    store.files().put(IS_UNLISTED, Files::encode(&is_unlisted)).await?;
    is_unlisted.then(|| advice(config, version, layout)).transpose()
}

/// The file of a repeated `init`, with all that the first one had added to it.
pub(crate) async fn complete(
    (config, store): (&Config, &CheckpointStore),
    (version, running): (&Application, &Layout),
) -> Result<Config> {
    let is_unlisted = store.files().find(IS_UNLISTED).await? == Some(true);
    Ok(if is_unlisted { config.inheriting(running, version) } else { config.clone() })
}

/// Refuses a file that has `withdrawn` anything from the `running` layout, unless a file has listed it all.
pub(crate) async fn check(
    (config, store): (&Config, &CheckpointStore),
    (version, running): (&Application, &Layout),
    withdrawn: &str,
) -> Result<()> {
    if store.files().find(IS_UNLISTED).await? != Some(true) {
        return Ok(());
    }
    if !withdrawn.is_empty() {
        bail!(
            "this file {withdrawn}, so nothing was changed. If you mean that, first apply a file that \
             keeps it. {}",
            advice(config, version, running)?
        );
    }
    Ok(store.files().delete(vec![IS_UNLISTED.into()]).await?)
}

fn advice(config: &Config, version: &Application, layout: &Layout) -> Result<String> {
    let mut whole = config.inheriting(layout, version);
    for (name, section) in schema_sections(layout, version) {
        whole.schemas.entry(name).or_insert(section);
    }
    let mut sections = toml::Table::try_from(whole)?;
    sections.retain(|name, _| ["streams", "schemas", "change_feed"].contains(&name));
    Ok(format!(
        "The ledger has inherited more than its file lists. Give the file these sections, and run \
         `layout apply`:\n\n{sections}"
    ))
}
