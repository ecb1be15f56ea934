//! Random programs. A request is kept as its [`Shape`], from which the judge draws it again.

use crate::table_count;

/// SplitMix64.
pub struct Random(pub u64);

impl Random {
    pub fn next(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x9E37_79B9_7F4A_7C15);
        let mixed = (self.0 ^ self.0 >> 30).wrapping_mul(0xBF58_476D_1CE4_E5B9);
        let mixed = (mixed ^ mixed >> 27).wrapping_mul(0x94D0_49BB_1331_11EB);
        mixed ^ mixed >> 31
    }

    pub fn below(&mut self, bound: u64) -> u64 {
        self.next() % bound
    }

    pub fn one_in(&mut self, count: u64) -> bool {
        self.below(count) == 0
    }

    pub fn pick<T: Copy>(&mut self, all: &[T]) -> T {
        all[self.below(all.len() as u64) as usize]
    }
}

/// What an operation does to each of its rows. The numbers are those that an event carries.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    Read = 0,
    Update = 1,
    Delete = 2,
    Put = 3,
    UpdateOrDelete = 4,
    UpdateDeclaredTwice = 5,
    PutAndRead = 6,
    Nothing = 7,
    ReadDeclaredAsWrite = 8,
    PutDeclaredAsRead = 9,
    PutDeleteAndRead = 10,
    Resize = 11,
    ReadUndeclared = 12,
}

/// How a program ends.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum End {
    Applied = 0,
    Rejected = 1,
    RejectedKeepingWrites = 2,
    PanicInApply = 3,
    RejectedByChance = 4,
    PanicInDeclare = 6,
}

use Kind::*;

#[rustfmt::skip]
const USUAL_KINDS: [Kind; 16] = [
    Read, Read, Read, Update, Update, Update, Update, Delete, Put, UpdateOrDelete, UpdateOrDelete,
    UpdateDeclaredTwice, PutAndRead, Nothing, PutDeleteAndRead, Resize,
];
const WRONG_KINDS: [Kind; 3] = [ReadDeclaredAsWrite, PutDeclaredAsRead, ReadUndeclared];
const RARE_ENDS: [End; 4] =
    [End::Rejected, End::RejectedKeepingWrites, End::PanicInApply, End::PanicInDeclare];

pub const NAMED: u64 = 2;
pub const CLUMPED: u64 = 3;
pub const EXPIRING: u64 = 6;

/// The key of a row of the table [`NAMED`].
pub fn name(id: u64) -> String {
    if id == 0 {
        return String::new();
    }
    let odd = ["", ",", "\"", "\n", "\r\n", " é", "\0", "\u{feff}#"][(id % 8) as usize];
    let text = format!("{odd}{id}");
    let length: usize = match id % 1009 {
        5 => 1019,
        6 if id > 50_000 => 1020,
        7 => 57,
        8 => 58,
        9 => 59,
        _ => 0,
    };
    "k".repeat(length.saturating_sub(text.len())) + &text
}

pub fn is_too_long(table: u64, id: u64) -> bool {
    table == NAMED && id % 1009 == 6 && id > 50_000
}

#[derive(Clone, Copy, Debug)]
pub struct Op {
    pub table: u64,
    pub kind: Kind,
    first: u64,
    stride: u64,
    count: u64,
    modulus: u64,
    pub value: u64,
    pub padding: u64,
}

impl Op {
    /// An operation on `count` of the first `modulus` rows of a table.
    fn draw(
        random: &mut Random,
        table: u64,
        kind: Kind,
        count: u64,
        modulus: u64,
        padding: u64,
    ) -> Op {
        let (first, stride) = (random.below(modulus), random.pick(&[1, 1, 1, 7, 0]));
        Op { table, kind, first, stride, count, modulus, value: random.below(1000), padding }
    }

    pub fn ids(self) -> impl Iterator<Item = u64> {
        (0..self.count).map(move |step| (self.first + step * self.stride) % self.modulus)
    }

    fn to_json(self) -> String {
        let Op { table, kind, first, stride, count, modulus, value, padding } = self;
        format!("[{table},{},{first},{stride},{count},{modulus},{value},{padding}]", kind as u8)
    }
}

#[derive(Debug)]
pub struct Program {
    pub ops: Vec<Op>,
    pub end: End,
    /// The bytes of padding in the result.
    pub out: u64,
}

impl Program {
    pub fn to_line(&self) -> String {
        let ops = self.ops.iter().map(|op| op.to_json()).collect::<Vec<_>>().join(",");
        format!("{{\"ops\":[{ops}],\"end\":{},\"out\":{}}}\n", self.end as u8, self.out)
    }
}

/// All that a request's programs follow from.
#[derive(Clone, Copy)]
pub struct Shape {
    /// One of the letters that README.md lists.
    pub profile: u8,
    /// Requests of the same few seconds share it, and so meet in the same rows.
    pub phase: u64,
    pub seed: u64,
}

impl Shape {
    pub fn programs(self) -> Vec<Program> {
        let (phase, random) = (Phase::new(self.phase), &mut Random(self.seed));
        let most = match self.profile {
            b'l' | b'o' => 600,
            b'k' | b'K' => 60,
            b'x' => 4,
            b'q' => 3,
            _ => phase.lines,
        };
        let count = 1 + random.below(most);
        let mut programs: Vec<_> = (0..count).map(|_| phase.small_program(random)).collect();
        let mut out_bytes = 0;
        for program in &mut programs {
            program.ops.extend(phase.special_op(self.profile, random));
            if self.profile == b'o' && out_bytes < 6 << 20 {
                program.out = random.pick(&[500, 5000, 60_000, 65_470]) + random.below(20);
                out_bytes += program.out;
            }
        }
        programs
    }
}

struct Phase {
    seed: u64,
    table_count: u64,
    tables: Vec<u64>,
    rows: u64,
    padding: u64,
    most_ops: u64,
    lines: u64,
}

impl Phase {
    fn new(seed: u64) -> Phase {
        let (mut random, table_count) = (Random(seed), table_count());
        let choices = [0, 0, NAMED, CLUMPED, 5, EXPIRING, 7, table_count - 1];
        Phase {
            seed,
            table_count,
            tables: (0..1 + random.below(4)).map(|_| random.pick(&choices)).collect(),
            rows: random.pick(&[50, 300, 1000, 3000, 10_000, 60_000]),
            padding: random.pick(&[0, 0, 3, 20, 28, 40, 260]),
            most_ops: 2 + random.below(3),
            lines: random.pick(&[300, 1500, 4000, 8000]),
        }
    }

    fn small_program(&self, random: &mut Random) -> Program {
        let ops = (0..1 + random.below(self.most_ops)).map(|_| self.small_op(random)).collect();
        let end = match random.below(80) {
            0..4 => random.pick(&RARE_ENDS),
            4..10 => End::RejectedByChance,
            _ => End::Applied,
        };
        Program { ops, end, out: 0 }
    }

    fn small_op(&self, random: &mut Random) -> Op {
        let kinds: &[Kind] = if random.one_in(400) { &WRONG_KINDS } else { &USUAL_KINDS };
        let (kind, table) = (random.pick(kinds), random.pick(&self.tables));
        let count = if random.one_in(300) { random.below(40) } else { 1 };
        let padding = random.below(self.padding + 1);
        Op::draw(random, table, kind, count, self.rows, padding)
    }

    /// What the profile adds to a small program.
    fn special_op(&self, profile: u8, random: &mut Random) -> Option<Op> {
        let kind = random.pick(&USUAL_KINDS);
        let (table, kind, count, modulus, padding) = match profile {
            b'h' if random.one_in(3) => {
                (0, random.pick(&[Read, Read, Read, Read, Update]), 1, 2, 5)
            }
            // Table 4 gets only these inserts, and the other one is resident until they come.
            b'i' => {
                let table = if self.seed.is_multiple_of(2) { 4 } else { self.tables[0] };
                let rows = if self.seed.is_multiple_of(3) { 400_000 } else { 1 << 40 };
                (table, kind, 2, rows, self.padding)
            }
            b'm' => (random.below(self.table_count), kind, 1, 500, self.padding),
            b'l' | b'L' if profile == b'l' || random.one_in(200) => {
                let table = random.pick(&[1, 1, 1, 1, EXPIRING, self.tables[0]]);
                let padding = random.pick(&[300, 3000, 20_000, 65_000, 65_524]) + random.below(10);
                let rows = if table == 1 { 1100 } else { 40 };
                (table, kind, random.pick(&[1, 1, 1, 2, 6]), rows, padding)
            }
            b'x' => {
                let kind = random.pick(&[Read, Read, Read, Delete, Put, Put, Put, Update, Nothing]);
                (1, kind, random.pick(&[100, 400, 1000, 1024, 1025, 1100]), 1100, 65_520)
            }
            b'k' | b'K' => {
                let table = random.pick(&[self.tables[0], NAMED, 5]);
                let count = random.pick(&[17, 2000, 5000, 9990, 9998, 10_001]);
                (table, kind, count, if profile == b'K' { 1_500_000 } else { 40_000 }, 2)
            }
            _ => return None,
        };
        Some(Op::draw(random, table, kind, count, modulus, padding))
    }
}
