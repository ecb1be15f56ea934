//! Writes events that are right, or wrong in one or two small ways.

use rand::RngExt;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};

const NAMES: &str = "id time from to wallet merchant payment amount currency fx Id amounts x";
const ODD_NUMBERS: &str = "0 1 -0 -1 00 01 1.0 1. .5 1e3 1E+3 1e-0 1e +1 - 0.0e0 1e999 0x10 \
    86399999 86400000 1000000000000000 1000000000000001 9007199254740991 9007199254740992 \
    9999999999999999999 18446744073709551617 184467440737095516160000000000000000001";
const ODD_PIECES: &str = r#"a U 0 - _ / é 😀 \ud800 \udc00 \ud83d\ude00 \u0000 \u0141 \u00e9 \u004A \u+041
    \u12 \U0041 \" \\ \/ \b \f \n \r \t \a \ ""#;
const ODD_BYTES: &[u8] =
    b"\"\\,:{}[]0-.eEun \t\n\r\x0b\x0c\x00\x1f\x7f\x80\xa0\xc0\xc3\xed\xf4\xff";
const ODD_SEQUENCES: [&[u8]; 5] =
    [b"\xef\xbb\xbf", b"\xed\xa0\x80", b"\xc0\xaf", b"\xf4\x90\x80\x80", b"\xf4\x8f\xbf\xbf"];

pub struct Events(pub SmallRng);

impl Events {
    pub fn next(&mut self, kind: &str) -> Vec<u8> {
        let mut names = vec!["id", "time", "amount", "currency"];
        names.extend_from_slice(match kind {
            "transfer" => &["from", "to"],
            "payment" => &["wallet", "merchant"],
            _ => &["wallet", "merchant", "payment"],
        });
        names.extend(self.one_in(2).then_some("fx"));
        let mut bytes = self.object(names).into_bytes();
        while self.one_in(3) && !bytes.is_empty() {
            let place = self.0.random_range(0..bytes.len());
            let byte = *ODD_BYTES.choose(&mut self.0).unwrap();
            match self.0.random_range(0..8) {
                0 => bytes.truncate(place),
                1 => bytes.push(byte),
                2 => bytes[place] = self.0.random(),
                3 => bytes[place] = byte,
                4 => bytes.insert(place, byte),
                5 => drop(
                    bytes.splice(place..place, ODD_SEQUENCES.choose(&mut self.0).unwrap().to_vec()),
                ),
                _ => _ = bytes.remove(place),
            }
        }
        bytes
    }

    fn object(&mut self, mut names: Vec<&str>) -> String {
        names.shuffle(&mut self.0);
        if self.one_in(30) {
            names.pop();
        }
        while self.one_in(3) {
            let name = if self.one_in(2) { "x" } else { self.pick(NAMES) };
            names.insert(self.0.random_range(0..=names.len()), name);
        }
        let members: Vec<String> = names.into_iter().map(|name| self.member(name)).collect();
        format!("{}{{{}}}{}", self.space(), members.join(","), self.space())
    }

    fn member(&mut self, name: &str) -> String {
        let value = match name {
            _ if self.one_in(40) => self.anything(),
            "x" => self.anything(),
            "id" | "payment" => self.id(),
            "currency" => {
                let code = self.pick("USD EUR GBP JPY CHF AAA ZZZ");
                self.string(code)
            }
            "fx" if self.one_in(5) => "null".to_owned(),
            "fx" => self.object(vec!["currency", "amount"]),
            _ if self.one_in(20) => self.pick(ODD_NUMBERS).to_owned(),
            _ => (self.0.random::<u64>() >> self.0.random_range(14..62)).to_string(),
        };
        [self.space(), &self.string(name), self.space(), ":", self.space(), &value, self.space()]
            .concat()
    }

    fn id(&mut self) -> String {
        let mut id = format!("{:032x}", self.0.random::<u128>());
        [8, 13, 18, 23].into_iter().for_each(|dash| id.insert(dash, '-'));
        if self.one_in(2) {
            let length = *[0, 1, 7, 15, 16, 17, 36, 63, 64, 65].choose(&mut self.0).unwrap();
            id = (0..length).map(|_| self.pick("A Z a f z 0 9 _ . : -")).collect();
        }
        self.string(&id)
    }

    fn anything(&mut self) -> String {
        match self.0.random_range(0..9) {
            0 => self.pick("null true false [] {} nul True [1,] {\"a\"} {1:1}").to_owned(),
            1 | 2 => self.pick(ODD_NUMBERS).to_owned(),
            3..=5 => {
                let pieces = self.0.random_range(0..5);
                format!("\"{}\"", String::from_iter((0..pieces).map(|_| self.pick(ODD_PIECES))))
            }
            6 => format!("[{},{}{}]", self.anything(), self.space(), self.anything()),
            7 => self.object(vec!["amount"]),
            _ => (0..self.0.random_range(60..66)).fold(
                self.pick("0 [] {}").to_owned(),
                |inner, _| {
                    if self.one_in(2) { format!("[{inner}]") } else { format!(r#"{{"":{inner}}}"#) }
                },
            ),
        }
    }

    /// Quotes `text`, sometimes with escapes, and rarely with something that doesn't belong.
    fn string(&mut self, text: &str) -> String {
        let escapes = self.one_in(6);
        let mut quoted = String::from('"');
        for character in text.chars() {
            let unit = u32::from(character);
            quoted += &match self.0.random_range(0..if escapes { 4 } else { 1 }) {
                // This differs from the character only in its high byte.
                1 if self.one_in(100) => format!("\\u{:04x}", unit + 0x100),
                1 => format!("\\u{unit:04x}"),
                2 => format!("\\u{unit:04X}"),
                _ => character.to_string(),
            };
        }
        if self.one_in(100) {
            quoted += self.pick(ODD_PIECES);
        }
        quoted + "\""
    }

    fn space(&mut self) -> &'static str {
        if self.one_in(10) { [" ", "\t", "\r\n", "  "].choose(&mut self.0).unwrap() } else { "" }
    }

    fn pick(&mut self, words: &'static str) -> &'static str {
        Vec::from_iter(words.split_whitespace()).choose(&mut self.0).unwrap()
    }

    fn one_in(&mut self, times: u32) -> bool {
        self.0.random_ratio(1, times)
    }
}
