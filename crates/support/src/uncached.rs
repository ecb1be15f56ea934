//! Writing large amounts past the page cache, to files that are seldom read back.
//!
//! On a virtual machine, a byte through the cache took 2 ns of CPU and this takes 0.25, so that one
//! thread can keep a disk busy. The file still has to be synced.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::Path;

/// Disks and file systems ask for no coarser alignment, of positions and of memory.
const BLOCK_BYTES: usize = 4096;
/// Less is not worth one more wait for the disk.
const LEAST_BYTES: usize = 256 << 10;
const BUFFER_BYTES: usize = 4 << 20;

/// Holds the aligned memory through which the bytes go.
#[derive(Default)]
pub struct UncachedWriter {
    memory: Vec<u8>,
}

impl UncachedWriter {
    /// Writes the parts one after another from `position` on, to `file`, which is at `path`. Returns whether
    /// they went past the cache. They do not if they are few, or if the file system cannot do that.
    pub fn write_at(
        &mut self,
        (file, path): (&File, &Path),
        parts: &[&[u8]],
        mut position: u64,
    ) -> io::Result<bool> {
        let mut left: usize = parts.iter().map(|part| part.len()).sum();
        let Some(direct) = (left >= LEAST_BYTES).then(|| open_direct(path)).flatten() else {
            for part in parts {
                file.write_all_at(part, position)?;
                position += part.len() as u64;
            }
            return Ok(false);
        };
        let (buffer, mut source) = (self.buffer(left), Parts { current: &[], later: parts.iter() });
        let mut is_direct = true;
        while left > 0 {
            // A block that is written only in part goes through the cache.
            let bytes = match position as usize % BLOCK_BYTES {
                0 if left < BLOCK_BYTES => left,
                0 => buffer.len().min(left - left % BLOCK_BYTES),
                begun => BLOCK_BYTES - begun,
            };
            let piece = source.fill(&mut buffer[..bytes]);
            match (is_direct && bytes >= BLOCK_BYTES).then(|| direct.write_all_at(piece, position))
            {
                None => file.write_all_at(piece, position)?,
                Some(Err(error)) if error.kind() == ErrorKind::InvalidInput => {
                    is_direct = false;
                    file.write_all_at(piece, position)?;
                }
                Some(written) => written?,
            }
            (position, left) = (position + bytes as u64, left - bytes);
        }
        Ok(is_direct)
    }

    fn buffer(&mut self, wanted_bytes: usize) -> &mut [u8] {
        let bytes = wanted_bytes.next_power_of_two().min(BUFFER_BYTES);
        if self.memory.len() < bytes + BLOCK_BYTES {
            self.memory = vec![0; bytes + BLOCK_BYTES];
        }
        let start = self.memory.as_ptr().addr().wrapping_neg() % BLOCK_BYTES;
        &mut self.memory[start..][..bytes]
    }
}

#[cfg(target_os = "linux")]
fn open_direct(path: &Path) -> Option<File> {
    use std::os::unix::fs::OpenOptionsExt;
    let flag = rustix::fs::OFlags::DIRECT.bits().cast_signed();
    File::options().write(true).custom_flags(flag).open(path).ok()
}

#[cfg(not(target_os = "linux"))]
fn open_direct(_: &Path) -> Option<File> {
    None
}

struct Parts<'a> {
    current: &'a [u8],
    later: std::slice::Iter<'a, &'a [u8]>,
}

impl Parts<'_> {
    fn fill<'b>(&mut self, buffer: &'b mut [u8]) -> &'b [u8] {
        let mut filled = 0;
        while filled < buffer.len() {
            let bytes = self.current.len().min(buffer.len() - filled);
            buffer[filled..][..bytes].copy_from_slice(&self.current[..bytes]);
            (filled, self.current) = (filled + bytes, &self.current[bytes..]);
            if filled < buffer.len() {
                self.current =
                    self.later.next().expect("the parts have as many bytes as were counted");
            }
        }
        buffer
    }
}

#[test]
fn a_file_reads_as_it_was_written_wherever_its_writes_begin_and_end() {
    let (file, mut writer) = (tempfile::NamedTempFile::new().unwrap(), UncachedWriter::default());
    let mut expected = Vec::new();
    let sizes = [LEAST_BYTES, 5, LEAST_BYTES + 1, 4090, 2 * BUFFER_BYTES + 7, LEAST_BYTES - 7];
    for (round, bytes) in sizes.into_iter().enumerate() {
        let all = Vec::from_iter((0..bytes).map(|at| (at % 251 + round) as u8));
        let parts = [&all[..3], &[], &all[3..bytes - 1], &all[bytes - 1..]];
        writer.write_at((file.as_file(), file.path()), &parts, expected.len() as u64).unwrap();
        expected.extend(all);
        // The next write must replace this, which lies in the cache.
        file.as_file().write_all_at(&[0xFF; 5], expected.len() as u64).unwrap();
        assert!(std::fs::read(file.path()).unwrap() == [&expected[..], &[0xFF; 5]].concat());
    }
}
