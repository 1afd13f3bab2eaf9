//! Passes the streams' backlogs to the next program outside the pause of an upgrade.
//!
//! Invariant: a stream's byte at an offset never changes, so a copy that was made while the stream ran
//! is valid for every part of it that the stream still holds. The snapshot omits exactly that part.

use std::collections::HashMap;
use std::ops::Range;
use std::os::fd::{AsRawFd, RawFd};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use trenza::resumable::{ResumableId, SavedStream, StreamHandle, StreamKind, StreamSnapshot};
use trenza_linux::exec::MemoryFile;

/// A smaller backlog is left to the snapshot, so that its stream is restored without delay.
const MIN_COPY_LENGTH: u64 = 16 << 10;
/// What both programs copy in about half a second.
const MAX_SNAPSHOT_LENGTH: u64 = 256 << 20;
/// Each adds about 11 µs. With both limits reached, the pause is half of `MAX_UPGRADE_PAUSE`.
const MAX_STREAM_COUNT: usize = 200_000;

/// The offsets of some bytes of one direction, and where the file has the first.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Extent {
    offsets: Range<u64>,
    file_position: u64,
}

/// For the sending and the receiving direction.
pub type Extents = [Extent; 2];

pub struct BacklogCopy {
    file: MemoryFile,
    streams: HashMap<ResumableId, Extents>,
}

impl BacklogCopy {
    /// Blocks for as long as the copies take. The streams may run meanwhile.
    pub fn create(handles: &[StreamHandle]) -> Result<Self> {
        let (mut file, mut streams) = (MemoryFile::create()?, HashMap::new());
        for handle in handles {
            if count_bytes(handle.list_buffered_offsets()) < MIN_COPY_LENGTH {
                continue;
            }
            let snapshot = handle.take_snapshot().snapshot;
            // Datagrams expire, and a snapshot's relay changes their framing.
            if snapshot.kind() == StreamKind::Bytes {
                let [send, receive] = snapshot.list_buffers().map(|(offsets, bytes)| {
                    (file.append(bytes)).map(|file_position| Extent {
                        offsets,
                        file_position,
                    })
                });
                streams.insert(snapshot.id(), [send?, receive?]);
            }
        }
        Ok(Self { file, streams })
    }

    pub fn get_descriptor(&self) -> RawFd {
        self.file.as_raw_fd()
    }

    /// Fails if the snapshot would have to copy so much that the pause could reset feeds.
    pub fn check_remainder(&self, handles: &[StreamHandle]) -> Result<()> {
        ensure!(
            handles.len() <= MAX_STREAM_COUNT,
            "the connector has {} streams, and the pause allows {MAX_STREAM_COUNT}",
            handles.len()
        );
        let count_remainder = |handle: &StreamHandle| {
            let buffered = handle.list_buffered_offsets();
            let extents = self.find_extents(handle.id(), &buffered).into_iter();
            count_bytes(buffered) - count_bytes(extents.flatten().map(|each| each.offsets))
        };
        let length: u64 = handles.iter().map(count_remainder).sum();
        ensure!(
            length <= MAX_SNAPSHOT_LENGTH,
            "the streams hold {length} bytes that cannot be copied in advance, and the pause allows \
             {MAX_SNAPSHOT_LENGTH}; try again with less load"
        );
        Ok(())
    }

    /// Returns a snapshot, and the bytes that it omits. The stream's task must not be running.
    pub fn take_snapshot(&self, handle: &StreamHandle) -> (SavedStream, Option<Extents>) {
        let extents = self.find_extents(handle.id(), &handle.list_buffered_offsets());
        let ends = (extents.as_ref()).map(|each| each.each_ref().map(|extent| extent.offsets.end));
        (
            handle.take_partial_snapshot(ends.unwrap_or_default()),
            extents,
        )
    }

    /// The parts of the copy of the stream `id` that are still `buffered`, if there are any.
    fn find_extents(&self, id: ResumableId, buffered: &[Range<u64>; 2]) -> Option<Extents> {
        let copied = self.streams.get(&id)?;
        let extents = [0, 1].map(|index| {
            let (Range { start, end }, copy) = (buffered[index].clone(), &copied[index]);
            Extent {
                offsets: start..copy.offsets.end.clamp(start, end),
                file_position: copy.file_position + (start - copy.offsets.start),
            }
        });
        Some(extents).filter(|extents| extents.iter().any(|each| !each.offsets.is_empty()))
    }
}

/// Puts the omitted `extents` of `file` back into `snapshot`.
pub fn complete_snapshot(
    snapshot: &mut StreamSnapshot,
    extents: &Extents,
    file: &MemoryFile,
) -> Result<()> {
    let [send, receive] = extents.each_ref().map(|extent| {
        let length = count_bytes([extent.offsets.clone()]) as usize;
        (file.read_range(extent.file_position, length)).map(|bytes| (extent.offsets.end, bytes))
    });
    Ok(snapshot.insert_omitted_bytes([send?, receive?])?)
}

fn count_bytes(ranges: impl IntoIterator<Item = Range<u64>>) -> u64 {
    (ranges.into_iter())
        .map(|range| range.end.saturating_sub(range.start))
        .sum()
}
