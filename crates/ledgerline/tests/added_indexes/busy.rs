//! Pages of a value that every event gives to one row, and takes from another.

use std::thread;

use serde_json::{Value, json};

use crate::site::Site;

const TEAM: u32 = 100;
/// Each writer keeps so many members in the team.
const AT_ONCE: u64 = 3;

pub fn each_page_has_the_rows_of_its_moment(site: &Site) {
    let point = |it: &Value| (it["epoch"].as_u64().unwrap(), it["position"].as_u64().unwrap());
    let read = |_| site.get_once(&format!("/v1/indexes/by_team/rows?value={TEAM}"));
    let (pages, writers) = thread::scope(|scope| {
        let reader = scope.spawn(|| Vec::from_iter((0..40).map(read)));
        let write = |first: u64| {
            let mut points = Vec::new();
            while !reader.is_finished() {
                let ids = (first + points.len() as u64..).take(5);
                let results = site.send(ids.map(|id| json!({"relieve": [id - AT_ONCE, id, TEAM]})));
                points.extend(results.iter().map(point));
            }
            (first, points)
        };
        let writers = thread::scope(|scope| {
            let writers = [1, 2, 3].map(|number| scope.spawn(move || write(number << 32)));
            writers.map(|writer| writer.join().unwrap())
        });
        (reader.join().unwrap(), writers)
    });
    for (status, page) in &pages {
        assert_eq!(*status, 200, "{page}");
        let expected = writers.iter().flat_map(|(first, points)| {
            let joined = points.partition_point(|&it| it < point(page)) as u64;
            first + joined.saturating_sub(AT_ONCE)..first + joined
        });
        let ids = page["rows"].as_array().unwrap().iter().map(|row| row["id"].as_u64().unwrap());
        assert!(ids.eq(expected) && page["next"].is_null(), "{page}");
    }
    assert_ne!(pages[0].1["rows"], pages[pages.len() - 1].1["rows"]);
}
