//! Reads and writes of large files past the page cache, which would cost more CPU time than the
//! hash does (journal/upload-store.md).

use std::fs::File;
use std::io::{self, IoSlice};
use std::os::unix::fs::FileExt;
use std::sync::Mutex;

use bytes::BufMut;
use rustix::fs::{OFlags, fcntl_setfl};
use rustix::io::{Errno, pwritev};

/// A multiple of the alignment that any device requires of `O_DIRECT` addresses, offsets and lengths.
const ALIGNMENT: usize = 64 << 10;
const READ_LENGTH: usize = 256 << 10;

/// Writes `blocks` at `offset`.
pub fn write_blocks_at(file: &File, blocks: &[impl AsRef<[u8]>], offset: u64) -> io::Result<()> {
    let length: usize = blocks.iter().map(|block| block.as_ref().len()).sum();
    // Only the end of a file is not aligned.
    if length.is_multiple_of(ALIGNMENT) && offset.is_multiple_of(ALIGNMENT as u64) {
        bypass_page_cache(file)?;
    }
    let slices = Vec::from_iter(blocks.iter().map(|block| IoSlice::new(block.as_ref())));
    match pwritev(file, &slices, offset) {
        Ok(written_length) if written_length == length => return Ok(()),
        // The device needs a larger alignment of addresses, a sandbox forbids the call, or the write
        // below gets the error of a short one.
        Ok(_) | Err(Errno::INVAL | Errno::INTR | Errno::NOSYS | Errno::PERM | Errno::ACCESS) => {}
        Err(error) => return Err(error.into()),
    }
    with_aligned_buffer(length, |buffer| {
        let mut unfilled = &mut *buffer;
        slices.iter().for_each(|slice| unfilled.put_slice(slice));
        file.write_all_at(buffer, offset)
    })
}

/// Passes all of `file` to `consume`.
pub fn read_blocks(
    file: &File,
    mut consume: impl FnMut(&[u8]) -> io::Result<()>,
) -> io::Result<()> {
    bypass_page_cache(file)?;
    let (mut offset, size) = (0, file.metadata()?.len());
    // A large file takes long enough to hold up the other uploads of this thread.
    tokio::task::block_in_place(|| {
        with_aligned_buffer(READ_LENGTH, |buffer| {
            // Some file systems refuse a read at the unaligned end, instead of returning 0.
            while offset < size
                && let length @ 1.. = file.read_at(buffer, offset)?
            {
                consume(&buffer[..length])?;
                offset += length as u64;
            }
            Ok(())
        })
    })
}

/// Has no effect on a file system without `O_DIRECT`.
fn bypass_page_cache(file: &File) -> io::Result<()> {
    match fcntl_setfl(file, OFlags::DIRECT) {
        Ok(()) | Err(Errno::INVAL) => Ok(()),
        Err(error) => Err(error.into()),
    }
}

fn with_aligned_buffer<T>(length: usize, call: impl FnOnce(&mut [u8]) -> T) -> T {
    /// There are as many as calls have overlapped, and the last one used is the next.
    static BUFFERS: Mutex<Vec<Vec<u8>>> = Mutex::new(Vec::new());
    let mut buffer = BUFFERS.lock().unwrap().pop().unwrap_or_default();
    buffer.resize(buffer.len().max(length + ALIGNMENT), 0);
    let start = buffer.as_ptr().align_offset(ALIGNMENT);
    let result = call(&mut buffer[start..][..length]);
    BUFFERS.lock().unwrap().push(buffer);
    result
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::block::{BLOCK_LENGTH, Block};

    #[test]
    fn direct_writes_take_blocks_with_any_address() {
        let content = Vec::from_iter((0..=2 * ALIGNMENT).map(|index| (index % 251) as u8));
        // The first slice starts at an odd address, which no device accepts for `O_DIRECT`.
        let (unaligned, rest) = content[1..].split_at(ALIGNMENT);
        let blocks = rest.chunks(BLOCK_LENGTH).map(|bytes| {
            let mut block = Block::default();
            block.append(bytes);
            block
        });
        let file = tempfile::NamedTempFile::new().unwrap();
        write_blocks_at(file.as_file(), &[unaligned], 0).unwrap();
        write_blocks_at(file.as_file(), &Vec::from_iter(blocks), ALIGNMENT as u64).unwrap();
        assert!(std::fs::read(file.path()).unwrap() == content[1..]);
    }
}
