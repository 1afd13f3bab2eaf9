//! An operator's decision that a directory is the store.
//!
//! Invariant: the new ID has an epoch above every known one, and names each store that it replaces
//! as an ancestor. Gateways therefore move to it by themselves, and never back. Every file
//! in the directory is durable before that ID exists, because the operator then deletes the original.

use std::collections::BTreeSet;
use std::fs::{File, Metadata};
use std::io;
use std::os::unix::fs::{MetadataExt, fchown};
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use rustix::process::geteuid;
use trenza_linux::trusted_path::create_directories;

use super::METADATA_DIRECTORY;
use super::generation::GenerationReader;
use super::hidden_store::{lacks_marked_mount, mark_mount_point, retire_hidden_stores};
use super::id_file::{ID_FILE_PATH, IdFile, WriteMode, read_id_file, write_id_file};
use super::location::ensure_mounted;
use super::origin::{ORIGIN_PATH, create_origin};
use super::ownership::find_entry_of_root;
use super::record::{StoreRecord, list_markers, normalize_path, remove_markers};
use super::revalidation::revalidate_path;
use super::root::find_conflict;
use super::root_directory::RootDirectory;
use crate::mount_table::MountTable;
use crate::store::claim::{StoreClaim, StoreId};

pub struct Adoption<'a> {
    pub path: &'a Path,
    pub state_directory: &'a Path,
    /// A file of the gateway's user, who gets what root creates.
    pub owner: Metadata,
    pub peer_claims: Vec<StoreClaim>,
}

impl Adoption<'_> {
    /// Makes the directory a new store, unless it is the store already.
    pub fn initialize_store(&self) -> Result<StoreId> {
        ensure_mounted(self.path)?;
        revalidate_path(self.path)?;
        create_directories(self.path).context("cannot create it")?;
        let (root, path) = (RootDirectory::open(self.path)?, normalize_path(self.path)?);
        // Other nodes may continue to use the store at this node's former path.
        let record = Some(self.read_record()).filter(|record| record.path == path);
        let record = record.unwrap_or_default();
        match read_id_file(&root, &record)? {
            IdFile::Absent => {
                let store = self.generate_successor(&record, record.list_lineage(), 0)?;
                self.assign_id(&root, &record, store)
            }
            IdFile::Valid(store)
                if (record.pin.as_ref()).is_none_or(|pin| pin.store.is_related_to(&store))
                    && !lacks_marked_mount(
                        &fs_err::canonicalize(self.path)?,
                        &MountTable::read()?,
                    )
                    && find_conflict(
                        &GenerationReader::open(&root)?,
                        &store,
                        self.list_claims(&record),
                    )?
                    .is_none() =>
            {
                Ok(store)
            }
            _ => bail!(
                "it has the {ID_FILE_PATH} of a copy or of another store: run `trenza store adopt` \
                 to use it"
            ),
        }
    }

    /// Makes the directory the successor of the store that it was copied from, and of the pinned one
    /// unless that is another store.
    /// With `is_separate` it succeeds no store, so other nodes keep theirs.
    pub fn adopt_store(&self, is_separate: bool) -> Result<StoreId> {
        ensure_mounted(self.path)?;
        let (root, mut record) = (RootDirectory::open(self.path)?, self.read_record());
        ensure!(
            root.join("").read_dir()?.next().is_some() || record.matches_directory(&root)?,
            "it is empty: mount or restore the store; or, to begin a new one, run `trenza store init`"
        );
        self.ensure_writable(&root)?;
        let (mut ancestors, mut epoch) = (list_markers(&root)?, 0);
        let id_file = read_id_file(&root, &record)?;
        if let IdFile::Valid(store) | IdFile::Copied(store) = &id_file {
            ancestors.extend(store.list_lineage().cloned());
            epoch = store.epoch;
        }
        // This node may be joining another store, and its former peers keep theirs.
        let is_claimed =
            |claim: &StoreClaim| claim.store.list_lineage().any(|id| ancestors.contains(id));
        if !matches!(id_file, IdFile::Valid(_)) && !self.peer_claims.iter().any(is_claimed) {
            ancestors.extend(record.list_lineage());
        }
        let mut store = self.generate_successor(&record, ancestors, epoch)?;
        if is_separate {
            store.ancestors.clear();
            record.conflict = None;
            // The markers would relate the stores again at the next adoption.
            remove_markers(&root)?;
        }
        self.assign_id(&root, &record, store)
    }

    /// Fails at a restore that belongs to root. Changing its owner here could give away unrelated files.
    fn ensure_writable(&self, root: &RootDirectory) -> Result<()> {
        if self.needs_owner_change()
            && let Some(entry) = find_entry_of_root(root)?
        {
            let (uid, gid) = (self.owner.uid(), self.owner.gid());
            let path = fs_err::canonicalize(self.path)?;
            bail!(
                "only root can write to {entry:?}, and the gateway runs as user {uid}: if this \
                 directory is the store, run `find '{}' -xdev -user 0 '(' -type d -o -links 1 ')' \
                 -execdir chown -h {uid}:{gid} {{}} +`, and then this command again",
                path.to_string_lossy().replace('\'', r"'\''")
            );
        }
        Ok(())
    }

    /// These commands are the remedy for an invalid record, so it counts as absent.
    fn read_record(&self) -> StoreRecord {
        StoreRecord::read(self.state_directory).unwrap_or_default()
    }

    fn list_claims(&self, record: &StoreRecord) -> Vec<StoreClaim> {
        [
            &record.list_claims()[..],
            &record.former_pins,
            &self.peer_claims,
        ]
        .concat()
    }

    /// The result also succeeds each claimed store that is related to `ancestors`.
    fn generate_successor(
        &self,
        record: &StoreRecord,
        ancestors: BTreeSet<String>,
        epoch: u64,
    ) -> Result<StoreId> {
        let mut store = StoreId::generate(epoch, ancestors);
        for claim in self.list_claims(record) {
            store.epoch = store.epoch.max(claim.store.epoch);
            if claim.store.is_related_to(&store) {
                store.ancestors.extend(claim.store.list_lineage().cloned());
            }
        }
        ensure!(store.epoch < u64::MAX, "epoch {} is invalid", store.epoch);
        store.epoch += 1;
        Ok(store)
    }

    fn assign_id(
        &self,
        root: &RootDirectory,
        record: &StoreRecord,
        store: StoreId,
    ) -> Result<StoreId> {
        let (path, canonical_path) = (normalize_path(self.path)?, root.join("").canonicalize()?);
        (root.sync_tree())
            .context("cannot sync its files, which may be damaged: copy them again")?;
        if record.path == path || !store.ancestors.is_empty() {
            mark_mount_point(&canonical_path, (record.path == path).then_some(record))?;
        }
        root.create_directories(METADATA_DIRECTORY.as_ref())?;
        root.sync_ancestors()?;
        self.change_owner(root.open_subdirectory(METADATA_DIRECTORY)?.get_file())?;
        self.change_owner(root.get_file())?;
        // Before the ID file, which holds that directory's ctime.
        create_origin(root)?.map_or(Ok(()), |file| self.change_owner(&file))?;
        self.change_owner(root.open_subdirectory(ORIGIN_PATH)?.get_file())?;
        self.change_owner(&write_id_file(root, &store, WriteMode::Replace)?)?;
        // A gateway that is stopped now must refuse the earlier store at its next start.
        if self.state_directory.try_exists()? {
            let pin = record.build_claim(store.clone());
            let new_record = record.with_pin(&path, root, pin);
            self.change_owner(&new_record.write(self.state_directory)?)?;
        }
        retire_hidden_stores(&canonical_path, &store)?;
        Ok(store)
    }

    fn needs_owner_change(&self) -> bool {
        geteuid().is_root() && self.owner.uid() != 0
    }

    fn change_owner(&self, file: &File) -> io::Result<()> {
        if self.needs_owner_change() && file.metadata()?.uid() == 0 {
            fchown(file, Some(self.owner.uid()), Some(self.owner.gid()))?;
            file.sync_all()?;
        }
        Ok(())
    }
}
