//! Telling every gateway that this process has started.
//!
//! A gateway finds out that a client has restarted from its next connection. If that goes to another
//! gateway, the earlier process's connections would stay open until their idle timeout. So a client
//! connects once to each of the others, in the background, and closes as soon as that is acknowledged.

use std::time::Duration;

use super::Core;
use super::client::Client;
use super::dial::Purpose;
use crate::{Class, Instant};

/// Lets the application's first dials go ahead. It adds to the time until a crash is reported.
const FIRST_DELAY: Duration = Duration::from_secs(1);
const ATTEMPT_DURATION: Duration = Duration::from_secs(5);
/// A gateway that stays silent while another answers is down, and has no connections to fail.
const MAX_ATTEMPTS: u8 = 3;

/// Present until a gateway has acknowledged INSTANCE.
#[derive(Default)]
pub(super) struct StartNotice {
    attempt_count: u8,
    /// `None` while no gateway answers.
    next_time: Option<Instant>,
}

impl StartNotice {
    pub(super) fn with_single_attempt() -> Self {
        Self {
            attempt_count: MAX_ATTEMPTS - 1,
            next_time: None,
        }
    }
}

impl Client {
    /// Returns when it is next needed.
    pub(super) fn advance_start_notices(&mut self, core: &Core) -> Instant {
        let (now, links) = (core.shared.now, &core.shared.links);
        let preferred = links.peers.get(self.preferred);
        let is_online =
            preferred.is_some_and(|peer| peer.links.iter().any(|link| links[*link].is_working()));
        let mut deadline = Instant::NEVER;
        for (index, gateway) in self
            .gateways
            .iter_mut()
            .enumerate()
            .filter(|(index, _)| *index != self.preferred)
        {
            gateway
                .start_notice
                .take_if(|start_notice| start_notice.attempt_count == MAX_ATTEMPTS);
            let Some(start_notice) = &mut gateway.start_notice else {
                continue;
            };
            if !is_online {
                start_notice.next_time = None;
                continue;
            }
            let next_time = start_notice.next_time.get_or_insert(now + FIRST_DELAY);
            if *next_time <= now {
                *next_time = now + ATTEMPT_DURATION;
                start_notice.attempt_count += 1;
                self.dials
                    .add(Class::Standard, *next_time, Purpose::StartNotice(index));
            }
            deadline = deadline.min(*next_time);
        }
        deadline
    }
}
