//! A flood of reads that are as large as Tallyway's small rows let them be.
//!
//! Nobody waits for their answers. The trial's own readers and writers show what they do to others.

use std::io::Write;
use std::net::{Ipv4Addr, TcpStream};
use std::time::Duration;

use serde_json::json;

use super::Stage;
use crate::chaos::Key;
use crate::load::Accounts;

const READS_PER_NODE: u64 = 48;
const KEYS_PER_READ: u64 = 1000;
/// A thousand keys of this length just fit into a request.
const LONG_ID_BYTES: usize = 950;
const PATIENCE: Duration = Duration::from_secs(5);

impl Stage {
    /// Sends each node reads of one row many times over, of many rows, and of very long keys.
    pub(super) fn flood_with_reads(&self) -> String {
        let wallets = self.trial.accounts.wallets();
        for (node, number) in
            self.nodes.iter().flat_map(|it| (0..READS_PER_NODE).map(move |n| (it, n)))
        {
            let key = |place: u64| match number % 3 {
                0 => Key::Wallet(Accounts::id(0)),
                1 => Key::Wallet(Accounts::id((number * 997 + place) % wallets)),
                _ => Key::Entry(format!("{number}-{place:0LONG_ID_BYTES$}")),
            };
            let rows: Vec<_> = (0..KEYS_PER_READ).map(|place| key(place).json()).collect();
            let (body, port) = (json!({"rows": rows}).to_string(), node.http_port);
            // A node may be down or frozen, or may turn the read away.
            std::thread::spawn(move || {
                let mut socket = TcpStream::connect((Ipv4Addr::LOCALHOST, port))?;
                socket.set_write_timeout(Some(PATIENCE))?;
                socket.set_read_timeout(Some(PATIENCE))?;
                let length = body.len();
                write!(
                    socket,
                    "POST /v1/reads HTTP/1.0\r\nContent-Length: {length}\r\n\r\n{body}"
                )?;
                std::io::copy(&mut socket, &mut std::io::sink())
            });
        }
        "every node".into()
    }
}
