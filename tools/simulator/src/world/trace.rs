//! A hash of all that the nodes did, and on request a line for each step.

use std::fmt::Display;
use std::hash::{Hash, Hasher};
use std::mem::discriminant;
use std::time::Duration;

use ledgerline_engine::{Input, LogCommand, MeshCommand, Output};
use ledgerline_protocol::Message;
use ledgerline_publisher as publisher;
use xxhash_rust::xxh3::Xxh3Default;

use super::machine::MachineId;

const LINE_CHARACTERS: usize = 240;

pub struct Trace {
    prints: bool,
    hasher: Xxh3Default,
}

impl Trace {
    pub fn new(prints: bool) -> Trace {
        Trace { prints, hasher: Xxh3Default::new() }
    }

    pub fn digest(&self) -> u64 {
        self.hasher.finish()
    }

    pub fn fault(&self, now: Duration, what: impl Display) {
        if self.prints {
            println!("{:>10.6} === {what}", now.as_secs_f64());
        }
    }

    pub fn note(&self, now: Duration, machine: MachineId, what: impl Display) {
        if self.prints {
            println!(
                "{:>10.6} m{machine} {:.LINE_CHARACTERS$}",
                now.as_secs_f64(),
                what.to_string()
            );
        }
    }

    pub fn input(&self, now: Duration, machine: MachineId, input: &Input) {
        if self.prints {
            self.note(now, machine, format_args!("<- {}", describe_input(input)));
        }
    }

    pub fn output(&mut self, now: Duration, machine: MachineId, output: &Output) {
        (now, machine, discriminant(output)).hash(&mut self.hasher);
        match output {
            Output::Mesh(MeshCommand::Keep(payload)) => {
                (payload.name, payload.digest).hash(&mut self.hasher)
            }
            Output::Mesh(MeshCommand::Send(to, what)) => {
                (to, discriminant(what)).hash(&mut self.hasher)
            }
            Output::Log(LogCommand::Append { batch, .. }) => batch.hash(&mut self.hasher),
            _ => {}
        }
        if self.prints {
            self.note(now, machine, format_args!("-> {}", describe_output(output)));
        }
    }

    pub fn publisher_input(&self, now: Duration, machine: MachineId, input: &publisher::Input) {
        if !matches!(input, publisher::Input::Publish { .. }) {
            self.note(now, machine, format_args!("publisher <- {input:?}"));
        }
    }

    pub fn publisher_output(
        &mut self,
        now: Duration,
        machine: MachineId,
        output: &publisher::Output,
    ) {
        (now, machine, discriminant(output)).hash(&mut self.hasher);
        self.note(now, machine, format_args!("publisher -> {output:?}"));
    }
}

fn describe_input(input: &Input) -> String {
    match input {
        Input::Partition(partition) => format!("{partition:?}"),
        Input::Source(chunk) => format!("{chunk:?}"),
        Input::Log { lane, records, at_end } => {
            let offsets: Vec<_> = records.iter().map(|(offset, _)| offset).collect();
            format!("Log lane {lane}, at its end {at_end}, {offsets:?}")
        }
        Input::Peer(peer, _, message) => format!("{peer}: {}", describe_message(message)),
        Input::Connected(peer) => format!("Connected {peer}"),
        Input::Finished(_) => "Finished".into(),
        Input::Fetched(fetched) => format!("Fetched {} rows", fetched.rows().count()),
        Input::TablesOffered => "TablesOffered".into(),
        Input::Room(table, spare) => format!("Room for table {}: {spare:?}", table.0),
        Input::Read(read) => format!("Read, ticket {}", read.ticket.number),
        Input::Group(call) => format!("{call:?}"),
        Input::WantCheckpoint(epoch) => format!("WantCheckpoint {epoch}"),
        Input::Post { post, is_new } => format!("Post, new {is_new}, {:?}", post.request),
        Input::Produce(batches) => format!("{batches:?}"),
        Input::WithdrawProduced(numbers) => format!("WithdrawProduced {numbers:?}"),
        Input::Withdraw(number) => format!("Withdraw {number}"),
        Input::Seal(seal) => format!("{seal:?}"),
        Input::Propose(proposal) => format!("{proposal:?}"),
        Input::Leave(hold) => format!("Leave {hold:?}"),
        Input::EndConfiguration => "EndConfiguration".into(),
        Input::CheckpointComplete(epoch) => format!("CheckpointComplete {epoch}"),
        Input::CheckpointStored(epoch) => format!("CheckpointStored {epoch}"),
        Input::CheckpointSetAside(epoch) => format!("CheckpointSetAside {epoch}"),
        Input::TimersFound(_) => "TimersFound".into(),
        Input::Calendar(time) => format!("{time:?}"),
        Input::Schema { id, .. } => format!("Schema {id}"),
        Input::SchemaUnsettled { id, .. } => format!("SchemaUnsettled {id}"),
        Input::Flushed => "Flushed".into(),
        Input::Published(counts) => format!("Published {counts:?}"),
        Input::PostedTopicsLost(streams) => format!("PostedTopicsLost {streams:?}"),
        Input::Backlog(backlog) => format!("Backlog {backlog}"),
        Input::LogIsFull(is_full) => format!("LogIsFull {is_full}"),
        Input::LogIsReached(is_reached) => format!("LogIsReached {is_reached}"),
        Input::LeaseHasLapsed(has_lapsed) => format!("LeaseHasLapsed {has_lapsed}"),
        Input::LogEndsAt(last) => format!("LogEndsAt {last}"),
        Input::Format(format) => format!("Format: {format}"),
        Input::Stop(stop) => format!("Stop: {stop}"),
    }
}

fn describe_output(output: &Output) -> String {
    match output {
        Output::Log(LogCommand::Append { lane, batch }) => {
            format!("Append lane {lane}, {} bytes", batch.len())
        }
        Output::Log(command) => format!("{command:?}"),
        Output::Mesh(MeshCommand::Send(peer, message)) => {
            format!("{peer}: {}", describe_message(message))
        }
        Output::Mesh(MeshCommand::Keep(payload)) => format!("Keep {}", payload.name),
        Output::Mesh(command) => format!("{command:?}"),
        Output::Job(_) => "Job".into(),
        Output::Fetch(fetch) => format!("Fetch {} rows", fetch.keys().len()),
        Output::FindTimers(_) => "FindTimers".into(),
        Output::LookUpSchema { id, .. } => format!("LookUpSchema {id}"),
        Output::ReadyForTables => "ReadyForTables".into(),
        Output::Evicted(evicted) => {
            format!("Evicted table {}, as of {}", evicted.table.0, evicted.epoch)
        }
        Output::Replies(replies) => format!("{replies:?}"),
        Output::Posted(replies) => format!("{replies:?}"),
        Output::Produced(verdicts) => format!("Produced {verdicts:?}"),
        Output::Shown(shown) => format!(
            "Shown {:?}",
            Vec::from_iter(shown.iter().map(|(id, it)| (id, it.first..it.end())))
        ),
        Output::Save(part) => format!("Save {} after {}", part.epoch, part.previous),
        Output::SetAside(wish) => format!("{wish:?}"),
        Output::Flush(rows) => format!("Flush {} rows", rows.iter().count()),
        Output::Complete(epoch) => format!("Complete {epoch}"),
        Output::Done(trace) => format!("Done {}, {} events", trace.epoch, trace.all_events),
        Output::StateSync => "StateSync".into(),
        Output::Stop(stop) => format!("Stop: {stop}"),
    }
}

fn describe_message(message: &Message) -> String {
    match message {
        Message::Payload(payload) => format!("{}, {} bytes", payload.name, payload.body.len()),
        other => format!("{other:?}"),
    }
}
