//! Which of a folder's files a command may replace: only those that it is known to have written.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use ledgerline_api::Application;
use ledgerline_protocol::Epoch;

use super::read::folder::names_of_tables;
use super::snapshot::{NOTICE_FILE, SNAPSHOT_FILE, checksum_of, read};
use super::{Draft, Snapshot};

/// It lists the files that `generate` wrote, each with its checksum.
const GENERATED_FILE: &str = ".ledgerline-generated";
const WAY_OUT: &str = "name another folder, or move those files away";

/// The files in `out` that an export of this ledger and epoch replaces. It fails if the folder has
/// any other tables, with which the export would not load, or one that the export has `left_out`.
pub(super) fn earlier_export(
    application: &Application,
    out: &Path,
    (ledger, epoch): (&str, Epoch),
    left_out: &[String],
) -> Result<Vec<String>> {
    let mut own = Vec::new();
    if let Some(Snapshot { epoch: earlier, format, checksums, origin, .. }) = read(out)? {
        let Some(origin) = origin else {
            bail!("it holds an export in an older format, which names no ledger; {WAY_OUT}")
        };
        ensure!(origin.ledger == ledger, "it holds an export of another ledger; {WAY_OUT}");
        ensure!(
            earlier <= epoch,
            "it holds an export of epoch {earlier}, but the checkpoint store goes only to epoch \
             {epoch}, as if it had been put back from a backup; {WAY_OUT}"
        );
        if let Some(table) = left_out.iter().find(|&table| checksums.contains_key(table)) {
            bail!("it holds an export with the table `{table}`, which this one lacks; {WAY_OUT}");
        }
        // A table that was edited on purpose has no checksum.
        own.extend(checksums.keys().map(|table| format.file_name(table)));
        own.extend([SNAPSHOT_FILE, NOTICE_FILE].map(String::from));
    }
    let of_tables = names_of_tables(application, out)?.into_iter();
    for name in of_tables.chain([SNAPSHOT_FILE, NOTICE_FILE].map(String::from)) {
        ensure!(
            own.contains(&name) || !out.join(&name).exists(),
            "its {name} is from no export, or was edited since; {WAY_OUT}"
        );
    }
    Ok(own)
}

/// Commits a draft of generated tables to `out`, in place of those that were generated there
/// before and are unchanged. The folder must have no other file among `names`, nor any other that
/// the draft has.
pub fn commit_generated(draft: Draft, out: &Path, names: &[&str]) -> Result<()> {
    match earlier_generated(&draft, out, names) {
        Ok(own) => draft.commit(&own),
        Err(refusal) => {
            draft.withdraw();
            Err(refusal).with_context(|| format!("cannot write tables to {}", out.display()))
        }
    }
}

/// It also adds the list for the next time to the draft.
fn earlier_generated(draft: &Draft, out: &Path, names: &[&str]) -> Result<Vec<String>> {
    let is_export = [SNAPSHOT_FILE, NOTICE_FILE].iter().any(|name| out.join(name).exists());
    ensure!(!is_export, "it holds an export; {WAY_OUT}");
    let mut new = BTreeMap::new();
    for entry in fs::read_dir(draft.dir())? {
        let entry = entry?;
        new.insert(entry.file_name().to_string_lossy().into_owned(), checksum_of(&entry.path())?);
    }
    fs::write(draft.dir().join(GENERATED_FILE), serde_json::to_vec(&new)?)?;

    let list = fs::read(out.join(GENERATED_FILE)).unwrap_or_default();
    let earlier: BTreeMap<String, String> = serde_json::from_slice(&list).unwrap_or_default();
    let mut own = Vec::from_iter(names.iter().map(|&name| name.to_owned()));
    own.extend(new.keys().cloned());
    own.retain(|name| out.join(name).exists());
    for name in &own {
        let found = checksum_of(&out.join(name))?;
        ensure!(
            [&earlier, &new].iter().any(|list| list.get(name) == Some(&found)),
            "its {name} is not known to be from `generate`, or was edited since; {WAY_OUT}"
        );
    }
    Ok(own)
}
