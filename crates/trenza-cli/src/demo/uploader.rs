//! Consecutive files through `trenza send`, each compared with what the gateway stored.

use anyhow::{Context, Result};
use trenza_testbed::{Testbed, Upload};

const FILE_BYTES: usize = 4_000_000;

pub struct Uploader {
    pub saved_count: usize,
    pub is_stopping: bool,
    vehicle_index: usize,
    upload: Option<Upload>,
}

impl Uploader {
    pub fn new(vehicle_index: usize) -> Self {
        Self {
            saved_count: 0,
            is_stopping: false,
            vehicle_index,
            upload: None,
        }
    }

    pub fn is_idle(&self) -> bool {
        self.upload.is_none()
    }

    pub fn saved_bytes(&self) -> u64 {
        (self.saved_count * FILE_BYTES) as u64
    }

    /// Verifies the upload in progress if it has ended, and starts the next one.
    pub fn poll(&mut self, testbed: &Testbed) -> Result<()> {
        let agent = &testbed.agents[self.vehicle_index];
        if let Some(upload) = &mut self.upload
            && upload.process.poll_exit()?.is_some()
        {
            upload.verify().with_context(|| agent.read_log())?;
            fs_err::remove_file(&upload.source_path)?;
            fs_err::remove_file(&upload.stored_path)?;
            self.saved_count += 1;
            self.upload = None;
        }
        if self.is_idle() && !self.is_stopping {
            let file_name = format!("{}-record-{}.bin", agent.name, self.saved_count + 1);
            self.upload = Some(Upload::start(
                testbed,
                self.vehicle_index,
                &file_name,
                FILE_BYTES,
            )?);
        }
        Ok(())
    }
}
