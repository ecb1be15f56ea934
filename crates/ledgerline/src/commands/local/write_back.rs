//! The process that paces the use of a local cluster's disk: this same executable again.

use std::ffi::OsString;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Result;
use ledgerline_local::{Folder, Service, WriteBack, find};

use super::cluster::Cluster;
use super::node::this_executable;

const NAME: &str = "write-back";

pub struct WriteBackProcess {
    cluster_dir: PathBuf,
    dir: PathBuf,
}

impl WriteBackProcess {
    pub fn of(cluster_dir: &Path) -> Self {
        Self { cluster_dir: cluster_dir.into(), dir: cluster_dir.join(NAME) }
    }
}

/// Works until it is stopped, or the cluster is deleted.
pub fn run(dir: &Path) -> Result<()> {
    let device = |path: &Path| path.metadata().ok().map(|metadata| metadata.dev());
    let mut write_back = WriteBack::default();
    while let Some(cluster) = Cluster::open(dir)? {
        let mut folders = vec![Folder::Objects(cluster.objects_dir())];
        let Cluster { servers, nodes, .. } = cluster;
        folders.extend(servers.brokers.iter().map(|broker| Folder::Broker(broker.data_dir())));
        folders.extend(nodes.into_iter().map(|node| Folder::Node(node.dir)));
        // Skip folders on other disks: they delay no other process, and keeping their files open
        // would prevent unmounting.
        folders.retain(|folder| device(folder.path()) == device(dir));
        write_back.round(&folders);
    }
    Ok(())
}

impl Service for WriteBackProcess {
    fn name(&self) -> String {
        NAME.into()
    }

    fn dir(&self) -> &Path {
        &self.dir
    }

    fn ports(&self) -> Vec<u16> {
        Vec::new()
    }

    fn signature(&self) -> Vec<OsString> {
        vec!["local".into(), NAME.into(), "--dir".into(), self.cluster_dir.clone().into()]
    }

    fn prepare(&self) -> Result<Command> {
        this_executable()
    }

    fn is_serving(&self) -> bool {
        find(self).is_some()
    }
}
