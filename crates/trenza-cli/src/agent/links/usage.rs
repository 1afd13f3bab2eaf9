//! The bytes of each link in each billing month, which is named after the month in which it begins.
//!
//! Invariant: no change of the clock loses a byte, and only a clock that is trusted starts a new month
//! early. In doubt a byte counts against the limit.
//!
//! While no clock is known, the latest month continues. After a step back, the bytes of later months count in the
//! present one. A month also has the bytes of its recent days, which move to their new month if `billing_day` changes.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use time::{Date, OffsetDateTime};
use trenza_wire::status::{BillingStatus, LinkUsage, MonthlyUsage};

use crate::config::{LinkConfig, Name};

/// A crash loses the bytes of at most this time. A shorter one would wear a vehicle's flash memory.
const SAVE_INTERVAL: Duration = Duration::from_secs(60);
/// The same once links with a limit have carried [`MAX_UNSAVED_LIMITED_BYTES`].
const LIMITED_SAVE_INTERVAL: Duration = Duration::from_secs(10);
const MAX_UNSAVED_LIMITED_BYTES: u64 = 1 << 20;
/// The same while a backup link carries more than probes, or a link has used a part of its limit.
const METERED_SAVE_INTERVAL: Duration = Duration::from_secs(2);
const MAX_UNSAVED_BACKUP_BYTES: u64 = 16 << 10;
/// A limit costs at most this many further saves a month, one for each such part of it.
const LIMIT_PART_COUNT: u64 = 200;
const DAY_S: u64 = 86_400;
/// Covers every day that any `billing_day` can have counted under the present billing month's name.
const MAX_DAY_COUNT: usize = 63;

/// The content of `usage.json`, by month and link.
pub type StoredUsage = BTreeMap<Name, BTreeMap<Name, MonthRecord>>;

#[derive(Clone, Default, Deserialize, Serialize)]
pub struct MonthRecord {
    sent_bytes: u64,
    received_bytes: u64,
    /// The sent and received bytes of recent days, by the days since 1970. The totals include them.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    days: BTreeMap<u64, [u64; 2]>,
}

impl MonthRecord {
    fn get_total(&self) -> LinkUsage {
        LinkUsage {
            sent_bytes: self.sent_bytes,
            received_bytes: self.received_bytes,
        }
    }
}

/// The agent's time, as certificates are judged by it.
#[derive(Clone, Copy)]
pub struct Calendar {
    pub unix_time_s: u64,
    pub source: TimeSource,
}

#[derive(Clone, Copy, PartialEq)]
pub enum TimeSource {
    SystemClock,
    /// The system clock is implausible. One gateway's may be wrong, so it moves no recorded byte.
    Gateway,
    /// No gateway has answered either, so the true time may be later.
    LowerBound,
}

/// The months from the start of year 0 to the one in which a billing month begins.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
struct BillingMonth(i32);

impl BillingMonth {
    fn from_time(unix_time_s: u64, billing_day: u8) -> Self {
        let time = OffsetDateTime::from_unix_timestamp(unix_time_s.cast_signed());
        let date = time.unwrap_or(OffsetDateTime::UNIX_EPOCH).date();
        let month = Self(date.year() * 12 + i32::from(u8::from(date.month())) - 1);
        Self(month.0 - i32::from(date < month.get_first_date(billing_day)))
    }

    fn parse(name: &Name) -> Option<Self> {
        let (year, month) = name.as_str().split_once('-')?;
        let [year, month] = [year, month].map(|text| text.parse::<u16>().ok().map(i32::from));
        Some(Self(year? * 12 + month? - 1))
    }

    fn to_name(self) -> Name {
        let name = format!("{:04}-{:02}", self.0 / 12, self.0 % 12 + 1);
        name.try_into().expect("digits and '-' are a valid name")
    }

    /// A month that lacks `billing_day` begins on its last day.
    fn get_first_date(self, billing_day: u8) -> Date {
        let (year, month) = (
            self.0 / 12,
            time::Month::January.nth_next((self.0 % 12) as u8),
        );
        Date::from_calendar_date(year, month, billing_day.min(month.length(year)))
            .unwrap_or(Date::MAX)
    }
}

pub struct UsageMeter {
    pub months: StoredUsage,
    /// The `billing_day` by which each link's days have been assigned to months.
    billing_days: BTreeMap<Name, u8>,
    unsaved_limited_bytes: u64,
    save_time: Instant,
    unsaved_backup_bytes: u64,
    has_unsaved_limit_part: bool,
}

impl UsageMeter {
    pub fn new(now: Instant, months: StoredUsage) -> Self {
        Self {
            months,
            billing_days: BTreeMap::new(),
            unsaved_limited_bytes: 0,
            save_time: now,
            unsaved_backup_bytes: 0,
            has_unsaved_limit_part: false,
        }
    }

    /// Counts `added`, and returns the state of the link's present billing month.
    pub fn add_bytes(
        &mut self,
        calendar: Calendar,
        link: &LinkConfig,
        added: LinkUsage,
    ) -> BillingStatus {
        if self.billing_days.get(&link.name) != Some(&link.billing_day) {
            self.billing_days
                .insert(link.name.clone(), link.billing_day);
            self.reassign_days(link);
        }
        let month = self.select_month(calendar, link);
        let day = self.select_day(calendar, month, link);
        let record = self.get_record(month, &link.name);
        // Release 0.5 has recorded no days.
        if record.days.is_empty() {
            (record.days).insert(day, [record.sent_bytes, record.received_bytes]);
        }
        self.add_to_month(month, day, &link.name, added);
        self.remove_old_days(&link.name);
        // A clock that has stepped back over the billing day leaves bytes in later months.
        let records =
            (self.months.range(month.to_name()..)).filter_map(|(_, links)| links.get(&link.name));
        let used_bytes = records
            .map(|each| sum_directions(each.get_total()))
            .fold(0, u64::saturating_add);
        let (added_bytes, limit_bytes) = (sum_directions(added), link.get_limit_bytes());
        if link.backup {
            self.unsaved_backup_bytes += added_bytes;
        }
        if let Some(limit) = limit_bytes {
            self.unsaved_limited_bytes += added_bytes;
            let count_parts = |bytes: u64| {
                u128::from(bytes.min(limit)) * u128::from(LIMIT_PART_COUNT)
                    / u128::from(limit.max(1))
            };
            self.has_unsaved_limit_part |=
                count_parts(used_bytes - added_bytes) < count_parts(used_bytes);
        }
        BillingStatus {
            first_date: month.get_first_date(link.billing_day).to_string(),
            used_bytes,
            limit_bytes,
            limit_reached: limit_bytes.is_some_and(|limit| used_bytes >= limit),
        }
    }

    fn select_month(&mut self, calendar: Calendar, link: &LinkConfig) -> BillingMonth {
        let month = BillingMonth::from_time(calendar.unix_time_s, link.billing_day);
        let recorded = self.months.range(month.to_name()..);
        let recorded = recorded.filter(|(_, links)| links.contains_key(&link.name));
        let recorded = Vec::from_iter(recorded.filter_map(|(name, _)| BillingMonth::parse(name)));
        match calendar.source {
            TimeSource::SystemClock => {}
            TimeSource::Gateway => return month,
            TimeSource::LowerBound => return recorded.into_iter().fold(month, BillingMonth::max),
        }
        // These were counted by a clock that was far ahead, and would otherwise be counted when they come.
        for future in recorded.into_iter().filter(|each| each.0 > month.0 + 1) {
            let links = self.months.get_mut(&future.to_name());
            let usage = links.and_then(|links| links.remove(&link.name));
            let usage = usage.unwrap_or_default().get_total();
            self.add_to_month(month, calendar.unix_time_s / DAY_S, &link.name, usage);
            self.months.retain(|_, links| !links.is_empty());
        }
        month
    }

    /// While the clock is unset, the latest day of `month` continues.
    fn select_day(&mut self, calendar: Calendar, month: BillingMonth, link: &LinkConfig) -> u64 {
        let day = calendar.unix_time_s / DAY_S;
        if calendar.source != TimeSource::LowerBound {
            return day;
        }
        let start = month
            .get_first_date(link.billing_day)
            .midnight()
            .assume_utc();
        let first_day = u64::try_from(start.unix_timestamp()).unwrap_or(0) / DAY_S;
        let recorded_days = self.get_record(month, &link.name).days.keys().copied();
        recorded_days.fold(day.max(first_day), u64::max)
    }

    fn reassign_days(&mut self, link: &LinkConfig) {
        let select_month =
            |day: u64| BillingMonth::from_time(day.saturating_mul(DAY_S), link.billing_day);
        let mut moved_days = Vec::new();
        for (name, links) in &mut self.months {
            let Some(record) = links.get_mut(&link.name) else {
                continue;
            };
            let is_moved =
                |day: &u64, _: &mut _| Some(select_month(*day)) != BillingMonth::parse(name);
            for (day, [sent_bytes, received_bytes]) in record.days.extract_if(.., is_moved) {
                record.sent_bytes = record.sent_bytes.saturating_sub(sent_bytes);
                record.received_bytes = record.received_bytes.saturating_sub(received_bytes);
                moved_days.push((
                    day,
                    LinkUsage {
                        sent_bytes,
                        received_bytes,
                    },
                ));
            }
            if record.days.is_empty() && sum_directions(record.get_total()) == 0 {
                links.remove(&link.name);
            }
        }
        self.months.retain(|_, links| !links.is_empty());
        for (day, usage) in moved_days {
            self.add_to_month(select_month(day), day, &link.name, usage);
        }
    }

    fn remove_old_days(&mut self, link: &Name) {
        let mut remaining_count = MAX_DAY_COUNT;
        for record in (self.months.values_mut().rev()).filter_map(|links| links.get_mut(link)) {
            while record.days.len() > remaining_count {
                record.days.pop_first();
            }
            remaining_count -= record.days.len();
        }
    }

    fn get_record(&mut self, month: BillingMonth, link: &Name) -> &mut MonthRecord {
        let links = self.months.entry(month.to_name()).or_default();
        links.entry(link.clone()).or_default()
    }

    fn add_to_month(&mut self, month: BillingMonth, day: u64, link: &Name, added: LinkUsage) {
        let record = self.get_record(month, link);
        let [sent_bytes, received_bytes] = record.days.entry(day).or_default();
        for (total, bytes) in [
            (sent_bytes, added.sent_bytes),
            (received_bytes, added.received_bytes),
            (&mut record.sent_bytes, added.sent_bytes),
            (&mut record.received_bytes, added.received_bytes),
        ] {
            *total = total.saturating_add(bytes);
        }
    }

    /// The latest two months, which include each link's present one.
    pub fn get_recent_months(&self) -> MonthlyUsage {
        MonthlyUsage::from_iter(self.months.iter().rev().take(2).map(|(month, links)| {
            let totals = (links.iter()).map(|(link, record)| (link.clone(), record.get_total()));
            (month.clone(), totals.collect())
        }))
    }

    /// Returns all months if a save is due.
    pub fn take_unsaved(&mut self, now: Instant) -> Option<StoredUsage> {
        let is_urgent =
            self.has_unsaved_limit_part || self.unsaved_backup_bytes > MAX_UNSAVED_BACKUP_BYTES;
        let interval = match is_urgent {
            true => METERED_SAVE_INTERVAL,
            false if self.unsaved_limited_bytes > MAX_UNSAVED_LIMITED_BYTES => {
                LIMITED_SAVE_INTERVAL
            }
            false => SAVE_INTERVAL,
        };
        (now - self.save_time >= interval).then(|| {
            *self = Self::new(now, std::mem::take(&mut self.months));
            self.months.clone()
        })
    }
}

fn sum_directions(usage: LinkUsage) -> u64 {
    usage.sent_bytes.saturating_add(usage.received_bytes)
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    const JANUARY_2027_S: u64 = 1_798_761_600;

    fn create_link(billing_day: u8, limit_bytes: u64) -> LinkConfig {
        let text =
            format!("name = 'a'\nbilling_day = {billing_day}\nmonthly_limit = {limit_bytes}");
        toml::from_str(&text).unwrap()
    }

    fn create_meter() -> UsageMeter {
        UsageMeter::new(Instant::now(), StoredUsage::new())
    }

    /// `day` counts from 1 January 2027, and `None` is an unset clock.
    fn add_on_day(
        meter: &mut UsageMeter,
        link: &LinkConfig,
        day: Option<u64>,
        bytes: u64,
    ) -> BillingStatus {
        let calendar = Calendar {
            unix_time_s: day.map_or(0, |day| JANUARY_2027_S + (day - 1) * DAY_S),
            source: day.map_or(TimeSource::LowerBound, |_| TimeSource::SystemClock),
        };
        let added = LinkUsage {
            sent_bytes: bytes / 2,
            received_bytes: bytes - bytes / 2,
        };
        meter.add_bytes(calendar, link, added)
    }

    #[test]
    fn a_gateways_wrong_clock_lifts_no_limit_after_its_correction() {
        for wrong_day in [5, 145] {
            let (mut meter, link) = (create_meter(), create_link(1, 1000));
            let steps = [(75, 1000), (wrong_day, 1), (76, 1), (95, 1)];
            let [_, _, corrected, next_month] = steps.map(|(day, sent_bytes)| {
                let calendar = Calendar {
                    unix_time_s: JANUARY_2027_S + day * DAY_S,
                    source: TimeSource::Gateway,
                };
                let added = LinkUsage {
                    sent_bytes,
                    received_bytes: 0,
                };
                meter.add_bytes(calendar, &link, added)
            });
            assert_eq!(
                (&*corrected.first_date, corrected.limit_reached),
                ("2027-03-01", true)
            );
            assert_eq!(
                (&*next_month.first_date, next_month.limit_reached),
                ("2027-04-01", false)
            );
        }
    }

    #[test]
    fn bytes_go_to_the_utc_month_of_their_time() {
        let (mut meter, link) = (create_meter(), create_link(1, 1000));
        for unix_time_s in [0, JANUARY_2027_S - 1, JANUARY_2027_S, JANUARY_2027_S + 1] {
            let calendar = Calendar {
                unix_time_s,
                source: TimeSource::SystemClock,
            };
            meter.add_bytes(
                calendar,
                &link,
                LinkUsage {
                    sent_bytes: 10,
                    received_bytes: 1,
                },
            );
        }
        let months = meter.get_recent_months();
        let months =
            (months.iter()).map(|(month, links)| (month.as_str(), links[&link.name].sent_bytes));
        assert_eq!(Vec::from_iter(months), [("2026-12", 10), ("2027-01", 20)]);
        assert_eq!(meter.months.len(), 3);
    }

    #[test]
    fn short_month_begins_on_its_last_day() {
        for (billing_day, day, expected_date) in [
            (31, 30, "2026-12-31"),
            (31, 31 + 27, "2027-01-31"),
            (31, 31 + 28, "2027-02-28"),
            (29, 31 + 28 + 28, "2027-02-28"),
            (29, 31 + 28 + 29, "2027-03-29"),
            (30, 365 + 31 + 28, "2028-01-30"),
            (30, 365 + 31 + 29, "2028-02-29"),
        ] {
            let link = create_link(billing_day, 1000);
            let status = add_on_day(&mut create_meter(), &link, Some(day), 0);
            assert_eq!(status.first_date, expected_date);
        }
    }

    #[test]
    fn limit_lasts_until_the_billing_day_whatever_the_clock_did_meanwhile() {
        // An unset clock, a step over the billing day, and a step into another year.
        for wrong_day in [None, Some(46), Some(400)] {
            let (mut meter, link) = (create_meter(), create_link(15, 1000));
            assert!(!add_on_day(&mut meter, &link, Some(20), 600).limit_reached);
            add_on_day(&mut meter, &link, wrong_day, 400);
            let status = add_on_day(&mut meter, &link, Some(45), 0);
            assert_eq!((status.used_bytes, status.limit_reached), (1000, true));
            assert!(add_on_day(&mut meter, &link, None, 0).used_bytes >= 400);
            assert!(!add_on_day(&mut meter, &link, Some(46), 0).limit_reached);
            assert_eq!(add_on_day(&mut meter, &link, Some(400), 0).used_bytes, 0);
        }
    }

    #[test]
    fn random_clock_steps_lose_no_byte() {
        for seed in 0..100 {
            let mut rng = StdRng::seed_from_u64(seed);
            let (mut meter, link) = (create_meter(), create_link(rng.random_range(1..=31), 1000));
            for _ in 0..100 {
                let day = rng.random_bool(0.8).then(|| rng.random_range(1..500));
                assert!(add_on_day(&mut meter, &link, day, 7).used_bytes >= 7);
            }
            let usages = meter
                .months
                .values()
                .map(|links| links[&link.name].get_total());
            assert_eq!(usages.map(sum_directions).sum::<u64>(), 700, "seed {seed}");
        }
    }

    #[test]
    fn any_change_of_the_billing_day_counts_the_days_of_the_new_month() {
        for seed in 0..100 {
            let mut rng = StdRng::seed_from_u64(seed);
            let (mut meter, mut link) = (create_meter(), create_link(1, 1000));
            for day in 1..200 {
                if rng.random_bool(0.1) {
                    link = create_link(rng.random_range(1..=31), 1000);
                }
                if rng.random_bool(0.5) {
                    let json = serde_json::to_string(&meter.months).unwrap();
                    meter = UsageMeter::new(Instant::now(), serde_json::from_str(&json).unwrap());
                }
                let select_month = |day| {
                    BillingMonth::from_time(JANUARY_2027_S + (day - 1) * DAY_S, link.billing_day)
                };
                let days = (1..=day).filter(|each| select_month(*each) == select_month(day));
                let status = add_on_day(&mut meter, &link, Some(day), day);
                assert_eq!(
                    status.used_bytes,
                    days.sum::<u64>(),
                    "seed {seed}, day {day}"
                );
            }
        }
    }

    #[test]
    fn bytes_without_a_day_follow_a_later_change_of_the_billing_day() {
        let json = r#"{"2026-12":{"a":{"sent_bytes":600,"received_bytes":0}}}"#;
        let mut meter = UsageMeter::new(Instant::now(), serde_json::from_str(json).unwrap());
        for billing_day in [11, 1] {
            let status = add_on_day(&mut meter, &create_link(billing_day, 1000), Some(10), 0);
            assert_eq!(status.used_bytes, 600);
        }
    }

    #[test]
    fn megabytes_of_a_link_with_a_limit_are_saved_within_10_s() {
        let (mut meter, link) = (create_meter(), create_link(1, 20_000_000_000));
        add_on_day(&mut meter, &link, Some(1), 2_000_000);
        assert!((meter.take_unsaved(meter.save_time + Duration::from_secs(10))).is_some());
    }

    #[test]
    fn limit_adds_a_bounded_number_of_saves() {
        let (mut meter, link) = (create_meter(), create_link(1, 1_000_000));
        let start = meter.save_time;
        let saves = (1..=6000).filter(|second| {
            add_on_day(&mut meter, &link, Some(1), 1000);
            (meter.take_unsaved(start + Duration::from_secs(*second))).is_some()
        });
        // The limit is reached after 1,000 s, and each later minute has one save.
        assert_eq!(saves.count() as u64, LIMIT_PART_COUNT + 5000 / 60);
    }
}
