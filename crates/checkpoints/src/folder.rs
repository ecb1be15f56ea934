//! A local folder as an object store, with the same durability that S3 gives.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::time::SystemTime;

use ledgerline_support::disk::{BackgroundFile, in_turn};
use ledgerline_support::folders::create_durably;
use object_store::ObjectStore;
use object_store::local::LocalFileSystem;

use super::layer::{LayerName, ROWS};
use super::objects::is_number;

/// The kinds of file that are not worth their place in the page cache.
const SELDOM_READ: [&str; 2] = ["segment", "results"];

/// Opens a folder, creating it if need be. A write returns once the file and its name are synced,
/// which `LocalFileSystem` does only when asked.
pub(super) fn open(root: &Path) -> anyhow::Result<Arc<dyn ObjectStore>> {
    create_durably(root)?;
    Ok(Arc::new(LocalFileSystem::new_with_prefix(root)?.with_fsync(true)))
}

/// Writes a large object as `LocalFileSystem` would, but yields to the order log.
pub(super) fn write(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let folder = path.parent().expect("an object is in a folder");
    create_durably(folder)?;
    let mut unfinished = path.as_os_str().to_owned();
    unfinished.push(format!("#{}", rand::random::<u64>()));
    let write = || {
        let mut file = BackgroundFile::new(File::create_new(&unfinished)?);
        match is_seldom_read(path) {
            true => file.fill_uncached(unfinished.as_ref(), bytes)?,
            false => file.write_all(bytes)?,
        }
        file.sync()?;
        fs::rename(&unfinished, path)
    };
    write().inspect_err(|_| drop(fs::remove_file(&unfinished)))?;
    sync(folder)
}

/// A base of rows does not count, as a new ledger's nodes read theirs at once.
fn is_seldom_read(path: &Path) -> bool {
    let name = path.file_name().and_then(OsStr::to_str).unwrap_or_default();
    let (stem, kind) = (name.split('.').next(), name.rsplit('.').next().unwrap_or_default());
    let layer = stem.filter(|_| kind == ROWS).and_then(LayerName::parse);
    SELDOM_READ.contains(&kind) || layer.is_some_and(|layer| layer.from.is_some())
}

/// Makes an object of a finished file of this length, without copying it. Its folder is left to sync.
pub(super) fn link(file: &Path, bytes: u64, object: &Path) -> io::Result<()> {
    create_durably(object.parent().expect("an object is in a folder"))?;
    let opened = File::open(file)?;
    if opened.metadata()?.len() != bytes {
        return Err(io::Error::other("it has another length than was written"));
    }
    opened.sync_all()?;
    // An object is named by its content, so one that is there is from an earlier try.
    match fs::hard_link(file, object) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
        linked => linked?,
    }
    // Its count of names must be durable before its first name goes.
    opened.sync_all()
}

/// Reads exactly these bytes of an object.
pub(super) fn read(path: &Path, range: Range<u64>) -> io::Result<Vec<u8>> {
    let file = File::open(path)?;
    if file.metadata()?.len() < range.end {
        return Err(ErrorKind::UnexpectedEof.into());
    }
    let mut bytes = vec![0; (range.end - range.start) as usize];
    file.read_exact_at(&mut bytes, range.start).map(|()| bytes)
}

/// Deletes an object if it is there. Freeing a file's blocks can keep the disk as busy as writing.
pub(super) fn delete(path: &Path) -> io::Result<()> {
    match in_turn(|| fs::remove_file(path)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        outcome => outcome,
    }
}

pub(super) fn sync(folder: &Path) -> io::Result<()> {
    File::open(folder)?.sync_all()
}

/// `LocalFileSystem` writes `name#1` and then renames it. If its process is killed in between, the
/// file stays, and no listing shows it.
pub(super) fn sweep(folder: &Path, before: SystemTime) -> io::Result<()> {
    // In these folders, the store's own names begin with an epoch or a random id.
    sweep_named(folder, before, |name| name.get(..16).is_some_and(|start| is_number(start, 16, 16)))
}

/// As [`sweep`], in a folder whose documents are named after nodes, shards or lanes.
pub(super) fn sweep_documents(folder: &Path, before: SystemTime) -> io::Result<()> {
    sweep_named(folder, before, |name| name.ends_with(".json"))
}

fn sweep_named(folder: &Path, before: SystemTime, is_own: fn(&str) -> bool) -> io::Result<()> {
    let is_half_written = |(name, end): (&str, &str)| is_own(name) && end.parse::<u64>().is_ok();
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        if entry.file_name().to_string_lossy().rsplit_once('#').is_some_and(is_half_written)
            && entry.metadata()?.modified()? < before
        {
            fs::remove_file(entry.path())?;
        }
    }
    Ok(())
}
