//! A file of random bytes on its way through `trenza send`.

use std::path::PathBuf;

use anyhow::{Result, ensure};

use super::{Process, Testbed};

/// One run of `trenza send`.
#[derive(Debug)]
pub struct Upload {
    /// The `trenza send` process.
    pub process: Process,
    /// The file on the vehicle.
    pub source_path: PathBuf,
    /// Where the gateways store it.
    pub stored_path: PathBuf,
    content: Vec<u8>,
}

impl Upload {
    /// Writes `size` random bytes to `file_name` and starts sending them from a vehicle.
    pub fn start(
        testbed: &Testbed,
        vehicle_index: usize,
        file_name: &str,
        size: usize,
    ) -> Result<Self> {
        let agent = &testbed.agents[vehicle_index];
        let source_path = testbed.directory().join(file_name);
        let mut content = vec![0; size];
        rand::fill(&mut content[..]);
        fs_err::write(&source_path, &content)?;
        Ok(Self {
            process: agent.spawn_logged(agent.create_command("send").arg(&source_path))?,
            stored_path: testbed.get_upload_path(vehicle_index, file_name),
            source_path,
            content,
        })
    }

    /// Waits for `trenza send` to succeed, and compares the stored file with the original.
    pub fn verify(&mut self) -> Result<()> {
        let (status, path) = (self.process.wait_for_exit()?, self.source_path.display());
        ensure!(status.success(), "trenza send {path} ended with {status}");
        ensure!(
            fs_err::read(&self.stored_path)? == self.content,
            "the stored copy of {path} differs"
        );
        Ok(())
    }
}
