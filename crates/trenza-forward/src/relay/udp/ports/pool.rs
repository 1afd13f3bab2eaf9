//! Applies the [ownership rules](super::ownership) to the sockets and the table of one pool.
//!
//! Invariant: a claim checks the port's entry again once its socket is bound, so no decision on an
//! outdated view of the table takes effect.

use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};

use socket2::Socket;

use super::ownership::{Allocator, Entry, Owner, PoolView};
use super::table::Table;
use super::{PoolKey, PortError, read_time_s};
use crate::relay::dialer::bind_source;
use crate::relay::udp::create_socket;

/// How often a new flow looks for the ports of crashed processes.
const SWEEP_INTERVAL_S: u64 = 60;

pub struct Pool {
    pub key: PoolKey,
    pub table: Table,
    /// Locked during a whole claim, so that concurrent flows cannot exceed a vehicle's share.
    state: Mutex<State>,
}

struct State {
    allocator: Allocator,
    next_sweep_time_s: u64,
}

/// A flow's claim of a port. Drop it before its socket.
pub struct PortLease {
    pool: Arc<Pool>,
    port: u16,
    owner: Owner,
    /// The entry before the claim, for as long as the service cannot know the flow.
    previous_entry: Option<Entry>,
}

impl Pool {
    pub fn new(key: PoolKey, table: Table, partition: u16) -> Arc<Self> {
        let state = Mutex::new(State {
            allocator: Allocator::new(partition),
            next_sweep_time_s: 0,
        });
        Arc::new(Self { key, table, state })
    }

    /// Binds `socket` to `source` with one of the ascending `usable_ports`.
    pub fn bind_socket(
        self: &Arc<Self>,
        socket: &mut Socket,
        mut source: SocketAddr,
        usable_ports: &[u16],
        vehicle: Owner,
    ) -> Result<PortLease, PortError> {
        let mut state = self.state.lock().unwrap();
        if read_time_s() >= state.next_sweep_time_s {
            self.release_orphans(source)?;
            state.next_sweep_time_s = read_time_s() + SWEEP_INTERVAL_S;
        }
        let view = self.read_view(usable_ports)?;
        let claim_port = |port| {
            source.set_port(port);
            self.claim_port(socket, source, vehicle).transpose()
        };
        Ok((state.allocator).allocate_port(&view, vehicle, &mut rand::rng(), claim_port)??)
    }

    /// Starts the ownership time of each open port that no socket has. Its process has ended,
    /// possibly just now.
    pub fn release_orphans(&self, mut source: SocketAddr) -> io::Result<()> {
        let mut socket = create_socket(source)?;
        for (port, entry) in self.table.read_entries(1..=u16::MAX)? {
            source.set_port(port);
            if entry.is_open() && bind_source(&socket, source).unwrap_or(false) {
                let entry = self.table.read_entry(port)?;
                if entry.is_open() {
                    let released = Entry::new_released(entry.owner, read_time_s());
                    self.table.write_entry(port, released)?;
                }
                socket = create_socket(source)?;
            }
        }
        Ok(())
    }

    pub fn read_view(&self, usable_ports: &[u16]) -> io::Result<PoolView> {
        let (now_s, mut entries) = (read_time_s(), Vec::new());
        if let (Some(&first), Some(&last)) = (usable_ports.first(), usable_ports.last()) {
            entries = self.table.read_entries(first..=last)?;
            let mut usable_ports = usable_ports.iter().peekable();
            entries.retain(|(port, _)| usable_ports.next_if(|next| *next == port).is_some());
        }
        Ok(PoolView { now_s, entries })
    }

    /// See [`Allocator::list_next_ports`].
    pub fn list_next_ports(&self, usable_ports: &[u16]) -> io::Result<Vec<u16>> {
        let view = self.read_view(usable_ports)?;
        Ok(self.state.lock().unwrap().allocator.list_next_ports(&view))
    }

    /// See [`Allocator::list_queued_ports`].
    pub fn list_queued_ports(&self) -> Vec<u16> {
        self.state.lock().unwrap().allocator.list_queued_ports()
    }

    fn claim_port(
        self: &Arc<Self>,
        socket: &mut Socket,
        source: SocketAddr,
        owner: Owner,
    ) -> io::Result<Option<PortLease>> {
        if !bind_source(socket, source)? {
            return Ok(None);
        }
        let port = source.port();
        let entry = self.table.read_entry(port)?;
        if !entry.is_available_to(owner, read_time_s()) {
            *socket = create_socket(source)?;
            return Ok(None);
        }
        self.record_claim(port, owner, Some(entry)).map(Some)
    }

    /// The caller's socket is bound to `port`.
    pub fn record_claim(
        self: &Arc<Self>,
        port: u16,
        owner: Owner,
        previous_entry: Option<Entry>,
    ) -> io::Result<PortLease> {
        self.table.write_entry(port, Entry::new_open(owner))?;
        Ok(PortLease {
            pool: Arc::clone(self),
            port,
            owner,
            previous_entry,
        })
    }
}

impl PortLease {
    /// The service may have received a datagram from the port, so the vehicle keeps it.
    pub fn record_activity(&mut self) {
        self.previous_entry = None;
    }
}

impl Drop for PortLease {
    fn drop(&mut self) {
        let released = Entry::new_released(self.owner, read_time_s());
        // After a failure the port stays open in the table, until a sweep releases it.
        let _ = (self.pool.table).write_entry(self.port, self.previous_entry.unwrap_or(released));
    }
}
