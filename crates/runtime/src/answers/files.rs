//! A node's own records, in a folder of files that are only appended to.
//!
//! Each checkpoint begins a new file, so that old records go without rewriting any.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

use ledgerline_engine::Epoch;
use ledgerline_support::folders::create_durably;

use super::record::Record;

pub(super) struct Files {
    folder: PathBuf,
    /// Each file with its newest epoch. The last is `open`, if any is.
    all: Vec<(PathBuf, Epoch)>,
    open: Option<File>,
    /// Whether the name of the open file has been synced.
    is_named: bool,
    /// The checkpoint before the newest. A halt may take the ledger back to it.
    previous: Epoch,
}

impl Files {
    /// Gives `each` every record in `folder`, which may not exist yet.
    pub fn read(folder: &Path, mut each: impl FnMut(Record)) -> io::Result<Files> {
        let (all, previous) = (Vec::new(), Epoch(0));
        let mut files = Files { folder: folder.into(), all, open: None, is_named: false, previous };
        let entries = match fs::read_dir(folder) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(files),
            entries => entries?,
        };
        for entry in entries {
            let path = entry?.path();
            if path.extension().is_none_or(|it| it != "digests") {
                continue;
            }
            let bytes = match fs::read(&path) {
                // An export reads the folder of a node that may be running.
                Err(error) if error.kind() == ErrorKind::NotFound => continue,
                bytes => bytes?,
            };
            let newest = Record::read_all(&bytes).inspect(|it| each(*it)).map(|it| it.epoch).max();
            files.all.push((path, newest.unwrap_or_default()));
        }
        Ok(files)
    }

    pub fn append(&mut self, record: &Record) -> io::Result<()> {
        // A failed write may leave half a record, so its file is not written again.
        let mut file = self.open.take().map_or_else(|| self.create(), Ok)?;
        let (_, newest) = self.all.last_mut().expect("the open file is listed");
        *newest = record.epoch.max(*newest);
        let mut bytes = Vec::new();
        record.write(&mut bytes);
        if let Err(error) = file.write_all(&bytes) {
            // A full disk must not also fill with empty files.
            if file.metadata().is_ok_and(|it| it.len() == 0) {
                self.open = Some(file);
            }
            return Err(error);
        }
        self.open = Some(file);
        Ok(())
    }

    /// Makes what was appended since the last checkpoint outlast a power cut.
    pub fn sync(&mut self) -> io::Result<()> {
        let Some(file) = &self.open else { return Ok(()) };
        file.sync_data()?;
        if !self.is_named {
            File::open(&self.folder)?.sync_all()?;
            self.is_named = true;
        }
        Ok(())
    }

    pub fn note_stored(&mut self, checkpoint: Epoch) {
        let needless = std::mem::replace(&mut self.previous, checkpoint);
        self.open = None;
        self.all.retain(|(path, newest)| *newest > needless || fs::remove_file(path).is_err());
    }

    fn create(&mut self) -> io::Result<File> {
        create_durably(&self.folder)?;
        let path = self.folder.join(format!("{:016x}.digests", rand::random::<u64>()));
        let file = File::create_new(&path)?;
        self.all.push((path, Epoch(0)));
        self.is_named = false;
        Ok(file)
    }
}
