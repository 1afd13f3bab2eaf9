//! The bytes of each link in each month, for the bill.

use std::time::{Duration, Instant};

use time::OffsetDateTime;
use trenza_wire::status::{LinkUsage, MonthlyUsage};

use crate::config::Name;

/// A crash loses the bytes of at most this time. A shorter one would wear a vehicle's flash memory.
const SAVE_INTERVAL: Duration = Duration::from_secs(60);
/// The same while a backup link carries more than probes.
const METERED_SAVE_INTERVAL: Duration = Duration::from_secs(2);
const MAX_UNSAVED_METERED_BYTES: u64 = 16 << 10;

pub struct UsageMeter {
    pub months: MonthlyUsage,
    month: Name,
    save_time: Instant,
    unsaved_metered_bytes: u64,
}

impl UsageMeter {
    pub fn new(now: Instant, months: MonthlyUsage) -> Self {
        Self {
            months,
            month: format_month(0),
            save_time: now,
            unsaved_metered_bytes: 0,
        }
    }

    /// Selects the month to which bytes are added.
    pub fn set_time(&mut self, unix_time_s: u64) {
        self.month = format_month(unix_time_s);
    }

    pub fn add_bytes(&mut self, link: &Name, is_metered: bool, added: LinkUsage) {
        let links = self.months.entry(self.month.clone()).or_default();
        let total = links.entry(link.clone()).or_default();
        total.sent_bytes = total.sent_bytes.saturating_add(added.sent_bytes);
        total.received_bytes = total.received_bytes.saturating_add(added.received_bytes);
        if is_metered {
            self.unsaved_metered_bytes += added.sent_bytes + added.received_bytes;
        }
    }

    /// The current month, and the latest one before it.
    pub fn get_recent_months(&self) -> MonthlyUsage {
        let months = self.months.range(..=&self.month).rev().take(2);
        (months.map(|(month, links)| (month.clone(), links.clone()))).collect()
    }

    /// Returns all months if a save is due.
    pub fn take_unsaved(&mut self, now: Instant) -> Option<MonthlyUsage> {
        let interval = match self.unsaved_metered_bytes > MAX_UNSAVED_METERED_BYTES {
            true => METERED_SAVE_INTERVAL,
            false => SAVE_INTERVAL,
        };
        (now - self.save_time >= interval).then(|| {
            (self.save_time, self.unsaved_metered_bytes) = (now, 0);
            self.months.clone()
        })
    }
}

fn format_month(unix_time_s: u64) -> Name {
    let time = OffsetDateTime::from_unix_timestamp(unix_time_s.cast_signed());
    let time = time.unwrap_or(OffsetDateTime::UNIX_EPOCH);
    let month = format!("{:04}-{:02}", time.year(), u8::from(time.month()));
    month.try_into().expect("digits and '-' are a valid name")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bytes_go_to_the_utc_month_of_their_time() {
        const JANUARY_2027_S: u64 = 1_798_761_600;
        let mut meter = UsageMeter::new(Instant::now(), MonthlyUsage::new());
        let link = Name::try_from("satellite".to_owned()).unwrap();
        for time_s in [0, JANUARY_2027_S - 1, JANUARY_2027_S, JANUARY_2027_S + 1] {
            meter.set_time(time_s);
            meter.add_bytes(
                &link,
                true,
                LinkUsage {
                    sent_bytes: 10,
                    received_bytes: 1,
                },
            );
        }
        let months = meter.get_recent_months();
        let months = months
            .iter()
            .map(|(month, links)| (month.as_str(), links[&link].sent_bytes));
        assert_eq!(Vec::from_iter(months), [("2026-12", 10), ("2027-01", 20)]);
        assert_eq!(meter.months.len(), 3);
    }
}
