//! A power cut spares what was synced, also when a file of another device has the same inode number.
//!
//! Two new file systems count their inodes alike. Mounting them takes a namespace, in which this
//! program runs itself again.

#[cfg(all(target_os = "linux", target_arch = "x86_64", target_env = "gnu"))]
fn main() {
    use std::fs::{self, File};
    use std::io::{Error, Write};
    use std::os::unix::fs::MetadataExt;
    use std::path::Path;
    use std::process::Command;

    use ledgerline_simulated_os as os;

    if std::env::args().any(|word| word == "--inside") {
        os::run(1, 1, || {
            let write = |path: &str, bytes: usize| {
                let mut file = File::create(path).unwrap();
                file.write_all(&vec![0; bytes]).and_then(|()| file.sync_all()).unwrap();
                file.metadata().unwrap().ino()
            };
            let inodes = [write("a/long", 4096), write("b/short", 1)];
            os::lose_unsynced_writes(Path::new("a"));
            let kept = fs::metadata("a/long").unwrap().len();
            os::exit(|| {
                println!("Of 4096 synced bytes, {kept} were kept. The inodes are {inodes:?}.");
                (kept == 4096).then_some(()).ok_or(Error::other("synced bytes were lost"))
            })
        });
    }
    let in_namespace = |script: &str| {
        let mut unshare = Command::new("unshare");
        unshare.args(["--map-root-user", "--mount", "sh", "-c", script]);
        unshare.arg(std::env::current_exe().unwrap()).status().is_ok_and(|it| it.success())
    };
    let mount = "mount -t tmpfs none /dev/shm && cd /dev/shm && mkdir a b && \
                 mount -t tmpfs none a && mount -t tmpfs none b";
    if !in_namespace(mount) {
        return println!(
            "skipped: two devices, because no namespace can be made for mounting them"
        );
    }
    assert!(in_namespace(&format!("{mount} && exec \"$0\" --inside")));
}

#[cfg(not(all(target_os = "linux", target_arch = "x86_64", target_env = "gnu")))]
fn main() {}
