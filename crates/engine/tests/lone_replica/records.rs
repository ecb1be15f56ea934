//! What one batch publishes, by this release's rules and by those of batches of version 6.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use ledgerline_api::erased::{StreamId, TableId, read_headers};
use ledgerline_api::{Application, Event, Keys, Rejection, Table, Transaction};
use ledgerline_engine::{Input, LogCommand, Output, Replica, RestoredKeys, Setup};
use ledgerline_formats::avro::{self, Field, Type};
use ledgerline_formats::{Format, Schema, Target};
use ledgerline_protocol::batch::{Batch, Header, Sections};
use ledgerline_protocol::schemas::TopicSchema;
use ledgerline_protocol::{
    Checkpoint, ChunkBuilder, Epoch, LaneId, Layout, NodeId, OutputId, Partition, Position,
    Receipts, Settings, ShardId, StreamRoute, StreamTopic,
};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

const CARDS: Table<u64, Card> = Table::new("cards", &["id"]);
const COPIES: ledgerline_api::Output<Card> = ledgerline_api::Output::new("copies");
const STREAM: StreamId = StreamId(0);

#[derive(Clone, Serialize, Deserialize)]
struct Card {
    number: u64,
    /// A later version has added it.
    #[serde(default)]
    holder: String,
}

impl Event for Card {
    type Output = Card;

    fn declare(&self, keys: &mut Keys) {
        keys.write(CARDS, &self.number);
    }

    fn apply(&self, transaction: &mut Transaction) -> Result<Card, Rejection> {
        transaction.put(CARDS, &self.number, self);
        transaction.emit(COPIES, "", self);
        Ok(self.clone())
    }
}

/// It has a holder only if that has a symbol.
fn schema(symbol: Option<String>) -> Schema {
    let names = (0..).zip(["number", "holder"]).take(1 + usize::from(symbol.is_some()));
    let fields = names.map(|(kind, it)| Field { name: it.to_owned().into(), kind, default: None });
    let types =
        vec![Type::Long, Type::Enum(Vec::from_iter(symbol)), Type::Record(fields.collect())];
    Schema::new(Format::Avro(avro::Schema { types, root: 2 })).unwrap()
}

#[derive(Debug, PartialEq)]
struct Record {
    value: Vec<u8>,
    headers: BTreeMap<String, String>,
}

type Published = BTreeMap<Partition, Vec<Record>>;

/// Runs a batch that carries the schemas 1 and 2. Every card is stored with the number 7, and no holder.
fn run(
    is_old: bool,
    events: &[&[u8]],
    adjust: impl FnOnce(&mut Layout, &Application),
) -> Published {
    let application = Application::builder("desk", 2).table(CARDS).stream::<Card>("puts", 1);
    let application = application.output(COPIES, 1).build().unwrap();
    let route = StreamRoute { uses_registry: true, ..StreamRoute::from_source(STREAM, "puts") };
    let mut layout = Layout { routes: vec![route], ..Layout::new(&application, 1, 2, 1) };
    adjust(&mut layout, &application);
    let genesis = Checkpoint::genesis(&layout, []);
    let keys = RestoredKeys::new(&genesis, &layout, ShardId(0));
    let setup = Setup {
        layout,
        application: application.into(),
        ledger: 1,
        configuration: 0,
        node: NodeId { shard: ShardId(0), replica: 0 },
        settings: Settings { publishes: true, ..Settings::default() },
        spill: Default::default(),
        filter: Default::default(),
        issuer: Default::default(),
    };
    let mut replica = Replica::resume(setup, &genesis, keys, Duration::ZERO);

    let mut chunk = ChunkBuilder::default();
    (0..).zip(events).for_each(|(offset, event)| chunk.push(offset, Some(event)));
    let end = Position { offset: events.len() as i64, ..Position::START };
    let runs = [vec![chunk.finish(Partition::of_source(STREAM, 0), Position::START, end)]];
    let schemas = [1, 2].map(|id: u32| (id, Ok(schema(Some(id.to_string().repeat(500))))));
    let sections = Sections { runs: &runs, schemas: &schemas, ..Sections::default() };
    let (batch, _) = Batch::encode(1, Header { epoch: Epoch(1), ..Header::default() }, sections);
    let batch = if is_old { [b"LLB\x06", &batch[4..]].concat().into() } else { batch };

    let log = |record| Input::Log { lane: LaneId(0), records: vec![record], at_end: true };
    let (mut inputs, mut published) = (VecDeque::from([log((1, batch))]), Published::new());
    while let Some(input) = inputs.pop_front() {
        replica.handle(input, Duration::ZERO);
        while let Some(output) = replica.poll(Duration::ZERO) {
            match output {
                Output::Job(job) => inputs.push_back(Input::Finished(job.run())),
                Output::Fetch(fetch) => {
                    let mut fetched = fetch.answer();
                    fetch.keys().for_each(|_| fetched.push(Some(&[7])));
                    inputs.push_back(Input::Fetched(fetched));
                }
                Output::Log(LogCommand::Append { batch, .. }) if Receipts::are_in(&batch) => {
                    inputs.push_back(log((2, batch)));
                }
                Output::Log(LogCommand::Publish { results, .. }) => {
                    for piece in results.iter() {
                        let records = piece.whole_records().map(|record| {
                            let text = |bytes: &[u8]| String::from_utf8(bytes.into()).unwrap();
                            let headers = read_headers(record.raw_headers);
                            let headers = headers.map(|it| (text(it.0), text(it.1.unwrap())));
                            Record {
                                value: record.value.unwrap().into(),
                                headers: headers.collect(),
                            }
                        });
                        published.entry(piece.partition).or_default().extend(records);
                    }
                }
                Output::Stop(stop) => panic!("{stop}"),
                _ => {}
            }
        }
    }
    published
}

fn parse(json: impl AsRef<[u8]>) -> Value {
    serde_json::from_slice(json.as_ref()).unwrap()
}

#[test]
fn a_put_that_only_stores_an_added_columns_default_is_no_change() {
    let changes = |is_old, events: &[&[u8]]| {
        let ran = run(is_old, events, |layout, application| {
            let tables = (application, application.tables());
            *layout = layout.clone().with_change_feed(tables, 1, false);
        });
        let feed = ran.get(&OutputId::changes(TableId(0)).partition(0));
        let changes = feed.into_iter().flatten().map(|it| parse(&it.value));
        Value::from_iter(changes.map(|it| json!([it["before"]["holder"], it["after"]["holder"]])))
    };
    let (same, other) = (&br#"{"number":7}"#[..], &br#"{"number":7,"holder":"Ada"}"#[..]);
    assert_eq!(changes(true, &[same, same, other]), json!([["", ""], ["", "Ada"]]));
    assert_eq!(changes(false, &[other]), json!([["", "Ada"]]));
    assert_eq!(changes(false, &[same, same, other]), json!([["", "Ada"]]));
}

#[test]
fn a_record_whose_schema_lacks_a_member_carries_its_whole_json() {
    let published = |is_old| {
        let ran = run(is_old, &[br#"{"number":7,"holder":"Ada"}"#], |layout, _| {
            let mut target = json!({"id": 9, "schema": schema(None), "message": []});
            target["leaves_out"] = json!(["offset", "epoch", "position", "status"]);
            let target: Target = serde_json::from_value(target).unwrap();
            let topics = [StreamTopic::Results(STREAM), StreamTopic::Output(OutputId(0))];
            layout.schemas =
                topics.map(|topic| TopicSchema { topic, origin: 0, target: target.clone() }).into();
        });
        <[Record; 2]>::try_from(Vec::from_iter(ran.into_values().flatten())).unwrap()
    };
    for (old, new) in published(true).into_iter().zip(published(false)) {
        assert_eq!(old, Record { value: vec![0, 0, 0, 0, 9, 14], headers: BTreeMap::new() });
        assert_eq!((new.value, new.headers.len()), (old.value, 2));
        assert_eq!(new.headers["ledgerline-left-out"], "holder");
        assert_eq!(parse(&new.headers["ledgerline-json"])["holder"], "Ada");
    }
}

#[test]
fn events_that_outgrow_their_epochs_share_are_decoded_again_by_their_own_schemas() {
    let events = Vec::from_iter((0..2000).map(|it| [0, 0, 0, 0, 1 + (it % 2) as u8, 14, 0]));
    let events = Vec::from_iter(events.iter().map(|it| &it[..]));
    let [old, new] = [true, false].map(|is_old| {
        run(is_old, &events, |layout, _| {
            (layout.limits.declared_bytes, layout.limits.slice_bytes) = (20_000, 20_000);
        })
    });
    assert!(old == new);
    for (id, result) in ["1", "2"].iter().cycle().zip(&new[&Partition::of_source(STREAM, 0)]) {
        assert_eq!(parse(&result.value)["holder"], id.repeat(500));
    }
}
