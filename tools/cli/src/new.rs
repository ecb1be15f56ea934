//! `new`: a crate with a small application and its tests, from the files in `template/`.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};

/// Each manifest's path and text, and the folder of its library within Ledgerline's source.
const MANIFESTS: [(&str, &str, &str); 2] = [
    ("Cargo.toml", include_str!("../template/manifest.toml"), LIBRARY),
    ("rules/Cargo.toml", include_str!("../template/rules-manifest.toml"), "crates/api"),
];
const FILES: [(&str, &str); 5] = [
    ("rules/src/lib.rs", include_str!("../template/rules.rs")),
    ("src/main.rs", include_str!("../template/main.rs")),
    ("README.md", include_str!("../template/README.md")),
    ("tables/accounts.csv", "id,balance\n1,100\n"),
    (".gitignore", "/ledger\n/target\n"),
];
/// The library's folder within Ledgerline's source.
const LIBRARY: &str = "crates/ledgerline";
/// As in Cargo's registries.
const MAX_NAME_BYTES: usize = 64;
/// The crate's dependencies, and the folders that Cargo puts beside its binary.
const TAKEN_NAMES: [&str; 7] =
    ["ledgerline", "ledgerline-api", "serde", "build", "deps", "examples", "incremental"];

#[derive(clap::Args)]
pub struct New {
    /// The name of the application, of its crate and of the new folder
    name: String,
    /// Takes the library from this copy of Ledgerline's source [default: the one that came with
    /// this binary]
    #[arg(long, value_name = "DIR", conflicts_with = "git")]
    source: Option<PathBuf>,
    /// Takes the library from this git repository
    #[arg(long, value_name = "URL")]
    git: Option<String>,
    /// The commit or tag to take from it [default: the newest commit]
    #[arg(long, requires = "git", conflicts_with = "source")]
    rev: Option<String>,
}

impl New {
    pub fn run(self) -> Result<()> {
        let name = &self.name;
        check_name(name)?;
        let named = |text: &str| text.replace("{name}", name);
        let mut files = Vec::from(FILES.map(|(path, text)| (path, named(text))));
        let origin = match &self.git {
            Some(url) => LibrarySource::Git(git_dependency(url, self.rev.as_deref())?),
            None => LibrarySource::Folder(find_source(self.source.as_deref())?),
        };
        if let LibrarySource::Folder(source) = &origin {
            // Cargo prunes this file, and so keeps the versions that Ledgerline was tested with.
            let lock = source.join("Cargo.lock");
            let versions = fs::read_to_string(&lock)
                .with_context(|| format!("cannot read {}", lock.display()))?;
            files.push(("Cargo.lock", versions));
        }
        for (path, text, library) in MANIFESTS {
            files.push((path, named(text).replace("{source}", &origin.dependency(library)?)));
        }
        let dependency = origin.dependency(LIBRARY)?;
        create(Path::new(name), &files)?;
        println!(
            "Made the application {name}, which takes Ledgerline from {dependency}.\n\
             Its README.md says how to run it. To test its rules:\n\n    \
             cd {name} && cargo test --package {name}-rules"
        );
        Ok(())
    }
}

/// Where an application takes Ledgerline's crates from.
enum LibrarySource {
    /// The settings that name a repository, in which Cargo finds each crate by its name.
    Git(String),
    Folder(PathBuf),
}

impl LibrarySource {
    /// The settings of a dependency on the crate in the folder `library`.
    fn dependency(&self, library: &str) -> Result<String> {
        match self {
            Self::Git(settings) => Ok(settings.clone()),
            Self::Folder(source) => {
                let path = source.join(library);
                Ok(setting("path", path.to_str().context("the source's path is not UTF-8")?))
            }
        }
    }
}

fn check_name(name: &str) -> Result<()> {
    let is_plain = name.chars().all(|it| it.is_ascii_alphanumeric() || "_-".contains(it));
    let begins_well = name.starts_with(|it: char| it.is_ascii_alphabetic());
    ensure!(
        is_plain && begins_well && name.len() <= MAX_NAME_BYTES,
        "{name:?} cannot name an application. Use up to {MAX_NAME_BYTES} ASCII letters, digits, \
         '_' or '-', and begin with a letter. Its folder is made in the current one"
    );
    ensure!(
        !TAKEN_NAMES.contains(&name),
        "{name:?} cannot name an application, because Cargo or a dependency uses that name"
    );
    Ok(())
}

fn setting(key: &str, value: &str) -> String {
    format!("{key} = {}", toml::Value::from(value))
}

fn git_dependency(url: &str, rev: Option<&str>) -> Result<String> {
    ensure!(
        url.contains("://"),
        "Cargo would not take {url:?} for a URL. Begin it with https://, ssh:// or file://"
    );
    let rev = rev.map(|rev| format!(", {}", setting("rev", rev)));
    Ok(setting("git", url) + &rev.unwrap_or_default())
}

fn find_source(named: Option<&Path>) -> Result<PathBuf> {
    let is_source = |folder: &Path| folder.join(LIBRARY).join("Cargo.toml").is_file();
    if let Some(folder) = named {
        let shown = folder.display();
        ensure!(is_source(folder), "{shown} is not Ledgerline's source, as it has no {LIBRARY}");
        return Ok(folder.canonicalize()?);
    }
    // The archive and the wheel both have bin/ledgerline and share/ledgerline.
    let installed = std::env::current_exe()?.with_file_name("../share/ledgerline");
    let compiled_in = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let found = [installed, compiled_in].into_iter().find(|it| is_source(it)).context(
        "Ledgerline's source is not in ../share/ledgerline, seen from this binary's folder. \
         Name a copy with --source DIR, or its repository with --git URL",
    )?;
    Ok(found.canonicalize()?)
}

/// Makes `folder` with all of `files`, or leaves nothing.
fn create(folder: &Path, files: &[(&str, String)]) -> Result<()> {
    let shown = folder.display();
    match fs::create_dir(folder) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => {
            bail!("{shown} exists already, and was left as it is. Choose another name")
        }
        made => made.with_context(|| format!("cannot make the folder {shown}"))?,
    }
    let written = files.iter().try_for_each(|(path, text)| -> io::Result<()> {
        let path = folder.join(path);
        fs::create_dir_all(path.parent().unwrap_or(folder))?;
        fs::write(path, text)
    });
    if written.is_err() {
        let _ = fs::remove_dir_all(folder);
    }
    written.with_context(|| format!("cannot write the files of {shown}"))
}
