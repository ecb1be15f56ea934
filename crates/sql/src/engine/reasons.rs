//! The reasons that a program can give without computing them. Only those may label a metric.

use std::collections::HashSet;

use crate::Program;

/// The engine's, and PostgreSQL's conditions.
const BUILT_IN: [&str; 19] = [
    "division_by_zero",
    "encoding_failed",
    "function_executed_no_return_statement",
    "id_reused",
    "invalid_row_count_in_limit_clause",
    "malformed",
    "no_data_found",
    "not_null_violation",
    "not_unique",
    "null_value_not_allowed",
    "numeric_value_out_of_range",
    "panicked",
    "poison",
    "timer_withdrawn",
    "too_large",
    "too_many_keys",
    "too_many_look_ups",
    "too_many_rows",
    "undeclared_access",
];

/// It also has whatever else lies between two quotes of the text, which does no harm.
pub(super) fn constant_in(text: &str, program: &Program) -> HashSet<String> {
    let checks = program.tables.iter().flat_map(|table| &table.checks);
    let domains = program.types.iter().filter_map(|(_, ty)| ty.domain.as_ref());
    let checks = checks.chain(domains.flat_map(|domain| domain.checks.iter()));
    let constraints = (checks.map(|check| &*check.name))
        .chain(program.tables.iter().map(|table| &*table.key_name))
        .chain(program.indexes.iter().map(|index| &*index.name));
    BUILT_IN.into_iter().chain(constraints).chain(text.split('\'')).map(String::from).collect()
}
