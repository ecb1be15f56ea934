//! TCP between the machines. Every address is a port of 127.0.0.1, which leads to one machine.
//!
//! A connection delivers its bytes in order, so a lost packet shows as a delay. Across a cut it
//! retransmits with back-off, as Linux does, and so recovers some time after the cut has healed.
//! A single lost packet is sent again sooner, once a later one has arrived and shown the gap.

use std::collections::{BTreeMap, VecDeque};
use std::ffi::c_int;
use std::io::Read;
use std::time::Duration;

use libc::{EADDRINUSE, EAGAIN, ECONNREFUSED, ECONNRESET, EINPROGRESS, ENOTCONN, EPIPE};
use libc::{EPOLLERR, EPOLLHUP, EPOLLIN, EPOLLOUT, EPOLLRDHUP};

use crate::MachineId;
use crate::calls::Outcome;
use crate::descriptors::{Kind, ObjectId};
use crate::kernel::{Appointment, Event, Kernel};

const FIRST_RETRANSMISSION: Duration = Duration::from_millis(200);
const MOST_DOUBLINGS: u32 = 4;
const FIRST_FREE_PORT: usize = 32_768;

/// Packets from any of some machines do not reach any of some others.
#[derive(Clone, Debug)]
pub struct Cut {
    /// The senders.
    pub from: Vec<MachineId>,
    /// The receivers.
    pub to: Vec<MachineId>,
}

#[derive(Default)]
pub struct Network {
    pub routes: BTreeMap<u16, MachineId>,
    pub cuts: Vec<Option<Cut>>,
    listeners: BTreeMap<(MachineId, u16), ObjectId>,
}

#[derive(Default)]
pub struct Socket {
    machine: MachineId,
    port: u16,
    peer_machine: MachineId,
    peer_port: u16,
    peer: Option<ObjectId>,
    is_connected: bool,
    is_closed: bool,
    has_sent_end: bool,
    has_received_end: bool,
    /// Whether its writer has found the window full.
    wants_room: bool,
    error: c_int,
    /// A listener's connections that are not yet accepted.
    backlog: VecDeque<ObjectId>,
    received: VecDeque<u8>,
    /// What it has sent that has not arrived, each with when it is due.
    in_flight: VecDeque<(Duration, Packet)>,
    /// The bytes that it has sent and its peer has not read.
    unread_bytes: usize,
    is_on_agenda: bool,
    retransmissions: u32,
    /// Since it was opened.
    sent_packets: u32,
    lost_packets: u32,
    /// When its oldest packet is next tried, if that was lost and no later one has shown the gap.
    retry: Option<Appointment>,
}

enum Packet {
    Open,
    Opened,
    Bytes(Vec<u8>),
    End,
    Reset,
}

impl Kernel {
    fn socket(&mut self, id: ObjectId) -> &mut Socket {
        match &mut self.descriptors.objects[id].kind {
            Kind::Socket(socket) => socket,
            _ => panic!("a descriptor that is no socket is used as one"),
        }
    }

    pub fn new_socket(&mut self) -> usize {
        let machine = self.own_process().machine;
        let port = (FIRST_FREE_PORT + self.descriptors.objects.len() % FIRST_FREE_PORT) as u16;
        self.open(Kind::Socket(Box::new(Socket { machine, port, ..Socket::default() })))
    }

    pub fn new_socket_pair(&mut self) -> [usize; 2] {
        let (first, pair) = (self.descriptors.objects.len(), [(); 2].map(|()| self.new_socket()));
        for (id, peer) in [(first, first + 1), (first + 1, first)] {
            let socket = self.socket(id);
            (socket.peer, socket.peer_machine) = (Some(peer), socket.machine);
            socket.is_connected = true;
        }
        pair
    }

    pub fn bind(&mut self, id: ObjectId, port: u16) -> Outcome {
        let is_observer = self.own_thread().process.0 == 0;
        let route = self.network.routes.get(&port).copied().filter(|_| is_observer);
        let machine = route.unwrap_or(self.socket(id).machine);
        if self.network.listeners.contains_key(&(machine, port)) {
            return Err(EADDRINUSE);
        }
        let socket = self.socket(id);
        (socket.machine, socket.port) = (machine, if port == 0 { socket.port } else { port });
        Ok(0)
    }

    pub fn listen(&mut self, id: ObjectId) -> Outcome {
        let Socket { machine, port, .. } = *self.socket(id);
        self.network.listeners.insert((machine, port), id);
        Ok(0)
    }

    pub fn connect(&mut self, id: ObjectId, port: u16) -> Outcome {
        // A port that the system chose is known only on its own machine.
        let own = (usize::from(port) >= FIRST_FREE_PORT).then_some(self.socket(id).machine);
        let machine = self.network.routes.get(&port).copied().or(own).ok_or(ECONNREFUSED)?;
        let socket = self.socket(id);
        (socket.peer_machine, socket.peer_port) = (machine, port);
        self.transmit(id, Packet::Open);
        Err(EINPROGRESS)
    }

    /// Returns a new descriptor, and its peer's port.
    pub fn accept(&mut self, id: ObjectId) -> Result<(usize, u16), c_int> {
        let accepted = self.socket(id).backlog.pop_front().ok_or(EAGAIN)?;
        Ok((self.duplicate(accepted), self.socket(accepted).peer_port))
    }

    pub fn port(&mut self, id: ObjectId, of_peer: bool) -> Result<u16, c_int> {
        let Socket { port, peer_port, is_connected, .. } = *self.socket(id);
        if of_peer { is_connected.then_some(peer_port).ok_or(ENOTCONN) } else { Ok(port) }
    }

    pub fn error_of(&mut self, id: ObjectId) -> c_int {
        self.socket(id).error
    }

    /// Fills in as much of Linux's `tcp_info` as nodes read.
    pub fn describe_connection(&mut self, id: ObjectId, words: &mut [u32]) {
        const TOTAL_RETRANS: usize = 25;
        const DATA_SEGS_OUT: usize = 39;
        words.fill(0);
        words[TOTAL_RETRANS] = self.socket(id).lost_packets;
        words[DATA_SEGS_OUT] = self.socket(id).sent_packets;
    }

    pub fn readiness(&mut self, id: ObjectId) -> c_int {
        let (window_bytes, socket) = (self.weather.window_bytes, self.socket(id));
        if socket.error != 0 {
            return EPOLLIN | EPOLLOUT | EPOLLERR | EPOLLHUP | EPOLLRDHUP;
        }
        let is_readable = !socket.received.is_empty() || !socket.backlog.is_empty();
        socket.wants_room = socket.unread_bytes >= window_bytes;
        let when = |holds, events| if holds { events } else { 0 };
        when(is_readable, EPOLLIN)
            | when(socket.has_received_end, EPOLLIN | EPOLLRDHUP)
            | when(socket.is_connected && !socket.wants_room, EPOLLOUT)
    }

    pub fn send(&mut self, id: ObjectId, slices: &[&[u8]]) -> Outcome {
        let (window_bytes, socket) = (self.weather.window_bytes, self.socket(id));
        if socket.error != 0 || socket.has_sent_end {
            return Err(EPIPE);
        }
        let (room, mut bytes) = (window_bytes.saturating_sub(socket.unread_bytes), Vec::new());
        for slice in slices {
            bytes.extend_from_slice(&slice[..slice.len().min(room - bytes.len())]);
        }
        let count = bytes.len();
        socket.wants_room = count == room;
        if room == 0 || !socket.is_connected {
            return Err(EAGAIN);
        }
        socket.unread_bytes += count;
        self.add_to_digest(&bytes);
        self.transmit(id, Packet::Bytes(bytes));
        Ok(count)
    }

    pub fn receive(&mut self, id: ObjectId, out: &mut [u8], peeks: bool) -> Outcome {
        let socket = self.socket(id);
        if socket.received.is_empty() {
            return match socket.error {
                0 if socket.has_received_end => Ok(0),
                0 => Err(EAGAIN),
                error => Err(error),
            };
        }
        let count = socket.received.make_contiguous().as_ref().read(out).unwrap_or(0);
        if let Some(peer) = socket.peer.filter(|_| !peeks) {
            socket.received.drain(..count);
            self.socket(peer).unread_bytes -= count;
            if std::mem::take(&mut self.socket(peer).wants_room) {
                self.announce(peer);
            }
        }
        Ok(count)
    }

    pub fn shut_down(&mut self, id: ObjectId) -> Outcome {
        if !std::mem::replace(&mut self.socket(id).has_sent_end, true) {
            self.transmit(id, Packet::End);
        }
        Ok(0)
    }

    pub fn close_socket(&mut self, id: ObjectId) {
        let Socket { machine, port, peer, .. } = *self.socket(id);
        if self.network.listeners.get(&(machine, port)) == Some(&id) {
            self.network.listeners.remove(&(machine, port));
        }
        std::mem::take(&mut self.socket(id).backlog)
            .into_iter()
            .for_each(|it| self.close_socket(it));
        let (is_off, socket) = (self.machines[machine].is_off, self.socket(id));
        socket.is_closed = true;
        let has_unread = !std::mem::take(&mut socket.received).is_empty();
        match peer {
            Some(_) if !is_off && has_unread => self.transmit(id, Packet::Reset),
            Some(_) if !is_off => _ = self.shut_down(id),
            _ => socket.in_flight.clear(),
        }
    }

    pub fn reset_connections(&mut self, machine: MachineId) {
        for id in 0..self.descriptors.objects.len() {
            if let Kind::Socket(socket) = &self.descriptors.objects[id].kind
                && socket.machine == machine
                && socket.peer_machine != machine
                && socket.is_connected
                && !socket.is_closed
            {
                self.break_connection(id);
            }
        }
    }

    /// This end notices at once. What it has sent may still arrive.
    fn break_connection(&mut self, id: ObjectId) {
        self.socket(id).error = ECONNRESET;
        self.announce(id);
        self.transmit(id, Packet::Reset);
    }

    fn transmit(&mut self, id: ObjectId, packet: Packet) {
        let due = self.now + self.delay(self.weather.network);
        self.socket(id).in_flight.push_back((due, packet));
        self.socket(id).sent_packets += 1;
        if !std::mem::replace(&mut self.socket(id).is_on_agenda, true) {
            self.schedule(due, Event::Deliver(id));
        } else if self.socket(id).retry.is_some() && !self.loses_packet(id) {
            // The gap is reported and then filled, which takes one more round trip.
            let retry = self.socket(id).retry.take();
            retry.inspect(|retry| self.cancel(*retry));
            let filled = due + 2 * self.delay(self.weather.network);
            self.schedule(filled, Event::Deliver(id));
        }
    }

    fn loses_packet(&mut self, id: ObjectId) -> bool {
        let Socket { machine, peer_machine, .. } = *self.socket(id);
        let loss_ppm = self.machines[machine].loss_ppm.max(self.machines[peer_machine].loss_ppm);
        machine != peer_machine && self.happens(loss_ppm)
    }

    /// Delivers what is due of the packets that a socket has sent.
    pub fn deliver(&mut self, id: ObjectId) {
        let Socket { machine, peer_machine, .. } = *self.socket(id);
        let blocks = |cut: &Cut| cut.from.contains(&machine) && cut.to.contains(&peer_machine);
        let is_cut = self.network.cuts.iter().flatten().any(blocks);
        let (is_blocked, now) = (is_cut || self.machines[peer_machine].is_off, self.now);
        let is_lost = !is_blocked && self.loses_packet(id);
        let has_failed = is_blocked || is_lost;
        while let Some((_, packet)) =
            self.socket(id).in_flight.pop_front_if(|(due, _)| !has_failed && *due <= now)
        {
            self.arrive(id, packet);
        }
        let round_trip = self.weather.network * 2;
        let socket = self.socket(id);
        socket.lost_packets += u32::from(is_lost);
        let is_first_loss = is_lost && socket.retransmissions == 0;
        let is_gap_shown = is_first_loss && socket.in_flight.len() > 1;
        let back_off = FIRST_RETRANSMISSION * (1 << socket.retransmissions.min(MOST_DOUBLINGS));
        let back_off = if is_gap_shown { round_trip } else { back_off };
        socket.retransmissions =
            if has_failed { socket.retransmissions + u32::from(!is_gap_shown) } else { 0 };
        let next =
            socket.in_flight.front().map(|it| if has_failed { now + back_off } else { it.0 });
        socket.is_on_agenda = next.is_some();
        let next = next.map(|next| self.schedule(next, Event::Deliver(id)));
        self.socket(id).retry = next.filter(|_| is_lost && !is_gap_shown);
    }

    fn arrive(&mut self, from: ObjectId, packet: Packet) {
        let Some(id) = self.socket(from).peer else { return self.answer_call(from, &packet) };
        let (breaks, socket) = (self.happens(self.weather.reset_ppm), self.socket(id));
        match packet {
            Packet::Reset => socket.error = ECONNRESET,
            _ if socket.is_closed || socket.error != 0 => return self.transmit(id, Packet::Reset),
            _ if breaks => return self.break_connection(id),
            Packet::Open | Packet::Opened => socket.is_connected = true,
            Packet::Bytes(bytes) => socket.received.extend(bytes),
            Packet::End => socket.has_received_end = true,
        }
        self.announce(id);
    }

    fn answer_call(&mut self, from: ObjectId, packet: &Packet) {
        let Socket { machine, port, peer_machine, peer_port, .. } = *self.socket(from);
        let listener = self.network.listeners.get(&(peer_machine, peer_port)).copied();
        let Some(listener) = listener.filter(|_| matches!(packet, Packet::Open)) else {
            self.socket(from).error = ECONNREFUSED;
            return self.announce(from);
        };
        let socket = Socket {
            machine: peer_machine,
            port: peer_port,
            peer_machine: machine,
            peer_port: port,
            peer: Some(from),
            is_connected: true,
            ..Socket::default()
        };
        let process = self.descriptors.objects[listener].process;
        let id = self.descriptors.add(process, Kind::Socket(Box::new(socket)));
        self.socket(from).peer = Some(id);
        self.transmit(id, Packet::Opened);
        self.socket(listener).backlog.push_back(id);
        self.announce(listener);
    }
}
