//! The entries of one pool, in a file in memory that the processes of a user share. A read also
//! covers the files of the host's [other users](super::other_users).
//!
//! Invariant: a flow's claim and release are written while its socket is bound to the port. The file
//! therefore needs no lock, with which a paused process could block the others.
//!
//! An owner is stored XORed with its `free_time_s`. If only one of the two words was written, as at
//! a crash or by a release without owners, the entry thus names no vehicle.

use std::fs::{File, Permissions};
use std::io::{self, ErrorKind};
use std::ops::RangeInclusive;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::sync::{Arc, Mutex};

use rustix::fs::{FallocateFlags, fallocate};
use rustix::process::geteuid;

use super::other_users::{DIRECTORY, NAME_PREFIX, OtherTables, TableList, parse_table_name};
use super::ownership::{Entry, Owner};
use super::{PoolKey, read_time_s};

/// Positions in the file, in 64-bit little-endian words. It starts with each port's `free_time_s`.
const OWNERS_INDEX: usize = 1 << 16;
const ID_INDEX: usize = 2 << 16;
const VERSION_INDEX: usize = ID_INDEX + 1;
const START_TIME_INDEX: usize = VERSION_INDEX + 1;
const WORD_COUNT: usize = START_TIME_INDEX + 1;
/// The ports of one read. The allocator would keep a buffer for all ports resident for each thread.
const CHUNK_PORT_COUNT: usize = 1024;

type Word = [u8; size_of::<u64>()];

pub enum Table {
    Shared(File, OtherTables),
    /// For a process that cannot use [`DIRECTORY`].
    Private(Mutex<Vec<Word>>),
}

impl Table {
    /// `name_prefix` is the result of [`build_name_prefix`].
    pub fn open_shared(name_prefix: &str, key: PoolKey) -> io::Result<Self> {
        let pool_name = format!("{name_prefix}{}-{}", key.source_address, key.service_port);
        let path = format!(
            "{DIRECTORY}/{NAME_PREFIX}{}-{pool_name}",
            geteuid().as_raw()
        );
        // Every user can create names in the directory.
        let file = (File::options().read(true).write(true).create(true))
            .mode(0o600)
            .custom_flags(libc::O_NOFOLLOW | libc::O_NONBLOCK)
            .open(&path)?;
        let metadata = file.metadata()?;
        if metadata.uid() != geteuid().as_raw() || metadata.nlink() != 1 {
            let message = format!("{path} belongs to another user, or has another name");
            return Err(io::Error::new(ErrorKind::PermissionDenied, message));
        }
        // No later write can then fail for lack of space.
        let length = compute_offset(WORD_COUNT);
        fallocate(&file, FallocateFlags::empty(), 0, length)?;
        // The mode of the creation depends on the umask.
        file.set_permissions(Permissions::from_mode(0o644))?;
        Ok(Self::Shared(file, OtherTables::new(pool_name)))
    }

    pub fn create_private() -> Self {
        Self::Private(Mutex::new(vec![Word::default(); WORD_COUNT]))
    }

    /// Whether a process that starts now would use the same table, and this one reads all others.
    pub fn is_shared(&self) -> bool {
        matches!(self, Self::Shared(file, _) if file.metadata().is_ok_and(|each| each.nlink() > 0))
            && !(self.list_other_tables()).is_ok_and(|list| list.has_unreadable_table)
    }

    fn list_other_tables(&self) -> io::Result<Arc<TableList>> {
        match self {
            Self::Shared(_, others) => others.list_tables(),
            Self::Private(_) => Ok(Arc::default()),
        }
    }

    /// A random number that tells this table from one that replaces it, as after a reboot.
    pub fn read_or_create_id(&self) -> io::Result<u64> {
        if self.read_word(ID_INDEX)? == 0 {
            self.write_word(ID_INDEX, rand::random_range(1..=u64::MAX))?;
        }
        self.read_word(ID_INDEX)
    }

    /// The time since which the table has had every claim of an unrecorded port.
    pub fn read_or_create_start_time(&self, now_s: u64) -> io::Result<u64> {
        if self.read_word(START_TIME_INDEX)? == 0 {
            // `now_s` is rounded down.
            self.write_word(START_TIME_INDEX, now_s + 1)?;
        }
        self.read_word(START_TIME_INDEX)
    }

    /// A number that changes after each write of an entry.
    pub fn read_version(&self) -> io::Result<u64> {
        let mut version = self.read_word(VERSION_INDEX)?;
        for file in &self.list_other_tables()?.files {
            let mut words = [Word::default()];
            read_other_words(file, VERSION_INDEX, &mut words);
            version ^= u64::from_le_bytes(words[0]);
        }
        Ok(version)
    }

    /// Passes each of `ports` and its entry to `visit`, in ascending order.
    pub fn visit_entries(
        &self,
        ports: RangeInclusive<u16>,
        mut visit: impl FnMut(u16, Entry),
    ) -> io::Result<()> {
        let [mut times, mut owners] = [[Word::default(); CHUNK_PORT_COUNT]; 2];
        let (others, now_s) = (self.list_other_tables()?, read_time_s());
        for first_port in ports.clone().step_by(CHUNK_PORT_COUNT) {
            let remaining_ports = first_port..=*ports.end();
            let count = remaining_ports.len().min(CHUNK_PORT_COUNT);
            let (times, owners) = (&mut times[..count], &mut owners[..count]);
            let (time_index, owner_index) =
                (first_port.into(), OWNERS_INDEX + usize::from(first_port));
            self.read_words(time_index, times)?;
            self.read_words(owner_index, owners)?;
            let mut entries = Vec::from_iter(decode_entries(times, owners));
            for file in &others.files {
                read_other_words(file, time_index, times);
                read_other_words(file, owner_index, owners);
                for (entry, other) in entries.iter_mut().zip(decode_entries(times, owners)) {
                    *entry = other.merge_with(*entry, now_s);
                }
            }
            (remaining_ports.zip(entries)).for_each(|(port, entry)| visit(port, entry));
        }
        Ok(())
    }

    pub fn read_entry(&self, port: u16) -> io::Result<Entry> {
        let mut result = Entry::UNUSED;
        self.visit_entries(port..=port, |_, entry| result = entry)?;
        Ok(result)
    }

    pub fn write_entry(&self, port: u16, entry: Entry) -> io::Result<()> {
        self.write_word(port.into(), entry.free_time_s)?;
        let owner = entry.owner.to_bits() ^ entry.free_time_s;
        self.write_word(OWNERS_INDEX + usize::from(port), owner)?;
        self.change_version()
    }

    pub fn change_version(&self) -> io::Result<()> {
        self.write_word(VERSION_INDEX, rand::random())
    }

    fn read_word(&self, index: usize) -> io::Result<u64> {
        let mut words = [Word::default()];
        self.read_words(index, &mut words)?;
        Ok(u64::from_le_bytes(words[0]))
    }

    fn read_words(&self, index: usize, output: &mut [Word]) -> io::Result<()> {
        match self {
            Self::Shared(file, _) => {
                file.read_exact_at(output.as_flattened_mut(), compute_offset(index))?;
            }
            Self::Private(words) => {
                output.copy_from_slice(&words.lock().unwrap()[index..][..output.len()]);
            }
        }
        Ok(())
    }

    fn write_word(&self, index: usize, value: u64) -> io::Result<()> {
        match self {
            Self::Shared(file, _) => {
                file.write_all_at(&value.to_le_bytes(), compute_offset(index))?
            }
            Self::Private(words) => words.lock().unwrap()[index] = value.to_le_bytes(),
        }
        Ok(())
    }
}

fn decode_entries(times: &[Word], owners: &[Word]) -> impl Iterator<Item = Entry> {
    times.iter().zip(owners).map(|(time, owner)| {
        let free_time_s = u64::from_le_bytes(*time);
        let owner = Owner::from(u64::from_le_bytes(*owner) ^ free_time_s);
        Entry { owner, free_time_s }
    })
}

/// Another user's file is short while its process creates it, and then has no claim.
fn read_other_words(file: &File, index: usize, output: &mut [Word]) {
    if (file.read_exact_at(output.as_flattened_mut(), compute_offset(index))).is_err() {
        output.fill(Word::default());
    }
}

/// What follows the user ID in the names of this network namespace's tables.
pub fn build_name_prefix() -> String {
    let namespace = std::fs::metadata("/proc/self/ns/net").map_or(0, |entry| entry.ino());
    format!("{namespace}-")
}

/// The pools for which a process of any user has created a shared table.
pub fn list_shared_pools(name_prefix: &str) -> impl Iterator<Item = PoolKey> {
    let files = std::fs::read_dir(DIRECTORY).into_iter().flatten().flatten();
    files.filter_map(move |file| {
        let name = file.file_name().into_string().ok()?;
        let (_, pool_name) = parse_table_name(&name)?;
        let (source, service_port) = pool_name.strip_prefix(name_prefix)?.split_once('-')?;
        Some(PoolKey {
            source_address: source.parse().ok()?,
            service_port: service_port.parse().ok()?,
        })
    })
}

fn compute_offset(word_index: usize) -> u64 {
    (word_index * size_of::<Word>()) as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_visit_covers_each_port_of_its_range_once() {
        let (table, owner) = (Table::create_private(), Owner::from_name("ambulance-001"));
        let create_entry = |port: u16| Entry::new_released(owner, port.into());
        for port in 0..=u16::MAX {
            table.write_entry(port, create_entry(port)).unwrap();
        }
        for ports in [0..=u16::MAX, 1..=u16::MAX, 7..=7, 1000..=2023, 1000..=2024] {
            let mut entries = Vec::new();
            let visit = |port, entry| entries.push((port, entry));
            table.visit_entries(ports.clone(), visit).unwrap();
            let expected = Vec::from_iter(ports.map(|port| (port, create_entry(port))));
            assert_eq!(entries, expected);
        }
    }

    #[test]
    fn a_write_of_only_the_time_takes_a_port_from_its_earlier_owner() {
        let (table, owner) = (Table::create_private(), Owner::from_name("ambulance-001"));
        let entry = Entry::new_released(owner, 0);
        for free_time_s in [u64::MAX, 9121] {
            table.write_entry(u16::MAX, entry).unwrap();
            assert_eq!(table.read_entry(u16::MAX).unwrap(), entry);
            table.write_word(u16::MAX.into(), free_time_s).unwrap();
            let entry = table.read_entry(u16::MAX).unwrap();
            assert!(!entry.is_available_to(owner, 9000));
        }
    }
}
