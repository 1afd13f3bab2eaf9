//! Sharing one modem's queue between a client's links to different gateways.
//!
//! Each link's controller would fill that queue by itself. So each also counts the other's packets, and
//! a link waits while the other has a higher class to send, or is letting the queue drain. RTT, window
//! and health stay separate, and `realtime` packets never wait here, so a dead gateway cannot delay
//! the standby. `journal/shared-modem.md` has the measurements.

use std::time::Duration;

use smallvec::SmallVec;

use crate::context::EndpointContext;
use crate::link::{BASE_MTU, Link, LinkHealth, LinkId};
use crate::{Class, Instant, InterfaceId, Side};

/// A link shares its modem until it has sent no data for this long. Without its own RTT samples, its
/// controller could not correct its prediction of the queue.
const ACTIVITY_TIMEOUT: Duration = Duration::from_millis(600);
/// A link that waits for a higher class sends one packet in the time of this many, as within one link.
const MIN_SHARE_DIVISOR: u64 = 16;
/// Feeds that leave less of a link's rate suspend that share.
const MIN_SPARE_SHARE: f32 = 0.25;
const MAX_WAIT: Duration = Duration::from_millis(500);
/// How soon a link asks again whether the other still has data.
const RETRY_DELAY: Duration = Duration::from_millis(1);

#[derive(Clone, Copy)]
struct Sender {
    link: LinkId,
    interface: InterfaceId,
    last_data: Instant,
    /// When it last sent data other than `realtime`.
    last_turn: Instant,
}

#[derive(Default)]
pub(super) struct ModemArbiter(SmallVec<[Sender; 4]>);

fn find_first_class(link: &Link) -> Option<Class> {
    (Class::ALL.into_iter()).find(|class| link.queue.waiter_count(*class) > 0)
}

/// Whether a class above `class` waits on `link` for the little that feeds leave. A minimum share for `class`
/// would take all of that, and keep the handshakes of a move from ending.
fn has_starved_class(link: &Link, now: Instant, class: Class) -> bool {
    let rate = link.congestion.rate();
    (Class::ALL[..class.index()].iter().skip(1)).any(|other| link.queue.waiter_count(*other) > 0)
        && (link.queue).compute_available_rate(now, Class::Standard, rate)
            < MIN_SPARE_SHARE * rate as f32
}

impl ModemArbiter {
    fn list_siblings(&self, sender: Sender) -> impl Iterator<Item = &Sender> {
        (self.0.iter())
            .filter(move |other| other.interface == sender.interface && other.link != sender.link)
    }

    /// Records that the link `id` has sent `length` bytes of `class`.
    pub(super) fn on_data_sent(
        &mut self,
        context: &mut EndpointContext,
        id: LinkId,
        class: Class,
        length: usize,
    ) {
        if context.side == Side::Server {
            return;
        }
        let (now, Some(link)) = (context.now, context.links.get(id)) else {
            return;
        };
        let previous = self.0.iter().find(|sender| sender.link == id);
        let sender = Sender {
            link: id,
            interface: link.route().interface,
            last_data: now,
            last_turn: previous
                .filter(|_| class == Class::Realtime)
                .map_or(now, |sender| sender.last_turn),
        };
        self.0
            .retain(|other| other.link != id && now - other.last_data < ACTIVITY_TIMEOUT);
        for sibling in self.list_siblings(sender) {
            // An overloaded gateway is its link's bottleneck, and these packets do not pass it.
            if let Some(link) = context.links.get_mut(sibling.link)
                && !link.overload.lasts_beyond(now)
            {
                link.congestion.on_sibling_sent(now, length);
            }
        }
        self.0.push(sender);
    }

    /// When the link `id` may send, if its own controller permits that at `send_time`.
    pub(super) fn defer_send_time(
        &self,
        context: &mut EndpointContext,
        id: LinkId,
        send_time: Instant,
    ) -> Instant {
        let (now, Some(link)) = (context.now, context.links.get(id)) else {
            return send_time;
        };
        let sender = self.0.iter().find(|sender| sender.link == id);
        let Some((&sender, class)) = sender
            .and_then(|sender| Some((sender, find_first_class(link)?)))
            .filter(|(_, class)| *class != Class::Realtime && send_time <= now)
        else {
            return send_time;
        };
        let share_bytes = MIN_SHARE_DIVISOR * u64::from(BASE_MTU);
        let max_wait = Duration::from_secs_f64(share_bytes as f64 / link.congestion.rate() as f64);
        let turn_time = (now + RETRY_DELAY).min(sender.last_turn + max_wait.min(MAX_WAIT));
        let mut time = now;
        for sibling in self.list_siblings(sender) {
            // A gateway that is silent, or limits its uploads, leaves the modem to the others.
            let Some((link, first)) = (context.links.get_mut(sibling.link))
                .filter(|link| {
                    link.health.state() == LinkHealth::Healthy && !link.overload.lasts_beyond(now)
                })
                .and_then(|link| Some((&*link, find_first_class(link)?)))
            else {
                continue;
            };
            let drain_time = link.congestion.next_send_time(now, first.min(class));
            if drain_time != Instant::NEVER {
                time = time.max(drain_time.min(sender.last_turn + MAX_WAIT));
            }
            if has_starved_class(link, now, class) {
                time = time.max(now + RETRY_DELAY);
            } else if (first, sibling.last_turn) < (class, sender.last_turn) {
                time = time.max(turn_time);
            }
        }
        if time > now
            && let Some(link) = context.links.get_mut(id)
        {
            // The pause says nothing about the link's capacity.
            link.congestion.on_app_limited();
        }
        time
    }
}
