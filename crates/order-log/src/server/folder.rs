//! A server's folder: whose it is, which lanes it holds, and how much room is left.

use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};

use super::config::{Settings, Tuning};
use crate::store::files::sync_dir;
use crate::{Error, Lane};

const OWNER: &str = "owner";
const LOCK: &str = "lock";
/// Deleted when something else has filled the disk, because even trimming needs to write.
const BALLAST: &str = "ballast";
const BALLAST_BYTES: u64 = 4 << 20;

/// Followers go on for longer than leaders, so that what a leader has taken can be committed.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Room {
    None,
    ForFollowers,
    Plenty,
}

pub(super) struct Folder {
    pub path: PathBuf,
    room: AtomicU8,
    lock: File,
}

impl Folder {
    pub fn open(config: &Settings) -> Result<Folder, Error> {
        let (path, shown) = (&config.dir, config.dir.display());
        let disk = |cause| Error::Disk { path: path.clone(), cause };
        fs::create_dir_all(path).map_err(disk)?;
        let lock = File::create(path.join(LOCK)).map_err(disk)?;
        lock.try_lock().map_err(|error| match error {
            TryLockError::Error(cause) => disk(cause),
            TryLockError::WouldBlock => Error::Invalid(format!(
                "another log server is using {shown}; stop it, or give each a folder of its own"
            )),
        })?;
        let owner = format!("log server {} of ledger {:016x}\n", config.name, config.ledger);
        match fs::read(path.join(OWNER)) {
            Ok(found) if found == owner.as_bytes() => {}
            Ok(found) => {
                return Err(Error::Invalid(format!(
                    "{shown} belongs to {}, and this is {}; check the name and the configuration, \
                     or give this server an empty folder",
                    String::from_utf8_lossy(&found).trim_end(),
                    owner.trim_end()
                )));
            }
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                claim(path, &owner).map_err(disk)?;
            }
            Err(error) => return Err(disk(error)),
        }
        Ok(Folder { path: path.clone(), room: AtomicU8::new(Room::Plenty as u8), lock })
    }

    pub fn unlock(&self) {
        _ = self.lock.unlock();
    }

    pub fn lane(&self, lane: Lane) -> PathBuf {
        self.path.join(format!("lane-{lane}"))
    }

    pub fn lanes(&self) -> io::Result<Vec<Lane>> {
        let mut lanes = Vec::new();
        for entry in fs::read_dir(&self.path)? {
            let name = entry?.file_name();
            let number = name.to_str().and_then(|name| name.strip_prefix("lane-"));
            lanes.extend(number.and_then(|number| number.parse::<Lane>().ok()));
        }
        Ok(lanes)
    }

    pub fn room(&self) -> Room {
        [Room::None, Room::ForFollowers, Room::Plenty][usize::from(self.room.load(Relaxed))]
    }

    /// Looks at the disk, and so blocks.
    pub fn measure(&self, tuning: &Tuning, used_bytes: u64) -> io::Result<()> {
        let disk = rustix::fs::statvfs(&self.path)?;
        let free_bytes = disk.f_bavail.saturating_mul(disk.f_frsize);
        let (reserve, limit) = (tuning.reserve_bytes, tuning.max_bytes.unwrap_or(u64::MAX));
        let room = if free_bytes < reserve / 2 || used_bytes > limit.saturating_add(limit / 4) {
            Room::None
        } else if free_bytes < reserve || used_bytes > limit {
            Room::ForFollowers
        } else {
            Room::Plenty
        };
        self.room.store(room as u8, Relaxed);

        let ballast = self.path.join(BALLAST);
        if free_bytes < BALLAST_BYTES {
            _ = fs::remove_file(ballast);
        } else if free_bytes > reserve.max(4 * BALLAST_BYTES) && !ballast.exists() {
            let flags = rustix::fs::FallocateFlags::empty();
            // Not every file system can do this, and the server works without it.
            _ = File::create(ballast).map(|f| rustix::fs::fallocate(f, flags, 0, BALLAST_BYTES));
        }
        Ok(())
    }
}

fn claim(path: &Path, owner: &str) -> io::Result<()> {
    let draft = path.join(OWNER).with_extension("new");
    let mut file = File::create(&draft)?;
    file.write_all(owner.as_bytes())?;
    file.sync_all()?;
    fs::rename(draft, path.join(OWNER))?;
    path.canonicalize()?.ancestors().take(2).try_for_each(sync_dir)
}
