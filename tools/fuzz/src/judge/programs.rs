//! Random programs. A request is kept as its [`Shape`], from which the judge draws it again.

use ledgerline_simulator::shared::Kind::{self, *};
use ledgerline_simulator::shared::{
    Access, CLUMPED, EXPIRING, Mischief, NAMED, Scope, Script, Step, Sweep,
};

use crate::settings::table_count;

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

#[rustfmt::skip]
const USUAL_KINDS: [Kind; 16] = [
    Read, Read, Read, Update, Update, Update, Update, Delete, Put, UpdateOrDelete, UpdateOrDelete,
    UpdateDeclaredTwice, PutAndRead, Nothing, PutDeleteAndRead, Resize,
];
const WRONG_KINDS: [Kind; 3] = [ReadDeclaredAsWrite, PutDeclaredAsRead, ReadUndeclared];
const RARE_ENDS: [Step; 4] = [
    Step::Reject { one_in: 1, keeps_writes: false },
    Step::Reject { one_in: 1, keeps_writes: true },
    Step::InApply(Mischief::Panic),
    Step::InDeclare(Mischief::Panic),
];

/// One kind of step on `count` of the first `modulus` rows of a table.
fn sweep(
    random: &mut Random,
    table: u8,
    kind: Kind,
    count: u64,
    modulus: u64,
    padding: u64,
) -> Step {
    let (first, stride) = (random.below(modulus), random.pick(&[1, 1, 1, 7, 0]));
    Step::Sweep(Sweep { table, kind, first, stride, count, modulus, letters: padding as u32 })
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
    pub fn programs(self) -> Vec<Script> {
        let (phase, random) = (Phase::new(self.phase), &mut Random(self.seed));
        let most = match self.profile {
            b'l' | b'o' | b'S' => 600,
            b'k' | b'K' => 60,
            b'x' => 4,
            b'q' => 3,
            _ => phase.lines,
        };
        let count = 1 + random.below(most);
        let mut all_letters = 0;
        let program = |_| {
            let mut steps: Vec<_> =
                (0..1 + random.below(phase.most_ops)).map(|_| phase.small_op(random)).collect();
            steps.extend(phase.special_op(self.profile, random));
            if self.profile == b'S' || self.profile == b's' && random.one_in(5) {
                steps.extend(phase.op_in_scope(self.profile, random));
            }
            steps.extend(match random.below(80) {
                0..4 => Some(random.pick(&RARE_ENDS)),
                4..10 => Some(Step::Reject { one_in: 3, keeps_writes: false }),
                _ => None,
            });
            let mut letters = 0;
            if self.profile == b'o' && all_letters < 6 << 20 {
                // The longest results lie on both sides of the limit.
                letters = random.pick(&[500, 5000, 60_000, 65_455]) + random.below(20) as usize;
                all_letters += letters;
            }
            steps.push(Step::Report(letters));
            Script { id: random.below(1000), declared: Vec::new(), steps }
        };
        (0..count).map(program).collect()
    }
}

struct Phase {
    seed: u64,
    table_count: u64,
    tables: Vec<u8>,
    rows: u64,
    padding: u64,
    most_ops: u64,
    lines: u64,
}

impl Phase {
    fn new(seed: u64) -> Phase {
        let (mut random, table_count) = (Random(seed), table_count());
        let choices = [0, 0, NAMED, CLUMPED, 5, EXPIRING, 7, (table_count - 1) as u8];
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

    fn small_op(&self, random: &mut Random) -> Step {
        let kinds: &[Kind] = if random.one_in(400) { &WRONG_KINDS } else { &USUAL_KINDS };
        let (kind, table) = (random.pick(kinds), random.pick(&self.tables));
        let count = if random.one_in(300) { random.below(40) } else { 1 };
        let padding = random.below(self.padding + 1);
        sweep(random, table, kind, count, self.rows, padding)
    }

    /// Declares a whole table, and uses some of its rows.
    fn op_in_scope(&self, profile: u8, random: &mut Random) -> [Step; 2] {
        let kind = random.pick(&[ReadUndeclared, UpdateUndeclared, PutUndeclared]);
        let (table, count, modulus, padding) = match random.below(10) {
            0 if profile == b'S' => (5, random.pick(&[100, 101, 2000, 10_001]), 40_000, 2),
            1..5 if profile == b'S' => (1, random.pick(&[1, 6]), 1100, 65_000),
            _ => (random.pick(&self.tables), random.pick(&[1, 1, 3]), self.rows, self.padding),
        };
        let scope = Step::Declare(Scope::Wide(table), Access::Both);
        [scope, sweep(random, table, kind, count, modulus, padding)]
    }

    /// What the profile adds to a small program.
    fn special_op(&self, profile: u8, random: &mut Random) -> Option<Step> {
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
            b'm' => (random.below(self.table_count) as u8, kind, 1, 500, self.padding),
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
        Some(sweep(random, table, kind, count, modulus, padding))
    }
}
