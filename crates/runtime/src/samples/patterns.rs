//! The ways in which a stream's JSON has been spelled, so that a usual event is matched and not skimmed.
//!
//! A pattern is literal text with a *gap* at each value, which runs up to the next quote. Patterns form a
//! tree, in which they share their beginnings. An event that fits one has the same names and types
//! as the event that it was made from, so only its texts are left to look at.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use wide::u8x16;

const MOST_STEPS: usize = 256;
const WINDOW_BYTES: usize = 16;

/// What fills a gap.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Gap {
    /// A string of the member whose name has this hash, without its quotes.
    Text(u32),
    /// It begins with a digit.
    Number,
    /// The rest of a value whose first byte ends the literal.
    Other,
    /// Nothing: the literal ends the event.
    End,
}

/// Any thread may match and add.
#[derive(Default)]
pub(super) struct Patterns {
    first: OnceLock<Box<Step>>,
    steps: AtomicUsize,
}

struct Step {
    /// The literal's first bytes, and a bit for each of those.
    start: u8x16,
    start_bits: u32,
    literal: Box<[u8]>,
    gap: Gap,
    next: OnceLock<Box<Step>>,
    /// What to try if this one does not fit.
    instead: OnceLock<Box<Step>>,
}

impl Patterns {
    /// Whether the event fits a pattern, and `accepts` each of its texts.
    #[inline(always)]
    pub fn fit(&self, json: &[u8], mut accepts: impl FnMut(u32, &[u8]) -> bool) -> bool {
        let (mut link, mut at) = (&self.first, 0);
        while let Some(step) = link.get() {
            let Some(gap_at) = step.gap_after(json, at) else {
                link = &step.instead;
                continue;
            };
            if step.gap == Gap::End {
                return true;
            }
            let Some(end) = end_of_gap(json, gap_at) else { return false };
            if let Gap::Text(name) = step.gap
                && !accepts(name, &json[gap_at..end])
            {
                return false;
            }
            (link, at) = (&step.next, end);
        }
        false
    }

    /// Whether [`add`](Self::add) may be of use. No pattern has an escape.
    pub fn may_take(&self, json: &[u8]) -> bool {
        self.steps.load(Relaxed) < MOST_STEPS && memchr::memchr(b'\\', json).is_none()
    }

    /// Adds the pattern of an event whose gaps begin at these places, as far as there is room.
    pub fn add(&self, json: &[u8], gaps: Vec<(usize, Gap)>) {
        let (mut link, mut at) = (&self.first, 0);
        for (gap_at, gap) in gaps.into_iter().chain([(json.len(), Gap::End)]) {
            let Some(literal) = json.get(at..gap_at) else { return };
            link = loop {
                if link.get().is_none() && self.steps.fetch_add(1, Relaxed) >= MOST_STEPS {
                    return;
                }
                let step = link.get_or_init(|| Step::new(literal, gap));
                if (&*step.literal, step.gap) == (literal, gap) {
                    break &step.next;
                }
                link = &step.instead;
            };
            let Some(end) = end_of_gap(json, gap_at) else { return };
            at = end;
        }
    }
}

impl Step {
    fn new(literal: &[u8], gap: Gap) -> Box<Step> {
        let (start, start_bits) =
            (window_at(literal, 0), (1 << literal.len().min(WINDOW_BYTES)) - 1);
        let (next, instead) = Default::default();
        Box::new(Step { start, start_bits, literal: literal.into(), gap, next, instead })
    }

    /// Where its gap begins, if it fits the event from `at` on.
    #[inline(always)]
    fn gap_after(&self, json: &[u8], at: usize) -> Option<usize> {
        let (equal, end) =
            (window_at(json, at).simd_eq(self.start), at.wrapping_add(self.literal.len()));
        let fits = !equal.to_bitmask() & self.start_bits == 0
            && end <= json.len()
            && (self.literal.len() <= WINDOW_BYTES || json[at..end] == *self.literal)
            && match self.gap {
                Gap::Number => json.get(end).is_some_and(u8::is_ascii_digit),
                Gap::End => end == json.len(),
                Gap::Text(_) | Gap::Other => true,
            };
        fits.then_some(end)
    }
}

/// The place of the next quote, or else the event's end. `None` if a backslash comes first.
#[inline(always)]
fn end_of_gap(json: &[u8], mut at: usize) -> Option<usize> {
    while at < json.len() {
        let window = window_at(json, at);
        let marks = window.simd_eq(u8x16::splat(b'"')) | window.simd_eq(u8x16::splat(b'\\'));
        let bits = marks.to_bitmask();
        if bits != 0 {
            at = at.wrapping_add(bits.trailing_zeros() as usize);
            return (json[at] == b'"').then_some(at);
        }
        at = at.wrapping_add(WINDOW_BYTES);
    }
    Some(json.len())
}

/// The bytes from `at` on, and zeros beyond the end.
#[inline(always)]
fn window_at(json: &[u8], at: usize) -> u8x16 {
    let rest = &json[at..];
    u8x16::from_array(match (rest.first_chunk(), json.last_chunk()) {
        (Some(&window), _) => window,
        (None, Some(&last)) => {
            let passed_bits = 8 * (WINDOW_BYTES - rest.len()) as u32;
            u128::from_le_bytes(last).unbounded_shr(passed_bits).to_le_bytes()
        }
        (None, None) => std::array::from_fn(|index| rest.get(index).copied().unwrap_or(0)),
    })
}
