//! A server's folder: whose it is, which lanes it holds, and how much room is left.

use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::path::PathBuf;
use std::sync::atomic::{AtomicU8, AtomicU64, Ordering::Relaxed};

use ledgerline_release::{Format, Formats};
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use super::config::{Settings, Tuning};
use crate::store::files::{set_aside, sync_dir};
use crate::{Error, Lane};

/// Covers every file in the folder, in [`Format::FIRST`]. Each later format of the ledger has the next.
const FORMAT: u32 = 6;
/// Later formats only add to this one: 4 the lanes' labels, 5 the records' salts, and 6 the shared log.
/// Earlier releases would overlook those or take them for damage, and so must be kept out.
const OLDEST_FORMAT: u32 = 3;
const OWNER: &str = "owner";
const LOCK: &str = "lock";
/// A file that reserves disk space. It is deleted when something else has filled the disk, because
/// even trimming needs to write.
const BALLAST: &str = "ballast";
const BALLAST_BYTES: u64 = 4 << 20;

/// How full the disk is. A leader stops accepting records sooner than a follower does, so that the
/// records that it has accepted can still be committed.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Room {
    None,
    ForFollowers,
    /// The disk counts as full, and takes only what leads to a checkpoint.
    Reserve,
    Plenty,
}

pub(super) struct Folder {
    pub path: PathBuf,
    /// The server and its ledger, as the `owner` file names them.
    name: String,
    format: Mutex<Format>,
    room: AtomicU8,
    free_bytes: AtomicU64,
    lock: File,
}

impl Folder {
    pub fn open(config: &Settings) -> Result<Folder, Error> {
        let (path, shown) = (&config.dir, config.dir.display());
        let disk = |cause| Error::of_folder(path, cause);
        fs::create_dir_all(path).map_err(disk)?;
        let lock = File::create(path.join(LOCK)).map_err(disk)?;
        lock.try_lock().map_err(|error| match error {
            TryLockError::Error(cause) => disk(cause),
            TryLockError::WouldBlock => Error::Invalid(format!(
                "another log server is using {shown}; stop it, or give each a folder of its own"
            )),
        })?;
        let (room, free_bytes) = (AtomicU8::new(Room::Plenty as u8), AtomicU64::new(0));
        let name = format!("log server {} of ledger {:016x}", config.name, config.ledger);
        let format = Mutex::default();
        let folder = Folder { path: path.clone(), name, format, room, free_bytes, lock };
        let owner = folder.owner_in(folder.format());
        let Some(found) = folder.owner().map_err(disk)? else {
            return folder.claim(&owner).map_err(disk).map(|()| folder);
        };
        let number = found.strip_prefix(&format!("{} in format ", folder.name));
        match number.and_then(|number| number.parse::<u32>().ok()) {
            Some(number) if (OLDEST_FORMAT..number_of(folder.format())).contains(&number) => {
                folder.upgrade(&owner).map_err(disk)?;
            }
            Some(number @ FORMAT..) => {
                let format = Format(Format::FIRST.0.saturating_add(number - FORMAT));
                if !Formats::own().contains(format) {
                    return Err(Error::Invalid(format!(
                        "{shown} belongs to a ledger in format {format}; a later release has used \
                         this ledger, so run that release or a newer one"
                    )));
                }
                *folder.format.lock() = format;
            }
            _ => {
                return Err(Error::Invalid(format!(
                    "{shown} belongs to {found}, and this is {owner}; check the name, the \
                     configuration and the release, or give this server an empty folder"
                )));
            }
        }
        Ok(folder)
    }

    fn owner_in(&self, format: Format) -> String {
        format!("{} in format {}", self.name, number_of(format))
    }

    /// The ledger's format, as far as this folder records it.
    pub fn format(&self) -> Format {
        *self.format.lock()
    }

    /// Records this format at least, which keeps earlier releases out. It blocks.
    pub fn raise_format(&self, format: Format) -> io::Result<()> {
        if format > self.format() {
            self.upgrade(&self.owner_in(format))?;
            *self.format.lock() = format;
        }
        Ok(())
    }

    /// Whose the folder is, unless that is not written there, or is damaged.
    fn owner(&self) -> io::Result<Option<String>> {
        let text = match fs::read(self.path.join(OWNER)) {
            Ok(bytes) => String::from_utf8_lossy(&bytes).into_owned(),
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            Err(error) => return Err(error),
        };
        Ok(text.lines().next().filter(|owner| with_checksum(owner) == text).map(str::to_owned))
    }

    /// Any lanes in a folder without an owner could be another ledger's, so they are set aside.
    fn claim(&self, owner: &str) -> io::Result<()> {
        for lane in self.lanes()? {
            tracing::warn!(lane, "the folder's `{OWNER}` file is damaged; setting this copy aside");
            set_aside(&self.lane(lane))?;
        }
        sync_dir(&self.path)?;
        let mut file = File::create(self.path.join(OWNER))?;
        file.write_all(with_checksum(owner).as_bytes())?;
        file.sync_all()?;
        let path = self.path.canonicalize()?;
        path.ancestors().take(2).try_for_each(sync_dir)?;
        // Any folder above may be new too, whoever made it. One that refuses a sync is the system's.
        path.ancestors().skip(2).for_each(|above| _ = sync_dir(above));
        Ok(())
    }

    fn upgrade(&self, owner: &str) -> io::Result<()> {
        let draft = self.path.join(OWNER).with_extension("new");
        let mut file = File::create(&draft)?;
        file.write_all(with_checksum(owner).as_bytes())?;
        file.sync_all()?;
        fs::rename(draft, self.path.join(OWNER))?;
        sync_dir(&self.path)
    }

    pub fn unlock(&self) {
        _ = self.lock.unlock();
    }

    pub fn lane(&self, lane: Lane) -> PathBuf {
        self.path.join(format!("lane-{lane}"))
    }

    pub fn shared_log(&self) -> PathBuf {
        self.path.join("shared")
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
        let all = [Room::None, Room::ForFollowers, Room::Reserve, Room::Plenty];
        all[usize::from(self.room.load(Relaxed))]
    }

    pub fn free_bytes(&self) -> u64 {
        self.free_bytes.load(Relaxed)
    }

    /// Looks at the disk, and so blocks.
    pub fn measure(&self, tuning: &Tuning, used_bytes: u64) -> io::Result<()> {
        let disk = rustix::fs::statvfs(&self.path)?;
        let free_bytes = disk.f_bavail.saturating_mul(disk.f_frsize);
        let (reserve, limit) = (tuning.reserve_bytes, tuning.max_bytes.unwrap_or(u64::MAX));
        let room = if free_bytes < reserve / 4 || used_bytes > limit.saturating_add(limit / 4) {
            Room::None
        } else if free_bytes < reserve * 3 / 8 || used_bytes > limit.saturating_add(limit / 5) {
            Room::ForFollowers
        } else if free_bytes < reserve || used_bytes > limit {
            Room::Reserve
        } else {
            Room::Plenty
        };
        self.room.store(room as u8, Relaxed);
        self.free_bytes.store(free_bytes, Relaxed);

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

fn with_checksum(line: &str) -> String {
    format!("{line}\n{:016x}\n", xxh3_64(line.as_bytes()))
}

fn number_of(format: Format) -> u32 {
    FORMAT + format.steps()
}
