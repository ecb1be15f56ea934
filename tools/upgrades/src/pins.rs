//! Files that hold the bytes of a format, so that changing those without a new format fails a test.

use std::fmt::{Debug, Write};
use std::path::PathBuf;
use std::{env, fs};

use ledgerline_release::{Format, Formats};

const ADVICE: &str = "Releases that share a format must encode it alike, so make this change in a new \
    format, as CONTRIBUTING.md says. If this format was never released, or only names have changed, run \
    scripts/renew-pins.sh";

/// What some code encodes in one format.
pub struct Pins {
    /// That format.
    pub format: Format,
    text: String,
}

impl Pins {
    /// Compares what `collect` adds in each format that this release runs by with the file
    /// `pins/FORMAT/NAME.txt`. With `UPDATE_PINS` set, it writes the newest format's file instead.
    pub fn check(name: &str, collect: impl Fn(&mut Pins)) {
        let Formats { oldest, newest } = Formats::own();
        for format in (oldest.0..=newest.0).map(Format) {
            let mut pins = Pins { format, text: String::new() };
            collect(&mut pins);
            let folder = PathBuf::from(env!("CARGO_MANIFEST_DIR")).join(format!("pins/{format}"));
            let file = folder.join(name).with_extension("txt");
            if format == newest && env::var_os("UPDATE_PINS").is_some() {
                fs::create_dir_all(folder).and_then(|()| fs::write(&file, &pins.text)).unwrap();
            }
            let pinned = fs::read_to_string(&file).unwrap_or_default();
            let lacking = |text: &str, other: &str| {
                let mut entries = text.split_terminator("\n\n");
                let entry = entries.find(|entry| !other.split("\n\n").any(|it| it == *entry));
                entry.unwrap_or("nothing").to_owned()
            };
            assert!(
                pins.text == pinned,
                "{} has\n{}\nand the code now gives\n{}\n{ADVICE}",
                file.display(),
                lacking(&pinned, &pins.text),
                lacking(&pins.text, &pinned)
            );
        }
    }

    /// Adds a value with its bytes.
    pub fn add(&mut self, value: &impl Debug, bytes: &[u8]) {
        writeln!(self.text, "{value:?}").unwrap();
        match std::str::from_utf8(bytes).ok().filter(|text| text.starts_with("{\"")) {
            Some(json) => self.text += json.trim_end(),
            None => bytes.iter().for_each(|byte| write!(self.text, "{byte:02x}").unwrap()),
        }
        self.text += "\n\n";
    }
}
