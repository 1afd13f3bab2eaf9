//! Limits the TCP connections and UDP flows of one vehicle.

use std::sync::{Arc, Mutex};

use trenza_wire::protocol::Refusal;
use trenza_wire::values::ClassName;

use super::Vehicle;

/// For all classes together.
const MAX_SOCKET_COUNT: usize = 8192;
/// Each class can have this many even beyond [`MAX_SOCKET_COUNT`], so no other can lock it out.
const GUARANTEED_COUNT: usize = 1024;

/// A gateway cannot tell which attachments belong together, so this many count as one socket. A
/// stream has up to two, and as many again while it moves. Its connector applies the exact limit.
const ATTACHMENTS_PER_SOCKET: usize = 4;

/// The open sockets in units of one attachment, by the discriminant of [`ClassName`].
#[derive(Default)]
pub struct SocketLimit(Mutex<[usize; 4]>);

pub struct SocketPermit(Arc<SocketLimit>, ClassName, usize);

impl Vehicle {
    /// The most resumable streams of a vehicle. Its sockets reach their limit first, also while
    /// thousands of ended streams wait for an acknowledgment.
    pub const MAX_RESUMABLE_STREAM_COUNT: usize = 2 * MAX_SOCKET_COUNT;

    pub fn reserve_attachment(&self, class: ClassName) -> Result<SocketPermit, Refusal> {
        (self.sockets.try_acquire_units(class, 1)).ok_or(Refusal::SocketLimit)
    }
}

impl SocketLimit {
    pub fn try_acquire(self: &Arc<Self>, class: ClassName) -> Option<SocketPermit> {
        self.try_acquire_units(class, ATTACHMENTS_PER_SOCKET)
    }

    fn try_acquire_units(
        self: &Arc<Self>,
        class: ClassName,
        unit_count: usize,
    ) -> Option<SocketPermit> {
        let mut counts = self.0.lock().unwrap();
        let is_allowed = counts.iter().sum::<usize>() < ATTACHMENTS_PER_SOCKET * MAX_SOCKET_COUNT
            || counts[class as usize] < ATTACHMENTS_PER_SOCKET * GUARANTEED_COUNT;
        is_allowed.then(|| {
            counts[class as usize] += unit_count;
            SocketPermit(Arc::clone(self), class, unit_count)
        })
    }
}

impl Drop for SocketPermit {
    fn drop(&mut self) {
        self.0.0.lock().unwrap()[self.1 as usize] -= self.2;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bulk_sockets_at_the_limit_leave_realtime_its_guaranteed_count() {
        let limit = Arc::new(SocketLimit::default());
        let acquire_all = |class| Vec::from_iter(std::iter::from_fn(|| limit.try_acquire(class)));
        let bulk = acquire_all(ClassName::Bulk);
        assert_eq!(bulk.len(), MAX_SOCKET_COUNT);
        assert_eq!(acquire_all(ClassName::Realtime).len(), GUARANTEED_COUNT);
        drop(bulk);
        assert_eq!(acquire_all(ClassName::Realtime).len(), MAX_SOCKET_COUNT);
    }

    #[test]
    fn each_stream_at_the_limit_may_have_four_attachments() {
        let vehicle = Vehicle::new("ambulance-001");
        let reserve = || vehicle.reserve_attachment(ClassName::Realtime).ok();
        let permits = Vec::from_iter(std::iter::from_fn(reserve));
        assert_eq!(permits.len(), 4 * MAX_SOCKET_COUNT);
    }
}
