//! Random batches and old messages, with valid checksums and odd contents.

use super::codecs::compress;
use super::forgery::{HEADER_BYTES, with_body};
use super::{Dice, batch_of_one};

const GIANT_BYTES: usize = (16 << 20) + 1;

/// Text that compresses about as well as events do, in sizes around those of Java's buffers.
fn text(dice: &mut Dice, most_bytes: usize) -> Vec<u8> {
    let most_bytes = dice.pick(&[1, 20, 20, 100, 100, 100, 3000, 20_000, 90_000]).min(most_bytes);
    let (size_bytes, words) = (dice.below(most_bytes), [(); 8].map(|()| dice.noise(12)));
    let mut text = Vec::new();
    while text.len() < size_bytes {
        text.extend(&words[dice.below(words.len())]);
    }
    text
}

/// Writes one record. Each of its oddities comes once in about `rarity` records.
struct Writer<'a> {
    dice: &'a mut Dice,
    rarity: usize,
    out: Vec<u8>,
}

impl Writer<'_> {
    /// `full_bytes` is the most that Java reads of such a number.
    fn number(&mut self, mut value: i64, full_bytes: usize) {
        if self.dice.odd("wrong number", self.rarity * 8) {
            value += self.dice.pick(&[-1, 1, -2, 2, -100, 100, 1 << 20, i32::MIN.into()]);
        }
        let (mut rest, mut bytes) = (((value << 1) ^ (value >> 63)) as u64, Vec::new());
        let least_bytes = match self.dice.odd("padded number", self.rarity) {
            true => self.dice.pick(&[2, 3, full_bytes, full_bytes, full_bytes, full_bytes + 1]),
            false => 1,
        };
        while rest > 0 || bytes.len() < least_bytes {
            bytes.push(rest as u8 | 0x80);
            rest >>= 7;
        }
        let has_spare_bits = bytes.len() == full_bytes && self.dice.odd("spare bits", 2);
        let last = bytes.last_mut().unwrap();
        *last = *last & 0x7f | if has_spare_bits { self.dice.pick(&[0x10, 0x40, 0x70]) } else { 0 };
        self.out.extend(bytes);
    }

    fn string(&mut self, null_once_in: usize, most_bytes: usize) {
        if self.dice.below(null_once_in) == 0 {
            let null = if self.dice.odd("other null", self.rarity) { -77 } else { -1 };
            return self.number(null, 5);
        }
        let is_giant = most_bytes == usize::MAX && self.dice.odd("giant", 1500);
        let text = if is_giant { vec![7; GIANT_BYTES] } else { text(self.dice, most_bytes) };
        self.number(text.len() as i64, 5);
        self.out.extend(text);
    }

    fn record(&mut self, mut delta: i64, most_bytes: usize) {
        let earlier = std::mem::take(&mut self.out);
        self.out.push(if self.dice.odd("attributes", self.rarity) { 0xff } else { 0 });
        self.number(0, 10);
        if self.dice.odd("stray offset", self.rarity) {
            delta += self.dice.pick(&[-1, 1, -3, 50]);
        }
        self.number(delta, 5);
        self.string(2, most_bytes);
        self.string(10, most_bytes);
        let headers = self.dice.pick(&[0, 0, 1, 3]);
        self.number(headers, 5);
        for _ in 0..headers {
            self.string(self.rarity * 8, 20);
            self.string(4, most_bytes);
        }
        if self.dice.odd("bytes after the headers", self.rarity * 4) {
            self.out.extend(self.dice.noise(3));
        }
        let body = std::mem::replace(&mut self.out, earlier);
        let error =
            if self.dice.odd("wrong size", self.rarity) { self.dice.pick(&[-1, 1, 9]) } else { 0 };
        self.number(body.len() as i64 + error, 5);
        self.out.extend(body);
    }
}

pub fn batch(dice: &mut Dice) -> Vec<u8> {
    let (mut count, codec) = (dice.pick(&[1, 1, 2, 3, 6, 40, 400]), dice.pick(&[0, 1, 2, 3, 4]));
    let most_bytes = match (count, codec) {
        (40.., _) => 200,
        (_, 0) => 100_000,
        _ => usize::MAX,
    };
    let step = if dice.odd("gaps", 20) { 3 } else { 1 };
    let rarity = count as usize * dice.pick(&[3, 10, 1000]);
    let mut writer = Writer { dice, rarity, out: Vec::new() };
    (0..count).for_each(|index| writer.record(i64::from(index * step), most_bytes));
    let (mut records, mut last_delta) = (writer.out, (count - 1) * step);
    damage(dice, &mut records, 60);
    if dice.odd("wrong count", 30) {
        count += dice.pick(&[-1, 1, -500]);
        last_delta = dice.pick(&[last_delta, (count - 1).max(0), i32::MAX]);
    }

    let mut header = batch_of_one()[..HEADER_BYTES].to_vec();
    header[23..27].copy_from_slice(&last_delta.to_be_bytes());
    header[57..].copy_from_slice(&count.to_be_bytes());
    // These are the flags for log append time, a transaction, control and a delete horizon.
    let flags = if dice.odd("flags", 30) { dice.pick(&[8, 16, 32, 64, 128]) } else { 0 };
    with_body(&header, codec | flags, &compress(dice, codec, &records))
}

/// Now and then changes a byte, cuts the end off or adds to it.
pub fn damage(dice: &mut Dice, bytes: &mut Vec<u8>, rarity: usize) {
    if dice.odd("changed byte", rarity) && !bytes.is_empty() {
        let anywhere = dice.below(bytes.len());
        let (early, late) = (anywhere % 24, bytes.len() - 1 - anywhere % 12);
        bytes[dice.pick(&[anywhere, early, late])] ^= 1 << dice.below(8);
    }
    if dice.odd("cut short", rarity * 2) {
        let lost = dice.pick(&[1, 4, 8, bytes.len() / 2, bytes.len()]);
        bytes.truncate(bytes.len().saturating_sub(lost));
    }
    if dice.odd("trailing bytes", rarity) {
        let size_bytes = dice.pick(&[1, 3, 4, 20, 40]);
        bytes.extend(if dice.below(2) == 0 { vec![0; size_bytes] } else { dice.noise(size_bytes) });
    }
}

fn message(
    dice: &mut Dice,
    (format, codec): (u8, u8),
    offset: i64,
    value: Option<&[u8]>,
) -> Vec<u8> {
    let mut body = vec![format, codec];
    body.extend(&1_700_000_000_000_i64.to_be_bytes()[..usize::from(format) * 8]);
    let key = (dice.below(2) == 0).then(|| text(dice, 20));
    for string in [key.as_deref(), value] {
        let error = if dice.odd("wrong length", 80) { dice.pick(&[-1, 1, -9000]) } else { 0 };
        body.extend((string.map_or(-1, |it| it.len() as i32) + error).to_be_bytes());
        body.extend(string.unwrap_or_default());
    }
    let (length, checksum) = (body.len() as u32 + 4, crc_fast::crc32_iso_hdlc(&body));
    [&offset.to_be_bytes()[..], &length.to_be_bytes(), &checksum.to_be_bytes(), &body].concat()
}

/// A message of format 0 or 1, which may wrap others.
pub fn old_message(dice: &mut Dice) -> Vec<u8> {
    let (format, codec) = (dice.pick(&[0, 1]), dice.pick(&[0, 1, 1, 2, 2, 3, 3, 4]));
    let (base_offset, count) = (dice.pick(&[0, 100]), dice.pick(&[1, 3, 10]));
    let value = |dice: &mut Dice| (dice.below(10) > 0).then(|| text(dice, usize::MAX));
    if codec == 0 {
        let value = value(dice);
        return message(dice, (format, codec), base_offset, value.as_deref());
    }
    let mut inner = Vec::new();
    for index in 0..count {
        let error = if dice.odd("stray offset", 40) { dice.pick(&[-1, 1, 500]) } else { 0 };
        let offset = index + error + if format == 0 { base_offset } else { 0 };
        let format = format ^ u8::from(dice.odd("other format", 60));
        let (codec, value) = (u8::from(dice.odd("wrapped twice", 80)), value(dice));
        inner.extend(message(dice, (format, codec), offset, value.as_deref()));
    }
    damage(dice, &mut inner, 12);
    let wrapped = compress(dice, codec, &inner);
    message(dice, (format, codec), base_offset + count - 1, Some(&wrapped))
}
