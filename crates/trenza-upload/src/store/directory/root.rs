//! Decides whether the directory at the store's path is the store (journal/store-identity.md).
//!
//! Invariant: a receipt comes only from a directory that has a valid ID file which no known claim
//! excludes, and in which this process has written and pinned a generation since the file was durable.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail, ensure};
use rustix::fs::{Access, access};
use rustix::io::Errno;
use trenza_linux::trusted_path::SEARCH_FLAGS;

use super::generation::{GENERATION_DIRECTORY, GenerationReader, write_generation};
use super::id_file::{ID_FILE_PATH, IdFile, WriteMode, read_id_file, write_id_file};
use super::ignore_not_found;
use super::location::{ensure_mounted, open_first_store};
use super::record::{StoreRecord, list_markers, normalize_path};
use super::root_directory::{DirectoryId, MountId, RootDirectory};
use super::state_origin::end_migration;
use crate::error::{SaveError, is_disk_full};
use crate::mount_table::{MOUNT_TABLE_PATH, read_unique_mount_id};
use crate::store::WORK_PREFIX;
use crate::store::claim::{Conflict, StoreClaim, StoreClaims, StoreId};

/// While the pinned ID stays at the path, the mounts and the claims are checked at most this often.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A store that looks unchanged is opened this often, since a disk that has failed may still answer `stat`.
const MAX_CHECK_AGE: Duration = Duration::from_secs(10);
const ADVICE: &str = "mount the store; or run `trenza store adopt` to use this directory once it \
                      is complete, or `trenza store init` to begin a new store";

#[derive(Debug, thiserror::Error)]
enum Refusal {
    #[error("it has no {ID_FILE_PATH}")]
    NoIdFile,
    #[error("its {ID_FILE_PATH} is invalid")]
    InvalidIdFile,
    #[error("it is a copy, or has been replaced by one")]
    Copy,
    #[error("it is store {0:?}, which this gateway has not used")]
    OtherStore(String),
    #[error(transparent)]
    Conflict(Conflict),
    #[error("{1}, as {0} reports")]
    PeerConflict(String, Conflict),
}

impl Refusal {
    fn into_error(self) -> anyhow::Error {
        anyhow!("the directory is not the store, because {self}: {ADVICE}")
    }
}

#[derive(Clone, Default)]
struct State {
    /// `None` while the file cannot be read.
    record: Option<StoreRecord>,
    /// The mount on which this process has pinned a generation.
    pinned_mount_id: Option<MountId>,
    /// The time of the last complete check, if that has succeeded.
    check_time: Option<Instant>,
}

/// The known store IDs and the mount table. They change when an operator replaces the store.
pub type Environment = (Vec<String>, Option<Vec<u8>>);

pub struct StoreRoot {
    path: PathBuf,
    state_directory: PathBuf,
    claims: Arc<StoreClaims>,
    /// Locked during accesses to the store, which can block.
    state: Mutex<State>,
    /// A copy of `state` from its last unlock, so that uploads continue during a sync.
    published_state: Mutex<Arc<State>>,
    /// The start and the directory of the last generation for receipts. Locked during one.
    last_commit: tokio::sync::Mutex<Option<(Instant, DirectoryId, MountId)>>,
    last_error: Mutex<Option<String>>,
    /// Replaces the record's marker, since a blocked predecessor may still write to that one's file.
    new_marker: Option<[u8; 16]>,
    is_retired: AtomicBool,
}

impl StoreRoot {
    /// Does not access `path`.
    pub fn new(path: &Path, state_directory: &Path, claims: Arc<StoreClaims>) -> Self {
        let record = StoreRecord::read(state_directory).ok();
        claims.set_own_claims(record.iter().flat_map(StoreRecord::list_claims).collect());
        Self {
            path: path.to_owned(),
            state_directory: state_directory.to_owned(),
            claims,
            state: Mutex::new(State {
                record,
                ..State::default()
            }),
            last_error: Mutex::default(),
            published_state: Mutex::default(),
            last_commit: Default::default(),
            new_marker: None,
            is_retired: AtomicBool::new(false),
        }
    }

    /// Returns a root that shares no lock with this one, which gives no receipt from now on.
    pub fn create_successor(&self) -> Self {
        self.is_retired.store(true, Relaxed);
        Self {
            new_marker: Some(rand::random()),
            ..Self::new(&self.path, &self.state_directory, Arc::clone(&self.claims))
        }
    }

    /// Does not access the store.
    pub fn read_environment(&self) -> Environment {
        let claims = StoreRecord::read(&self.state_directory)
            .unwrap_or_default()
            .list_claims();
        let peer_claims = self.claims.list_peer_claims().into_values().flatten();
        let ids = Vec::from_iter(
            claims
                .into_iter()
                .chain(peer_claims)
                .map(|claim| claim.store.id),
        );
        (ids, std::fs::read(MOUNT_TABLE_PATH).ok())
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Why the last complete check has failed. Does not block.
    pub fn get_error(&self) -> Option<String> {
        self.last_error.lock().unwrap().clone()
    }

    /// Fails unless the directory that is now at the path is the store.
    pub fn open(&self) -> Result<RootDirectory> {
        self.open_pinned_directory()
            .map_or_else(|| self.check_path(false), Ok)
    }

    /// Fails like a full disk if `root` had no space for its ID file or a generation. Such a store
    /// opens, so that its idle uploads can be deleted, but may give no receipt.
    pub fn ensure_pinned(&self, root: &RootDirectory) -> io::Result<()> {
        match self.published_state.lock().unwrap().pinned_mount_id == Some(root.mount_id) {
            true => Ok(()),
            false => Err(Errno::NOSPC.into()),
        }
    }

    /// Makes the present state of the store distinguishable from earlier ones, and returns its directory.
    pub fn write_generation(&self) -> Result<RootDirectory, SaveError> {
        let root = self.check_path(true)?;
        self.ensure_pinned(&root)?;
        Ok(root)
    }

    /// Precedes every receipt for a durable file in `root`. The store may be gone by now, or be a copy
    /// without the file, and no snapshot without the file may pass for the store later.
    pub async fn commit_receipt(&self, root: &RootDirectory) -> Result<(), SaveError> {
        let request_time = Instant::now();
        let mut last_commit = self.last_commit.lock().await;
        // Concurrent uploads share any generation that has begun since their files were durable.
        let (_, id, mount_id) = match last_commit.filter(|(time, ..)| *time > request_time) {
            Some(commit) => commit,
            None => {
                let (start_time, current_root) = (Instant::now(), self.write_generation()?);
                *last_commit.insert((start_time, current_root.id, current_root.mount_id))
            }
        };
        match root.is_instance(id, mount_id) {
            true => Ok(()),
            false => Err(anyhow!("upload_store was replaced during the upload").into()),
        }
    }

    /// Keeps the pin and the error current while this node has no upload. Calls `on_check` after each look.
    pub async fn watch_path(&self, on_check: impl Fn()) {
        let mut verified_inputs = None;
        loop {
            tokio::time::sleep(CHECK_INTERVAL).await;
            // An open directory would make `umount` fail, so an unchanged store is seldom opened.
            let metadata = self.path.join(ID_FILE_PATH).metadata().ok();
            let inputs = Some((
                metadata.map(|file| (file.dev(), file.ino(), file.ctime(), file.ctime_nsec())),
                read_unique_mount_id(&self.path),
                self.claims.list_peer_claims(),
            ));
            let check_time = self.published_state.lock().unwrap().check_time;
            if inputs != verified_inputs
                || check_time.is_none_or(|time| time.elapsed() > MAX_CHECK_AGE)
            {
                let result = self.check_path(false);
                let is_pinned = result.is_ok_and(|root| self.ensure_pinned(&root).is_ok());
                verified_inputs = inputs.filter(|_| is_pinned);
            }
            on_check();
        }
    }

    /// Succeeds if the path still leads to the directory of a recent complete check.
    fn open_pinned_directory(&self) -> Option<RootDirectory> {
        let state = Arc::clone(&self.published_state.lock().unwrap());
        (state.check_time).filter(|time| time.elapsed() < CHECK_INTERVAL)?;
        let (record, mount_id) = state.record.as_ref().zip(state.pinned_mount_id)?;
        let pinned_id = &record.pin.as_ref()?.store.id;
        let root = RootDirectory::open(&self.path).ok()?;
        let has_id = matches!(read_id_file(&root, record), Ok(IdFile::Valid(store)) if store.id == *pinned_id);
        (has_id && root.mount_id == mount_id).then_some(root)
    }

    /// Runs [`Self::verify_path`], and publishes its result.
    fn check_path(&self, is_generation_due: bool) -> Result<RootDirectory> {
        let (mut state, path) = (self.state.lock().unwrap(), self.path.display());
        let result = (self.verify_path(&mut state, is_generation_due))
            .map_err(|error| anyhow!("upload_store {path} is unavailable: {error:#}"));
        *self.published_state.lock().unwrap() = Arc::new(state.clone());
        *self.last_error.lock().unwrap() = result.as_ref().err().map(ToString::to_string);
        result
    }

    /// The complete check. It begins a generation for a new ID or mount, or if `is_generation_due`.
    fn verify_path(&self, state: &mut State, is_generation_due: bool) -> Result<RootDirectory> {
        state.check_time = None;
        let record = match &mut state.record {
            Some(record) => record,
            record => record.insert(
                StoreRecord::read(&self.state_directory)
                    .map_err(|error| anyhow!("{error:#}: run `trenza store adopt`"))?,
            ),
        };
        if record.load_adoption(&self.state_directory) {
            state.pinned_mount_id = None;
        }
        // The answers must be complete before they are checked.
        let has_answers = self.claims.has_first_query_ended();
        let path = normalize_path(&self.path)?;
        ensure_mounted(&self.path)?;
        let is_recorded_path = record.path == path;
        let root = match is_recorded_path {
            true => {
                RootDirectory::open(&self.path).map_err(|error| anyhow!("{error}: {ADVICE}"))?
            }
            false => open_first_store(&self.path, &self.state_directory, record)?,
        };
        // This fails for root if another user has linked the directory of unfinished uploads elsewhere.
        ignore_not_found(root.open_entry(WORK_PREFIX, SEARCH_FLAGS))?;
        let path_record = is_recorded_path.then_some(&*record);
        let store = match create_missing_id(&root, path_record) {
            Err(error) if is_disk_full(&error) => {
                state.pinned_mount_id = None;
                return Ok(root);
            }
            result => identify_store(&root, record, is_recorded_path, result?)?,
        };
        self.check_claims(&root, &store, record)?;
        if (record.pin.as_ref()).is_none_or(|pin| pin.store.id != store.id) {
            state.pinned_mount_id = None;
            // An operator's decision is announced before the pin, for peers that start at the same time.
            if store.epoch > 0 {
                let claim = record.build_claim(store.clone());
                (self.claims).set_own_claims([record.list_claims(), vec![claim]].concat());
            }
        }
        state.pinned_mount_id.take_if(|id| *id != root.mount_id);
        if has_answers && (is_generation_due || state.pinned_mount_id.is_none()) {
            // After a failure no file is published until a generation has been pinned.
            let was_pinned = state.pinned_mount_id.take().is_some();
            if !was_pinned {
                root.sync_ancestors()?;
                end_migration(&self.state_directory);
            }
            let mut claim = record.build_claim(store);
            claim.marker = self.new_marker.unwrap_or(claim.marker);
            let pin = match begin_generation(&root, claim, was_pinned) {
                Err(error) if is_disk_full(&error) => return Ok(root),
                // The unit's writable bind mount has moved away with the former directory.
                Err(error) if access(root.join(""), Access::WRITE_OK) == Err(Errno::ROFS) => {
                    bail!(
                        "{error:#}: if the store was moved, run `systemctl reload trenza-gateway`"
                    )
                }
                result => result?,
            };
            self.replace_record(record, record.with_pin(&path, &root, pin))?;
            state.pinned_mount_id = Some(root.mount_id);
        }
        state.check_time = Some(Instant::now());
        Ok(root)
    }

    /// Fails if a claim of this gateway or of a peer excludes `store` in `root`.
    fn check_claims(
        &self,
        root: &RootDirectory,
        store: &StoreId,
        record: &mut StoreRecord,
    ) -> Result<()> {
        let own_claims = [record.list_claims(), record.former_pins.clone()].concat();
        let peer_claims = self.claims.list_peer_claims();
        let generations = GenerationReader::open(root)?;
        if let Some((_, conflict)) = find_conflict(&generations, store, own_claims)? {
            bail!(Refusal::Conflict(conflict).into_error());
        }
        for (source, claims) in peer_claims {
            if let Some((claim, conflict)) = find_conflict(&generations, store, claims)? {
                // The refusal must outlast a restart during which that peer is down.
                let mut new_record = record.clone();
                new_record.conflict = Some(claim);
                self.replace_record(record, new_record)?;
                bail!(Refusal::PeerConflict(source, conflict).into_error());
            }
        }
        Ok(())
    }

    fn replace_record(&self, record: &mut StoreRecord, new_record: StoreRecord) -> Result<()> {
        ensure!(
            !self.is_retired.load(Relaxed),
            "it was replaced during a blocked call"
        );
        new_record.update(record, &self.state_directory)?;
        self.claims.set_own_claims(new_record.list_claims());
        *record = new_record;
        Ok(())
    }
}

/// Creates the ID of a new store or of that of an earlier release, and returns whether `root` may
/// have any ID. `record` is `None` at the first use of the path.
fn create_missing_id(root: &RootDirectory, record: Option<&StoreRecord>) -> io::Result<bool> {
    let needs_no_id = match record {
        Some(record) => record.pin.is_none() && record.matches_directory(root)?,
        None => true,
    };
    // Generations follow the ID file, so with them its absence shows an incomplete copy.
    if needs_no_id && !root.has_entry(GENERATION_DIRECTORY)? && !root.has_entry(ID_FILE_PATH)? {
        let store = StoreId::generate(0, list_markers(root)?);
        write_id_file(root, &store, WriteMode::Create)?;
    }
    Ok(needs_no_id)
}

/// Returns the ID of `root`. `needs_no_id` is the result of [`create_missing_id`].
fn identify_store(
    root: &RootDirectory,
    record: &StoreRecord,
    is_recorded_path: bool,
    needs_no_id: bool,
) -> Result<StoreId> {
    let store = match read_id_file(root, record)? {
        IdFile::Valid(store) => store,
        IdFile::Absent => bail!(Refusal::NoIdFile.into_error()),
        IdFile::Invalid => bail!(Refusal::InvalidIdFile.into_error()),
        IdFile::Copied(_) => bail!(Refusal::Copy.into_error()),
    };
    let is_related = match &record.pin {
        Some(pin) => pin.store.is_related_to(&store),
        None => store.epoch > 0 && store.ancestors.contains(&record.marker),
    };
    ensure!(
        needs_no_id || (is_recorded_path && is_related),
        Refusal::OtherStore(store.id).into_error()
    );
    Ok(store)
}

/// Returns the first of `claims` that excludes `store` in the directory of `generations`.
pub fn find_conflict(
    generations: &GenerationReader,
    store: &StoreId,
    claims: Vec<StoreClaim>,
) -> io::Result<Option<(StoreClaim, Conflict)>> {
    for claim in claims {
        if let Some(conflict) = claim.find_conflict(store, generations.read_generation(&claim)?) {
            return Ok(Some((claim, conflict)));
        }
    }
    Ok(None)
}

/// Increases the counter of `claim` in `root`, and returns the claim to it.
fn begin_generation(
    root: &RootDirectory,
    mut claim: StoreClaim,
    was_pinned: bool,
) -> io::Result<StoreClaim> {
    let generation = GenerationReader::open(root)?.read_generation(&claim)?;
    claim.generation = generation.saturating_add(1);
    write_generation(root, &claim, was_pinned)?;
    Ok(claim)
}
