//! What is yet to happen, in order of time and then of arrival.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use super::World;
use crate::verdict::Verdict;

pub type Action = Box<dyn FnOnce(&mut World) -> Verdict>;

#[derive(Default)]
pub struct Agenda {
    /// Each action's time, its serial number and its place in `actions`.
    order: BinaryHeap<Reverse<(Duration, u64, usize)>>,
    actions: Vec<Option<Action>>,
    free_places: Vec<usize>,
    added: u64,
}

impl Agenda {
    pub fn add(&mut self, at: Duration, action: Action) {
        let place = self.free_places.pop().unwrap_or_else(|| {
            self.actions.push(None);
            self.actions.len() - 1
        });
        self.actions[place] = Some(action);
        self.added += 1;
        self.order.push(Reverse((at, self.added, place)));
    }

    /// The next action and its time, unless that is after `limit`.
    pub fn next_by(&mut self, limit: Duration) -> Option<(Duration, Action)> {
        let &Reverse((at, _, place)) = self.order.peek().filter(|next| next.0.0 <= limit)?;
        self.order.pop();
        self.free_places.push(place);
        Some((at, self.actions[place].take()?))
    }
}
