use ledgerline::Harness;
use ledgerline_load::Exchange;
use ledgerline_trials::load::{Accounts, Generator, Load};

use crate::history::History;
use crate::{STREAMS, application, verify};

#[test]
fn the_standard_load_has_the_results_and_tables_of_the_model_and_verify_sees_a_lost_event() {
    let (folder, accounts) = (tempfile::tempdir().unwrap(), Accounts::new(100).unwrap());
    History { accounts, lines: 0 }.write(folder.path()).unwrap();
    let mut ledger = Harness::new(application().unwrap());
    for table in ["wallets", "merchants", "limits", "fx_positions"] {
        let rows = std::fs::read_to_string(folder.path().join(format!("{table}.csv"))).unwrap();
        ledger.load_csv(table, &rows).unwrap();
    }
    let mut generator = Generator::new(accounts, Load::STANDARD, 1).unwrap();
    let exchanges = Vec::from_iter((0..3000).map(|number| {
        let (draft, mut event) = (generator.next(10 * number), Vec::new());
        draft.write_json_by_payment(&mut event);
        let mut result = ledger.send(STREAMS[draft.stream as usize], &event);
        (result["epoch"], result["position"]) = (number.into(), 0.into());
        event.push(b'\n');
        Exchange { events: event.into(), results: format!("{result}\n").into() }
    }));
    let verify = |exchanges| {
        let (model, summary) = verify::replay(folder.path(), exchanges, Vec::new())?;
        assert!(!summary.contains(" 0 of them refunds"));
        verify::compare_tables(&model, |table, visit| {
            visit(ledger.to_csv(table).split_once('\n').unwrap().1.as_bytes())
        })
    };
    assert!(verify(&exchanges[..]).unwrap() > 8000);
    assert!(verify(&exchanges[1..]).is_err() && verify(&exchanges[..2990]).is_err());
}
