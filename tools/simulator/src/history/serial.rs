//! The serial run: all events one at a time, with every read and checkpoint in its place among them.

use std::collections::BTreeMap;
use std::sync::Arc;

use ledgerline_api::Application;
use ledgerline_protocol::batch::POSITIONS_PER_LANE;
use ledgerline_protocol::{Epoch, Found, LaneId, Layout, Page, ReadAnswer};

use super::{Event, Fields, History, Point, text};
use crate::indexes::Search;
use crate::model::{Model, Tables};
use crate::outputs::Follower;
use crate::pages::NoteScan;
use crate::resends::Answer;
use crate::script::Content;
use crate::timers::is_enqueued;
use crate::times::{LONGEST_LAG_MS, calendar_at};
use crate::verdict::{Coverage, Verdict, check};

enum Moment<'a> {
    Checkpoint(&'a Tables),
    Read(&'a [Vec<u8>], &'a ReadAnswer),
    Page(&'a NoteScan, &'a Page),
    Search((Search, usize), &'a Found),
    Event(usize, &'a [u8], &'a Fields),
}

impl History {
    /// Compares every result, read, checkpoint and output with the serial run.
    pub fn check_serial<'a>(
        &'a self,
        mut model: Model,
        checkpoints: impl Iterator<Item = (Epoch, &'a Tables)>,
        version_of: impl Fn(Epoch) -> (Arc<Application>, &'a Layout),
        coverage: &mut Coverage,
    ) -> Verdict {
        let (mut last_point, mut last_ids) = (None, BTreeMap::new());
        let (mut outputs, mut entered) = (Follower::new(&self.emitted), Epoch(0));
        model.take_changes();
        for (point, moment) in self.moments(checkpoints) {
            let (epoch, at) = (point.0, (point.0, version_of(point.0).1));
            while entered < epoch {
                let (version, layout) = version_of(entered);
                outputs.end_epoch((entered, layout), (version.version(), false))?;
                // A feed shows in just which epoch each row has expired.
                entered = if at.1.has_change_feed() { entered.next() } else { epoch };
                let expired = model.enter_epoch(self.times.of(entered)?, version_of(entered).0);
                (0..expired).for_each(|_| coverage.note("rows expired"));
                outputs.follow_changes(
                    (entered, at.1),
                    (self.times.calendar_of(entered).0, None, model.take_changes()),
                    coverage,
                )?;
            }
            model.schedule.now = self.times.calendar_of(epoch);
            match moment {
                Moment::Checkpoint(tables) => {
                    let agrees = model.equals(tables);
                    check!(agrees, Atomic, "checkpoint {epoch} is not the serial run");
                    outputs.end_epoch(at, (version_of(epoch).0.version(), epoch > Epoch(0)))?;
                    outputs.check_nothing_else(epoch)?;
                }
                Moment::Read(keys, answer) => {
                    let rows: Vec<_> =
                        keys.iter().map(|key| model.stored.get(&key[..]).cloned()).collect();
                    let agrees = answer.rows == rows;
                    check!(agrees, Atomic, "the read at {point:?} is not the serial run");
                }
                Moment::Page(scan, page) => {
                    let agrees = scan.finds(page, &model, &version_of(epoch).0);
                    check!(agrees, Atomic, "{page:?} is not the serial run's for {scan:?}");
                }
                Moment::Search((search, most_bytes), found) => {
                    let agrees = search.finds((found, most_bytes), &model, &version_of(epoch).0);
                    check!(agrees, Atomic, "{found:?} is not the serial run's for {search:?}");
                }
                Moment::Event(id, json, fields) => {
                    let event = &self.events[id];
                    let is_alone = last_point.replace(point) < Some(point);
                    check!(is_alone, Serial, "two events ran at {point:?}");
                    let last_id = last_ids.insert(event.partition, id);
                    let is_in_turn = match event.partition.is_posted() {
                        true => {
                            !event.follows || self.point_of(id - 1).is_some_and(|it| it < point)
                        }
                        false => last_id.and_then(|it| self.turn_of(it)) < self.turn_of(id),
                    };
                    let rival = event.rival.and_then(|rival| self.point_of(rival));
                    check!(rival.is_none(), ExactlyOnce, "event {id} ran under a key in use");
                    check!(is_in_turn, InputOrder, "event {id} ran after event {last_id:?}");
                    let lane = LaneId((fields.position / POSITIONS_PER_LANE as u64) as u16);
                    model.hotfix = self.hotfixes.get(&(lane, epoch)).copied();
                    let answer = check_result(event, json, fields, &mut model, coverage)?;
                    outputs.follow_emits(
                        at,
                        (event.content.id().unwrap_or(0), answer),
                        coverage,
                    )?;
                    outputs.follow_changes(
                        at,
                        (model.schedule.now.0, Some(point.1), model.take_changes()),
                        coverage,
                    )?;
                }
            }
        }
        let left = model.schedule.rows().len();
        check!(left == 0, Timers, "{left} timers have never fired");
        Ok(())
    }

    fn point_of(&self, id: usize) -> Option<Point> {
        self.events[id].result.as_ref().map(|(_, fields)| (fields.epoch, fields.position))
    }

    /// All that was answered or saved, in the order that it claims.
    fn moments<'a>(
        &'a self,
        checkpoints: impl Iterator<Item = (Epoch, &'a Tables)>,
    ) -> Vec<(Point, Moment<'a>)> {
        let mut moments = Vec::new();
        for (epoch, tables) in checkpoints {
            moments.push(((epoch, u64::MAX), Moment::Checkpoint(tables)));
        }
        for (question, answer) in &self.answers {
            moments.push(((answer.epoch, answer.position), Moment::Read(&question.keys, answer)));
        }
        moments
            .extend(self.pages.iter().map(|(it, page)| ((page.epoch, 0), Moment::Page(it, page))));
        for (search, found) in &self.searches {
            moments.push(((found.epoch, found.position), Moment::Search(*search, found)));
        }
        for (id, event) in self.events.iter().enumerate() {
            let Some((json, fields)) = &event.result else { continue };
            moments.push(((fields.epoch, fields.position), Moment::Event(id, json, fields)));
        }
        // The sort is stable, so a read stays before an event of the same position.
        moments.sort_by_key(|(point, _)| *point);
        moments
    }
}

/// Runs the event in the model, which must give the result that the ledger gave.
fn check_result(
    event: &Event,
    json: &[u8],
    fields: &Fields,
    model: &mut Model,
    coverage: &mut Coverage,
) -> Verdict<Answer> {
    let (stream, mut fired) = (event.partition.stream, None);
    if let Some(id) = event.content.id().filter(|_| event.is_fired) {
        if fields.reason.as_deref() == Some("timer_withdrawn") {
            coverage.note(if is_enqueued(id) { "second firings" } else { "timers withdrawn" });
            return Ok(Answer {
                outcome: Err("timer_withdrawn"),
                is_repeat: false,
                body_differs: false,
            });
        }
        coverage.note(if is_enqueued(id) { "enqueued events" } else { "timers fired" });
        fired = Some(Content::Script(model.schedule.fire(stream, id)?));
    }
    let is_fresh = model.schedule.now >= calendar_at(event.sent_time, LONGEST_LAG_MS);
    check!(is_fresh || model.schedule.streams == 0, Time, "{} ran at a stale time", text(json));
    let answer @ Answer { outcome, is_repeat, body_differs } =
        model.answer(stream, fired.as_ref().unwrap_or(&event.content));
    if is_repeat {
        coverage.note(if body_differs { "repeats with another body" } else { "repeats" });
        coverage.note(if outcome.is_ok() {
            "repeats of applied events"
        } else {
            "repeats of rejections"
        });
    }
    coverage.note(outcome.map_or_else(|reason| reason, |_| "applied"));
    let status = if outcome.is_ok() { "applied" } else { "rejected" };
    let got = (fields.status.as_str(), fields.seen, fields.reason.as_deref());
    let agrees = got == (status, outcome.ok(), outcome.err())
        && (fields.repeat, fields.body_differs) == (is_repeat, body_differs);
    check!(agrees, Serial, "{} should be {answer:?}: {:?}", text(json), event.content);
    Ok(answer)
}
