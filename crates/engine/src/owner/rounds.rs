//! An owner's part in a [round](crate::executor::scoped): the pages that an executor has asked for.
//!
//! A round's rows are lent as a later slice's are, and its pages follow them in the same body. Its
//! epoch is the oldest by then, so both are as the epoch before and the earlier slices have left them.

use ledgerline_api::Application;
use ledgerline_api::erased::end_of;
use ledgerline_protocol::Scan;

use crate::owner::lending::Lent;

/// Lets a rising scan run on to the first row after its end, which it returns. The executor then
/// knows that none lie between, and needs no further round if it appends some and scans those too.
pub(crate) fn run_on(scan: &mut Scan, application: &Application) -> Option<Vec<u8>> {
    let parent = application.parent_of(&scan.start).filter(|_| !scan.is_descending)?;
    Some(std::mem::replace(&mut scan.end, end_of(parent)))
}

/// The pages that one loan owes.
#[derive(Default)]
pub(crate) struct Pages {
    /// For each, the most that it may take, and then the page itself unless it takes more.
    all: Vec<(usize, Option<Vec<u8>>)>,
    unanswered: usize,
}

impl Pages {
    /// A page's last row may go over its share. Only the first may do so by more than that share.
    pub fn of(scans: &[Scan]) -> Pages {
        let mut all = Vec::from_iter(scans.iter().map(|scan| (2 * scan.most_bytes + 2, None)));
        all.iter_mut().take(1).for_each(|first| first.0 = usize::MAX);
        Pages { all, unanswered: scans.len() }
    }

    pub fn len(&self) -> usize {
        self.all.len()
    }

    pub fn are_here(&self) -> bool {
        self.unanswered == 0
    }

    pub fn handle_page(&mut self, index: usize, page: Vec<u8>) {
        let (most_bytes, kept) = &mut self.all[index];
        *kept = Some(page).filter(|page| page.len() <= *most_bytes);
        self.unanswered -= 1;
    }

    /// Appends each page as if it were a row.
    pub fn write(self, body: &mut Vec<u8>) {
        for (_, page) in self.all {
            page.as_deref().map_or(Lent::Withheld, |page| Lent::Row(Some(page))).write(body);
        }
    }
}
