//! An event stores just the rows that postcard would, in a frame or alone, whatever its types' serde code.

use std::fmt::Debug;
use std::marker::PhantomData;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::rc::Rc;
use std::sync::Arc;

use ledgerline_api::erased::{
    Declaration, Effects, EventHead, EventPayload, Frame, FrameSettings, MAX_ROW_BYTES, Progress,
    StreamId, TableId, Unguarded,
};
use ledgerline_api::{Application, Event, Keys, Record, Rejection, Table, Timers, Transaction};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use xxhash_rust::xxh3::xxh3_64;

trait Sample: Record + Debug {
    fn new(number: u64) -> Self;
}

fn table<R>() -> Table<u8, R> {
    Table::new("rows", &["id"])
}

/// Reads a row, replaces or deletes it so many times, and reads it again.
#[derive(Deserialize)]
#[serde(bound = "")]
struct Replace<R> {
    number: u64,
    times: u32,
    #[serde(skip)]
    row: PhantomData<R>,
}

impl<R: Sample> Event for Replace<R> {
    type Output = u64;

    fn declare(&self, keys: &mut Keys) {
        keys.read_write(table::<R>(), &0);
    }

    fn apply(&self, transaction: &mut Transaction) -> Result<u64, Rejection> {
        let before = transaction.get(table::<R>(), &0);
        for _ in 0..self.times {
            transaction.put(table(), &0, &R::new(self.number));
        }
        if self.times == 0 {
            transaction.delete(table::<R>(), &0);
        }
        let seen = format!("{before:?} {:?}", transaction.get(table::<R>(), &0));
        match self.number % 11 {
            1 => Err("aborted".into()),
            2 => Err(Rejection::new("refused").with_detail(seen).keeping_writes()),
            _ => Ok(xxh3_64(seen.as_bytes())),
        }
    }
}

/// How many events put their row, and how many the engine rejected.
#[derive(Debug, Default)]
struct Tally {
    put: u32,
    failed: u32,
}

/// Takes the bytes that postcard writes off the front of those that it expects.
struct Compare<'a>(&'a [u8]);

impl postcard::ser_flavors::Flavor for Compare<'_> {
    type Output = bool;

    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.try_extend(&[byte])
    }

    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        self.0 = self.0.strip_prefix(bytes).ok_or(postcard::Error::SerializeBufferFull)?;
        Ok(())
    }

    fn finalize(self) -> postcard::Result<bool> {
        Ok(self.0.is_empty())
    }
}

/// The bytes that postcard makes of a row, if it reads them back as they are.
fn by_postcard<R: Sample>(number: u64) -> Option<Vec<u8>> {
    let store = || {
        let bytes = postcard::to_stdvec(&R::new(number)).ok()?;
        let (again, rest) = postcard::take_from_bytes::<R>(&bytes).ok()?;
        let is_same =
            rest.is_empty() && postcard::serialize_with_flavor(&again, Compare(&bytes)).ok()?;
        (is_same && bytes.len() <= MAX_ROW_BYTES).then_some(bytes)
    };
    catch_unwind(AssertUnwindSafe(store)).ok().flatten()
}

/// Runs the same events alone and in one frame, and fails if those differ from each other or from
/// postcard. Every third event uses the type `Other`.
fn compare_on<R: Sample, Other: Sample>(events: impl Iterator<Item = (u64, u64)>) -> Tally {
    let builder = Application::builder("twins", 1).table(table::<R>());
    let builder = builder.stream::<Replace<R>>("a", 1).stream::<Replace<Other>>("b", 1);
    let application = Arc::new(builder.build().unwrap());
    let (mut stored, mut frame, mut tally) =
        (None, Frame::new(application.clone()), Tally::default());
    let (mut declaration, mut alone) = <(Declaration, Effects)>::default();
    frame.begin(FrameSettings { transaction_bytes: usize::MAX, ..FrameSettings::default() });
    let slot = frame.add_row(TableId(0), None);
    for (index, (number, times)) in events.enumerate() {
        let event = format!(r#"{{"number":{number},"times":{times}}}"#);
        let stream = StreamId(index as u16 % 3 / 2);
        application.declare(stream, EventPayload::Value(event.as_bytes()), &mut declaration);
        let (packed, row) = (declaration.packed(), |_| Option::<Vec<u8>>::as_deref(&stored));
        application.apply(stream, packed, 1, &row, &mut alone);
        let head = EventHead { stream, position: 0, partition: 0, offset: 0 };
        frame.add_event(head, packed, [slot]).unwrap();
        assert_eq!(frame.apply(usize::MAX, usize::MAX, None, &Unguarded), Progress::Done);
        assert_eq!(frame.outcome(index), alone.outcome(), "{event}");
        assert!(frame.writes(index).map(|write| (write.index, write.after)).eq(alone.writes()));
        alone.writes().for_each(|(_, row)| stored = row.map(<[u8]>::to_vec));
        assert_eq!(frame.row(slot), stored.as_deref());

        let result = alone.outcome().read().unwrap().members();
        let faults = [Rejection::ENCODING_FAILED, Rejection::TOO_LARGE, Rejection::PANICKED];
        tally.failed += u32::from(faults.iter().any(|reason| result.contains(reason)));
        let put = alone.writes().find_map(|(_, row)| row);
        tally.put += u32::from(put.is_some());
        // Postcard does not mind these.
        let is_refused = ["aborted", "skip_serializing_if", "all that the event has put"];
        if stream.0 == 0 && times > 0 && !is_refused.iter().any(|cause| result.contains(cause)) {
            assert_eq!(put, by_postcard::<R>(number).as_deref(), "{event}");
        }
    }
    tally
}

/// Numbers of every magnitude, each put up to three times.
fn events() -> impl Iterator<Item = (u64, u64)> {
    let random = (0..600_u32).map(|seed| xxh3_64(&seed.to_le_bytes()));
    random.map(|random| (random >> (random % 64), random / 64 % 4))
}

fn compare<R: Sample>() -> Tally {
    compare_on::<R, R>(events())
}

macro_rules! row {
    ($name:ident |$number:ident| $($(#[$attribute:meta])* $field:ident: $type:ty = $value:expr,)*) => {
        #[derive(Debug, Serialize, Deserialize)]
        struct $name {
            $($(#[$attribute])* $field: $type,)*
        }

        impl Sample for $name {
            fn new($number: u64) -> Self {
                Self { $($field: $value,)* }
            }
        }
    };
}

mod awkward;

#[test]
fn every_kind_of_column_is_stored() {
    #[derive(Debug, Serialize, Deserialize)]
    enum Side {
        Buy,
        Sell,
    }
    #[derive(Debug, Serialize, Deserialize)]
    struct Cents(i64);
    row! { Plain |n|
        a: u8 = n as u8, b: u16 = n as u16, c: u32 = n as u32, d: u64 = n,
        e: i8 = n as i8, f: i16 = n as i16, g: i32 = !n as i32, h: Cents = Cents(!n as i64),
        i: u128 = u128::from(n) << (n % 65), j: i128 = !i128::from(n) << (n % 63),
        list: Vec<u16> = vec![n as u16; n as usize % 150],
        flag: bool = n & 1 == 0,
        side: Side = if n & 2 == 0 { Side::Buy } else { Side::Sell },
        note: Option<String> = (n & 4 == 0).then(|| "é".repeat(n as usize % 200)),
    }
    let tally = compare::<Plain>();
    assert!(tally.put > 400 && tally.failed == 0, "{tally:?}");
}

#[test]
fn a_skipped_field_resets_at_each_read_and_need_not_be_send() {
    row! { Cached |n| value: u64 = n, #[serde(skip)] _cache: Rc<u64> = Rc::new(n), }
    let tally = compare::<Cached>();
    assert!(tally.put > 400 && tally.failed == 0, "{tally:?}");
}

#[test]
fn a_row_that_cannot_be_stored_rejects_its_event_at_once() {
    fn picky<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
        match u64::deserialize(deserializer)? {
            0 => Err(de::Error::custom("refused")),
            1 => Ok(7),
            2 => std::panic::resume_unwind(Box::new("on purpose")),
            number => Ok(number),
        }
    }
    row! { Picky |n| #[serde(deserialize_with = "picky")] value: u64 = n % 7, }
    row! { Sparse |n|
        value: u64 = n,
        #[serde(skip_serializing_if = "Option::is_none")] rest: Option<u8> = (n & 1 == 0).then_some(1),
    }
    row! { Long |n| text: String = "x".repeat(n as usize % 5 * 16_384), }
    for tally in [compare::<Picky>(), compare::<Sparse>(), compare::<Long>()] {
        assert!(tally.put > 50 && tally.failed > 50, "{tally:?}");
    }
}

#[test]
fn a_type_that_reads_other_values_than_it_writes_is_stored_if_the_bytes_are_the_same() {
    fn narrow<S: Serializer>(number: &u64, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_u32(*number as u32)
    }
    fn lenient<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
        let is_stored = !deserializer.is_human_readable();
        u64::deserialize(deserializer).or_else(|error| if is_stored { Ok(0) } else { Err(error) })
    }
    row! { Narrow |n| #[serde(serialize_with = "narrow")] value: u64 = n, }
    row! { Lenient |n|
        #[serde(serialize_with = "narrow", deserialize_with = "lenient")] value: u64 = n % 3,
    }
    for tally in [compare::<Narrow>(), compare::<Lenient>()] {
        assert!(tally.put > 400 && tally.failed == 0, "{tally:?}");
    }
}

#[test]
fn an_older_handler_reads_and_keeps_the_columns_of_a_newer_row() {
    row! { Older |n| value: u64 = n, }
    row! { Newer |n| value: u64 = n, #[serde(default)] note: String = n.to_string(), }
    let tally = compare_on::<Newer, Older>(events());
    assert!(tally.put > 200 && tally.failed == 0, "{tally:?}");
}

#[test]
fn replaced_rows_count_toward_all_that_an_event_may_put() {
    row! { Text |n| text: String = "x".repeat(n as usize), }
    // Each row is stored in 16 KiB, so 4,096 of them are just within the limit.
    assert_eq!(compare_on::<Text, Text>([(16_382, 4096), (16_382, 4097)].into_iter()).failed, 1);
}

#[test]
fn a_timer_counts_toward_that_too() {
    const TIMERS: Timers<Fill> = Timers::of("fills");
    row! { Text |n| text: String = "x".repeat(n as usize), }
    #[derive(Serialize, Deserialize)]
    struct Fill {}

    impl Event for Fill {
        type Output = ();

        fn declare(&self, keys: &mut Keys) {
            keys.write(table::<Text>(), &0).write(table::<Text>(), &1).timer(TIMERS, "again");
        }

        fn apply(&self, transaction: &mut Transaction) -> Result<(), Rejection> {
            // Together they just reach the limit.
            transaction.put(table(), &1, &Text::new(16_382));
            (1..4096).for_each(|_| transaction.put(table(), &0, &Text::new(16_382)));
            transaction.set_timer(TIMERS, "again", "2030-01-01T00:00:00Z".parse().unwrap(), self);
            Ok(())
        }
    }

    let builder = Application::builder("fills", 1).table(table::<Text>());
    let application = builder.stream::<Fill>("fills", 1).timers(TIMERS).build().unwrap();
    let (mut declaration, mut effects) = <(Declaration, Effects)>::default();
    application.declare(StreamId(0), EventPayload::Value(b"{}"), &mut declaration);
    application.apply(StreamId(0), declaration.packed(), 3, &|_| None, &mut effects);
    assert!(effects.outcome().read().unwrap().members().contains(Rejection::TOO_LARGE));
}

#[test]
fn an_unchecked_table_stores_a_row_that_cannot_be_read_but_the_harness_does_not() {
    fn picky<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
        let number = u64::deserialize(deserializer)?;
        if number == 3 { Err(de::Error::custom("refused")) } else { Ok(number) }
    }
    row! { Picky |n| #[serde(deserialize_with = "picky")] value: u64 = n, }
    #[derive(Deserialize)]
    struct Put(u64);
    impl Event for Put {
        type Output = ();

        fn declare(&self, keys: &mut Keys) {
            keys.write(table::<Picky>(), &0);
        }

        fn apply(&self, transaction: &mut Transaction) -> Result<(), Rejection> {
            transaction.put(table(), &0, &Picky::new(self.0));
            Ok(())
        }
    }

    for (table, writes) in [(table::<Picky>(), 0), (table::<Picky>().unchecked(), 1)] {
        let builder = Application::builder("puts", 1).table(table).stream::<Put>("puts", 1);
        let application = builder.build().unwrap();
        let (mut declaration, mut effects) = <(Declaration, Effects)>::default();
        application.declare(StreamId(0), EventPayload::Value(b"3"), &mut declaration);
        application.apply(StreamId(0), declaration.packed(), 1, &|_| None, &mut effects);
        assert_eq!(effects.writes().count(), writes);
        let result = ledgerline_api::Harness::new(application).send("puts", "3");
        assert_eq!(result["reason"], Rejection::ENCODING_FAILED);
    }
}
