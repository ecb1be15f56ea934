//! The name that PostgreSQL gives an item of a list which has no alias.
//!
//! Here only columns and calls have names. A statement is refused if one of PostgreSQL's other names would make it
//! mean something else there.

use pg_query::protobuf as pg;
use pg_query::{Node, NodeEnum};

use super::syntax::words;

/// A name, and whether it only says what kind of expression the item is. A cast replaces such a name.
type Name<'n> = (&'n str, bool);

pub(super) fn in_postgres(item: &Node) -> Option<&str> {
    name_of(item).map(|(name, _)| name)
}

fn name_of(item: &Node) -> Option<Name<'_>> {
    let own = |name| Some((name, false));
    match item.node.as_ref()? {
        NodeEnum::ColumnRef(column) => own(words(&column.fields).ok()?.pop()?),
        NodeEnum::FuncCall(call) => own(words(&call.funcname).ok()?.pop()?),
        NodeEnum::AIndirection(path) => {
            let field = path.indirection.iter().rev().find_map(|step| match &step.node {
                Some(NodeEnum::String(field)) => own(&field.sval),
                _ => None,
            });
            field.or_else(|| name_of(path.arg.as_ref()?))
        }
        NodeEnum::TypeCast(cast) => {
            let type_name = words(&cast.type_name.as_ref()?.names).ok()?.pop()?;
            Some(name_within(cast.arg.as_deref(), type_name))
        }
        NodeEnum::CaseExpr(case) => Some(name_within(case.defresult.as_deref(), "case")),
        NodeEnum::AExpr(operation) if operation.kind() == pg::AExprKind::AexprNullif => {
            own("nullif")
        }
        NodeEnum::MinMaxExpr(extreme) if extreme.op() == pg::MinMaxOp::IsLeast => own("least"),
        NodeEnum::MinMaxExpr(_) => own("greatest"),
        NodeEnum::CoalesceExpr(_) => own("coalesce"),
        NodeEnum::AArrayExpr(_) => own("array"),
        NodeEnum::RowExpr(_) => own("row"),
        _ => None,
    }
}

fn name_within<'n>(inner: Option<&'n Node>, kind: &'n str) -> Name<'n> {
    inner.and_then(name_of).filter(|(_, is_of_kind)| !is_of_kind).unwrap_or((kind, true))
}
