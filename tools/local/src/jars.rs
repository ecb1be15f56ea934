//! The jars of Kafka and S3Proxy, fetched once through Maven.
//!
//! A bundle's folder appears by a rename, so it is either whole or absent. Once it exists, neither
//! Maven nor the network is needed again, and the cache can be copied to machines that lack both.

use std::env;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, bail, ensure};

use crate::child::Child;
use crate::mend;

/// The environment variable that names the cache folder.
pub const JARS_VARIABLE: &str = "LEDGERLINE_JARS";

/// The environment variable that chooses another Kafka.
const KAFKA_VARIABLE: &str = "LEDGERLINE_KAFKA";

pub(crate) const DEFAULT_KAFKA: &str = "4.2";

const OLDEST_JAVA: u32 = 17;

/// One program with everything that it needs on its class path.
pub(crate) struct Bundle {
    folder: &'static str,
    /// Maven coordinates: group, artifact and version.
    artifacts: &'static [[&'static str; 3]],
}

/// The newest Kafka that writes a transaction's marker to a partition that was without a leader.
const KAFKA: Bundle = Bundle {
    folder: "kafka-4.2.2",
    artifacts: &[
        ["org.apache.kafka", "kafka_2.13", "4.2.2"],
        ["org.apache.kafka", "kafka-tools", "4.2.2"],
        ["org.apache.logging.log4j", "log4j-slf4j-impl", "2.25.5"],
    ],
};

/// It skips that marker, as 4.3 does. Users may bring it, so tests must be able to.
const KAFKA_4_4: Bundle = Bundle {
    folder: "kafka-4.4.0",
    artifacts: &[
        ["org.apache.kafka", "kafka_2.13", "4.4.0"],
        ["org.apache.kafka", "kafka-tools", "4.4.0"],
        ["org.apache.logging.log4j", "log4j-slf4j-impl", "2.25.5"],
    ],
};

/// The oldest Kafka that Ledgerline supports.
const KAFKA_3_9: Bundle = Bundle {
    folder: "kafka-3.9.1",
    artifacts: &[
        ["org.apache.kafka", "kafka_2.13", "3.9.1"],
        ["org.apache.logging.log4j", "log4j-slf4j-impl", "2.25.5"],
    ],
};

/// The library with which the mend edits classes. Kafka's own download has it, but not every bundle.
pub(crate) const JAVASSIST: Bundle = Bundle {
    folder: "javassist-3.30.2",
    artifacts: &[["org.javassist", "javassist", "3.30.2-GA"]],
};

/// The version of Kafka that the environment asks for, if it asks.
pub(crate) fn chosen_kafka() -> Option<String> {
    env::var(KAFKA_VARIABLE).ok().filter(|version| !version.is_empty())
}

/// The jars of this version of Kafka, and whether they are to be mended.
fn kafka(version: &str) -> Result<(Bundle, bool)> {
    let unmended = version.strip_suffix("-unmended");
    let bundle = match unmended.unwrap_or(version) {
        DEFAULT_KAFKA => KAFKA,
        "3.9" => KAFKA_3_9,
        "4.4" => KAFKA_4_4,
        _ => bail!("{KAFKA_VARIABLE} is `{version}`; set it to 3.9, 4.2 or 4.4, or leave it unset"),
    };
    Ok((bundle, unmended.is_none()))
}

pub(crate) const S3PROXY: Bundle = Bundle {
    folder: "s3proxy-4.1.0",
    artifacts: &[
        ["org.gaul", "s3proxy", "4.1.0"],
        // Maven would otherwise settle on a version too old for S3Proxy's own Jackson.
        ["com.fasterxml.jackson.core", "jackson-annotations", "2.21"],
    ],
};

/// The cache folder for jars.
#[derive(Clone, Debug)]
pub struct Jars {
    dir: PathBuf,
}

impl Jars {
    /// The folder named by `LEDGERLINE_JARS`, or else `ledgerline/jars` in the user's cache.
    pub fn locate() -> Result<Self> {
        let variable = |name| env::var_os(name).filter(|path| !path.is_empty()).map(PathBuf::from);
        let user_cache =
            variable("XDG_CACHE_HOME").or_else(|| Some(env::home_dir()?.join(".cache")));
        let dir = variable(JARS_VARIABLE)
            .or_else(|| Some(user_cache?.join("ledgerline/jars")))
            .with_context(|| format!("this user has no home folder; set {JARS_VARIABLE}"))?;
        Ok(Self { dir: std::path::absolute(dir)? })
    }

    /// Checks Java, and fetches whatever the cache lacks. Returns the cache folder.
    pub fn fetch(&self) -> Result<PathBuf> {
        self.fetch_s3()?;
        self.java_with_kafka()?;
        Ok(self.dir.clone())
    }

    /// The same, for the S3 server alone.
    pub fn fetch_s3(&self) -> Result<()> {
        check_java()?;
        self.fetch_bundle(&S3PROXY).map(drop)
    }

    /// A `java` command with Kafka's broker and clients on its class path.
    pub fn java_with_kafka(&self) -> Result<Command> {
        self.java_with_kafka_of(chosen_kafka().as_deref().unwrap_or(DEFAULT_KAFKA))
    }

    /// The same for a version such as `4.4` or `4.2-unmended`, whatever the environment asks for.
    pub fn java_with_kafka_of(&self, version: &str) -> Result<Command> {
        let (bundle, is_mended) = kafka(version)?;
        let mut folders = vec![self.fetch_bundle(&bundle)?];
        if is_mended {
            let name = format!("mended-{}-{:08x}", bundle.folder, mend::revision());
            let javassist = mend::javassist(&folders[0])?;
            let fill = |staging: &Path| mend::write(&folders[0], &javassist, staging);
            folders.insert(0, self.folder(&name, fill)?);
        }
        java(&folders)
    }

    /// A `java` command with the bundle on its class path.
    pub(crate) fn java(&self, bundle: &Bundle) -> Result<Command> {
        java(&[self.fetch_bundle(bundle)?])
    }

    pub(crate) fn fetch_bundle(&self, bundle: &Bundle) -> Result<PathBuf> {
        self.folder(bundle.folder, |staging| {
            eprintln!(
                "Fetching {} through Maven into {} (once)",
                bundle.folder,
                self.dir.display()
            );
            download(bundle, staging)
        })
    }

    /// A folder of the cache. If it is missing, `fill` makes it in a scratch folder, and says where.
    fn folder(&self, name: &str, fill: impl FnOnce(&Path) -> Result<PathBuf>) -> Result<PathBuf> {
        let target = self.dir.join(name);
        if target.is_dir() {
            return Ok(target);
        }
        let lock = fs::create_dir_all(&self.dir)
            .and_then(|()| File::create(self.dir.join("lock")))
            .with_context(|| {
                format!(
                    "can't write to {}; set {JARS_VARIABLE} to another folder",
                    self.dir.display()
                )
            })?;
        lock.lock()?;
        if target.is_dir() {
            return Ok(target);
        }
        let staging = tempfile::tempdir_in(&self.dir)?;
        let filled = fill(staging.path())?;
        sync_folder(&filled)?;
        fs::rename(filled, &target)?;
        Ok(target)
    }
}

/// Makes a folder's files and their names survive a power cut.
pub(crate) fn sync_folder(folder: &Path) -> Result<()> {
    let sync = || {
        for entry in fs::read_dir(folder)? {
            let path = entry?.path();
            if path.is_file() {
                File::open(path)?.sync_all()?;
            }
        }
        File::open(folder)?.sync_all()
    };
    sync().with_context(|| format!("can't sync {}", folder.display()))
}

/// A `java` command with these folders' jars on its class path. Of two classes, the first counts.
pub(crate) fn java(folders: &[PathBuf]) -> Result<Command> {
    let mut command = Command::new(java_program());
    command.arg("-cp").arg(env::join_paths(folders.iter().map(|folder| folder.join("*")))?);
    // In the plain C locale, Java can't open a path that is not ASCII.
    command.env("LC_ALL", "C.UTF-8");
    Ok(command)
}

fn download(bundle: &Bundle, staging: &Path) -> Result<PathBuf> {
    fs::write(staging.join("pom.xml"), project_file(bundle))?;
    let mut maven = Command::new("mvn");
    maven
        .args(["--batch-mode", "--quiet", "dependency:copy-dependencies"])
        .args(["-DincludeScope=runtime", "-DoutputDirectory=jars"])
        .current_dir(staging)
        .stdin(Stdio::null());
    let output = Child::output(&mut maven).with_context(|| {
        format!(
            "can't run `mvn` to fetch {}; install Maven (`apt install maven`), or set \
                     {JARS_VARIABLE} to a folder filled by `ledgerline local fetch` elsewhere",
            bundle.folder
        )
    })?;
    ensure!(
        output.status.success(),
        "Maven could not fetch {}; check the network and ~/.m2/settings.xml. It said:\n{}{}",
        bundle.folder,
        String::from_utf8_lossy(&output.stdout),
        String::from_utf8_lossy(&output.stderr)
    );
    Ok(staging.join("jars"))
}

fn project_file(bundle: &Bundle) -> String {
    let coordinates = |[group, artifact, version]: &[&str; 3]| {
        format!(
            "<groupId>{group}</groupId><artifactId>{artifact}</artifactId><version>{version}</version>"
        )
    };
    let dependencies: String = (bundle.artifacts.iter())
        .map(|artifact| format!("<dependency>{}</dependency>", coordinates(artifact)))
        .collect();
    format!(
        "<project><modelVersion>4.0.0</modelVersion>{}<dependencies>{dependencies}</dependencies></project>",
        coordinates(&["ledgerline", "jars", "1"])
    )
}

fn java_program() -> PathBuf {
    let in_java_home = env::var_os("JAVA_HOME").map(|home| PathBuf::from(home).join("bin/java"));
    in_java_home.filter(|program| program.is_file()).unwrap_or_else(|| "java".into())
}

pub(crate) fn check_java() -> Result<()> {
    const ADVICE: &str = "install Java (`apt install openjdk-17-jre-headless`), or set JAVA_HOME";
    let output = Command::new(java_program())
        .arg("-version")
        .stdin(Stdio::null())
        .output()
        .with_context(|| format!("Kafka needs Java {OLDEST_JAVA} or newer; {ADVICE}"))?;
    // The banner reads: openjdk version "17.0.15" 2025-04-15
    let banner = String::from_utf8_lossy(&output.stderr);
    let version = banner.split("version \"").nth(1).unwrap_or_default();
    let major: String = version.chars().take_while(char::is_ascii_digit).collect();
    match major.parse::<u32>() {
        Ok(major) if major >= OLDEST_JAVA => Ok(()),
        Ok(_) => {
            bail!("Kafka needs Java {OLDEST_JAVA} or newer; {ADVICE}. Found: {}", banner.trim())
        }
        // A JVM that lacks memory or threads says so on its standard output.
        Err(_) => bail!(
            "`{} -version` gave no version ({}); if the machine is short of memory, try again, \
             and otherwise {ADVICE}. It said: {}{}",
            java_program().display(),
            output.status,
            String::from_utf8_lossy(&output.stdout).trim(),
            banner.trim(),
        ),
    }
}
