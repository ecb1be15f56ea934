//! How a transaction names several keys of an ordered table.

use std::ops::{Bound, Range, RangeBounds, RangeFrom, RangeInclusive, RangeTo, RangeToInclusive};

use serde::Serialize;

/// The first columns of a key of type `K`, or all of them.
///
/// Tuples of up to six columns have their prefixes. For a key that is a struct, write
/// `impl Prefix<YourKey> for u64 {}`, with the type of its first field or a tuple of the first few.
pub trait Prefix<K>: Serialize {}

impl<K: Serialize> Prefix<K> for K {}

macro_rules! prefixes {
    ($($first:ident)+ |) => {};
    ($($first:ident)+ | $next:ident $($rest:ident)*) => {
        #[allow(unused_parens)]
        impl<$($first: Serialize,)+ $next, $($rest),*> Prefix<($($first,)+ $next, $($rest),*)>
            for ($($first),+)
        {
        }
        prefixes!($($first)+ $next | $($rest)*);
    };
}

prefixes!(A | B);
prefixes!(A | B C);
prefixes!(A | B C D);
prefixes!(A | B C D E);
prefixes!(A | B C D E F);

/// Some consecutive keys under one parent: a reference to a [`Prefix`], or a range of prefixes.
///
/// A prefix has at least the parent's columns, and stands for every key that begins with it. An open
/// end stops with the parent's rows. So `&7` is all of parent 7, and `(7, 20)..` is those from 20 on.
pub trait KeyRange<K> {
    /// The type of its ends.
    type Prefix: Prefix<K>;

    /// Its lower and upper end.
    fn ends(&self) -> (Bound<&Self::Prefix>, Bound<&Self::Prefix>);
}

impl<K, P: Prefix<K>> KeyRange<K> for &P {
    type Prefix = P;

    fn ends(&self) -> (Bound<&P>, Bound<&P>) {
        (Bound::Included(self), Bound::Included(self))
    }
}

macro_rules! ranges {
    ($($range:ty),+) => {$(
        impl<K, P: Prefix<K>> KeyRange<K> for $range {
            type Prefix = P;

            fn ends(&self) -> (Bound<&P>, Bound<&P>) {
                (self.start_bound(), self.end_bound())
            }
        }
    )+};
}

ranges!(Range<P>, RangeInclusive<P>, RangeFrom<P>, RangeTo<P>, RangeToInclusive<P>);
ranges!((Bound<P>, Bound<P>));
