//! Conflicts between a [scope](table_scope) and what lies within it.
//!
//! Those who declare the same scope conflict as they would on a row. A scope also conflicts with each
//! row or smaller scope within it, if either is written. So rows join no group because of a scope
//! that nobody declares in their epoch.

use ledgerline_api::Application;
use ledgerline_api::erased::{table_of, table_scope};

use crate::planner::conflicts::Row;

/// Marks the scopes among an epoch's rows, which `find` knows by key. Returns the pairs that conflict,
/// unless there is no scope.
pub(crate) fn find_conflicts(
    rows: &mut [Row],
    application: &Application,
    find: impl Fn(&[Row], &[u8]) -> Option<usize>,
) -> Option<Vec<(usize, usize)>> {
    let (mut of_table, mut has_parents, mut pairs) = ([None; 256], [false; 256], None);
    for (number, row) in rows.iter_mut().enumerate().filter(|it| application.is_scope(it.1.key)) {
        (row.is_scope, pairs) = (true, Some(Vec::new()));
        match table_of(row.key) {
            table if row.key == table_scope(table) => of_table[usize::from(table.0)] = Some(number),
            table => has_parents[usize::from(table.0)] = true,
        }
    }
    let mut pairs = pairs?;
    for (number, row) in rows.iter().enumerate() {
        let table = usize::from(table_of(row.key).0);
        let is_child = has_parents[table] && !row.is_scope && !planted!("a-named-key-is-a-phantom");
        let parent = is_child.then(|| find(rows, application.parent_of(row.key)?)).flatten();
        let is_written = row.written && !planted!("a-look-up-runs-beside-its-rows-writer");
        let around = [of_table[table], parent].into_iter().flatten();
        pairs.extend(around.filter(|&it| is_written || rows[it].written).map(|it| (it, number)));
    }
    Some(pairs)
}
