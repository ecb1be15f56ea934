//! For trials only: switches that all machines turn together every few seconds, and timers kept by switch.
//!
//! `$KNOBS` names a file with one variant a line, as `name=number ...`. Each holds for three seconds of
//! the clock in turn. Timers leave out a turn's first second, and are written to `$KNOBS.times`.

use std::collections::BTreeMap;
use std::sync::{Mutex, Once, RwLock};
use std::time::{Duration, SystemTime};

static CURRENT: RwLock<(Vec<(String, u64)>, Option<String>)> = RwLock::new((Vec::new(), None));
type Times = BTreeMap<String, BTreeMap<&'static str, BTreeMap<u64, u64>>>;
static TIMES: Mutex<Times> = Mutex::new(BTreeMap::new());

pub fn get(name: &str, usual: u64) -> u64 {
    static START: Once = Once::new();
    START.call_once(|| drop(std::env::var("KNOBS").map(|path| std::thread::spawn(|| turn(path)))));
    CURRENT.read().unwrap().0.iter().find(|(it, _)| it == name).map_or(usual, |it| it.1)
}

pub fn ms(name: &str, usual: Duration) -> Duration {
    Some(get(name, u64::MAX)).filter(|it| *it != u64::MAX).map_or(usual, Duration::from_millis)
}

pub fn note(name: &'static str, took: Duration, weight: usize) {
    let Some(variant) = CURRENT.read().unwrap().1.clone() else { return };
    let bucket = took.as_micros() as u64 / 250;
    let mut times = TIMES.lock().unwrap();
    *times.entry(variant).or_default().entry(name).or_default().entry(bucket).or_default() +=
        weight as u64;
}

fn turn(path: String) {
    let mut last = String::new();
    loop {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap();
        std::thread::sleep(Duration::from_secs(now.as_secs() + 1) - now);
        let second = now.as_secs() as usize + 1;
        let text = std::fs::read_to_string(&path).unwrap_or_default();
        if std::mem::replace(&mut last, text.clone()) != text {
            TIMES.lock().unwrap().clear();
        }
        let lines: Vec<_> = text.lines().collect();
        let line = lines.get(second / 3 % lines.len().max(1)).copied().unwrap_or_default();
        let pairs = line.split(' ').filter_map(|it| it.split_once('='));
        let pairs = pairs.filter_map(|(name, value)| Some((name.into(), value.parse().ok()?)));
        *CURRENT.write().unwrap() = (pairs.collect(), (second % 3 > 0).then(|| line.into()));
        if second % 3 == 0 {
            let times = TIMES.lock().unwrap().clone();
            let _ = std::fs::write(format!("{path}.next"), format!("{times:?}"));
            let _ = std::fs::rename(format!("{path}.next"), format!("{path}.times"));
        }
    }
}
