//! The last line of defence for promise 3: no stream stands still while a link works.
//!
//! A stream can be held up by many things: higher classes on a slow link, a window full of lost
//! packets, repeated loss on a slow path, an MTU that has dropped. Whatever the cause, once its
//! acknowledged offset has stood still for too long, its next bytes are sent in a small packet on the
//! fastest link. Like a PTO probe (RFC 9002 section 7.5), that packet waits for no window or class.

use std::time::Duration;

use super::{Connection, Shared};
use crate::link::LinkId;
use crate::recovery::SentFrame;
use crate::scheduler::Ranking;
use crate::stream::SentStreamFrame;
use crate::{Class, Instant, PathId, StreamId, Transmit};

/// How long a stream may stand still, plus one RTT if its next bytes are in flight.
/// It leaves the bound time for several attempts.
const STALL_TIMEOUT: Duration = Duration::from_millis(250);
/// Less the time that news of the stall takes on the regular links.
const BACKUP_STALL_TIMEOUT: Duration = Duration::from_millis(600);
const SCAN_INTERVAL: Duration = Duration::from_millis(150);
/// With more streams or connections waiting, the link is overloaded, and small packets only waste it.
const MAX_FLOW_COUNT: usize = 256;
const OVERLOAD_RESCUE_COUNT: usize = 2;
/// Bytes of each stream: a whole record while few are stalled, and less while many share the link.
const RECORD_LENGTH: u64 = 256;
const SHORT_LENGTH: u64 = 48;
const FEW_STALLED_COUNT: usize = 4;
const PACKET_SIZE: usize = 600;

pub(super) struct Rescue {
    /// `NEVER` while every stream is acknowledged.
    pub(super) next_scan: Instant,
    last_rescue: Instant,
    pending: Vec<(PathId, StreamId)>,
}

impl Default for Rescue {
    fn default() -> Self {
        Self {
            next_scan: Instant::NEVER,
            last_rescue: Instant::ZERO,
            pending: Vec::new(),
        }
    }
}

impl Rescue {
    /// A link may have started to work.
    pub(super) fn scan_early(&mut self, now: Instant) {
        self.next_scan = self
            .next_scan
            .min(now.max(self.last_rescue + SCAN_INTERVAL));
    }
}

impl Connection {
    pub(super) fn watch_streams(&mut self, shared: &mut Shared) {
        if !self.streams.has_unacknowledged_data() {
            self.rescue.next_scan = Instant::NEVER;
        } else if self.rescue.next_scan <= shared.now {
            self.rescue.next_scan = shared.now + SCAN_INTERVAL;
            self.scan_streams(shared);
        } else {
            self.rescue.next_scan = self.rescue.next_scan.min(shared.now + STALL_TIMEOUT);
        }
    }

    fn scan_streams(&mut self, shared: &mut Shared) {
        let now = shared.now;
        let mut stalled = self.streams.list_stalled(now - STALL_TIMEOUT);
        stalled.truncate(if stalled.len() > MAX_FLOW_COUNT {
            OVERLOAD_RESCUE_COUNT
        } else {
            MAX_FLOW_COUNT
        });
        // Those that still wait from the last scan keep their turn.
        let is_waiting = |path: PathId| {
            self.paths
                .iter()
                .any(|other| other.id == path && other.is_rescue_queued)
        };
        self.rescue.pending.retain(|(path, stream)| {
            is_waiting(*path) && stalled.iter().any(|(_, id, _)| id == stream)
        });
        for (since, stream, class) in stalled {
            let Some((index, link)) = self.select_rescue_path(shared, stream, class, now - since)
            else {
                continue;
            };
            let path = &mut self.paths[index];
            if !self.rescue.pending.contains(&(path.id, stream)) {
                self.rescue.pending.push((path.id, stream));
            }
            self.queue_rescue(shared, index, link);
        }
    }

    /// The bound follows the fastest working link, even if that is a backup.
    fn select_rescue_path(
        &self,
        shared: &Shared,
        stream: StreamId,
        class: Class,
        stall: Duration,
    ) -> Option<(usize, LinkId)> {
        let ranking = Ranking::for_rescue(shared.now, &self.paths, &shared.links, class);
        let is_sole = ranking
            .choices()
            .iter()
            .all(|choice| self.paths[choice.path_index].policy.backup);
        let is_in_flight = !self.streams.is_head_pending(stream);
        let choice = ranking.choices().iter().find(|choice| {
            let link = &shared.links[choice.link];
            let timeout = if self.paths[choice.path_index].policy.backup && !is_sole {
                BACKUP_STALL_TIMEOUT
                    .saturating_sub(self.window_rtt / 2)
                    .max(STALL_TIMEOUT)
            } else {
                STALL_TIMEOUT
            };
            let round_trip = if is_in_flight {
                link.rtt.min()
            } else {
                Duration::ZERO
            };
            stall >= timeout + round_trip && link.queue.waiter_count(class) <= MAX_FLOW_COUNT
        })?;
        Some((choice.path_index, choice.link))
    }

    pub(super) fn queue_rescue(&mut self, shared: &mut Shared, index: usize, link: LinkId) {
        if !std::mem::replace(&mut self.paths[index].is_rescue_queued, true) {
            let rescues = &mut shared.links[link].rescues;
            if self.streams.default_class() == Class::Realtime
                && self.rescue.last_rescue + SCAN_INTERVAL <= shared.now
            {
                rescues.push_front(self.handle);
            } else {
                rescues.push_back(self.handle);
            }
            shared.links.mark_ready(link);
        }
    }

    /// Writes one packet with the next bytes of the streams that wait for `link`.
    pub(crate) fn write_rescue(
        &mut self,
        shared: &mut Shared,
        link: LinkId,
        buffer: &mut [u8],
    ) -> Option<Transmit> {
        let index = self
            .paths
            .iter()
            .position(|path| path.link_id() == Some(link) && path.is_rescue_queued)?;
        let path = &mut self.paths[index];
        path.is_rescue_queued = false;
        let (id, route) = (path.id, path.route);
        let is_needed = path.announcement.unsent_count > 0
            || self.rescue.pending.iter().any(|(path, _)| *path == id);
        path.get_working_link(&shared.links).filter(|_| is_needed)?;
        let stalled_count = self.rescue.pending.len() + shared.links[link].rescues.len();
        let length = if stalled_count <= FEW_STALLED_COUNT {
            RECORD_LENGTH
        } else {
            SHORT_LENGTH
        };
        self.rescue.last_rescue = shared.now;
        let packet_length = self.write_tracked_packet(
            shared,
            index,
            &mut buffer[..PACKET_SIZE],
            |connection, shared, packet| {
                connection.write_announcement(shared, index, packet);
                connection.write_pending_instance(shared, packet);
                connection.rescue.pending.retain(|(path, stream)| {
                    if *path != id || packet.writer.remaining() < length as usize {
                        return true;
                    }
                    // If only the acknowledgments are held up, the reader waits for the first unsent byte.
                    let is_one_of_few = stalled_count <= FEW_STALLED_COUNT;
                    for is_unsent in [false, true]
                        .into_iter()
                        .take(1 + usize::from(is_one_of_few))
                    {
                        let Some(written) = connection.streams.write_head(
                            *stream,
                            is_unsent,
                            length,
                            &mut packet.writer,
                        ) else {
                            continue;
                        };
                        tracing::trace!(stream = ?stream, offset = written.chunk.offset, is_unsent, "stream rescued");
 if is_one_of_few {
 connection.streams.continue_rescue(written.chunk);
                        }
                        packet
                            .frames
                            .push(SentFrame::Stream(SentStreamFrame::Data(written.chunk)));
                        connection.stats.add(written.count_bytes());
                        shared.stats.payload.add(written.count_bytes());
                    }
                    false
                });
                if stalled_count <= FEW_STALLED_COUNT && !packet.frames.is_empty() {
                    connection.write_ack_request(packet);
                }
            },
        );
        if self.rescue.pending.iter().any(|(path, _)| *path == id) {
            self.queue_rescue(shared, index, link);
        }
        self.rescue.pending.shrink_to_fit();
        Some(Transmit::from_datagram(route, packet_length?))
    }
}
