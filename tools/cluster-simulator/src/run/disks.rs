//! What befalls a disk while its machine is down.

use std::fs;
use std::path::Path;

use ledgerline_runtime::STATE_STORE_FOLDER;
use ledgerline_simulated_os as os;
use ledgerline_simulator::shared::Dice;

/// Makes `to` a durable copy of the folder `from`, or removes it if there is no such folder.
pub fn replace_folder(to: &Path, from: &Path) {
    fn copy(from: &Path, to: &Path) -> std::io::Result<()> {
        fs::create_dir(to)?;
        let mut entries = fs::read_dir(from)?.collect::<Result<Vec<_>, _>>()?;
        entries.sort_by_key(fs::DirEntry::file_name);
        for entry in entries {
            let (file, target) = (entry.metadata()?, to.join(entry.file_name()));
            match std::os::unix::fs::MetadataExt::blocks(&file) {
                _ if file.is_dir() => copy(&entry.path(), &target)?,
                0 => fs::File::create(target)?.set_len(file.len())?,
                _ => fs::write(target, fs::read(entry.path())?)?,
            }
        }
        Ok(())
    }
    let _ = fs::remove_dir_all(to);
    if from.exists() {
        copy(from, to).expect("a simulated disk can be copied");
        os::count_as_synced(to);
    }
}

/// Cuts one of the state store's files short, or changes one of its bytes.
pub fn damage_state_store(disk: &Path, dice: &mut Dice) {
    let mut files: Vec<_> = os::files_under(&disk.join(STATE_STORE_FOLDER)).into_keys().collect();
    if dice.one_in(2) {
        // RocksDB takes damage to this file for an unfinished write.
        files.retain(|path| path.to_string_lossy().contains("MANIFEST"));
    }
    if files.is_empty() {
        return;
    }
    let path = &files[dice.index(files.len())];
    let mut bytes = fs::read(path).expect("a simulated disk can be read");
    let at = bytes.len() * dice.index(1_000) / 1_000;
    match bytes.get_mut(at).filter(|_| dice.one_in(2)) {
        Some(byte) => *byte ^= 1 << dice.index(8),
        None => bytes.truncate(at),
    }
    fs::write(path, bytes).expect("a simulated disk can be written");
}
