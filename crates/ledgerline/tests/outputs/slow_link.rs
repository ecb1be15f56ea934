//! The sink behind a link on which an answer takes long, though it keeps coming.

use std::io::{self, BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream};
use std::time::Duration;
use std::{fs, thread};

use serde_json::json;

use crate::histories::FEED;
use crate::site::Site;
use crate::{await_equal_copy, eventually, pay};

/// At that pace it takes longer than the sink waits for a silent node.
const ANSWER: &str = "these words came one letter at a time";
const PER_BYTE: Duration = Duration::from_millis(200);

/// The answer is an error, since the sink logs those.
fn answer_slowly(mut socket: TcpStream) -> io::Result<()> {
    BufReader::new(&socket).lines().map_while(Result::ok).find(String::is_empty);
    write!(socket, "HTTP/1.1 503 Unavailable\r\ncontent-length: {}\r\n\r\n", ANSWER.len())?;
    ANSWER.bytes().try_for_each(|byte| {
        thread::sleep(PER_BYTE);
        socket.write_all(&[byte])
    })
}

pub fn hear_a_slow_answer_out(site: &Site) {
    site.start(FEED);
    site.start_postgres();
    let _sink = site.spawn(&site.sink());
    pay(site, 0, json!({}));
    await_equal_copy(site);

    let address = site.url("").unwrap().replace("http://", "");
    site.kill_nodes();
    let stand_in = eventually("the node's port is free", || TcpListener::bind(&address).ok());
    stand_in.set_nonblocking(true).unwrap();
    eventually("the sink has had a whole answer", || {
        if let Ok((socket, _)) = stand_in.accept() {
            thread::spawn(move || answer_slowly(socket));
        }
        fs::read_to_string(site.path("commands.log")).ok().filter(|log| log.contains(ANSWER))
    });
    site.control_postgres("stop");
}
