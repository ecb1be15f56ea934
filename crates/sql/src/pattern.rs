//! The patterns of `~`: a subset on which PostgreSQL and `regex-lite` agree.

use regex_lite::{Regex, RegexBuilder};

use crate::diagnostic::{Compiled, mistake};

#[derive(Clone, Debug)]
pub(crate) enum Pattern {
    /// `^[…]{m,n}$`, which is what most ids and codes are checked with, once for each event.
    Run {
        allowed: Box<[bool; 256]>,
        least: usize,
        most: usize,
    },
    General(Regex),
}

/// A character or a bracket, and how often it repeats.
struct Piece {
    /// All bytes beyond ASCII have the same entry.
    allowed: [bool; 256],
    least: usize,
    most: Option<usize>,
}

impl Pattern {
    pub fn new(pattern: &str) -> Compiled<Pattern> {
        Self::translate(pattern).ok_or_else(|| {
            mistake!(
                Unsupported,
                "write a short pattern with only ASCII characters, […], ^, $, *, +, ? and {{m,n}}"
            )
        })
    }

    fn translate(pattern: &str) -> Option<Pattern> {
        let mut rest = Some(pattern).filter(|text| text.is_ascii() && text.len() <= 1000)?;
        let mut source = String::new();
        let mut pieces = Vec::new();
        let mut anchors = 0;
        while !rest.is_empty() {
            if let Some(after) = rest.strip_prefix(['^', '$']) {
                source += &rest[..1];
                anchors += 1;
                rest = after;
                continue;
            }
            let allowed = Self::class(&mut rest)?;
            let (least, most) = Self::repeats(&mut rest)?;
            let negated = allowed[255];
            let listed = (0..128).filter(|&byte| allowed[byte] != negated);
            let listed: String = listed.map(|byte| format!("\\x{byte:02x}")).collect();
            let caret = if negated { "^" } else { "" };
            let upper = most.map_or(String::new(), |most| most.to_string());
            source += &format!("[{caret}{listed}]{{{least},{upper}}}");
            pieces.push(Piece { allowed, least, most });
        }
        if let [Piece { allowed, least, most }] = pieces[..]
            && anchors == 2
            && source.starts_with("^[")
            && source.ends_with("}$")
            && !allowed[255]
        {
            let most = most.unwrap_or(usize::MAX);
            return Some(Pattern::Run { allowed: Box::new(allowed), least, most });
        }
        RegexBuilder::new(&source).size_limit(1 << 18).build().ok().map(Pattern::General)
    }

    fn class(rest: &mut &str) -> Option<[bool; 256]> {
        let mut allowed = [false; 256];
        let Some(inside) = rest.strip_prefix('[') else {
            let byte = rest.bytes().next().filter(|byte| !b".\\()|*+?{".contains(byte))?;
            allowed[usize::from(byte)] = true;
            *rest = &rest[1..];
            return Some(allowed);
        };
        let listed = inside.strip_prefix('^').unwrap_or(inside);
        let end = 1 + listed.get(1..)?.find(']')?;
        let mut members = &listed.as_bytes()[..end];
        if members.iter().any(|byte| b"[\\".contains(byte)) {
            return None;
        }
        while !members.is_empty() {
            let (first, last, after) = match members {
                [_, b'-', _, b'-', _, ..] => return None,
                [first, b'-', last, after @ ..] => (first, last, after),
                _ => (&members[0], &members[0], &members[1..]),
            };
            (first <= last)
                .then(|| allowed[usize::from(*first)..=usize::from(*last)].fill(true))?;
            members = after;
        }
        *rest = &listed[end + 1..];
        Some(allowed.map(|is_listed| is_listed != inside.starts_with('^')))
    }

    fn repeats(rest: &mut &str) -> Option<(usize, Option<usize>)> {
        let count = |digits: &str| {
            digits.parse::<u8>().ok().filter(|_| !digits.starts_with('+')).map(usize::from)
        };
        let (length, least, most) = match rest.bytes().next() {
            Some(b'*') => (1, 0, None),
            Some(b'+') => (1, 1, None),
            Some(b'?') => (1, 0, Some(1)),
            Some(b'{') => {
                let inside = &rest[1..rest.find('}')?];
                let (least, most) = inside.split_once(',').unwrap_or((inside, inside));
                let most = if most.is_empty() { None } else { Some(count(most)?) };
                (inside.len() + 2, count(least)?, most)
            }
            _ => (0, 1, Some(1)),
        };
        *rest = &rest[length..];
        most.is_none_or(|most| least <= most).then_some((least, most))
    }

    #[inline]
    pub fn matches(&self, text: &str) -> bool {
        match self {
            Pattern::Run { allowed, least, most } => {
                (*least..=*most).contains(&text.len())
                    && text.bytes().all(|byte| allowed[usize::from(byte)])
            }
            Pattern::General(regex) => regex.is_match(text),
        }
    }
}
