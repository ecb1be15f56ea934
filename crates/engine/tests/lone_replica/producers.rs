//! The memory that a lane's producers take.

use ledgerline_protocol::topics::{Produced, ProducerId, Stamp, Verdict};

use super::*;

/// Has so many new producers send one batch each, and returns how many of those are taken.
fn welcome(bench: &mut Bench, serials: std::ops::Range<u32>) -> usize {
    let first_batch = |serial: u32| {
        let copy = bursts::produced(serial);
        let producer = ProducerId { birth: Epoch(0), serial: serial.into() };
        Produced { stamp: Stamp { producer, sequence: 0, count: 1, ..copy.stamp }, ..copy }
    };
    let mut verdicts = Vec::new();
    bench.replica.handle(Input::Produce(serials.clone().map(first_batch).collect()), bench.now);
    while verdicts.len() < serials.len() {
        bench.now += Duration::from_millis(10);
        while let Some(output) = bench.replica.poll(bench.now) {
            let input = match output {
                Output::Job(job) => Input::Finished(job.run()),
                Output::Log(LogCommand::Append { lane, batch }) => bench.log(lane, batch),
                Output::Produced(more) => {
                    verdicts.extend(more.into_iter().map(|(_, verdict)| verdict.unwrap()));
                    continue;
                }
                _ => continue,
            };
            bench.replica.handle(input, bench.now);
        }
    }
    verdicts.iter().filter(|verdict| matches!(verdict, Verdict::Taken(_))).count()
}

#[test]
fn new_producers_wait_only_for_memory() {
    for (producers_bytes, expected) in [(10 << 20, 20_000..=20_000), (10 << 10, 300..=1000)] {
        let mut bench =
            Bench::new(1, &[], |setup| setup.settings.producers_bytes = producers_bytes);
        bench.order(0, Boundary::None, &[]);
        let taken = (0..20).map(|turn| welcome(&mut bench, turn * 1000..(turn + 1) * 1000));
        let taken: usize = taken.sum();
        assert!(expected.contains(&taken), "{taken} got into {producers_bytes} bytes");
    }
}
