//! A client tells the server about a path when it opens, when a NAT has rebound it, and when its policy
//! changes.

use super::Path;
use crate::link::{Link, Links};
use crate::wire::{Frame, PathPolicy, Writer};
use crate::{ClassSet, InterfaceConfig, PathId};

const MAX_INDIRECT_ACKS: u8 = 4;

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Announcement {
    /// The epoch of the link's observed address that is being announced.
    pub(super) epoch: u8,
    /// The acknowledgments on other links that would end the announcement; 0 once it has ended.
    missing_ack_count: u8,
    /// Packets to send even if the path has no other frames.
    unsent_count: u8,
    /// Path Status Sequence Number; 0 while the status is the default and was never sent.
    status_sequence: u32,
    /// See [`PathPolicy`].
    pub(super) withheld: ClassSet,
}

impl Announcement {
    /// Whether every packet on the path carries the announcement.
    pub(crate) fn is_unacknowledged(&self) -> bool {
        self.missing_ack_count > 0
    }

    /// Whether a packet is due even if the path has no other frames.
    pub(crate) fn is_due(&self) -> bool {
        self.unsent_count > 0
    }

    /// Starts an announcement for which `packet_count` packets are due.
    pub(crate) fn start(&mut self, packet_count: u8) {
        self.missing_ack_count = MAX_INDIRECT_ACKS;
        self.unsent_count = packet_count;
    }

    /// Announces the `policy` of the path's new link, unless the server assumes it already.
    pub(super) fn on_link_changed(&mut self, policy: InterfaceConfig) {
        if policy != InterfaceConfig::default() || self.status_sequence > 0 {
            self.status_sequence += 1;
            self.start(1);
        }
    }

    /// Announces a change of the link's policy, or of the `withheld` classes.
    pub(super) fn revise(&mut self, withheld: ClassSet) {
        self.withheld = withheld;
        self.status_sequence += 1;
        self.start(1);
    }

    /// Differs from those of the recent epochs and policies, whose acknowledgments say nothing of this one.
    fn get_version(&self) -> u8 {
        self.epoch ^ (self.status_sequence as u8).reverse_bits()
    }

    /// Writes the announcement of `path`, with its `policy` if the server supports multipath. Returns
    /// the version for `on_acknowledged`.
    pub(crate) fn write_frames(
        &mut self,
        path: PathId,
        policy: Option<InterfaceConfig>,
        has_fleet_extension: bool,
        writer: &mut Writer<'_>,
    ) -> u8 {
        self.unsent_count = self.unsent_count.saturating_sub(1);
        writer.put_frame(&Frame::Ping);
        if let Some(InterfaceConfig {
            backup,
            classes,
            cost,
        }) = policy.filter(|_| self.status_sequence > 0)
        {
            let sequence = self.status_sequence.into();
            writer.put_frame(&Frame::PathStatus {
                path,
                sequence,
                backup,
            });
            if has_fleet_extension {
                let policy = PathPolicy::new(classes, self.withheld, cost);
                writer.put_frame(&Frame::PathClasses { path, policy });
            }
        }
        self.get_version()
    }

    /// An acknowledgment that `is_indirect` came on another link, so the server may have seen only a
    /// forged copy's address.
    pub(crate) fn on_acknowledged(&mut self, version: u8, is_indirect: bool) {
        if version == self.get_version() && self.is_unacknowledged() {
            self.missing_ack_count = if is_indirect {
                self.missing_ack_count - 1
            } else {
                0
            };
            self.unsent_count = self.is_unacknowledged().into();
        }
    }

    pub(crate) fn on_lost(&mut self) {
        self.unsent_count = self.unsent_count.max(self.is_unacknowledged().into());
    }
}

impl Path {
    /// Whether an announcement is due, and the link is known to deliver it.
    pub(crate) fn can_announce(&self, links: &Links) -> bool {
        self.announcement.is_due() && self.get_sending_link(links).is_some_and(Link::is_working)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn acknowledgment_of_an_earlier_epoch_is_ignored() {
        let mut announcement = Announcement {
            epoch: 1,
            ..Announcement::default()
        };
        announcement.start(0);
        announcement.on_acknowledged(0, false);
        announcement.on_lost();
        assert!(announcement.is_due());
        announcement.on_acknowledged(1, false);
        announcement.on_lost();
        assert!(!announcement.is_due());
    }

    #[test]
    fn acknowledgment_of_an_earlier_policy_is_ignored() {
        let mut announcement = Announcement::default();
        let version = announcement.get_version();
        announcement.revise(ClassSet::EMPTY);
        announcement.on_acknowledged(version, false);
        assert!(announcement.is_due());
    }

    #[test]
    fn indirect_acknowledgments_cause_a_limited_number_of_repetitions() {
        let mut announcement = Announcement::default();
        announcement.start(1);
        for count in 1..=MAX_INDIRECT_ACKS {
            announcement.on_acknowledged(0, true);
            assert_eq!(announcement.is_due(), count < MAX_INDIRECT_ACKS);
        }
    }
}
