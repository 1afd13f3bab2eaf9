//! Reads and writes of large files past the page cache, which would cost more CPU time than the
//! hash does (journal/upload-store.md).

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Mutex;

use bytes::{BufMut, Bytes};
use rustix::fs::{OFlags, fcntl_setfl};
use rustix::io::Errno;

/// A multiple of the alignment that any device requires of `O_DIRECT` addresses, offsets and lengths.
const ALIGNMENT: usize = 64 << 10;
const READ_LENGTH: usize = 256 << 10;

/// Writes `blocks` at `offset`.
pub fn write_blocks_at(file: &File, blocks: &[Bytes], offset: u64) -> io::Result<()> {
    let length: usize = blocks.iter().map(Bytes::len).sum();
    // Only the end of a file is not aligned.
    if length.is_multiple_of(ALIGNMENT) && offset.is_multiple_of(ALIGNMENT as u64) {
        bypass_page_cache(file)?;
    }
    with_aligned_buffer(length, |buffer| {
        let mut unfilled = &mut *buffer;
        blocks.iter().for_each(|block| unfilled.put_slice(block));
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
