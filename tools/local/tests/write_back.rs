//! The write-back process must never harm a file that somebody could still read.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use ledgerline_local::{Folder, WriteBack};

const BYTES: usize = 5 << 20;

fn create(root: &Path, name: &str) -> (PathBuf, File) {
    let path = root.join(name);
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    fs::write(&path, vec![7; BYTES]).unwrap();
    (path.clone(), File::open(path).unwrap())
}

fn folders(root: &Path) -> [Folder; 3] {
    let [broker, objects, node] = ["broker", "s3", "node"].map(|name| root.join(name));
    [Folder::Broker(broker), Folder::Objects(objects), Folder::Node(node)]
}

#[test]
fn what_nobody_syncs_is_written_out_once_as_it_grows() {
    let root = tempfile::tempdir().unwrap();
    let (root, mut write_back) = (root.path(), WriteBack::default());
    let (segment, _) = create(root, "broker/payments-0/0.log");
    create(root, "s3/bucket/a.rows");
    create(root, "node/tables/1.sst");
    assert_eq!(write_back.round(&folders(root)), 2 * BYTES as u64);
    File::options().append(true).open(&segment).unwrap().write_all(&[7; 1 << 20]).unwrap();
    assert_eq!(write_back.round(&folders(root)), 1 << 20);
    assert!(fs::read(segment).unwrap() == vec![7; BYTES + (1 << 20)]);
}

#[test]
fn only_files_that_their_owners_are_done_with_are_freed() {
    let root = tempfile::tempdir().unwrap();
    let (root, mut write_back) = (root.path(), WriteBack::default());
    let (object, downloading) = create(root, "s3/bucket/a.rows");
    let (moved, set_aside) = create(root, "node/tables/1.sst");
    let (wiped, in_use) = create(root, "broker/payments-0/0.log");
    let retired = ["broker/transfers-0/0.log", "node/tables/2.sst"];
    let retired = retired.map(|name| create(root, name));
    write_back.round(&folders(root));
    fs::remove_file(object).unwrap();
    fs::rename(moved, root.join("elsewhere")).unwrap();
    fs::remove_dir_all(wiped.parent().unwrap()).unwrap();
    write_back.round(&folders(root));

    // Files are freed in turn, so once these are empty, the earlier ones have had theirs.
    retired.iter().for_each(|(path, _)| fs::remove_file(path).unwrap());
    let deadline = Instant::now() + Duration::from_secs(120);
    while retired.iter().any(|(_, file)| file.metadata().unwrap().len() > 0) {
        assert!(Instant::now() < deadline, "deleted files keep their blocks");
        write_back.round(&folders(root));
    }
    for mut file in [downloading, set_aside, in_use] {
        let mut content = Vec::new();
        file.read_to_end(&mut content).unwrap();
        assert!(content == vec![7; BYTES]);
    }
}
