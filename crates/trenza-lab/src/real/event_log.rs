//! A node's events in a mapped file, which survives the process without a system call for each event.
//!
//! The file is a sequence of blocks, each written by one thread. A block holds `Option<Event>` values
//! up to the first `None`, which is a zero byte.

use std::fs::File;
use std::path::Path;
use std::sync::Mutex;
use std::sync::atomic::{Ordering, compiler_fence};

use anyhow::{Context, Result, ensure};
use memmap2::{Advice, MmapMut, MmapOptions};

use crate::recording::Event;

/// A multiple of every page size. Only each thread's current block counts as resident memory.
const BLOCK_BYTES: usize = 256 << 10;

/// A file that the threads of one process append to.
pub struct EventLog(Mutex<File>);

/// One thread's position in an [`EventLog`].
pub struct Block {
    bytes: MmapMut,
    length: usize,
}

impl EventLog {
    pub fn open(path: &Path) -> Result<Self> {
        let file = File::options()
            .create(true)
            .read(true)
            .append(true)
            .open(path)
            .with_context(|| format!("cannot open {}", path.display()))?;
        Ok(Self(file.into()))
    }

    pub fn allocate_block(&self) -> Result<Block> {
        let file = self.0.lock().expect("a panic ends the process");
        let offset = file.metadata()?.len();
        file.set_len(offset + BLOCK_BYTES as u64)?;
        // SAFETY: nothing else maps this new range, and the file is never truncated.
        let bytes = unsafe { MmapOptions::new().offset(offset).map_mut(&*file) }?;
        // This saves a fault for each page, and reports a full disk as an error instead of SIGBUS.
        bytes.advise(Advice::PopulateWrite)?;
        Ok(Block { bytes, length: 0 })
    }

    pub fn append_event(&self, block: &mut Block, event: &Event) -> Result<()> {
        loop {
            if let Some((tag, rest)) = block.bytes[block.length..].split_first_mut()
                && let Ok(encoded) = postcard::to_slice(event, rest)
            {
                block.length += 1 + encoded.len();
                // The tag comes last, so that a kill leaves no partial event.
                compiler_fence(Ordering::Release);
                *tag = 1;
                return Ok(());
            }
            ensure!(block.length > 0, "an event exceeds {BLOCK_BYTES} bytes");
            *block = self.allocate_block()?;
        }
    }
}

/// Passes each event in the file at `path` to `add_event`.
pub fn read_events(path: &Path, mut add_event: impl FnMut(Event)) -> Result<()> {
    for mut rest in std::fs::read(path)?.chunks(BLOCK_BYTES) {
        while !rest.is_empty()
            && let (Some(event), next) = postcard::take_from_bytes(rest)?
        {
            add_event(event);
            rest = next;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::recording::EventKind;

    #[test]
    fn events_of_two_writers_are_readable_without_a_flush() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let create_event = |time| Event {
            time,
            flow: 0,
            attempt: 0,
            kind: EventKind::Read(0..time << 40),
        };
        let expected = Vec::from_iter((0..100_000).map(create_event));
        let log = EventLog::open(file.path()).unwrap();
        let mut blocks = [(); 2].map(|()| log.allocate_block().unwrap());
        for (index, event) in expected.iter().enumerate() {
            log.append_event(&mut blocks[index % 2], event).unwrap();
        }
        let mut events = Vec::new();
        read_events(file.path(), |event| events.push(event)).unwrap();
        events.sort_by_key(|event| event.time);
        assert_eq!(events, expected);
    }
}
