//! `trenza send` of a file that changes before its receipt.

use std::fs;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::Path;

use rustix::process::Signal;
use trenza_testbed::Testbed;

use crate::operations::*;

/// Inverts the byte at `offset`, and restores the file's mtime.
pub fn overwrite_byte(path: &Path, offset: usize) {
    let modified = path.metadata().unwrap().modified().unwrap();
    let byte = !fs::read(path).unwrap()[offset];
    let file = fs::File::options().write(true).open(path).unwrap();
    file.write_all_at(&[byte], offset as u64).unwrap();
    file.set_modified(modified).unwrap();
}

/// Sends `path`, and calls `change_file` after it is hashed and before its receipt.
fn assert_send_detects_change(testbed: &Testbed, path: &Path, change_file: impl FnOnce()) {
    let (agent, gateway) = (&testbed.agents[0], &testbed.gateways[0]);
    wait_for_status(agent, "/upload_connection/state", "connected");
    wait_for_status(agent, "/uploads/active_count", 0);
    let log_length = agent.read_log().len();
    gateway.send_signal(Signal::STOP).unwrap();
    let mut process = agent
        .spawn_logged(agent.create_command("send").arg(path))
        .unwrap();
    wait_for_status(agent, "/uploads/active_count", 1);
    change_file();
    gateway.send_signal(Signal::CONT).unwrap();
    assert_eq!(process.wait_for_exit().unwrap().code(), Some(1));
    assert!(agent.read_log()[log_length..].contains("changed during the upload"));
}

#[test]
fn send_fails_after_a_change_that_keeps_the_size_and_the_mtime() {
    let testbed = start_clean_testbed(1, 1);
    let path = testbed.directory().join("scan.dcm");
    for size in [100, 2 * MIB] {
        fs::write(&path, generate_bytes(size)).unwrap();
        assert_send_detects_change(&testbed, &path, || overwrite_byte(&path, 0));
        assert_send_detects_change(&testbed, &path, || {
            fs::write(path.with_extension("new"), generate_bytes(size)).unwrap();
            fs::rename(path.with_extension("new"), &path).unwrap();
        });
    }
}

#[test]
fn send_fails_after_a_write_through_a_memory_mapping() {
    let testbed = start_clean_testbed(1, 1);
    for size in [100, 2 * MIB] {
        let path = testbed.directory().join(size.to_string());
        let file = fs::File::create_new(&path).unwrap();
        file.set_len(size as u64).unwrap();
        let (address, descriptor) = (std::ptr::null_mut(), file.as_raw_fd());
        // SAFETY: the writes are to the first byte of a mapping of a file that is not empty.
        unsafe {
            let mapping = libc::mmap(
                address,
                1,
                libc::PROT_WRITE,
                libc::MAP_SHARED,
                descriptor,
                0,
            );
            assert_ne!(mapping, libc::MAP_FAILED);
            // Only the first write to a clean page changes the file's timestamps.
            mapping.cast::<u8>().write_volatile(1);
            assert_send_detects_change(&testbed, &path, || mapping.cast::<u8>().write_volatile(2));
            libc::munmap(mapping, 1);
        }
    }
}

#[test]
fn a_gateway_that_resumes_saves_no_copy_of_a_file_that_has_grown() {
    let testbed = start_clean_testbed(1, 1);
    let (agent, gateway) = (&testbed.agents[0], &testbed.gateways[0]);
    run_successfully(&mut create_send_command(&testbed, "first", b"first"));
    gateway.send_signal(Signal::STOP).unwrap();
    let mut command = create_send_command(&testbed, "ecg.dat", b"short");
    let mut process = agent.spawn_logged(&mut command).unwrap();
    wait_for_status(agent, "/uploads/active_count", 1);
    std::thread::sleep(std::time::Duration::from_millis(1500));
    let mut command = create_send_command(&testbed, "ecg.dat", b"short and complete");
    assert_eq!(process.wait_for_exit().unwrap().code(), Some(1));
    wait_for_status(agent, "/uploads/active_count", 0);

    gateway.send_signal(Signal::CONT).unwrap();
    let output = run_successfully(&mut command);
    assert_eq!(output.rsplit('"').nth(1), Some("ecg.dat"));
}
