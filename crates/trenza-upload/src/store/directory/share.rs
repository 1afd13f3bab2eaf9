//! Keeps one vehicle from filling the store (journal/one-vehicle-filled-the-store.md).
//!
//! Invariant: a file is admitted only if its vehicle's earlier bytes and inodes are no more than
//! those that stay free, and if it leaves the other vehicles a reserve: the vehicle's bytes with
//! that file divided by [`MAX_HELD_RATIO`], up to [`MAX_RESERVE_BYTES`].

use std::collections::HashMap;
use std::fs;
use std::io::{self, ErrorKind};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant, SystemTime};

use rustix::fs::StatVfs;
use tokio::task::block_in_place;

use super::cleanup::{measure_upload, measure_uploads};
use super::root_directory::RootDirectory;
use super::space::{SpaceManager, get_allocated_bytes};
use crate::error::{SaveError, ShareExceeded};
use crate::store::{Upload, WORK_PREFIX};

/// A refusal also applies for this long to larger files, so that their retries list no directory.
const REFUSAL_DURATION: Duration = Duration::from_secs(1);
/// In a small store, the largest file takes three quarters of the free space.
const MAX_HELD_RATIO: u64 = 3;
/// Room for reports. A larger reserve would refuse a recording that fits, and no removal would help.
const MAX_RESERVE_BYTES: u64 = 48 << 20;
/// A vehicle with at most this many files is never refused for its inodes.
const MIN_FILE_ALLOWANCE: u64 = 64;

#[derive(Default)]
pub struct Shares(Mutex<HashMap<String, Arc<Share>>>);

#[derive(Default)]
struct Share {
    /// Admitted, but perhaps not yet allocated.
    pending_bytes: AtomicU64,
    state: tokio::sync::Mutex<ShareState>,
}

#[derive(Default)]
struct ShareState {
    /// The vehicle is within its share while this much stays free, even if it alone has added files.
    threshold: Option<Amount>,
    /// The time of the last refusal, and the size of its file.
    refusal: Option<(Instant, u64)>,
    /// Whether a vehicle that holds nothing could have saved that file.
    fits_other_vehicle: bool,
}

#[derive(Clone, Copy, Default)]
struct Amount {
    bytes: u64,
    inodes: u64,
}

/// Counts a file against its vehicle's share until the file system does.
pub struct Admission {
    share: Arc<Share>,
    size: u64,
}

impl Drop for Admission {
    fn drop(&mut self) {
        self.share.pending_bytes.fetch_sub(self.size, Relaxed);
    }
}

impl Shares {
    /// Fails like a full disk if `upload` exceeds its vehicle's share.
    pub async fn admit_upload(
        &self,
        root: &RootDirectory,
        space: &SpaceManager,
        upload: &Upload,
    ) -> Result<Admission, SaveError> {
        let (vehicle, size) = (&upload.vehicle, upload.manifest.size);
        let share = Arc::clone(self.0.lock().unwrap().entry(vehicle.clone()).or_default());
        let mut state = share.state.lock().await;
        let pending_bytes = share.pending_bytes.load(Relaxed);
        let statistics = space.read_statistics(&root.join(""))?;
        if !state.is_within_share(root, &statistics, upload, pending_bytes)? {
            let reason = format!(
                "No space left for vehicle {vehicle:?}, which would exceed its share of upload_store with {size} more bytes"
            );
            return Err(SaveError::DiskFull(match state.fits_other_vehicle {
                true => io::Error::new(ErrorKind::StorageFull, ShareExceeded(reason)),
                false => io::Error::new(ErrorKind::StorageFull, reason),
            }));
        }
        share.pending_bytes.fetch_add(size, Relaxed);
        drop(state);
        Ok(Admission { share, size })
    }
}

impl ShareState {
    fn is_within_share(
        &mut self,
        root: &RootDirectory,
        statistics: &StatVfs,
        upload: &Upload,
        pending_bytes: u64,
    ) -> io::Result<bool> {
        let size = upload.manifest.size;
        let (free, total) = read_amounts(statistics);
        // A file system without a size limit reports no blocks.
        if total.bytes == 0 {
            return Ok(true);
        }
        // Unmeasured, the vehicle may hold all that is in use. The threshold rises again with the
        // free space, since a consumer may have removed only the files of others.
        let minimum = self.threshold.map_or(total, |_| free);
        let threshold = self.threshold.unwrap_or_default();
        let threshold = Amount {
            bytes: threshold.bytes.max(minimum.bytes / 2),
            inodes: threshold.inodes.max(minimum.inodes / 2),
        };
        self.threshold = Some(threshold);
        let min_remaining_bytes = threshold.bytes.max(size.div_ceil(MAX_HELD_RATIO - 1));
        if free.bytes >= size + pending_bytes + min_remaining_bytes
            && free.inodes >= threshold.inodes
        {
            return Ok(true);
        }
        // An upload that has its whole reservation takes no more space.
        if upload.manifest.has_several_parts()
            && measure_upload(&root.join(upload.build_work_prefix())) >= size
        {
            return Ok(true);
        }
        if (self.refusal).is_some_and(|(time, refused_size)| {
            time.elapsed() < REFUSAL_DURATION && size >= refused_size
        }) {
            return Ok(false);
        }
        let (held, reclaimable_bytes) = block_in_place(|| measure_share(root, upload));
        let held_bytes = held.bytes + pending_bytes;
        self.threshold = Some(Amount {
            bytes: free.bytes.midpoint(held_bytes),
            inodes: free.inodes.midpoint(held.inodes),
        });
        let remaining_bytes = (free.bytes + reclaimable_bytes).saturating_sub(size + pending_bytes);
        let reserve = MAX_RESERVE_BYTES.min((held_bytes + size).div_ceil(MAX_HELD_RATIO));
        let is_within_share = held_bytes.max(reserve) <= remaining_bytes
            && held.inodes <= free.inodes.max(MIN_FILE_ALLOWANCE);
        if !is_within_share {
            self.refusal = Some((Instant::now(), size));
            self.fits_other_vehicle =
                MAX_RESERVE_BYTES.min(size.div_ceil(MAX_HELD_RATIO)) <= remaining_bytes;
        }
        Ok(is_within_share)
    }
}

/// Returns what is free, and the total. A file system without a limit reports a total of 0.
fn read_amounts(statistics: &StatVfs) -> (Amount, Amount) {
    let create_amount = |blocks: u64, inodes| Amount {
        bytes: blocks.saturating_mul(statistics.f_frsize),
        inodes: match statistics.f_files {
            0 => u64::MAX,
            _ => inodes,
        },
    };
    (
        create_amount(statistics.f_bavail, statistics.f_favail),
        create_amount(statistics.f_blocks, statistics.f_files),
    )
}

/// Returns the vehicle's saved files and other active uploads, and the bytes that `upload` could
/// take from idle uploads or has already.
fn measure_share(root: &RootDirectory, upload: &Upload) -> (Amount, u64) {
    let own_directory = root.join(upload.build_work_prefix());
    let (bytes, reclaimable_bytes) =
        measure_uploads(&root.join(WORK_PREFIX), &own_directory, SystemTime::now());
    let mut held = Amount { bytes, inodes: 0 };
    let entries = fs::read_dir(root.join(&upload.vehicle))
        .into_iter()
        .flatten();
    for metadata in entries.filter_map(|entry| entry.ok()?.metadata().ok()) {
        held.bytes += get_allocated_bytes(&metadata);
        held.inodes += 1;
    }
    (held, reclaimable_bytes)
}
