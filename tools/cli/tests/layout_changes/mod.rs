//! `layout apply` and `order-log apply` with old files, with new ones, and beside each other.

mod files;
mod lanes;
mod lost_files;
mod room;
mod verdicts;
mod zones;

use std::fs::{self, File};
use std::io::Write;

use super::Cluster;

impl Cluster {
    /// Adds an `[order_log]` section to the file that was just written.
    fn set_order_log(&self, settings: &str) {
        let path = self.root.path().join("ledgerline.toml");
        let mut file = File::options().append(true).open(path).unwrap();
        writeln!(file, "[order_log]\n{settings}").unwrap();
    }

    /// Starts a command, which can then be signalled or killed under this name.
    fn begin(&mut self, name: &str, arguments: &str) {
        let output = File::create(self.root.path().join(name)).unwrap();
        let mut command = self.command(arguments);
        let child = command.stdout(output.try_clone().unwrap()).stderr(output).spawn().unwrap();
        self.running.insert(name.into(), child);
    }

    /// Waits until a file, such as the output of a command that was begun, holds these words.
    #[track_caller]
    fn until_written(&mut self, file: &str, words: &str) {
        let path = self.root.path().join(file);
        self.until(words, |_| fs::read_to_string(&path).is_ok_and(|text| text.contains(words)));
    }

    /// Waits for a process to end, and says whether it succeeded.
    #[track_caller]
    fn ends_well(&mut self, name: &str) -> bool {
        self.until("it ends", |it| it.running.get_mut(name).unwrap().try_wait().unwrap().is_some());
        self.running.remove(name).unwrap().wait().unwrap().success()
    }

    #[track_caller]
    fn refuses(&self, arguments: &str, saying: &str) -> String {
        let refusal = self.run(arguments).unwrap_err();
        assert!(refusal.contains(saying), "{refusal}");
        refusal
    }
}
