//! A running ledger mends its checkpoint store, whatever else it has to do.

use std::fs;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use crate::support::{Site, eventually, json};

const COUNTERS: usize = 12;
const DATA: &str = "checkpoints/data/0000-4096";

/// Every event changes every counter, so one of them is always due for an image.
fn application() -> String {
    let each = |line: fn(usize) -> String| String::from_iter((0..COUNTERS).map(line));
    let tables = each(|n| format!("CREATE TABLE counter{n} (id bigint PRIMARY KEY, n bigint);\n"));
    let writes = each(|n| {
        format!(
            "INSERT INTO counter{n} VALUES (_id, 1) ON CONFLICT (id) DO UPDATE SET n = counter{n}.n + 1;\n"
        )
    });
    format!(
        "{tables} CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint NOT NULL);
        CREATE PROCEDURE tick(_id bigint) LANGUAGE plpgsql AS $$ BEGIN {writes} END $$;
        CALL ledgerline.stream('tick');"
    )
}

struct SetOnDrop<'a>(&'a AtomicBool);

impl Drop for SetOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(true, SeqCst);
    }
}

#[test]
fn a_lost_table_is_written_back_while_other_tables_are_always_due_for_an_image() {
    let site = Site::new();
    fs::write(site.tables().join("accounts.csv"), "id,balance\n1,500\n").unwrap();
    let sql = site.dir().with_extension("sql");
    fs::write(&sql, application()).unwrap();
    let mut command = site.serve_command();
    command.arg(&sql);
    let server = Site::serve_by(command);
    let checkpoint = || server.client.post("/v1/checkpoints?wait_ms=300000", "");
    let names_in = |folder: &str| {
        let files = fs::read_dir(site.dir().join(folder)).into_iter().flatten().flatten();
        Vec::from_iter(files.map(|file| file.file_name().into_string().unwrap()))
    };
    let is_over = AtomicBool::new(false);
    std::thread::scope(|scope| {
        let _end = SetOnDrop(&is_over);
        scope.spawn(|| {
            while !is_over.load(SeqCst) {
                server.client.post("/v1/streams/tick/batch", "{\"id\":1}\n{\"id\":2}");
            }
        });
        eventually("images are being written", || {
            checkpoint();
            (names_in("store/images").len() >= 4).then_some(())
        });
        let is_of_accounts = |name: &String| name.contains(&format!("_0000-4096_{COUNTERS}_"));
        // A merge may replace the files meanwhile, so they are removed until that is noticed.
        eventually("the loss is noticed", || {
            checkpoint();
            let files = names_in(DATA);
            if !names_in("checkpoints/damaged").is_empty() {
                return Some(());
            }
            let lost = files.into_iter().filter(is_of_accounts);
            lost.for_each(|name| _ = fs::remove_file(site.dir().join(DATA).join(name)));
            None
        });
        eventually("the store is mended", || {
            checkpoint();
            names_in("checkpoints/damaged").is_empty().then_some(())
        });
    });
    drop(server);
    fs::remove_dir_all(site.dir().join("store")).unwrap();
    fs::remove_file(site.tables().join("accounts.csv")).unwrap();
    let account = site.serve().client.get("/v1/tables/accounts/rows/1");
    assert_eq!(json(&account)["balance"], 500);
}
