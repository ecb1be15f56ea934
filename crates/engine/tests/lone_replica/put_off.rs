//! Produced batches whose schema the registry has yet to give.

use ledgerline_formats::{Format, Schema, avro};
use ledgerline_protocol::topics::Produced;
use ledgerline_protocol::{Message, Pedigree, StreamRoute, Ticket};

use super::*;

const LANE: LaneId = LaneId(0);

fn bench(replica: u8) -> Bench {
    let mut bench = Bench::new(1, &[], |setup| {
        let route =
            StreamRoute { uses_registry: true, ..StreamRoute::from_source(StreamId(0), "touches") };
        setup.layout =
            Layout { routes: vec![route], ..Layout::new(&setup.application, 1, replica + 1, 1) };
        setup.node.replica = replica;
    });
    bench.order(0, Boundary::None, &[]);
    bench
}

fn of_new_schema(number: u32) -> Produced {
    Produced { schema_ids: vec![7], ..bursts::produced(number) }
}

fn give_schema(bench: &mut Bench) {
    let resolution = Ok(Schema::new(Format::Json).unwrap());
    bench.replica.handle(Input::Schema { lane: LANE, id: 7, resolution }, bench.now);
}

/// The batches that the replica appends within so many seconds.
fn appended(bench: &mut Bench, seconds: u32) -> Vec<Batch> {
    let mut batches = Vec::new();
    for _ in 0..seconds * 100 {
        bench.now += Duration::from_millis(10);
        while let Some(output) = bench.replica.poll(bench.now) {
            let input = match output {
                Output::Job(job) => Input::Finished(job.run()),
                Output::Log(LogCommand::Append { lane, batch }) => {
                    batches.extend(Batch::decode(1, &batch).unwrap());
                    // Its made-up records could not be read back.
                    if batches.last().is_some_and(|last| !last.produced().is_empty()) {
                        return batches;
                    }
                    bench.log(lane, batch)
                }
                _ => continue,
            };
            bench.replica.handle(input, bench.now);
        }
    }
    batches
}

#[test]
fn a_batch_that_its_client_would_not_send_again_waits_for_the_registry() {
    let were_put_off = |batches: Vec<Batch>| {
        Vec::from_iter(batches.iter().flat_map(Batch::produced).map(Produced::is_put_off))
    };
    let [mut retried, mut sent_once] = [false, true].map(|is_sent_once| {
        let mut bench = bench(0);
        bench.give(Input::Produce(vec![Produced { is_sent_once, ..of_new_schema(0) }]));
        bench
    });
    assert_eq!(were_put_off(appended(&mut retried, 60)), [true]);
    assert!(were_put_off(appended(&mut sent_once, 60)).is_empty());
    give_schema(&mut sent_once);
    assert_eq!(were_put_off(appended(&mut sent_once, 5)), [false]);
}

#[test]
fn a_replica_that_has_the_schema_takes_the_lane_from_one_that_puts_batches_off() {
    let (mut bench, leader) = (bench(1), NodeId { shard: ShardId(0), replica: 0 });
    for number in 0..2 {
        let ticket = Ticket { node: leader, number: number.into() };
        let mut copy = Produced { ticket, ..of_new_schema(number) };
        let pedigree =
            Pedigree { build: ledgerline_engine::Issuer::default().build, since: Epoch(0) };
        bench.give(Input::Peer(leader, pedigree, Message::Produce([copy.clone()].into())));
        copy.put_off();
        let (epoch, follows, _) = bench.heads[0];
        let header = Header { epoch: epoch.next(), follows, ..Header::default() };
        let topics = ledgerline_protocol::topics::TopicsSection {
            history: 0,
            shift: 0,
            produced: vec![copy],
            room: None,
        };
        let (batch, digest) =
            Batch::encode(1, header, Sections { topics: Some(&topics), ..Sections::default() });
        bench.heads[0] = (epoch.next(), digest, 0);
        let input = bench.log(LANE, batch);
        bench.replica.handle(input, bench.now);
        assert_eq!(appended(&mut bench, 1).is_empty(), number == 0);
        give_schema(&mut bench);
    }
}

#[test]
fn a_batch_with_256_of_the_largest_schemas_is_logged_with_them_all() {
    let types = vec![avro::Type::Enum(vec!["x".repeat(Schema::MOST_BYTES - 16)])];
    let schema = Schema::new(Format::Avro(avro::Schema { types, root: 0 })).unwrap();
    let (mut bench, schema_ids) = (bench(0), Vec::from_iter(1..=256));
    let copy = Produced { schema_ids: schema_ids.clone(), is_sent_once: true, ..of_new_schema(0) };
    bench.give(Input::Produce(vec![copy]));
    assert!(appended(&mut bench, 1).iter().all(|batch| batch.produced().is_empty()));
    for id in schema_ids {
        let resolution = Ok(schema.clone());
        bench.replica.handle(Input::Schema { lane: LANE, id, resolution }, bench.now);
    }
    let batch = appended(&mut bench, 5).pop().expect("the batch is logged");
    assert_eq!((batch.produced().len(), batch.schemas.len()), (1, 256));
}
