//! Adding indexes to tables that have rows, on real processes that are killed under load.
//!
//! The tests start this same executable as their nodes, so they have their own `main`.

mod application;
mod busy;
mod coins;
#[path = "../harness/mod.rs"]
mod harness;
mod site;

use std::process::{Child, ExitCode};
use std::{fs, thread};

use ledgerline_config::Config;
use ledgerline_local::sorted_rows;
use serde_json::{Value, json};

use self::site::{CONFIG, Site, eventually, signal};

const MEMBERS: u64 = 5000;
const TEAMS: u64 = 7;

fn main() -> ExitCode {
    if std::env::args().any(|it| it == "--config" || it == "--dir" || it == "--from") {
        return ledgerline::main(application::build());
    }
    let stories = [
        ("indexes_are_added_whole_or_not_at_all", add_indexes as fn(&Site)),
        ("partial_indexes_are_rebuilt", coins::replay_and_rebuild),
    ];
    let on_both = |(name, story): (&str, fn(&Site))| {
        [("embedded", false), ("cluster", true)].map(|(kind, is_cluster)| {
            harness::test(format!("{kind}_{name}"), move || story(&Site::new(is_cluster)))
        })
    };
    let last = harness::test("lost_events_are_listed_across_a_refused_index", || {
        list_lost_events(&Site::new(true));
    });
    let moment = harness::test("the_moment_before_an_index_is_restored_while_it_is_built", || {
        restore_the_moment_before_an_index(&Site::new(false));
    });
    harness::run(stories.into_iter().flat_map(on_both).chain([last, moment]))
}

/// Starts a ledger that has the next version at hand, and returns the follower of its backup.
fn start_with_a_backup(site: &Site) -> Child {
    let rows = String::from_iter((0..MEMBERS).map(|id| format!("{id},m{id},{}\n", id % TEAMS)));
    let odd =
        format!("9000,{},\n9001,twice,\n9002,twice,\n9003,\"a,b+c d&é\",\n", application::GATE);
    fs::create_dir(site.path("tables")).unwrap();
    fs::write(site.path("tables/members.csv"), format!("id,email,team\n{rows}{odd}")).unwrap();
    fs::write(site.path("tables/badges.csv"), "member,colour\n1,red\n2,blue\n300,red\n").unwrap();
    site.start();
    site.kill_nodes();
    fs::write(site.path("released"), "").unwrap();
    let refusal = site.run("serve --dir other --from tables --listen 127.0.0.1:0").unwrap_err();
    assert!(
        refusal.contains("index by_email cannot be built") && refusal.contains("`9001`"),
        "{refusal}"
    );
    site.start();
    let follower = site.spawn(&format!("backup follow {CONFIG} --to backup --no-lease"));
    eventually("the backup has begun", || fs::read_dir(site.path("backup/points")).ok()?.next())
        .unwrap();
    follower
}

/// New lanes are known by their configuration's number, and a refused index uses one up.
fn list_lost_events(site: &Site) {
    let mut follower = start_with_a_backup(site);
    signal("TERM", follower.id().into());
    assert!(follower.wait().unwrap().success());
    activate_in_the_end(site);
    let lanes = Config::load(&site.path("ledger/ledgerline.toml")).unwrap().lanes();
    site.run(&format!("local resize --dir ledger --lanes {}", lanes + 2)).unwrap();
    // Each request's key picks its lane, so some of these are in the new ones.
    (0..40).for_each(|_| drop(site.send([json!({"put": [9006, "the last", null]})])));
    site.kill_nodes();
    site.run("backup fence --from backup --accept-data-loss --old-ledger-stopped").unwrap();
    let lost = site.output_of(&format!("backup lost-events {CONFIG} --from backup")).unwrap();
    assert_eq!(lost.matches("the last").count(), 40, "{lost}");
}

/// Events wait while an index is built, but those of the epoch before it have had their answers.
fn restore_the_moment_before_an_index(site: &Site) {
    let mut follower = start_with_a_backup(site);
    site.send([json!({"delete": 9002}), json!({"put": [9006, "the last", null]})]);
    let restore = |epoch: u64| {
        let copy = Site::new(false);
        fs::write(copy.path("released"), "").unwrap();
        copy.serve(&format!("--from-backup {} --epoch {epoch}", site.path("backup").display()));
        assert_eq!(copy.get("/v1/tables/members/rows/9006").0, 200);
        copy
    };
    let await_backup = |epoch: u64| {
        let listing = || site.output_of(&format!("backup list {CONFIG} --from backup")).unwrap();
        eventually("the backup has that epoch", || listing().find(&format!(" to {epoch},")));
    };
    fs::write(site.path("node.closed"), "").unwrap();
    thread::scope(|scope| {
        let activate = format!("version activate {CONFIG} --max-index-pause-s 1000");
        let command = scope.spawn(move || site.run(&activate));
        // A failure opens it too, as the scope would otherwise wait for the command for ever.
        let gate = tempfile::TempPath::try_from_path(site.path("node.closed")).unwrap();
        eventually("it is at the gate", || site.path("node.reached").exists().then_some(()));
        let last = site.get_once("/v1/status").1["engine"]["done"].as_u64().unwrap();
        await_backup(last);
        assert_eq!(restore(last).get("/v1/indexes/by_team/rows?value=1").0, 404);

        // Another follower goes on from there.
        _ = (follower.kill(), follower.wait());
        follower = site.spawn(&format!("backup follow {CONFIG} --to backup --no-lease"));
        gate.close().unwrap();
        command.join().unwrap().unwrap();
        let later = site.send([json!({"delete": 1})])[0]["epoch"].as_u64().unwrap();
        await_backup(later);
        restore(last);
        assert_eq!(restore(later).get("/v1/indexes/by_team/rows?value=1").0, 200);
    });
    _ = (follower.kill(), follower.wait());
}

fn add_indexes(site: &Site) {
    let mut follower = start_with_a_backup(site);
    thread::scope(|scope| {
        let story = scope.spawn(|| activate_in_the_end(site));
        // Some rounds always follow the activation.
        for round in (0..).take_while(|_| !story.is_finished()).chain(1 << 40..(1 << 40) + 3) {
            let change = |number: u64| match (number * 37 % MEMBERS, number % 11) {
                (id, 0) => json!({"delete": id}),
                (id, team) => {
                    json!({"put": [id, format!("n{number}"), (team <= TEAMS).then(|| team - 1)]})
                }
            };
            let results = site.send((round * 20..(round + 1) * 20).map(change));
            assert!(results.iter().all(|it| it["status"] == "applied"), "{results:?}");
        }
    });
    busy::each_page_has_the_rows_of_its_moment(site);
    check_indexes(site);

    // It first copies all that the ledger has.
    signal("TERM", follower.id().into());
    assert!(follower.wait().unwrap().success());
    // Without the later points, a restore must replay all switches, and build the indexes again.
    let mut points = Vec::from_iter(
        fs::read_dir(site.path("backup/points")).unwrap().map(|it| it.unwrap().path()),
    );
    points.sort();
    points[1..].iter().try_for_each(fs::remove_file).unwrap();
    let backup = format!("--accept-missing-events --from-backup {}", site.path("backup").display());
    for origin in [format!("--tables-only --from {}", site.path("export").display()), backup] {
        let copy = Site::new(false);
        fs::write(copy.path("released"), "").unwrap();
        copy.serve(&origin);
        check_indexes(&copy);
    }
}

fn activate_in_the_end(site: &Site) {
    let activate = || site.run(&format!("version activate {CONFIG} --max-index-pause-s 1000"));
    let expect_refusal = |outcome: Result<(), String>, ids: [u64; 2]| {
        let refusal = outcome.unwrap_err();
        let names_both = ids.iter().all(|id| refusal.contains(&format!("`{id}`")));
        assert!(names_both && refusal.contains("nothing is activated"), "{refusal}");
        assert_eq!(site.get("/v1/indexes/by_team/rows?value=1").0, 404);
        assert_eq!(site.send([json!({"delete": ids[1]})])[0]["status"], "applied");
    };
    // Does something while the command or a node is in the middle of building an index.
    let interrupt = |role: &str, meanwhile: &dyn Fn(), afterwards: &dyn Fn()| {
        let [closed, reached] = ["closed", "reached"].map(|it| site.path(&format!("{role}.{it}")));
        fs::write(&closed, "").unwrap();
        thread::scope(|scope| {
            let command = scope.spawn(activate);
            eventually("it is at the gate", || {
                (reached.exists() || command.is_finished()).then_some(())
            });
            assert!(reached.exists(), "{:?}", command.join());
            meanwhile();
            fs::remove_file(&closed).unwrap();
            afterwards();
            command.join().unwrap()
        })
    };
    expect_refusal(activate(), [9001, 9002]);
    let too_slow =
        site.run(&format!("version activate {CONFIG} --max-index-pause-s 0")).unwrap_err();
    assert!(too_slow.contains("To accept that, pass --max-index-pause-s"), "{too_slow}");
    let repeat_late = || drop(site.send([json!({"put": [9004, "twice", null]})]));
    expect_refusal(interrupt("command", &repeat_late, &|| ()), [9001, 9004]);
    if !site.is_cluster {
        let crash_thrice = || {
            for tries in 1..=3 {
                eventually("it is at the gate", || {
                    site.path("node.reached").exists().then_some(())
                });
                site.kill_nodes();
                fs::remove_file(site.path("node.reached")).unwrap();
                if tries < 3 { site.launch("") } else { site.start() }
            }
        };
        let refusal = interrupt("node", &crash_thrice, &|| ()).unwrap_err();
        assert!(refusal.contains("interrupted again and again"), "{refusal}");
    }
    interrupt("node", &|| site.kill_nodes(), &|| site.start()).unwrap();
}

/// Compares what the indexes find with an export.
fn check_indexes(site: &Site) {
    site.run(&format!("snapshot export {CONFIG} --out export")).unwrap();
    assert!(!site.path("export/by_team.csv").exists());
    let parse = |row: &String| {
        let ((id, rest), (_, team)) = row.split_once(',').zip(row.rsplit_once(',')).unwrap();
        let email = rest.rsplit_once(',').unwrap().0.trim_matches('"');
        json!({"id": id.parse::<u64>().unwrap(), "email": email, "team": team.parse::<u32>().ok()})
    };
    let mut members =
        Vec::from_iter(sorted_rows(&site.path("export"), "members").iter().map(parse));
    members.sort_by_key(|member| member["id"].as_u64());
    for team in 0..TEAMS {
        let expected = members.iter().filter(|member| member["team"] == team);
        assert!(find(site, &format!("by_team/rows?value={team}&limit=300")).iter().eq(expected));
    }
    let found = site.send(members.iter().map(|member| json!({"find": member["email"]})));
    assert!(found.iter().map(|it| &it["output"]).eq(members.iter().map(|it| &it["id"])));
    let kept = site.send((0..MEMBERS).map(|id| json!({"put": [9005, format!("m{id}"), null]})));
    let is_first = |member: &&Value| {
        member["id"] != 9005 && member["email"].as_str().unwrap().starts_with('m')
    };
    assert_eq!(
        kept.iter().filter(|it| it["reason"] == "not_unique").count(),
        members.iter().filter(is_first).count()
    );

    assert_eq!(find(site, "by_email/rows?value=a,b%2Bc+d%26%C3%A9")[0]["id"], 9003);
    assert!(find(site, "by_email/rows?value=nobody").is_empty());
    let red = [300, 1].map(|member| json!({"member": member, "colour": "red"}));
    assert_eq!(find(site, "by_colour/rows?value=red&order=desc&limit=1"), red);
    for (path, status) in [
        ("indexes/by_team/rows", 400),
        ("indexes/by_team/rows?value=one", 400),
        ("indexes/by_team/rows?value=1&cursor=AAAA", 400),
        ("indexes/members/rows?value=1", 404),
        ("tables/by_team/rows?prefix=1", 404),
    ] {
        assert_eq!(site.get(&format!("/v1/{path}")).0, status, "{path}");
    }
}

/// The rows of all pages.
fn find(site: &Site, query: &str) -> Vec<Value> {
    let (mut rows, mut cursor) = (Vec::new(), String::new());
    loop {
        let (status, page) = site.get(&format!("/v1/indexes/{query}{cursor}"));
        assert_eq!(status, 200, "{page}");
        rows.extend_from_slice(page["rows"].as_array().unwrap());
        let Some(next) = page["next"].as_str() else { return rows };
        cursor = format!("&cursor={next}");
    }
}
