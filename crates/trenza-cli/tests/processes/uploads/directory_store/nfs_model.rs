//! A FUSE file system that passes a directory through with the caches of Linux's NFS client, for
//! kernels without NFS. Changes of that directory itself stand for those of another host.
//!
//! It keeps each lookup, positive or negative, until the parent is opened or its attributes are
//! requested, and the kernel keeps attributes for an hour. Like NFS, it has no `fallocate`.
//! The messages are those of `linux/fuse.h`, version 7.31.

use std::collections::HashMap;
use std::ffi::{OsStr, OsString};
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirEntryExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::SystemTime;

use rustix::fs::{AtFlags, CWD, Mode, OFlags, linkat, open, statvfs};
use rustix::io::Errno;

use crate::operations::run_successfully;

const LOOKUP: u32 = 1;
const FORGET: u32 = 2;
const GETATTR: u32 = 3;
const SETATTR: u32 = 4;
const READLINK: u32 = 5;
const MKNOD: u32 = 8;
const MKDIR: u32 = 9;
const UNLINK: u32 = 10;
const RMDIR: u32 = 11;
const RENAME: u32 = 12;
const LINK: u32 = 13;
const OPEN: u32 = 14;
const READ: u32 = 15;
const WRITE: u32 = 16;
const STATFS: u32 = 17;
const INIT: u32 = 26;
const OPENDIR: u32 = 27;
const READDIR: u32 = 28;
const RELEASEDIR: u32 = 29;
const BATCH_FORGET: u32 = 42;
const FATTR_SIZE: u32 = 1 << 3;
const FATTR_MTIME_NOW: u32 = 1 << 8;
const FOPEN_DIRECT_IO: u32 = 1;
const ROOT_NODE: u64 = 1;
const ATTRIBUTE_TIMEOUT_S: u64 = 3600;
const MAX_WRITE_LENGTH: u32 = 128 << 10;

/// Unmounted on drop.
pub struct NfsMount(PathBuf);

impl NfsMount {
    pub fn new(export: &Path, mount_point: &Path) -> Self {
        fs::create_dir_all(mount_point).unwrap();
        let device = File::options().read(true).write(true).open("/dev/fuse");
        let (device, mut command) = (device.unwrap(), Command::new("mount"));
        let options = "fd=0,rootmode=40000,user_id=0,group_id=0";
        command.args(["-i", "-n", "-c", "-t", "fuse", "-o", options, "model"]);
        run_successfully(command.arg(mount_point).stdin(device.try_clone().unwrap()));
        let mut client = Client::default();
        (client.nodes).insert(ROOT_NODE, File::open(export).unwrap());
        std::thread::spawn(move || client.serve_requests(device));
        Self(mount_point.to_owned())
    }
}

impl Drop for NfsMount {
    fn drop(&mut self) {
        let _ = rustix::mount::unmount(&self.0, rustix::mount::UnmountFlags::DETACH);
    }
}

#[derive(Default)]
struct Client {
    /// By inode number. Like a file handle, each follows its file through a rename.
    nodes: HashMap<u64, File>,
    lookups: HashMap<(u64, OsString), Option<u64>>,
    /// The `fuse_dirent` entries of each open directory.
    listings: HashMap<u64, Vec<Vec<u8>>>,
}

impl Client {
    fn serve_requests(&mut self, mut device: File) {
        let mut buffer = vec![0; 2 * MAX_WRITE_LENGTH as usize];
        while let Ok(length) = device.read(&mut buffer) {
            let (header, body) = buffer[..length].split_at(40);
            let (opcode, request_id) = (read_u32(header, 4), read_u64(header, 8));
            if [FORGET, BATCH_FORGET].contains(&opcode) {
                self.release_deleted_files();
                continue;
            }
            let result = self.handle_request(opcode, request_id, read_u64(header, 16), body);
            let (code, body) = match result {
                Ok(body) => (0, body),
                Err(error) => (-error.raw_os_error().unwrap_or(libc::EIO), Vec::new()),
            };
            let header = encode_fields(&[], &[16 + body.len() as u32, code as u32]);
            let _ = device.write(&[header, encode_fields(&[request_id], &[]), body].concat());
        }
    }

    fn handle_request(
        &mut self,
        opcode: u32,
        request_id: u64,
        node: u64,
        body: &[u8],
    ) -> io::Result<Vec<u8>> {
        if opcode == INIT {
            let fields = encode_fields(&[], &[7, 31, 0, 0, 0, MAX_WRITE_LENGTH]);
            return Ok([fields, vec![0; 40]].concat());
        }
        let path = self.build_path(node)?;
        let open_for_writing = || File::options().write(true).open(&path);
        if [GETATTR, OPENDIR].contains(&opcode) {
            self.lookups.retain(|(parent, _), _| *parent != node);
        }
        match opcode {
            LOOKUP => self.look_up_entry(node, read_name(body)),
            GETATTR | SETATTR => {
                let fields = if opcode == SETATTR {
                    read_u32(body, 0)
                } else {
                    0
                };
                if fields & FATTR_SIZE != 0 {
                    open_for_writing()?.set_len(read_u64(body, 16))?;
                }
                if fields & FATTR_MTIME_NOW != 0 {
                    File::open(&path)?.set_modified(SystemTime::now())?;
                }
                let timeout = encode_fields(&[ATTRIBUTE_TIMEOUT_S, 0], &[]);
                Ok([timeout, self.encode_attributes(node)?].concat())
            }
            READLINK => Ok(rustix::fs::readlinkat(&self.nodes[&node], "", [])?.into_bytes()),
            MKNOD | MKDIR | LINK => {
                let name = read_name(&body[if opcode == MKNOD { 16 } else { 8 }..]);
                let new_path = self.invalidate_entry(node, name)?;
                match opcode {
                    MKNOD => drop(File::create_new(new_path)?),
                    MKDIR => fs::create_dir(new_path)?,
                    _ => {
                        let source = self.build_path(read_u64(body, 0))?;
                        linkat(CWD, source, CWD, new_path, AtFlags::SYMLINK_FOLLOW)?;
                    }
                }
                self.look_up_entry(node, name)
            }
            UNLINK => {
                fs::remove_file(self.invalidate_entry(node, read_name(body))?).map(|()| vec![])
            }
            RMDIR => fs::remove_dir(self.invalidate_entry(node, read_name(body))?).map(|()| vec![]),
            RENAME => {
                let old_name = read_name(&body[8..]);
                let new_name = read_name(&body[9 + old_name.len()..]);
                let new_path = self.invalidate_entry(read_u64(body, 0), new_name)?;
                fs::rename(self.invalidate_entry(node, old_name)?, new_path).map(|()| vec![])
            }
            OPEN => Ok(encode_fields(&[0], &[FOPEN_DIRECT_IO, 0])),
            READ => {
                let mut content = vec![0; read_u32(body, 16) as usize];
                let length = File::open(&path)?.read_at(&mut content, read_u64(body, 8))?;
                Ok(content[..length].to_vec())
            }
            WRITE => {
                open_for_writing()?.write_all_at(&body[40..], read_u64(body, 8))?;
                Ok(encode_fields(&[], &[read_u32(body, 16), 0]))
            }
            STATFS => {
                self.release_deleted_files();
                let status = statvfs(&path)?;
                let (free_count, size) = (status.f_bavail, status.f_frsize as u32);
                let counts = [status.f_blocks, free_count, free_count, 0, 0];
                Ok([encode_fields(&counts, &[size, 255, size]), vec![0; 28]].concat())
            }
            OPENDIR => {
                self.listings.insert(request_id, encode_listing(&path)?);
                Ok(encode_fields(&[request_id, 0], &[]))
            }
            READDIR => {
                // Eight entries with the longest names fit into the smallest request.
                let entries = self.listings[&read_u64(body, 0)].iter();
                let entries = entries.skip(read_u64(body, 8) as usize).take(8);
                Ok(entries.flatten().copied().collect())
            }
            RELEASEDIR => {
                self.listings.remove(&read_u64(body, 0));
                Ok(Vec::new())
            }
            // The kernel then skips syncs, and uses MKNOD for CREATE.
            _ => Err(Errno::NOSYS.into()),
        }
    }

    fn build_path(&self, node: u64) -> io::Result<PathBuf> {
        let file = self.nodes.get(&node).ok_or(Errno::STALE)?;
        Ok(format!("/proc/self/fd/{}", file.as_raw_fd()).into())
    }

    /// Precedes the client's own change of an entry, and returns its path.
    fn invalidate_entry(&mut self, parent: u64, name: &OsStr) -> io::Result<PathBuf> {
        self.lookups.remove(&(parent, name.to_owned()));
        Ok(self.build_path(parent)?.join(name))
    }

    /// A server frees the space of a deleted file whatever its clients have cached.
    fn release_deleted_files(&mut self) {
        (self.nodes).retain(|_, file| file.metadata().is_ok_and(|status| status.nlink() > 0));
        (self.lookups).retain(|_, node| node.is_none_or(|node| self.nodes.contains_key(&node)));
    }

    fn look_up_entry(&mut self, parent: u64, name: &OsStr) -> io::Result<Vec<u8>> {
        let key = (parent, name.to_owned());
        if !self.lookups.contains_key(&key) {
            let flags = OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC;
            let file = open(self.build_path(parent)?.join(name), flags, Mode::empty());
            let node = file.ok().map(File::from).map(|file| {
                let node = file.metadata().unwrap().ino();
                self.nodes.insert(node, file);
                node
            });
            self.lookups.insert(key.clone(), node);
        }
        let node = self.lookups[&key].ok_or(Errno::NOENT)?;
        let entry = encode_fields(&[node, 0, 0, ATTRIBUTE_TIMEOUT_S, 0], &[]);
        Ok([entry, self.encode_attributes(node)?].concat())
    }

    fn encode_attributes(&self, node: u64) -> io::Result<Vec<u8>> {
        let status = self.nodes[&node].metadata()?;
        let (time_s, time_ns) = (status.mtime() as u64, status.mtime_nsec() as u32);
        let (mode, link_count) = (status.mode(), status.nlink() as u32);
        Ok(encode_fields(
            &[
                status.ino(),
                status.len(),
                status.blocks(),
                0,
                time_s,
                time_s,
            ],
            &[0, time_ns, time_ns, mode, link_count, 0, 0, 0, 0, 0],
        ))
    }
}

fn encode_listing(path: &Path) -> io::Result<Vec<Vec<u8>>> {
    let encode_entry = |(entry, next_offset): (io::Result<fs::DirEntry>, u64)| {
        let entry = entry?;
        let name = entry.file_name();
        let mut bytes = encode_fields(&[entry.ino(), next_offset], &[name.len() as u32, 0]);
        bytes.extend(name.as_bytes());
        bytes.resize(bytes.len().next_multiple_of(8), 0);
        Ok(bytes)
    };
    fs::read_dir(path)?.zip(1..).map(encode_entry).collect()
}

fn encode_fields(long_fields: &[u64], short_fields: &[u32]) -> Vec<u8> {
    (long_fields.iter().flat_map(|field| field.to_ne_bytes()))
        .chain(short_fields.iter().flat_map(|field| field.to_ne_bytes()))
        .collect()
}

fn read_u32(bytes: &[u8], offset: usize) -> u32 {
    u32::from_ne_bytes(*bytes[offset..].first_chunk().unwrap())
}

fn read_u64(bytes: &[u8], offset: usize) -> u64 {
    u64::from_ne_bytes(*bytes[offset..].first_chunk().unwrap())
}

fn read_name(bytes: &[u8]) -> &OsStr {
    OsStr::from_bytes(bytes.split(|byte| *byte == 0).next().unwrap())
}
