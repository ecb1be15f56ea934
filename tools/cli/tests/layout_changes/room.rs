//! A resize beside a node whose disk is nearly full.

use std::fs;
use std::path::PathBuf;
use std::process::{Command, Stdio};

use crate::Cluster;

const DISK_MIB: usize = 64;

impl Cluster {
    /// Starts a node with its folder on a small disk that only it sees, and returns a way there.
    fn start_on_a_small_disk(&mut self, name: &str) -> Option<PathBuf> {
        let folder = self.root.path().join(name);
        fs::create_dir(&folder).unwrap();
        let apart = || {
            let mount = format!("mount -t tmpfs -o size={DISK_MIB}m disk {name} && exec \"$@\"");
            let mut unshare = Command::new("unshare");
            unshare.args(["--map-root-user", "--mount", "sh", "-c", &mount, "sh"]);
            unshare.current_dir(&self.root).stdout(Stdio::null()).stderr(Stdio::null());
            self.reaper.adopt(&mut unshare);
            unshare
        };
        apart().arg("true").status().ok().filter(|status| status.success())?;
        let node = self.command(&format!("node --name {name}"));
        let child = apart().arg(node.get_program()).args(node.get_args()).spawn().unwrap();
        let way = format!("/proc/{}/root{}", child.id(), folder.display());
        self.running.insert(name.into(), child);
        self.until(name, |cluster| cluster.get(name, "/healthz").is_some());
        Some(way.into())
    }
}

#[test]
fn a_resize_that_would_take_the_room_for_serving_is_refused_and_one_that_fits_is_not() {
    let mut cluster = Cluster::new();
    let Some(disk) = cluster.start_on_a_small_disk("node1") else {
        return println!(
            "skipped: a small disk, because no namespace can be made for mounting one"
        );
    };
    cluster.start(&["node0"]);
    cluster.takes_events();
    cluster.becomes_healthy();
    fs::write(disk.join("others"), vec![1; (DISK_MIB - 12) << 20]).unwrap();
    cluster.write(&crate::LOG_SERVERS, &[0, 0, 1, 1]);
    cluster.start(&["node2", "node3"]);

    let refusal = cluster.refuses("layout apply", "does not fit and is cancelled");
    assert!(refusal.contains("node1: ") && refusal.contains("MiB on the disk"), "{refusal}");
    let names = fs::read_dir(&disk).unwrap().map(|entry| entry.unwrap().file_name());
    let copies = names.filter(|name| name.to_string_lossy().starts_with("store-"));
    assert_eq!(copies.count(), 0, "what was loaded is freed");
    cluster.takes_events();

    fs::remove_file(disk.join("others")).unwrap();
    cluster.run("layout apply").unwrap();
    cluster.takes_events();
}
