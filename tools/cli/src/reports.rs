//! `merge-reports`, and the files of reports that `bench --json` writes.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use ledgerline_trials::bench::Report;

#[derive(clap::Args)]
pub struct MergeReports {
    /// The --json file of every part of one run
    #[arg(value_name = "FILE", required = true)]
    parts: Vec<PathBuf>,
    /// Writes the merged report to this file
    #[arg(long, value_name = "FILE")]
    json: Option<PathBuf>,
}

impl MergeReports {
    pub fn run(self) -> Result<()> {
        let mut parts = Vec::new();
        for path in &self.parts {
            let read = || anyhow::Ok(serde_json::from_slice::<Vec<Report>>(&fs::read(path)?)?);
            parts.extend(read().with_context(|| format!("cannot read {}", path.display()))?);
        }
        let report = Report::merge(&parts)?;
        println!("{report}\nrun {}", report.line());
        self.json.map(|path| save(&path, std::slice::from_ref(&report))).transpose()?;
        report.check()
    }
}

pub fn save(path: &Path, reports: &[Report]) -> Result<()> {
    fs::write(path, serde_json::to_vec(reports)?)
        .with_context(|| format!("cannot write {}", path.display()))
}
