//! Compact results, which must be served as the same bytes for ever.

use ledgerline_api::erased::{EventPayload, StreamId};
use ledgerline_protocol::codec::Reader;
use ledgerline_protocol::results::{CompactWriter, EventResult, ResultRenderer};
use ledgerline_protocol::source::Record;
use ledgerline_protocol::{ChunkBuilder, Epoch, LaneId, OutputRecord, Partition, Results};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

const UUID: &[u8] = b"0f8fad5b-d9cb-469f-a165-70867728950e";

fn piece(count: u32, records: Vec<u8>) -> Results {
    let partition = Partition::posted(StreamId(0), LaneId(0));
    Results { partition, epoch: Epoch(7), first: 10, count, records: records.into() }
}

#[test]
fn stored_results_are_rendered_as_the_release_that_stored_them_did() {
    let stored = [
        &b"\0\0\0\x02\x01\0\x03\0\x02\0\0\0\0\0\0\x07\xC0\x84\x3D"[..],
        b"\x05\x29\xA0\xDF\x58\xBF\x4D\x69\x9C\xFB\x7A\x01\x86\x65\x97\x57\x02\xE8",
        b"\0\x1E\"status\":\"applied\",\"balance\":8",
        b"\x02\0\x03a\"b\x1D\x0275",
        b"\x04\x32\x0A\x17rejected\",\"reason\":\"no\"",
    ];
    let results = piece(3, stored.concat()).rendered();
    let expected: [(Option<&[u8]>, &[u8]); 3] = [
        (
            Some(UUID),
            br#"{"offset":41,"epoch":7,"position":1000000,"id":"0f8fad5b-d9cb-469f-a165-70867728950e","status":"applied","balance":8}"#,
        ),
        (
            Some(b"a\"b"),
            br#"{"offset":42,"epoch":7,"position":1000001,"id":"a\"b","status":"applied","balance":75}"#,
        ),
        (None, br#"{"offset":50,"epoch":7,"position":1000002,"status":"rejected","reason":"no"}"#),
    ];
    assert_eq!(Vec::from_iter(results.iter()), expected);
}

/// Some compact results, the same ones rendered at once, and the lines of their answer.
fn any_results(random: &mut SmallRng, writer: &mut CompactWriter, is_topic: bool) -> [Vec<u8>; 3] {
    let upper_case = UUID.to_ascii_uppercase();
    let ids: [Option<&[u8]>; 7] = [
        None,
        Some(b""),
        Some(UUID),
        Some(&upper_case),
        Some(b"t1"),
        Some(b"t12"),
        Some(b"\n\n\""),
    ];
    let all_members: [&[u8]; 3] =
        [br#""status":"applied""#, br#""status":"applied","a":1"#, br#""status":"rejected""#];
    let payloads = [
        EventPayload::Value(br#"{"a":"b"}"#),
        EventPayload::Value(&[0xFF; 99]),
        EventPayload::Value(&[0; 99]),
        EventPayload::Null,
        EventPayload::Oversized { bytes: 1 << 30 },
    ];
    let (is_posted, mut offset) = (random.random::<bool>(), random.random_range(0..1 << 62));
    let (mut rendered, mut lines) = (Vec::new(), Vec::new());
    for position in 5..25 {
        offset += [1, 1, 9].choose(random).unwrap();
        let (id, members) = (*ids.choose(random).unwrap(), *all_members.choose(random).unwrap());
        let offset = (!is_posted).then_some(offset);
        let result = EventResult { offset, epoch: Epoch(7), position, id, members };
        let mut chunk = ChunkBuilder::default();
        chunk.push_record(0, *payloads.choose(random).unwrap(), None);
        let (_, stored) = chunk.into_records();
        let event = (is_posted && is_topic).then(|| Record::read(&mut Reader(&stored)).unwrap());
        writer.push(&result, event.as_ref().map(|event| (event, &stored[..])));
        let mut json = Vec::new();
        match event {
            Some(event) => result.write_with(event.payload, &mut json),
            None => result.write(&mut json),
        }
        let key = id.filter(|_| is_topic);
        OutputRecord { key, value: Some(&json), raw_headers: &[] }.write(&mut rendered);
        if (7..9).contains(&position) {
            result.write(&mut lines);
            lines.push(b'\n');
        }
    }
    [writer.finish(), rendered, lines]
}

#[test]
fn compact_results_are_served_as_if_they_had_been_rendered_at_once() {
    let mut random = SmallRng::seed_from_u64(1);
    for is_topic in [false, true] {
        let mut writer = CompactWriter::new(is_topic);
        for _ in 0..500 {
            let [compact, rendered, lines] = any_results(&mut random, &mut writer, is_topic);
            let (compact, rendered) = (piece(20, compact), piece(20, rendered));
            assert_eq!(compact.rendered(), rendered);
            assert!(compact.rendered_bytes() >= rendered.bytes());
            for results in [compact, rendered] {
                let (mut written, mut file) = (Vec::new(), Vec::new());
                results.write_lines(12..14, &mut written);
                assert_eq!(written, lines);
                results.encode(&mut file);
                assert_eq!(Results::decode_all(&file.into()), Ok(vec![results]));
            }
        }
    }
}

#[test]
fn a_result_that_is_written_over_the_last_is_the_same_as_one_written_anew() {
    let (mut random, mut renderer) = (SmallRng::seed_from_u64(3), ResultRenderer::default());
    let mut result =
        EventResult { offset: None, epoch: Epoch(9), position: 0, id: None, members: b"" };
    for _ in 0..50_000 {
        let (ids, offsets) =
            ([&b"a,"[..], b"19", b"\"\n", b"", UUID], [-3, 0, 95, 990, i64::MAX - 9]);
        match random.random_range(0..60) {
            0 => result.offset = None,
            1 => result.offset = offsets.choose(&mut random).copied(),
            2 => result.position = *[0, 95, 999_990, usize::MAX - 9].choose(&mut random).unwrap(),
            3 => result.epoch = Epoch(random.random_range(8..12)),
            4 => result.id = None,
            5..15 => result.id = ids.choose(&mut random).copied(),
            15..25 => {
                result.members = &br#""status":"applied","a":19"#[..random.random_range(0..25)]
            }
            _ => {}
        }
        result.offset = result.offset.map(|offset| offset.wrapping_add(1));
        result.position = result.position.wrapping_add(1);
        let mut anew = Vec::new();
        result.write(&mut anew);
        assert_eq!(
            renderer.render(&result).escape_ascii().to_string(),
            anew.escape_ascii().to_string()
        );
    }
}

#[test]
fn garbled_results_are_refused_or_can_be_rendered() {
    let (mut random, mut writer) = (SmallRng::seed_from_u64(2), CompactWriter::new(true));
    let mut refused = 0;
    for _ in 0..5_000 {
        let [mut compact, ..] = any_results(&mut random, &mut writer, true);
        let at = random.random_range(0..compact.len());
        compact[at] = random.random();
        let mut file = Vec::new();
        piece(20, compact).encode(&mut file);
        match Results::decode_all(&file.into()) {
            Ok(all) => assert_eq!(all[0].rendered().iter().count(), 20),
            Err(_) => refused += 1,
        }
    }
    assert!(refused > 100, "{refused}");
}
