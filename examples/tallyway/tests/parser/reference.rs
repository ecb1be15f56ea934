//! Rule 1 done the slow and obvious way, sharing no code with the real parser: check the UTF-8,
//! build a whole tree, then look fields up in it.

use std::iter::Peekable;
use std::str::Chars;

use serde_json::{Value, json};

enum Json {
    Null,
    Boolean,
    Number(String),
    String(Vec<u16>),
    Array(Vec<Json>),
    Object(Vec<(Vec<u16>, Json)>),
}

type Input<'a> = Peekable<Chars<'a>>;

/// The event as the human-readable form of a `Movement`, or `None` if it is malformed.
pub fn parse(kind: &str, value: &[u8]) -> Option<Value> {
    let input = &mut str::from_utf8(value).ok()?.chars().peekable();
    let event = read_value(input)?;
    if input.next().is_some() || event.depth() > 64 {
        return None;
    }
    let (payer, payee) = match kind {
        "transfer" => ("from", "to"),
        "payment" => ("wallet", "merchant"),
        _ => ("merchant", "wallet"),
    };
    let currency = event.only("currency")?.currency()?;
    let fx = match event.all("fx")[..] {
        [] | [Json::Null] => None,
        [fx] => Some(json!({
            "currency": fx.only("currency")?.currency().filter(|other| *other != currency)?,
            "amount": fx.only("amount")?.integer(1, 1_000_000_000_000_000)?,
        })),
        _ => return None,
    };
    Some(json!({
        "id": event.only("id")?.id()?,
        "kind": kind,
        "day": event.only("time")?.integer(0, 9_007_199_254_740_991)? / 86_400_000,
        "payer": event.only(payer)?.integer(0, 9_007_199_254_740_991)?,
        "payee": event.only(payee)?.integer(0, 9_007_199_254_740_991)?,
        "amount": event.only("amount")?.integer(1, 1_000_000_000_000_000)?,
        "currency": currency,
        "fx": fx,
        "payment": if kind == "refund" { Some(event.only("payment")?.id()?) } else { None },
    }))
}

impl Json {
    fn depth(&self) -> usize {
        match self {
            Self::Array(items) => 1 + items.iter().map(Self::depth).max().unwrap_or(0),
            Self::Object(members) => {
                1 + members.iter().map(|member| member.1.depth()).max().unwrap_or(0)
            }
            _ => 0,
        }
    }

    fn all(&self, name: &str) -> Vec<&Self> {
        let Self::Object(members) = self else { return Vec::new() };
        let name: Vec<u16> = name.encode_utf16().collect();
        members.iter().filter(|member| member.0 == name).map(|member| &member.1).collect()
    }

    fn only(&self, name: &str) -> Option<&Self> {
        <[&Self; 1]>::try_from(self.all(name)).ok().map(|[only]| only)
    }

    fn integer(&self, least: u64, most: u64) -> Option<u64> {
        let Self::Number(text) = self else { return None };
        text.parse().ok().filter(|number| (least..=most).contains(number))
    }

    fn text(&self, alphabet: &str, shortest: usize, longest: usize) -> Option<String> {
        let Self::String(units) = self else { return None };
        let text = String::from_utf16(units).ok()?;
        let is_legal = text.chars().all(|character| alphabet.contains(character));
        (is_legal && (shortest..=longest).contains(&text.len())).then_some(text)
    }

    fn id(&self) -> Option<String> {
        self.text("ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789_.:-", 1, 64)
    }

    fn currency(&self) -> Option<String> {
        self.text("ABCDEFGHIJKLMNOPQRSTUVWXYZ", 3, 3)
    }
}

fn read_while(input: &mut Input, alphabet: &str) -> String {
    std::iter::from_fn(|| input.next_if(|character| alphabet.contains(*character))).collect()
}

fn skip_space(input: &mut Input) {
    read_while(input, " \t\r\n");
}

/// Reads a value and the white space around it.
fn read_value(input: &mut Input) -> Option<Json> {
    skip_space(input);
    let value = match input.peek()? {
        '"' => Json::String(read_string(input)?),
        '[' => Json::Array(read_list(input, ']', read_value)?),
        '{' => Json::Object(read_list(input, '}', |input| {
            let Json::String(name) = read_value(input)? else { return None };
            input.next_if_eq(&':')?;
            Some((name, read_value(input)?))
        })?),
        _ => match read_while(input, "+-.0123456789Eaeflnrstu").as_str() {
            "null" => Json::Null,
            "true" | "false" => Json::Boolean,
            word => is_number(word).then(|| Json::Number(word.to_owned()))?,
        },
    };
    skip_space(input);
    Some(value)
}

fn read_list<T>(
    input: &mut Input,
    close: char,
    read_item: fn(&mut Input) -> Option<T>,
) -> Option<Vec<T>> {
    input.next();
    skip_space(input);
    let mut items = Vec::new();
    while input.next_if_eq(&close).is_none() {
        if !items.is_empty() {
            input.next_if_eq(&',')?;
        }
        items.push(read_item(input)?);
    }
    Some(items)
}

fn is_number(word: &str) -> bool {
    let digits = |text: &str| !text.is_empty() && text.chars().all(|digit| digit.is_ascii_digit());
    let unsigned = word.strip_prefix('-').unwrap_or(word);
    let (mantissa, exponent) = unsigned.split_once(['e', 'E']).unwrap_or((unsigned, "0"));
    let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, "0"));
    digits(whole)
        && (whole == "0" || !whole.starts_with('0'))
        && digits(fraction)
        && digits(exponent.strip_prefix(['+', '-']).unwrap_or(exponent))
}

fn read_string(input: &mut Input) -> Option<Vec<u16>> {
    input.next();
    let mut units = Vec::new();
    loop {
        match input.next()? {
            '"' => return Some(units),
            '\\' => units.push(match input.next()? {
                'u' => {
                    let digit = |_| input.next().filter(char::is_ascii_hexdigit);
                    u16::from_str_radix(&(0..4).map(digit).collect::<Option<String>>()?, 16).ok()?
                }
                letter => [34, 92, 47, 8, 12, 10, 13, 9]["\"\\/bfnrt".find(letter)?],
            }),
            control if control < ' ' => return None,
            character => units.extend_from_slice(character.encode_utf16(&mut [0; 2])),
        }
    }
}
