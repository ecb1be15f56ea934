//! A local folder as an object store, with the same durability that S3 gives.

use std::fs::{self, File};
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::SystemTime;

use ledgerline_support::folders::create_durably;
use object_store::ObjectStore;
use object_store::local::LocalFileSystem;

/// Opens a folder, creating it if need be. A write returns once the file and its name are synced,
/// which `LocalFileSystem` does only when asked.
pub(super) fn open(root: &Path) -> anyhow::Result<Arc<dyn ObjectStore>> {
    create_durably(root)?;
    Ok(Arc::new(LocalFileSystem::new_with_prefix(root)?.with_fsync(true)))
}

pub(super) fn sync(folder: &Path) -> io::Result<()> {
    File::open(folder)?.sync_all()
}

/// `LocalFileSystem` writes `name#1` and then renames it. If its process is killed in between, the
/// file stays, and no listing shows it.
pub(super) fn sweep(folder: &Path, before: SystemTime) -> io::Result<()> {
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        if entry.file_name().to_string_lossy().contains('#')
            && entry.metadata()?.modified()? < before
        {
            fs::remove_file(entry.path())?;
        }
    }
    Ok(())
}
