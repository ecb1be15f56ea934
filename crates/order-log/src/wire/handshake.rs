//! The first bytes on a connection.
//!
//! The dialler sends one plain byte that says whether the connection is for heartbeats, which
//! have a thread of their own. Under TLS it then says which formats it knows and whom it expects,
//! and the server gives a verdict. A refusal reveals nothing about the server. Every release starts
//! with a hello of this shape.

use std::io;
use std::time::Duration;

use ledgerline_release::{Format, Formats};
use ledgerline_security::frames::{self, invalid};
use ledgerline_security::{Connector, Socket, is_tls_failure};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;
use xxhash_rust::xxh3::xxh3_64;

use super::Failure;
use crate::Member;

pub(crate) const FOR_HEARTBEATS: u8 = b'H';
pub(crate) const FOR_REQUESTS: u8 = b'R';
pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);
/// A new attempt is quicker than waiting for the kernel to send its SYN a second time.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(500);

const MAGIC: [u8; 8] = *b"LDGRRAFT";
const WELCOME: u32 = 0;

/// The verdicts from 1 up, in the order of the hello's words.
const REFUSALS: [&str; 3] = [
    "it speaks another version of the order log's protocol; \
     only consecutive releases of Ledgerline work together, see docs/how-to/upgrade.md",
    "it belongs to another ledger; give each ledger log servers and addresses of its own",
    "a log server with another name listens there; \
     list the same names and addresses on every machine",
];
const NO_LOG_SERVER: &str = "what listens there is no Ledgerline log server, or only one of the \
    two uses TLS; check its address, and [security.mesh] on both machines";
const CERTIFICATES: &str = "give nodes and log servers [security.mesh] with the same `ca`, and a \
    certificate from it that names the machine's host and serves both clients and servers";

/// The magic, the verdict, and the process of a [`Welcome`], whose format is the verdict's upper half.
type Verdict = [[u8; 8]; 3];

/// What a server tells a dialler that it admits.
#[derive(Clone, Copy)]
pub(crate) struct Welcome {
    /// A number that is unique to the server's process.
    pub process: u64,
    /// The newest that both know, which the connection then has.
    pub format: Format,
}

fn hello(ledger: u64, name: &str) -> [u64; 3] {
    [Formats::own().to_word(), ledger, xxh3_64(name.as_bytes())]
}

/// Connects to a server.
pub(crate) async fn dial(
    connector: &Connector,
    ledger: u64,
    server: &Member,
    purpose: u8,
) -> Result<(Socket, Welcome), Failure> {
    let greet = async {
        let mut stream = timeout(CONNECT_TIMEOUT, TcpStream::connect(&server.address)).await??;
        stream.set_nodelay(true)?;
        stream.write_all(&[purpose]).await?;
        let mut socket = connector.secure(stream, &server.address).await?;
        frames::write_hello(&mut socket, MAGIC, &hello(ledger, &server.name)).await?;
        let mut verdict = Verdict::default();
        socket.read_exact(verdict.as_flattened_mut()).await?;
        io::Result::Ok((socket, verdict))
    };
    let refusal = match timeout(HANDSHAKE_TIMEOUT, greet).await.unwrap_or_else(|e| Err(e.into())) {
        Ok((socket, [MAGIC, verdict, process])) => {
            let [verdict, process] = [verdict, process].map(u64::from_le_bytes);
            let format = Format((verdict >> 32) as u32);
            match verdict as u32 {
                WELCOME if Formats::own().contains(format) => {
                    return Ok((socket, Welcome { process, format }));
                }
                WELCOME => REFUSALS[0].to_owned(),
                code => REFUSALS.get(code as usize - 1).unwrap_or(&NO_LOG_SERVER).to_string(),
            }
        }
        Ok(_) => NO_LOG_SERVER.to_owned(),
        Err(error) if is_tls_failure(&error) => format!("TLS failed ({error}); {CERTIFICATES}"),
        Err(error) => return Err(Failure::unreachable(server, &error)),
    };
    Err(Failure::Misconfigured(format!(
        "cannot use log server {} at {}: {refusal}",
        server.name, server.address
    )))
}

/// Hears a dialler out, and returns the connection's format. It fails if the dialler was turned away.
pub(crate) async fn admit(
    socket: &mut (impl AsyncRead + AsyncWrite + Unpin),
    ledger: u64,
    name: &str,
    process: u64,
) -> io::Result<Format> {
    let (heard, expected) = (frames::read_hello::<3>(socket, MAGIC).await?, hello(ledger, name));
    let shared = Formats::own().newest_shared_with(Formats::from_word(heard[0]));
    let wrong = (1..3).find(|&word| heard[word] != expected[word]);
    let judged = shared.ok_or(0).and_then(|format| wrong.map_or(Ok(format), Err));
    let [verdict, process] = match judged {
        Ok(format) => [u64::from(format.0) << 32 | u64::from(WELCOME), process],
        Err(word) => [word as u64 + 1, 0],
    };
    socket.write_all([MAGIC, verdict.to_le_bytes(), process.to_le_bytes()].as_flattened()).await?;
    socket.flush().await?;
    judged.map_err(|word| invalid(format!("it was told: {}", REFUSALS[word])))
}
