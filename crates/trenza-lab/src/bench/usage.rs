//! CPU time and memory of a process.

use anyhow::Result;
use serde::{Deserialize, Serialize};

use crate::real::system::ProcessUsage;

#[derive(Clone, Copy, Default, Deserialize, Serialize)]
pub struct Usage {
    /// User and kernel time.
    pub cpu_seconds: f64,
    pub resident_bytes: f64,
}

impl Usage {
    /// Reads the usage of the given process, or of this one.
    pub fn read(process_id: Option<u32>) -> Result<Self> {
        let usage = ProcessUsage::read(process_id.unwrap_or_else(std::process::id))?;
        Ok(Self {
            cpu_seconds: usage.user + usage.kernel,
            resident_bytes: usage.resident_bytes as f64,
        })
    }
}

/// What happened in one run's measured period.
#[derive(Serialize)]
pub struct Measurement {
    pub seconds: f64,
    /// Those of the clients' connections that the server holds at the end.
    pub connections: f64,
    /// Complete messages, and bytes, that the server application verified.
    pub messages: f64,
    pub bytes: f64,
    pub datagrams: f64,
    /// The memory is the growth since before the first connection.
    pub server: Usage,
    /// The process that runs the client's transport.
    pub agent: Usage,
    /// The machine's load average over the last minute.
    pub load_average: f32,
}
