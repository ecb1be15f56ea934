//! A promise to change only some values of an index is checked, also if the index is local.

use ledgerline_api::{Harness, Index};

use super::*;

type ByTag = Index<(u32, u32), One<String>, (u32, String)>;

const TICKETS: Table<(u32, u32), One<String>> =
    Table::new("tickets", &["team", "id"]).ordered_under(1);
const BY_TAG: ByTag = Index::new("by_tag", TICKETS, &["team", "value"]);

#[derive(Deserialize)]
struct Tag(String);

impl Event for Tag {
    type Output = ();

    fn declare(&self, keys: &mut Keys) {
        keys.write(TICKETS, &(1, 1))
            .changes_only(BY_TAG, ["open", "held"].map(|tag| (1, tag.to_owned())));
    }

    fn apply(&self, transaction: &mut Transaction) -> Result<(), Rejection> {
        transaction.put(TICKETS, &(1, 1), &One { value: self.0.clone() });
        Ok(())
    }
}

#[test]
fn another_value_under_the_same_parent_rejects_the_event() {
    for index in [BY_TAG, BY_TAG.unique()] {
        let builder = Application::builder("desk", 1).table(TICKETS).index(index);
        let mut ledger = Harness::new(builder.stream::<Tag>("tags", 1).build().unwrap());
        assert_eq!(ledger.send("tags", r#""open""#)["status"], "applied");
        assert_eq!(ledger.send("tags", r#""held""#)["status"], "applied");
        assert_eq!(ledger.send("tags", r#""closed""#)["reason"], "undeclared_access");
        assert_eq!(ledger.rows_by(index, &(1, "held".into())).len(), 1);
    }
}
