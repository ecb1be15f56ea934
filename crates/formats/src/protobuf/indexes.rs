//! Which message a record's indexes name.
//!
//! Confluent's Java serializer counts the nested messages that the text declares. Its Go serializer also
//! counts the entry type of each `map` field that the author put before them. A registry may print a
//! text in another order, so any of the maps may have come first.

use super::read::{Entry, Fit, NO_MESSAGE};
use super::{Meaning, Message, Schema};
use crate::wire::{Budget, Input};
use crate::{Rules, Unreadable};

const AMBIGUOUS: Unreadable = "serializers count the messages beside a `map` field differently, \
    and it could be more than one of them; declare its message at the top level of its file";
/// A record is read once as each of them.
const MOST_RIVALS: usize = 16;

impl Schema {
    pub(crate) fn read(
        &self,
        body: &[u8],
        (budget, rules): (Budget, Rules),
        entries: &mut Vec<Entry>,
        out: &mut Vec<u8>,
    ) -> Result<(), Unreadable> {
        let (mut input, start) = (Input(body), out.len());
        let mut read_as = |message: &Message, record: &[u8], out: &mut Vec<u8>| {
            out.truncate(start);
            self.read_as(message, record, (budget, rules), entries, out)
        };
        let by_java = self.javas_message(&mut input, rules);
        let by_java = by_java.and_then(|message| read_as(message, input.0, out));
        if by_java == Ok(Fit::Exact) || rules == Rules::First || Input(body).size()? < 2 {
            return by_java.map(drop);
        }

        let mut input = Input(body);
        let mut readings = Vec::from_iter(by_java.is_ok().then(|| out.clone()));
        let mut may_be_gos = by_java == Err(NO_MESSAGE);
        for rival in self.gos_messages(&mut input)? {
            if let Ok(fit) = read_as(rival, input.0, out) {
                may_be_gos |= fit == Fit::Exact;
                if readings.len() < 2 && !readings.contains(out) {
                    readings.push(out.clone());
                }
            }
        }
        if !may_be_gos || readings.is_empty() {
            by_java?;
        } else if readings.len() > 1 {
            return Err(AMBIGUOUS);
        }
        out.clone_from(&readings[0]);
        Ok(())
    }

    #[inline]
    fn javas_message(&self, input: &mut Input, rules: Rules) -> Result<&Message, Unreadable> {
        let mut message = None;
        for _ in 0..input.size()? {
            message = Some(self.step(message, input.size()?).ok_or(NO_MESSAGE)?);
        }
        let can_be_sent =
            |message: &&Message| message.meaning != Meaning::MapEntry || rules == Rules::First;
        message.or_else(|| self.step(None, 0)).filter(can_be_sent).ok_or(NO_MESSAGE)
    }

    /// Those that the indexes name for some order of the maps. With all maps last, that is Java's.
    fn gos_messages(&self, input: &mut Input) -> Result<Vec<&Message>, Unreadable> {
        let depth = input.size()?;
        let mut found = Vec::from_iter(self.step(None, input.size()?));
        for _ in 1..depth {
            let index = input.size()?;
            for outer in std::mem::take(&mut found) {
                // The entry types that the text does not declare come last.
                let nested = outer.nested.iter().filter_map(|&id| self.messages.get(id));
                let is_entry = |message: &&Message| message.meaning == Meaning::MapEntry;
                let places =
                    index.saturating_sub(nested.rev().take_while(is_entry).count())..=index;
                let rivals = places.filter_map(|place| self.step(Some(outer), place));
                found.extend(rivals.filter(|rival| !is_entry(rival)));
            }
            if found.len() > MOST_RIVALS {
                return Err(AMBIGUOUS);
            }
        }
        Ok(found)
    }
}
