//! The two forms of a batch: an event per line for text, and frames for any bytes.

use std::ops::Range;

use memchr::{memchr, memchr_iter, memrchr};
use serde::de::IgnoredAny;

use super::error::{Error, Kind};

const MAX_EVENTS: usize = ledgerline_protocol::Request::MAX_LINES;
/// A frame is a big-endian length of this many bytes, and then that many bytes.
const LENGTH_BYTES: usize = size_of::<u32>();
/// How gzip, Zstandard, LZ4 and zip begin. They may store some lines as they are.
const COMPRESSED: [&[u8]; 4] =
    [b"\x1f\x8b\x08", b"\x28\xb5\x2f\xfd", b"\x04\x22\x4d\x18", b"PK\x03\x04"];

/// An empty line is an event too, so that results line up with the lines that were sent.
pub(super) fn split_lines(body: &[u8], reads_only_text: bool) -> Result<Vec<Range<usize>>, Error> {
    let unfinished = body.last().is_some_and(|&last| last != b'\n').then_some(body.len());
    let ends = memchr_iter(b'\n', body).chain(unfinished).take(MAX_EVENTS + 1);
    let mut start = 0;
    let lines: Vec<_> = ends.map(|end| std::mem::replace(&mut start, end + 1)..end).collect();
    if lines.len() > MAX_EVENTS {
        return Err(Kind::TooLarge.because(format!("a batch may have {MAX_EVENTS} lines")));
    }
    check_lines_are_events(body, &lines, reads_only_text)
        .map_err(|problem| Kind::BadRequest.because(problem))?;
    Ok(lines)
}

/// Refuses a body whose line feeds do not part its events, since the pieces might run. A bad line
/// among lines of JSON is no such case if the stream reads only text, and gets a rejection of its own.
fn check_lines_are_events(
    body: &[u8],
    lines: &[Range<usize>],
    reads_only_text: bool,
) -> Result<(), &'static str> {
    let is_object = |line: &Range<usize>| matches!(body[line.clone()].trim_ascii(), [b'{', inside @ .., b'}'] if is_text(inside));
    let is_only_first_line = || lines.len() > 1 && lines[1..].iter().all(is_object);
    if COMPRESSED.iter().any(|magic| body.starts_with(magic)) && !is_only_first_line() {
        return Err("the body is compressed; send it uncompressed");
    }
    let may_be_cut = match reads_only_text {
        true => lines.len() > 1 && !lines.iter().any(is_object),
        false => memchr(b'\n', body).is_some(),
    };
    if may_be_cut && !is_text(body) {
        return Err("the body is not UTF-8 text, so its line feeds may lie within events; post \
                    binary events to /v1/streams/{stream}/frames");
    }
    if lines.len() < 2 {
        return Ok(());
    }
    let json = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body).trim_ascii_start();
    let mut values = serde_json::Deserializer::from_slice(json).into_iter::<IgnoredAny>();
    if matches!(values.next(), Some(Ok(_)))
        && memchr(b'\n', &json[..values.byte_offset()]).is_some()
    {
        return Err("the body begins with JSON that spans several lines; write each event on one \
                    line, with no array around them, as `jq -c` does");
    }
    Ok(())
}

fn is_text(bytes: &[u8]) -> bool {
    bytes.iter().all(|byte| *byte >= b' ' || byte.is_ascii_whitespace())
        && str::from_utf8(bytes).is_ok()
}

/// The events in a body of frames. None runs unless the last frame is whole.
pub(super) fn split_frames(body: &[u8]) -> Result<Vec<Range<usize>>, Error> {
    let (mut events, mut at) = (Vec::new(), 0);
    while at < body.len() {
        if events.len() == MAX_EVENTS {
            return Err(Kind::TooLarge.because(format!("a batch may have {MAX_EVENTS} frames")));
        }
        let frame = body[at..].split_first_chunk::<LENGTH_BYTES>();
        let event =
            frame.and_then(|(length, rest)| rest.get(..u32::from_be_bytes(*length) as usize));
        let event = event.ok_or_else(|| {
            Kind::BadRequest.because(format!(
                "frame {} at byte {at} goes beyond the body's end; write each event as its length \
                 in 4 big-endian bytes, and then its bytes",
                events.len() + 1,
            ))
        })?;
        at += LENGTH_BYTES + event.len();
        events.push(at - event.len()..at);
    }
    Ok(events)
}

/// Turns results that each end in a line feed into frames. It works in place and from the end,
/// because an answer has room for only one copy.
pub(super) fn lines_to_frames(results: &mut Vec<u8>) {
    let mut unmoved = results.len();
    let growth = memchr_iter(b'\n', results).count() * (LENGTH_BYTES - 1);
    results.reserve_exact(growth);
    results.resize(unmoved + growth, 0);
    let mut free = results.len();
    while let Some(end) = unmoved.checked_sub(1) {
        unmoved = memrchr(b'\n', &results[..end]).map_or(0, |previous| previous + 1);
        let length = end - unmoved;
        results.copy_within(unmoved..end, free - length);
        free -= LENGTH_BYTES + length;
        results[free..][..LENGTH_BYTES].copy_from_slice(&(length as u32).to_be_bytes());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_binary_batch_is_refused_whatever_its_pieces_look_like() {
        for body in [&b"\x01\x05\xff\n{}\n\x07\xc8\n\x02\x05"[..], b"{}\n{}\n\x01", b"\x01\n"] {
            assert!(split_lines(body, false).is_err(), "{body:?}");
        }
        assert!(split_lines(b"1,5\n2,7\n", false).is_ok_and(|lines| lines.len() == 2));
        assert!(split_lines(b"{}\n\xff\n{}", true).is_ok_and(|lines| lines.len() == 3));
    }

    #[test]
    fn a_byte_order_mark_does_not_hide_json_that_spans_lines() {
        assert!(split_lines("\u{feff}[\n{}\n]".as_bytes(), true).is_err());
    }
}
