//! Posted requests while every epoch is so slow that those in flight outlast the grace for keys.

use ledgerline_protocol::{Post, PostOutcome, Request, RequestKey, Ticket};

use super::*;

const STEP: Duration = Duration::from_millis(100);
const STEPS_PER_EPOCH: u32 = 15;

/// Posts a request at each step, and returns the outcomes that come from the step `first` on.
fn outcomes_from(first: u32) -> Vec<PostOutcome> {
    let mut bench = Bench::new(1, &[], |setup| {
        (setup.settings.epochs_in_flight, setup.settings.publishes) = (16, false);
    });
    let (mut done, mut running, mut outcomes) = (Epoch(0), VecDeque::new(), Vec::new());
    let mut inputs =
        VecDeque::from([Input::Log { lane: LaneId(0), records: Vec::new(), at_end: true }]);
    for step in 0..3_000 {
        let (now, number) = (STEP * step, u64::from(step));
        let request = Request {
            ticket: Ticket { node: NodeId { shard: ShardId(0), replica: 0 }, number },
            key: RequestKey([number; 2]),
            is_keyed: false,
            fingerprint: 0,
            stream: StreamId(0),
            lines: 1,
            sent_ms: None,
            after: done,
        };
        let post = Post::new(request, [&br#"{"writes":1}"#[..]].into_iter());
        inputs.push_back(Input::Post { post, is_new: true });
        inputs.extend(running.pop_front_if(|_| step % STEPS_PER_EPOCH == 0).map(Input::Finished));
        while let Some(input) = inputs.pop_front() {
            bench.replica.handle(input, now);
            while let Some(output) = bench.replica.poll(now) {
                match output {
                    Output::Job(job) => match job.run_guarded(&bench.guard) {
                        Some(it) if it.stage() == "lane" => {
                            running.push_back(it);
                        }
                        finished => inputs.extend(finished.map(Input::Finished)),
                    },
                    Output::Fetch(fetch) => {
                        let mut fetched = fetch.answer();
                        fetch.keys().for_each(|_| fetched.push(None));
                        inputs.push_back(Input::Fetched(fetched));
                    }
                    Output::Log(LogCommand::Append { lane, batch }) => {
                        inputs.push_back(bench.log(lane, batch));
                    }
                    Output::Done(trace) => done = trace.epoch,
                    Output::Posted(replies) if step >= first => {
                        outcomes.extend(replies.into_iter().map(|reply| reply.outcome));
                    }
                    Output::Stop(stop) => panic!("{stop}"),
                    _ => {}
                }
            }
        }
    }
    outcomes
}

#[test]
fn requests_are_answered_however_long_the_epochs_in_flight_take() {
    // By then the lane has seen how slow its epochs are.
    let outcomes = outcomes_from(2_000);
    let answered = outcomes.iter().filter(|it| matches!(it, PostOutcome::Ran { .. })).count();
    let stale = outcomes.iter().filter(|it| **it == PostOutcome::Stale).count();
    assert!(answered > 900 && stale == 0, "{answered} were answered, and {stale} called stale");
}

/// An expected failure: see the known issues. The grace grows only once a lane has timed slow epochs.
#[test]
#[should_panic(expected = "were called stale")]
fn requests_are_answered_when_epochs_first_become_slow() {
    let stale = outcomes_from(0).iter().filter(|it| **it == PostOutcome::Stale).count();
    assert!(stale == 0, "{stale} requests were called stale");
}
