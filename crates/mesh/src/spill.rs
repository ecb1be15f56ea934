//! Kept payloads on disk.
//!
//! A restarted node recomputes what it sent, so spilled payloads need not outlive their process.
//! The files have no names and are never synced, and the system frees each with its last handle.
//! They hold bare bodies; each body's place and digest stay in memory, where the disk cannot harm
//! them.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::{Arc, Weak};

use anyhow::{Context, ensure};
use ledgerline_protocol::{Name, Payload};

/// A file is freed only as a whole, so it must not grow for ever.
const FILE_BYTES: u64 = 256 << 20;
const WRITE_BUFFER_BYTES: usize = 64 << 10;

/// Where one body lies.
#[derive(Clone)]
pub(super) struct Spilled {
    file: Arc<File>,
    offset: u64,
    digest: u64,
    pub bytes: u64,
}

/// The files in one folder.
pub(super) struct Spill {
    pub dir: PathBuf,
    newest: Weak<File>,
    newest_bytes: u64,
}

impl Spill {
    pub fn new(dir: PathBuf) -> Spill {
        Spill { dir, newest: Weak::new(), newest_bytes: 0 }
    }

    /// Writes all of the bodies or none, and says where each one is.
    pub fn write(&mut self, all: &[Payload]) -> io::Result<Vec<Spilled>> {
        // After a failed write the file's length is unknown, so the file is reused only after a
        // successful one.
        let (file, mut offset) = match std::mem::take(&mut self.newest).upgrade() {
            Some(file) if self.newest_bytes < FILE_BYTES => (file, self.newest_bytes),
            _ => {
                std::fs::create_dir_all(&self.dir)?;
                (Arc::new(tempfile::tempfile_in(&self.dir)?), 0)
            }
        };
        let mut writer = BufWriter::with_capacity(WRITE_BUFFER_BYTES, &*file);
        let mut places = Vec::with_capacity(all.len());
        for payload in all {
            payload.body.read(|body| writer.write_all(body))?;
            let bytes = payload.body.len() as u64;
            places.push(Spilled { file: file.clone(), offset, digest: payload.digest, bytes });
            offset += bytes;
        }
        writer.flush()?;
        (self.newest, self.newest_bytes) = (Arc::downgrade(&file), offset);
        Ok(places)
    }

    /// Reads a body back and checks it.
    pub fn read(&self, name: Name, place: &Spilled) -> anyhow::Result<Payload> {
        let failed = || {
            format!(
                "cannot read {name} back from {}; check that disk, then restart this node, which \
                 will recompute it",
                self.dir.display()
            )
        };
        let mut body = vec![0; place.bytes as usize];
        place.file.read_exact_at(&mut body, place.offset).with_context(failed)?;
        let payload = Payload::new(name, body);
        ensure!(payload.digest == place.digest, "{}: it is damaged", failed());
        Ok(payload)
    }
}
