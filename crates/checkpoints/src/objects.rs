//! The few things that the checkpoint store asks of an object store, with its errors sorted.
//!
//! Requests run on threads of their own, so that signing and copying large files never delays the
//! node's runtime, and so that blocking code can make them too.

use std::collections::{BTreeMap, BTreeSet};
use std::future::Future;
use std::io::ErrorKind;
use std::ops::Range;
use std::path::PathBuf;
use std::pin::Pin;
use std::sync::{Arc, LazyLock};
use std::task::{Context, Poll};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use futures::{StreamExt, TryFutureExt, TryStreamExt, future, stream};
use ledgerline_config::CheckpointsConfig;
use ledgerline_release::Format;
use object_store::path::Path;
use object_store::{ObjectMeta, ObjectStore, ObjectStoreExt, PutMode};
use tokio::runtime::Runtime;
use tokio::sync::Semaphore;
use tokio::task::JoinHandle;

use super::copies::{Copies, copy_of};
use super::haste::Recent;
use super::location::{self, Location};
use super::outbox::{Outbox, Parcel};
use super::patience::Patience;
use super::{CheckpointStoreError, Result, folder};

/// With more concurrent uploads, each could get so little bandwidth that it times out.
const UPLOADS_AT_ONCE: usize = 8;
/// A reader asks each of its layers at once, and each request takes a connection.
const RANGES_AT_ONCE: usize = 32;
/// How many small requests one operation makes at a time.
pub(super) const REQUESTS_AT_ONCE: usize = 16;
/// The allocator keeps a few MiB for each thread until that ends, and a burst of requests to a folder
/// starts hundreds. They take turns at later work, so they end only if they may idle very briefly.
const IDLE_THREAD_LIFE: Duration = Duration::from_millis(20);
/// A new volume has this folder, and only root may read it.
const UNREADABLE_FOLDER: &str = "lost+found";

static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.worker_threads(cores.min(4)).thread_name("checkpoints").enable_all();
    builder.thread_keep_alive(IDLE_THREAD_LIFE);
    if planted!("uploads-have-a-low-priority") {
        builder.on_thread_start(ledgerline_support::background::lower_priority);
    }
    builder.build().expect("the checkpoint store's threads can be started")
});

/// Work on the checkpoint store's threads, which is cancelled when this is dropped.
pub(super) struct Task<T>(JoinHandle<T>);

pub(super) fn spawn<T: Send + 'static>(work: impl Future<Output = T> + Send + 'static) -> Task<T> {
    Task(RUNTIME.spawn(work))
}

/// Runs blocking work on the checkpoint store's threads. Once begun, it runs to its end.
pub(super) fn spawn_blocking<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> Task<T> {
    // The caller may have a low priority, which a thread that it started would keep for later work.
    spawn(async { Task(RUNTIME.spawn_blocking(work)).await })
}

/// Lets work finish on the checkpoint store's threads even if nobody waits for it.
pub(super) fn detach(work: impl Future<Output = ()> + Send + 'static) -> JoinHandle<()> {
    RUNTIME.spawn(work)
}

/// Waits for checkpoint store work from a thread that is not running async code.
pub fn block_on<T>(work: impl Future<Output = T>) -> T {
    RUNTIME.block_on(work)
}

impl<T> Future for Task<T> {
    type Output = T;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<T> {
        let joined = Pin::new(&mut self.0).poll(context);
        joined.map(|joined| joined.unwrap_or_else(|e| std::panic::resume_unwind(e.into_panic())))
    }
}

impl<T> Drop for Task<T> {
    fn drop(&mut self) {
        self.0.abort();
    }
}

/// One object in a listing.
pub struct Listed {
    /// Where it is in the store.
    pub path: String,
    /// Its size.
    pub bytes: u64,
    /// By the checkpoint store's clock, which is never compared with a node's.
    pub written: SystemTime,
}

impl Listed {
    fn of(object: ObjectMeta) -> Listed {
        let written = object.last_modified.into();
        Listed { path: object.location.into(), bytes: object.size, written }
    }

    /// The file name up to its first dot.
    pub fn stem(&self) -> &str {
        let name = self.path.rsplit('/').next().unwrap_or_default();
        name.split('.').next().unwrap_or_default()
    }
}

/// S3Proxy lists an unfinished upload as `NAME-UUID`. No extension of ours has a hyphen.
fn is_unfinished_upload(path: &Path) -> bool {
    path.extension().is_some_and(|it| it.contains('-'))
}

/// Whether `text` is a number of exactly so many digits. The store's own names are made of those,
/// and it deletes nothing with another name.
pub(super) fn is_number(text: &str, digits: usize, radix: u32) -> bool {
    text.len() == digits && text.chars().all(|digit| digit.is_digit(radix))
}

/// All of a checkpoint store's locations, seen as one.
#[derive(Clone)]
pub(super) struct Objects {
    locations: Arc<[Location]>,
    uploads: Arc<Semaphore>,
    ranges: Arc<Semaphore>,
    pub patience: Patience,
    pub copies: Copies,
    /// The paths of which this process has written the copy, and failed to write the original.
    pub half_written: Arc<parking_lot::Mutex<BTreeSet<String>>>,
    /// The objects for which a read has used the copy and put nothing back, until they are written.
    pub lone_copies: Arc<parking_lot::Mutex<BTreeSet<String>>>,
    pub recent: Recent,
    /// The newest format that the ledger is known to record.
    pub known_format: tokio::sync::watch::Sender<Format>,
    pub outbox: Outbox,
    /// If there is one, uploads go there and not to the store.
    pub parcel: Option<Arc<Parcel>>,
    pub underlay: Option<Arc<Underlay>>,
}

/// Files of another store that show in this one. They are read there, and never changed.
pub(super) struct Underlay {
    pub objects: Objects,
    /// By path. Only those of row files are known.
    pub sizes: BTreeMap<String, u64>,
}

impl Objects {
    pub fn open(config: &CheckpointsConfig) -> Result<Self> {
        // A thread inherits its creator's priority. Start the runtime's threads here, so that a
        // low-priority background thread is never the one that starts them.
        LazyLock::force(&RUNTIME);
        let locations: Arc<[Location]> =
            config.locations().map(Location::open).collect::<Result<_>>()?;
        let [uploads, ranges] = [UPLOADS_AT_ONCE, RANGES_AT_ONCE].map(Semaphore::new).map(Arc::new);
        let (patience, outbox, parcel, underlay) = Default::default();
        Ok(Self {
            locations,
            uploads,
            ranges,
            patience,
            copies: Copies::default(),
            half_written: Arc::default(),
            lone_copies: Arc::default(),
            recent: Recent::default(),
            known_format: Default::default(),
            outbox,
            parcel,
            underlay,
        })
    }

    pub fn with_copies(&self, copies: Copies) -> Self {
        Self { copies, ..self.clone() }
    }

    /// The same store, whose requests wait out no outage.
    pub fn impatient(&self) -> Self {
        Self { patience: Patience::default(), ..self.clone() }
    }

    /// The first location's.
    pub fn url(&self) -> &str {
        &self.locations[0].url
    }

    /// Each location, as an object store of its own.
    pub fn apart(&self) -> impl ExactSizeIterator<Item = Self> {
        let alone = |location: &Location| Arc::from([location.clone()]);
        self.locations.iter().map(move |it| Self { locations: alone(it), ..self.clone() })
    }

    /// As [`Self::get`], without regard to any [copy](super::copies).
    pub async fn get_one(&self, path: &str) -> Result<Option<Bytes>> {
        let get = (self.holder(path))
            .request(path, |store, path| async move { store.get(&path).await?.bytes().await });
        match get.await {
            Ok(bytes) => Ok(Some(bytes)),
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            Err(error) => Err(self.unavailable("read", path, error)),
        }
    }

    /// Whether an object is there, without regard to any copy.
    pub async fn has_one(&self, path: &str) -> Result<bool> {
        let head = self.request(path, |store, path| async move { store.head(&path).await });
        match head.await {
            Ok(_) => Ok(true),
            Err(object_store::Error::NotFound { .. }) => Ok(false),
            Err(error) => Err(self.unavailable("read", path, error)),
        }
    }

    /// Exactly these bytes of an object.
    pub async fn get_range(&self, path: &str, range: Range<u64>) -> Result<Bytes> {
        if let Some(parcel) = self.outbox.holding(path) {
            let file = path.to_owned();
            let read = spawn_blocking(move || parcel.read_range(&file, range)).await;
            return read.map_err(|error| self.unavailable("read", path, error));
        }
        if let Some(object) = self.recent.recall(path).await
            && range.start <= range.end
            && range.end <= object.len() as u64
        {
            return Ok(object.slice(range.start as usize..range.end as usize));
        }
        let (Range { start, end }, _turn) = (range.clone(), self.ranges.acquire().await);
        let holder = self.holder(path);
        let get =
            holder.request(path, |store, at| async move { store.get_range(&at, range).await });
        let error = match get.await {
            Ok(bytes) if bytes.len() as u64 == end - start => return Ok(bytes),
            Ok(_) => return Err(self.corrupt(path, "it is truncated")),
            Err(object_store::Error::NotFound { .. }) => return Err(self.missing(path)),
            Err(error) => error,
        };
        // A range that starts past the object's end gives the same error as an outage. The object's
        // size tells the two apart.
        match holder.request(path, |store, path| async move { store.head(&path).await }).await {
            Ok(object) if object.size < end => Err(self.corrupt(path, "it is truncated")),
            _ => Err(self.unavailable("read", path, error)),
        }
    }

    /// Whether every location is a folder.
    pub fn are_folders(&self) -> bool {
        self.locations.iter().all(|location| location.folder.is_some())
            && self.underlay.as_ref().is_none_or(|it| it.objects.are_folders())
    }

    /// As [`Self::get_range`], where the locations [are folders](Self::are_folders). This blocks.
    pub fn read_range_in_folder(&self, path: &str, range: Range<u64>) -> Result<Bytes> {
        let file = self.holder(path).in_a_folder(path).expect("the location is a folder");
        folder::read(&file, range).map(Bytes::from).map_err(|error| match error.kind() {
            ErrorKind::NotFound => self.missing(path),
            ErrorKind::UnexpectedEof => self.corrupt(path, "it is truncated"),
            _ => self.unavailable("read", path, error),
        })
    }

    /// As [`Self::put`], without regard to any copy.
    pub async fn put_one(&self, path: &str, bytes: Bytes) -> Result<()> {
        self.recent.forget(path);
        let payload = bytes.clone().into();
        let put = self.request(path, |store, at| async move { store.put(&at, payload).await });
        put.await.map_err(|error| self.unavailable("write", path, error))?;
        self.recent.remember(path, &bytes);
        Ok(())
    }

    /// As [`Self::put_one`], taking turns with other large files.
    pub async fn upload(&self, path: &str, bytes: Bytes) -> Result<()> {
        if let Some(parcel) = self.parcel.clone() {
            let path = path.to_owned();
            return spawn_blocking(move || parcel.add(&path, &bytes)).await;
        }
        let _turn = self.uploads.acquire().await;
        if let Some(file) = self.in_a_folder(path) {
            let written = spawn_blocking(move || folder::write(&file, &bytes)).await;
            return written.map_err(|error| self.unavailable("write", path, error));
        }
        self.put_one(path, bytes).await
    }

    /// As [`Self::create`], without regard to any copy.
    pub async fn create_one(&self, path: &str, bytes: Bytes) -> Result<Bytes> {
        let payload: object_store::PutPayload = bytes.clone().into();
        let put = self.request(path, |store, path| async move {
            store.put_opts(&path, payload, PutMode::Create.into()).await
        });
        let stored = match put.await {
            Ok(_) => Ok(bytes),
            Err(error @ object_store::Error::AlreadyExists { .. }) => {
                self.settle(path.rsplit_once('/').map_or("", |(folder, _)| folder)).await?;
                self.get_one(path).await?.ok_or_else(|| self.unavailable("write", path, error))
            }
            Err(error) => Err(self.unavailable("write", path, error)),
        };
        stored.inspect(|stored| self.recent.remember(path, stored))
    }

    /// As [`Self::list`], without regard to any copies.
    pub async fn list_one(&self, prefix: &str) -> Result<Vec<Listed>> {
        let lists = self.ask_all(prefix, |store, prefix| store.list(Some(&prefix)).try_collect());
        self.join_lists(prefix, lists.await?).await
    }

    /// As [`Self::list_between`], without regard to any copies.
    pub async fn list_one_between(
        &self,
        prefix: &str,
        paths: Range<String>,
    ) -> Result<Vec<Listed>> {
        let wanted = paths.clone();
        let lists = self.ask_all(prefix, move |store, prefix| {
            // Folders and some buckets list in no order, so a path beyond the range ends nothing.
            let listed = store.list_with_offset(Some(&prefix), &paths.start.as_str().into());
            let is_within = move |object: &ObjectMeta| paths.contains(&object.location.to_string());
            listed.try_filter(move |object| future::ready(is_within(object))).try_collect()
        });
        let mut listed = self.join_lists(prefix, lists.await?).await?;
        listed.retain(|object| wanted.contains(&object.path));
        Ok(listed)
    }

    /// The objects in the first location that lie directly in this folder, which may be "".
    pub async fn list_level(&self, folder: &str) -> Result<Vec<Listed>> {
        let level = self.request(folder, |store, at| async move {
            store.list_with_delimiter(Some(&at).filter(|at| !at.as_ref().is_empty())).await
        });
        let level = level.await.map_err(|error| self.unavailable("list", folder, error))?;
        Ok(level.objects.into_iter().map(Listed::of).collect())
    }

    async fn join_lists(&self, prefix: &str, lists: Vec<Vec<ObjectMeta>>) -> Result<Vec<Listed>> {
        let mut objects = Vec::new();
        for (list, location) in lists.into_iter().zip(&*self.locations) {
            // Ignore a file that lies in the wrong location for its path, since reads would not
            // find it.
            let is_own =
                |path: &str| std::ptr::eq(location::holding(&self.locations, path), location);
            objects.extend(list.into_iter().filter(|object| is_own(object.location.as_ref())));
        }
        if !planted!("unfinished-uploads-are-listed") {
            objects.retain(|object| !is_unfinished_upload(&object.location));
        }
        self.settle(prefix).await?;
        let listed = objects.into_iter().map(Listed::of);
        let below = self.underlay.iter().flat_map(|it| it.sizes.range(format!("{prefix}/")..));
        let below = below.take_while(|(path, _)| path.starts_with(prefix)).map(|(path, &bytes)| {
            Listed { path: path.clone(), bytes, written: SystemTime::UNIX_EPOCH }
        });
        let mut listed = Vec::from_iter(listed.chain(below));
        listed.sort_unstable_by(|left, right| left.path.cmp(&right.path));
        Ok(listed)
    }

    /// The paths of the folders directly under `prefix`.
    pub async fn list_folders(&self, prefix: &str) -> Result<Vec<String>> {
        let lists = self.ask_all(prefix, |store, prefix| async move {
            store.list_with_delimiter(Some(&prefix)).await
        });
        let folders = lists.await?.into_iter().flat_map(|list| list.common_prefixes);
        Ok(folders.map(String::from).collect::<BTreeSet<_>>().into_iter().collect())
    }

    /// The paths of all objects in the first location.
    pub async fn all_paths(&self) -> Result<Vec<String>> {
        let list = |store: Arc<dyn ObjectStore>, _| async move {
            let top = store.list_with_delimiter(None).await?;
            let mut objects = top.objects;
            for folder in top.common_prefixes.iter().filter(|it| it.as_ref() != UNREADABLE_FOLDER) {
                objects.extend(store.list(Some(folder)).try_collect::<Vec<_>>().await?);
            }
            objects.retain(|it| {
                !it.location.as_ref().is_empty() && !is_unfinished_upload(&it.location)
            });
            Ok(objects.into_iter().map(|object| object.location.into()).collect())
        };
        self.request("", list).await.map_err(|error| self.unavailable("list", "", error))
    }

    /// The path of some object in the first location that is not `harmless`, if there is one.
    pub async fn any_object(&self, harmless: fn(&str) -> bool) -> Result<Option<String>> {
        let find = move |store: Arc<dyn ObjectStore>, _| async move {
            let counts = |object: &ObjectMeta| {
                // S3's console makes a "folder" as an empty object with the prefix's own name.
                let path = object.location.as_ref();
                !path.is_empty() && !harmless(path) && !is_unfinished_upload(&object.location)
            };
            let top = store.list_with_delimiter(None).await?;
            let mut found = top.objects.into_iter().find(counts);
            for folder in top.common_prefixes.iter().filter(|it| it.as_ref() != UNREADABLE_FOLDER) {
                if found.is_none() {
                    let objects = store.list(Some(folder));
                    found = objects.try_filter(|it| future::ready(counts(it))).try_next().await?;
                }
            }
            Ok(found.map(|object| object.location.into()))
        };
        self.request("", find).await.map_err(|error| self.unavailable("list", "", error))
    }

    /// As [`Self::delete`], without regard to any copies.
    pub async fn delete_each(&self, paths: Vec<String>) -> Result<()> {
        let deletions = stream::iter(paths).map(|path| async move {
            self.recent.forget(&path);
            if let Some(file) = self.in_a_folder(&path) {
                let deleted = spawn_blocking(move || folder::delete(&file)).await;
                return deleted.map_err(|error| self.unavailable("delete", &path, error));
            }
            match self.request(&path, |store, at| async move { store.delete(&at).await }).await {
                Ok(()) | Err(object_store::Error::NotFound { .. }) => Ok(()),
                Err(error) => Err(self.unavailable("delete", &path, error)),
            }
        });
        deletions.buffer_unordered(REQUESTS_AT_ONCE).try_collect().await
    }

    /// Makes durable what has been seen under `prefix`: a folder shows a file before its writer
    /// has synced the file's name.
    pub async fn settle(&self, prefix: &str) -> Result<()> {
        self.in_folder("sync", prefix, |path| folder::sync(&path)).await
    }

    /// Deletes what writers that died before `before` left half written under `prefix`.
    pub async fn sweep(&self, prefix: &str, before: SystemTime) -> Result<()> {
        let sweep = move |path: PathBuf| folder::sweep(&path, before);
        self.in_folder("clean", &copy_of(prefix), sweep).await?;
        self.in_folder("clean", prefix, sweep).await
    }

    pub fn corrupt(&self, path: &str, problem: impl ToString) -> CheckpointStoreError {
        CheckpointStoreError::Corrupt { object: self.locate(path), problem: problem.to_string() }
    }

    pub fn missing(&self, path: &str) -> CheckpointStoreError {
        CheckpointStoreError::Missing { what: self.locate(path) }
    }

    /// An object's full address, for people.
    pub fn locate(&self, path: &str) -> String {
        location::holding(&self.holder(path).locations, path).locate(path)
    }

    /// The store from which an object is read.
    fn holder(&self, path: &str) -> &Objects {
        let underlay = self.underlay.as_ref().filter(|it| it.sizes.contains_key(path));
        underlay.map_or(self, |it| &it.objects)
    }

    /// The local folder of the objects under this path, if a file that is linked there becomes one of them.
    pub fn folder_to_link_into(&self, path: &str) -> Option<PathBuf> {
        self.in_a_folder(path).filter(|_| self.parcel.is_none() && self.locations.len() == 1)
    }

    /// An object's file, if its location is a folder.
    fn in_a_folder(&self, path: &str) -> Option<PathBuf> {
        // This escapes any `..` in a path that came from a document.
        let within = Path::from(path);
        Some(location::holding(&self.locations, path).folder.as_ref()?.join(within.as_ref()))
    }

    fn unavailable(
        &self,
        action: &'static str,
        path: &str,
        why: impl ToString,
    ) -> CheckpointStoreError {
        location::holding(&self.holder(path).locations, path).unavailable(action, path, why)
    }

    fn request<T: Send + 'static, F>(
        &self,
        path: &str,
        make: impl FnOnce(Arc<dyn ObjectStore>, Path) -> F + Clone + Send + 'static,
    ) -> Task<object_store::Result<T>>
    where
        F: Future<Output = object_store::Result<T>> + Send + 'static,
    {
        let location = location::holding(&self.locations, path).clone();
        spawn(self.patience.clone().ask(location, path.into(), make))
    }

    /// Asks every location that can hold something under `prefix` for a listing.
    async fn ask_all<T: Send + 'static, F>(
        &self,
        prefix: &str,
        make: impl FnOnce(Arc<dyn ObjectStore>, Path) -> F + Clone + Send + 'static,
    ) -> Result<Vec<T>>
    where
        F: Future<Output = object_store::Result<T>> + Send + 'static,
    {
        let mut lists = Vec::new();
        for location in location::sharing(&self.locations, prefix) {
            let list =
                spawn(self.patience.clone().ask(location.clone(), prefix.into(), make.clone()));
            lists.push(list.map_err(|error| location.unavailable("list", prefix, error)));
        }
        future::try_join_all(lists).await
    }

    /// Does some work on the folder `prefix`, in those locations that are folders.
    pub async fn in_folder(
        &self,
        action: &'static str,
        prefix: &str,
        work: impl FnOnce(PathBuf) -> std::io::Result<()> + Copy + Send + 'static,
    ) -> Result<()> {
        for location in location::sharing(&self.locations, prefix) {
            let Some(path) = location.folder.as_ref().map(|it| it.join(prefix)) else { continue };
            if let Err(error) = spawn_blocking(move || work(path)).await
                && error.kind() != ErrorKind::NotFound
            {
                return Err(location.unavailable(action, prefix, error));
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod thread_tests {
    use std::cell::Cell;
    use std::sync::Barrier;

    use super::*;

    #[test]
    fn the_threads_of_a_burst_end_though_a_little_work_goes_on() {
        const THREADS: usize = 32;
        thread_local!(static HELD: Cell<Option<Arc<Barrier>>> = const { Cell::new(None) });
        let all_here = Arc::new(Barrier::new(THREADS));
        let meet = |all_here: Arc<Barrier>| {
            spawn_blocking(move || {
                all_here.wait();
                HELD.set(Some(all_here));
            })
        };
        block_on(future::join_all(vec![all_here.clone(); THREADS].into_iter().map(meet)));
        let have_ended = (0..300).any(|_| {
            block_on(spawn_blocking(|| ()));
            std::thread::sleep(Duration::from_millis(100));
            Arc::strong_count(&all_here) < THREADS / 2
        });
        assert!(have_ended);
    }
}
