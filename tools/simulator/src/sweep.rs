//! One kind of step on many rows of a wide table, so that a short script can reach the real limits.

use serde::{Deserialize, Serialize};

use crate::script::{Access, Fill, Key, Step};

/// What a sweep declares for each of its rows, and does to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    Read,
    Update,
    Delete,
    Put,
    UpdateOrDelete,
    UpdateDeclaredTwice,
    PutAndRead,
    /// Declares a write, and does nothing.
    Nothing,
    PutDeleteAndRead,
    Resize,
    ReadDeclaredAsWrite,
    PutDeclaredAsRead,
    ReadUndeclared,
    UpdateUndeclared,
    PutUndeclared,
}

/// A script carries it as an array, since a request has thousands.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(from = "Array", into = "Array")]
pub struct Sweep {
    pub table: u8,
    pub kind: Kind,
    pub first: u64,
    pub stride: u64,
    pub count: u64,
    /// Ids wrap around at this one.
    pub modulus: u64,
    /// How much padding the rows get that it puts.
    pub letters: u32,
}

type Array = (u8, Kind, u64, u64, u64, u64, u32);

impl From<Array> for Sweep {
    fn from((table, kind, first, stride, count, modulus, letters): Array) -> Sweep {
        Sweep { table, kind, first, stride, count, modulus, letters }
    }
}

impl From<Sweep> for Array {
    fn from(Sweep { table, kind, first, stride, count, modulus, letters }: Sweep) -> Array {
        (table, kind, first, stride, count, modulus, letters)
    }
}

impl Sweep {
    pub fn ids(self) -> impl Iterator<Item = u64> {
        (0..self.count).map(move |step| (self.first + step * self.stride) % self.modulus)
    }

    pub fn declared(self) -> impl Iterator<Item = (Key, Access)> {
        let accesses: &[Access] = match self.kind {
            Kind::Read | Kind::PutDeclaredAsRead => &[Access::Read],
            Kind::Update | Kind::UpdateOrDelete | Kind::Resize => &[Access::Both],
            Kind::UpdateDeclaredTwice => &[Access::Write, Access::Read],
            Kind::ReadUndeclared | Kind::UpdateUndeclared | Kind::PutUndeclared => &[],
            _ => &[Access::Write],
        };
        let keys = self.ids().map(move |id| Key::Wide(self.table, id));
        keys.flat_map(move |key| accesses.iter().map(move |&access| (key, access)))
    }

    pub fn steps(self) -> impl Iterator<Item = Step> {
        let Sweep { table, kind, letters, .. } = self;
        self.ids().flat_map(move |id| {
            let key = Key::Wide(table, id);
            let (read, delete) = (Some(Step::Read(key)), Some(Step::Delete(key)));
            let put = |fill| Some(Step::Put { table, id, letters, fill });
            let steps = match kind {
                Kind::Read | Kind::ReadDeclaredAsWrite | Kind::ReadUndeclared => [read, None, None],
                Kind::Update | Kind::UpdateDeclaredTwice => [read, put(Fill::Exactly), None],
                Kind::Delete => [delete, None, None],
                Kind::Put | Kind::PutDeclaredAsRead | Kind::PutUndeclared => {
                    [put(Fill::Exactly), None, None]
                }
                Kind::UpdateOrDelete | Kind::UpdateUndeclared => [read, put(Fill::ByChance), None],
                Kind::PutAndRead => [put(Fill::Exactly), read, None],
                Kind::Nothing => [None; 3],
                Kind::PutDeleteAndRead => [put(Fill::Exactly), delete, read],
                Kind::Resize => [read, put(Fill::UpTo), None],
            };
            steps.into_iter().flatten()
        })
    }
}
