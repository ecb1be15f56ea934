//! Posts programs and reads rows, retries until each request is answered, and records the answers.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::path::PathBuf;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant};

use ledgerline_simulator::shared::{Key, Ran, Script};
use serde::Deserialize;
use serde_json::{Value, json};

use crate::history::{History, Seen, shown};
use crate::programs::{Random, Shape};
use crate::{stalled, wrong};

const PATIENCE: Duration = Duration::from_secs(150);
const PHASE_S: u64 = 3;
const REASONS: [&str; 7] = [
    "aborted",
    "refused",
    "panicked",
    "too_large",
    "too_many_keys",
    "too_many_look_ups",
    "undeclared_access",
];

/// One line of an answer.
#[derive(Deserialize)]
struct Line<'a> {
    epoch: u64,
    position: u64,
    reason: Option<&'a str>,
    detail: Option<String>,
    version: Option<u32>,
    seen: Option<u64>,
    boast: Option<&'a str>,
}

impl Line<'_> {
    fn outcome(&self) -> Option<Ran> {
        let Some(reason) = self.reason else {
            let letters = self.boast.map_or(0, |boast| boast.matches('!').count());
            return Some(Ran {
                outcome: Ok(self.seen?),
                version: self.version,
                seen: None,
                letters,
            });
        };
        let ran = Ran::rejected(REASONS.into_iter().find(|&known| known == reason)?);
        if !["aborted", "refused"].contains(&reason) {
            return Some(ran);
        }
        let (version, seen) = self.detail.as_ref()?.split_once(' ')?;
        Some(Ran { version: version.parse().ok(), seen: seen.parse().ok(), ..ran })
    }
}

fn post(port: u16, path: &str, headers: &str, body: &str) -> io::Result<(u16, String)> {
    let mut stream = TcpStream::connect(("127.0.0.1", port))?;
    stream.set_read_timeout(Some(Duration::from_secs(35)))?;
    stream.set_write_timeout(Some(Duration::from_secs(10)))?;
    let start = format!("POST {path} HTTP/1.1\r\nhost: 127.0.0.1:{port}\r\nconnection: close\r\n");
    let request = format!("{start}{headers}content-length: {}\r\n\r\n{body}", body.len());
    stream.write_all(request.as_bytes())?;

    let garbled = || io::Error::other("the answer is cut short or garbled");
    let (mut reader, mut head) = (BufReader::new(stream), String::new());
    while !head.ends_with("\r\n\r\n") {
        if reader.read_line(&mut head)? == 0 {
            return Err(garbled());
        }
    }
    let head = head.to_lowercase();
    let status = head.split(' ').nth(1).and_then(|word| word.parse().ok()).ok_or_else(garbled)?;
    let length = head.lines().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
    let mut answer = vec![0; length.ok_or_else(garbled)?];
    reader.read_exact(&mut answer)?;
    Ok((status, String::from_utf8(answer).map_err(|_| garbled())?))
}

/// What all clients share.
pub struct Clients {
    pub dir: PathBuf,
    pub seed: u64,
    pub profiles: Vec<u8>,
    pub began: Instant,
    pub history: Mutex<History>,
    /// The epoch of the newest result that any client has seen.
    pub newest_epoch: AtomicU64,
}

impl Clients {
    /// Tries one node after another. Returns nothing only if a read is refused as too large.
    fn send(&self, random: &mut Random, path: &str, headers: &str, body: &str) -> Option<String> {
        let began = Instant::now();
        loop {
            let ports = std::fs::read_to_string(self.dir.join("ports")).unwrap();
            let ports: Vec<u16> = ports.split_whitespace().map(|it| it.parse().unwrap()).collect();
            match post(random.pick(&ports), path, headers, body) {
                Ok((200, answer)) => return Some(answer),
                Ok((413, _)) if path == "/v1/reads" => return None,
                Ok((status, answer)) if ![429, 503, 504].contains(&status) => {
                    wrong(format!("{path} got {status} {answer}"))
                }
                other if began.elapsed() > PATIENCE => {
                    stalled(format!("{path} {headers:?} still gets {other:?}"))
                }
                _ => std::thread::sleep(Duration::from_millis(20 + random.below(100))),
            }
        }
    }

    fn shape(&self, random: &mut Random) -> Shape {
        let phase = Random(self.seed * 1000 + self.began.elapsed().as_secs() / PHASE_S).next();
        let usual = Random(!phase).pick(&self.profiles);
        let profile = if random.one_in(30) { random.pick(&self.profiles) } else { usual };
        Shape { profile, phase, seed: random.next() }
    }

    /// Posts one batch, and now and then a copy of it.
    pub fn write(&self, random: &mut Random) {
        let (shape, after) = (self.shape(random), self.newest_epoch.load(SeqCst));
        let programs = shape.programs();
        let path = random.pick(&["/v1/streams/a/batch", "/v1/streams/b/batch"]);
        let key = format!("idempotency-key: {}\r\n", shape.seed);
        let to_line = |script| serde_json::to_string(script).unwrap() + "\n";
        let body: String = programs.iter().map(to_line).collect();
        let answer = self.send(random, path, &key, &body).unwrap_or_default();

        let parse = |text| {
            let line: Line = serde_json::from_str(text).ok()?;
            Some(((line.epoch, line.position), line.outcome()?))
        };
        let results: Vec<_> = (answer.lines())
            .map(|text| parse(text).unwrap_or_else(|| wrong(format!("a result is {text}"))))
            .collect();
        if results.len() != programs.len() || !results.is_sorted_by_key(|(at, _)| *at) {
            wrong(format!("{} events got other lines, or out of order: {answer}", programs.len()));
        }
        let ((first, _), (last, _)) = (results[0].0, results[results.len() - 1].0);
        if first <= after {
            wrong(format!("an event ran in epoch {first}, though a result of {after} was seen"));
        }
        self.newest_epoch.fetch_max(last, SeqCst);
        if random.one_in(25) {
            std::thread::sleep(Duration::from_millis(random.pick(&[0, 0, 0, 1500])));
            if self.send(random, path, &key, &body).as_ref() != Some(&answer) {
                wrong(format!("a copy of the request {} got other bytes", shape.seed));
            }
        }
        let history = &mut *self.history.lock().unwrap();
        let request = history.requests.len();
        history.requests.push(shape);
        for (line, (at, outcome)) in results.into_iter().enumerate() {
            history.seen.push((at, Seen::Result { request, line, outcome }));
        }
    }

    /// Reads some of the rows that programs use at this time.
    pub fn read(&self, random: &mut Random) {
        let programs = self.shape(random).programs();
        let keys: Vec<_> = (programs.iter().flat_map(Script::sweeps))
            .flat_map(|sweep| sweep.ids().take(150).map(move |id| Key::Wide(sweep.table, id)))
            .filter(|key| !key.is_too_long())
            .take(random.pick(&[1, 1, 5, 50, 400]))
            .collect();
        let wanted = keys.iter().map(|key| key.to_json());
        let body = json!({"rows": Vec::from_iter(wanted)}).to_string();
        let after = self.newest_epoch.load(SeqCst);
        let Some(text) = self.send(random, "/v1/reads", "", &body) else { return };

        let shown = |row: &Value| {
            let extra = row["extra"].as_u64().unwrap_or(0);
            Some(shown(row["value"].as_u64()?, row["padding"].as_str()?, extra))
        };
        let parse = || {
            let answer: Value = serde_json::from_str(&text).ok()?;
            let rows = Vec::from_iter(answer["rows"].as_array()?.iter().map(shown));
            Some(((answer["epoch"].as_u64()?, answer["position"].as_u64()?), rows))
        };
        let (at, rows) = parse().unwrap_or_else(|| wrong(format!("a read got {text}")));
        if at.0 <= after || rows.len() != keys.len() {
            wrong(format!("a read after epoch {after} ran at {at:?}, or lacks rows"));
        }
        let seen = Seen::Read(keys.into_iter().zip(rows).collect());
        self.history.lock().unwrap().seen.push((at, seen));
        std::thread::sleep(Duration::from_millis(random.below(30)));
    }
}
