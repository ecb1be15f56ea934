//! A checkpoint store that loses files, or takes none, just after a resize.

use std::fs;
use std::path::{Path, PathBuf};

use crate::{Cluster, LOG_SERVERS, PATIENCE};

const NODES: [&str; 2] = ["node0", "node1"];

fn files_under(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    paths.flat_map(|path| if path.is_dir() { files_under(&path) } else { vec![path] }).collect()
}

impl Cluster {
    fn resized() -> Cluster {
        let cluster = Cluster::serving();
        cluster.write(&LOG_SERVERS, &[0, 1]);
        cluster.run("layout apply").unwrap();
        cluster
    }

    fn ask_for_checkpoint(&self, query: &str) -> (u16, String) {
        let url = format!("http://{}/v1/checkpoints{query}", self.addresses("node0")[0]);
        let answer = self.http.post(url).timeout(PATIENCE).send().unwrap();
        (answer.status().as_u16(), answer.text().unwrap())
    }

    /// Each kind has a cure of its own, so this loses them all at once. It leaves what those cures
    /// begin with, and the rows, which other tests lose.
    fn lose_files_of_every_kind(&self) {
        let kept = ["/copies/", ".copy", "/manifests/", ".rows", ".segment", "#"];
        let store = self.root.path().join("store");
        let mut files = files_under(&store);
        files.retain(|file| !kept.iter().any(|kind| file.to_string_lossy().contains(kind)));
        // A node may have ended between an index and its copy.
        files.retain(|file| {
            let path = file.strip_prefix(&store).unwrap();
            !(path.starts_with("parts") || path.starts_with("layers"))
                || store.join("copies").join(path).exists()
        });
        assert!(files.len() > 10, "{files:?}");
        files.iter().for_each(|file| _ = fs::remove_file(file));
    }
}

#[test]
fn files_of_every_kind_can_go_missing_while_the_nodes_are_down_or_run() {
    let mut cluster = Cluster::resized();
    NODES.iter().for_each(|node| cluster.wipe(node));
    cluster.lose_files_of_every_kind();
    cluster.start(&NODES);
    cluster.takes_events();

    cluster.lose_files_of_every_kind();
    cluster.takes_events();
    cluster.until("a checkpoint is taken", |cluster| {
        cluster.ask_for_checkpoint("?wait_ms=300000").0 == 200
    });
    NODES.iter().for_each(|node| cluster.wipe(node));
    cluster.start(&NODES);
    cluster.takes_events();
    cluster.becomes_healthy();
}

#[test]
fn nodes_say_so_if_nothing_is_left_of_the_checkpoint_of_a_resize() {
    let mut cluster = Cluster::serving();
    let [store, file] = ["store", "ledgerline.toml"].map(|name| cluster.root.path().join(name));
    let seldom = "[tuning]\ncheckpoint_interval_ms = 3600000";
    fs::write(&file, fs::read_to_string(&file).unwrap().replace("[tuning]", seldom)).unwrap();
    cluster.kill(&NODES);
    cluster.start(&NODES);
    cluster.write(&LOG_SERVERS, &[0]);
    cluster.run("layout apply").unwrap();
    cluster.takes_events();
    NODES.iter().for_each(|node| cluster.wipe(node));
    let manifests = files_under(&store.join("manifests"));
    let epoch = manifests.iter().filter_map(|manifest| manifest.file_stem()?.to_str()).max();
    let mut lost = files_under(&store);
    lost.retain(|file| file.to_string_lossy().contains(&format!("/{}", epoch.unwrap())));
    lost.iter().try_for_each(fs::remove_file).unwrap();
    cluster.begin("node0.out", "node --name node0");
    cluster.until_written("node0.out", "lacks the checkpoint that ended it");
    assert!(!cluster.ends_well("node0.out"));
}

#[test]
fn a_request_for_a_checkpoint_is_told_which_shard_cannot_write_its_part() {
    let mut cluster = Cluster::serving();
    let obstacle = cluster.root.path().join("store/data/2048-4096");
    cluster.write(&LOG_SERVERS, &[0, 1]);
    std::os::unix::fs::symlink("nowhere/data", &obstacle).unwrap();
    cluster.run("layout apply").unwrap();
    cluster.until("the request is told", |cluster| {
        cluster.takes_events();
        let (status, text) = cluster.ask_for_checkpoint("");
        status == 503 && text.contains("shard 1 has not written its part")
    });
    fs::remove_file(obstacle).unwrap();
    cluster.until("a checkpoint is taken", |cluster| {
        cluster.ask_for_checkpoint("?wait_ms=300000").0 == 200
    });
}
