//! Appends to every lane, reads it back, and checks that nothing committed is lost or changed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use ledgerline_order_log::{Client, Lane, ReadError};
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::{Cluster, PATIENCE, brief};

const READERS: usize = 2;

pub struct Load {
    client: Client,
    lanes: Vec<Arc<Mutex<History>>>,
    _tasks: JoinSet<()>,
}

#[derive(Default)]
struct History {
    appended: u64,
    is_paused: bool,
    /// For each reader, the offset and number of every record that it was given.
    seen: [Vec<(i64, u64)>; READERS],
    trimmed_before: i64,
    violation: Option<String>,
}

/// A record whose bytes follow from its lane and number. None of them is zero but in the number.
fn record(lane: Lane, number: u64) -> Bytes {
    let length = [0, 100, 700, 3000, 9000][(number % 5) as usize];
    let filling = (0..length).map(|at| ((at + number + u64::from(lane)) % 255 + 1) as u8);
    number.to_le_bytes().into_iter().chain(filling).collect()
}

fn number_of(lane: Lane, bytes: &Bytes) -> Option<u64> {
    let number = u64::from_le_bytes(*bytes.first_chunk()?);
    (*bytes == record(lane, number)).then_some(number)
}

impl Load {
    pub async fn start(cluster: &Cluster) -> Load {
        let (client, mut tasks, mut lanes) = (cluster.new_client(), JoinSet::new(), Vec::new());
        let readers = [(); READERS].map(|()| cluster.new_client());
        for lane in 0..cluster.whole().await.lanes.len() as Lane {
            let history = Arc::<Mutex<History>>::default();
            tasks.spawn(write(client.clone(), lane, history.clone()));
            for (reader, client) in readers.iter().enumerate() {
                tasks.spawn(follow(client.clone(), lane, reader, history.clone()));
            }
            lanes.push(history);
        }
        let load = Load { client, lanes, _tasks: tasks };
        load.progresses().await;
        load
    }

    /// The highest offset that any reader has seen, for each lane.
    pub fn reached(&self) -> Vec<i64> {
        let last = |seen: &Vec<(i64, u64)>| seen.last().map_or(0, |last| last.0);
        self.lanes.iter().map(|lane| lane.lock().seen.iter().map(last).max().unwrap()).collect()
    }

    pub fn violation(&self) -> Option<String> {
        self.lanes.iter().find_map(|lane| lane.lock().violation.clone())
    }

    /// Waits until every reader has seen records of every lane that are appended after this call.
    pub async fn progresses(&self) {
        let goals: Vec<_> = self.lanes.iter().map(|lane| lane.lock().appended + 5).collect();
        self.until_seen(&goals).await;
    }

    async fn until_seen(&self, goals: &[u64]) {
        let started = Instant::now();
        for (lane, (history, &goal)) in self.lanes.iter().zip(goals).enumerate() {
            let has_it = |seen: &Vec<(i64, u64)>| seen.iter().rev().any(|seen| seen.1 >= goal);
            while !history.lock().seen.iter().all(has_it) {
                assert_eq!(self.violation(), None);
                if started.elapsed() > PATIENCE {
                    let status = brief(&self.client.status().await);
                    panic!("lane {lane} makes no progress: {:?} {status}", self.client.problems());
                }
                sleep(Duration::from_millis(10)).await;
            }
        }
    }

    /// Checks that nothing is committed for a while. Records that were on their way may arrive.
    pub async fn stalls(&self) {
        let appended: Vec<_> = self.lanes.iter().map(|lane| lane.lock().appended).collect();
        sleep(super::A_WHILE).await;
        assert_eq!(self.violation(), None);
        for (history, appended) in self.lanes.iter().zip(appended) {
            let history = history.lock();
            let is_stalled = history.seen.iter().flatten().all(|seen| seen.1 < appended);
            assert!(is_stalled, "the log went on without a majority that can be trusted");
        }
    }

    /// Trims every lane up to the slower reader's last `keep` records.
    pub async fn trim(&self, keep: usize) -> Result<(), ledgerline_order_log::Error> {
        for (lane, history) in (0..).zip(&self.lanes) {
            let before = {
                let mut history = history.lock();
                let at = |seen: &Vec<(i64, u64)>| seen.iter().rev().nth(keep).map_or(0, |s| s.0);
                let before = history.seen.iter().map(at).min().unwrap();
                history.trimmed_before = history.trimmed_before.max(before);
                before
            };
            self.client.trim(lane, before).await?;
        }
        Ok(())
    }

    /// Stops the load, and makes the checks of [`Load::check_stopped`].
    pub async fn check(self, cluster: &Cluster) {
        self.stop().await;
        self.check_stopped(cluster).await;
    }

    /// Stops appending once more records have got through, and waits until the readers have seen all.
    pub async fn stop(&self) {
        self.progresses().await;
        let pause = |lane: &Arc<Mutex<History>>| {
            let mut history = lane.lock();
            history.is_paused = true;
            history.appended - 1
        };
        self.until_seen(&self.lanes.iter().map(pause).collect::<Vec<_>>()).await;
    }

    /// Every record must have been committed, both readers must have seen the same, and the log
    /// must still hold all of that from where it was trimmed.
    pub async fn check_stopped(self, cluster: &Cluster) {
        for (lane, history) in (0..).zip(&self.lanes) {
            let (appended, [first, second], from) = {
                let history = history.lock();
                (history.appended, history.seen.clone(), history.trimmed_before)
            };
            assert!(first.iter().zip(&second).all(|(a, b)| a == b), "lane {lane}'s readers differ");
            let numbers: BTreeSet<_> = first.iter().map(|seen| seen.1).collect();
            assert!(numbers.into_iter().eq(0..appended), "lane {lane} dropped an append");

            let expected: BTreeMap<_, _> = first.into_iter().filter(|s| s.0 >= from).collect();
            let last = *expected.last_key_value().unwrap().0;
            let (mut reader, mut held) = (cluster.new_client().read(lane, from), BTreeMap::new());
            while held.last_key_value().is_none_or(|(&offset, _)| offset < last) {
                let next =
                    timeout(PATIENCE, reader.next()).await.expect("committed records are lost");
                for (offset, bytes) in next.unwrap().records {
                    held.insert(offset, number_of(lane, &bytes).expect("a record was changed"));
                }
            }
            held.retain(|&offset, _| offset <= last);
            assert!(held == expected, "lane {lane} has lost or changed committed records");
        }
        assert_eq!(self.violation(), None);
    }
}

async fn write(client: Client, lane: Lane, history: Arc<Mutex<History>>) {
    loop {
        {
            let mut history = history.lock();
            // Staying below the bound of the client's queue makes every append count.
            let seen = history.seen[0].last().map_or(0, |last| last.1);
            if !history.is_paused && history.appended < seen + 4000 {
                client.append(lane, record(lane, history.appended));
                history.appended += 1;
            }
        }
        sleep(Duration::from_millis(4)).await;
    }
}

async fn follow(client: Client, lane: Lane, reader: usize, history: Arc<Mutex<History>>) {
    let mut stream = client.read(lane, 0);
    let violation = 'reading: loop {
        let records = match stream.next().await {
            Ok(next) => next.records,
            Err(error) => break error.to_string(),
        };
        let seen = &mut history.lock().seen[reader];
        for (offset, bytes) in records {
            match number_of(lane, &bytes) {
                Some(number) if seen.last().is_none_or(|last| last.0 < offset) => {
                    seen.push((offset, number));
                }
                _ => break 'reading format!("offset {offset} of lane {lane} is wrong"),
            }
        }
    };
    history.lock().violation = Some(violation);
}

/// Reads until the lane is at its end.
pub async fn read_to_end(
    client: &Client,
    lane: Lane,
    from: i64,
) -> Result<Vec<(i64, Bytes)>, ReadError> {
    let (mut reader, mut all) = (client.read(lane, from), Vec::new());
    loop {
        let next = timeout(PATIENCE, reader.next()).await.expect("the reader found no end")?;
        all.extend(next.records);
        if next.at_end {
            return Ok(all);
        }
    }
}
