//! The metrics of one flow.

use std::collections::BTreeMap;

use rangemap::RangeSet;

use super::VehicleChecker;
use super::connection::{Connection, measure_delay};
use super::history::History;
use super::ideal::IdealSender;
use super::tally::Selection;
use crate::plan::{Protocol, Route};
use crate::recording::EventKind;
use crate::scenario::{FlowClass, Metric};
use crate::time::{
    NEVER, Period, SECOND, Time, find_current_or_next, intersect, measure, merge_periods,
    subtract_periods, to_milliseconds, to_seconds,
};

/// Payload counts for `goodput_percent` if it is read within this time after the window.
const GOODPUT_MARGIN: Time = 2 * SECOND;
/// A shorter stall takes less than half of any recovery bound.
const MIN_STALL: Time = SECOND / 2;
/// The agent reports a stored upload's acknowledged bytes at this interval.
const UPLOAD_REPORT_INTERVAL: Time = SECOND / 4;
/// The time in which a store must complete a file whose bytes have all arrived.
const STORE_COMPLETION_TIMEOUT: Time = 5 * SECOND;

/// A flow with the connections that carried it.
pub struct FlowChecker<'a, 'b, 'c> {
    pub vehicle: &'a mut VehicleChecker<'b, 'c>,
    pub history: &'a History<'a>,
    pub connections: &'a BTreeMap<u32, Connection<'a>>,
    /// When the vehicle crashed, which ends the flow.
    pub vehicle_crash: Option<Time>,
}

impl FlowChecker<'_, '_, '_> {
    pub fn check(&mut self) {
        let history = self.history;
        for event in history.events {
            if let EventKind::IntegrityError(description) = &event.kind {
                self.select(Metric::IntegrityErrorCount)
                    .for_each(|mut selection| {
                        selection.add(event.time, 1.0, || description.to_string())
                    });
            }
        }
        let end = self.vehicle_crash.unwrap_or(self.vehicle.plan.duration);
        let stalls = history.list_stalls(end);
        self.check_recovery(&stalls);
        let mut unsignaled = history.list_unsignaled_periods(end);
        // A period within a stall has been counted.
        unsignaled.retain(|period| {
            find_current_or_next(&stalls, period.start)
                .is_none_or(|stall| stall.start > period.start)
        });
        self.check_recovery(&unsignaled);
        let final_stall = stalls
            .last()
            .filter(|stall| Some(stall.start) >= history.list_read_times().last());
        for mut selection in self.select(Metric::DeliveryGapMs) {
            add_gaps(&mut selection, history.list_read_times(), final_stall);
        }
        if history.flow.class() == FlowClass::Monitor {
            self.vehicle.monitor_reads.extend(history.list_read_times());
            self.vehicle.final_monitor_stall = final_stall.cloned();
        }
        let saved_unread = self.check_receipts();
        if history.flow.has_messages() {
            self.check_messages(&saved_unread);
        }
        self.check_goodput();
        self.check_gateway_outages();
        self.check_reconnects(final_stall.is_some());
    }

    fn select(&mut self, metric: Metric) -> impl Iterator<Item = Selection<'_>> {
        self.vehicle.tallies.select_flow(metric, self.history.flow)
    }

    fn check_recovery(&mut self, stalls: &[Period]) {
        let flow = self.history.flow;
        let uses_metered = self.uses_metered_links();
        // UDP has no signal for an abandoned frame, and an RTT above the deadline abandons all of them.
        let max_bound = match (flow.route.protocol(), flow.deadline()) {
            (Some(Protocol::Udp), Some(deadline)) => SECOND + 3 * deadline,
            _ => NEVER,
        };
        for stall in stalls.iter().filter(|stall| measure(stall) >= MIN_STALL) {
            let mut parts = subtract_periods(stall.clone(), &self.list_excluded_periods());
            if flow.route == Route::Store {
                parts = self.list_silent_upload_periods(parts);
            }
            let links = self
                .vehicle
                .links
                .iter()
                .filter(|link| uses_metered || !link.link.is_metered);
            let describe = |interface, usable_start, bound| {
                // A store reports only whole parts, which take minutes on a full link.
                let (event, period) = match find_current_or_next(&parts, usable_start) {
                    Some(part) if flow.route == Route::Store => ("acknowledgment", part),
                    _ => ("read", stall),
                };
                let [start, end, usable_start] =
                    [period.start, period.end, usable_start].map(to_seconds);
                let bound = to_milliseconds(bound);
                format!(
                    "no {event} from {start:.3} s to {end:.3} s, although {interface} was usable from {usable_start:.3} s (bound {bound:.0} ms)"
                )
            };
            let ratios = links.clone().flat_map(|link| {
                let usable = parts
                    .iter()
                    .flat_map(|part| link.list_usable_parts(part.clone()))
                    .filter(|(_, bound)| *bound <= max_bound);
                usable.map(|(part, bound)| {
                    (
                        measure(&part) as f64 / bound as f64,
                        part,
                        bound,
                        link.link.interface,
                    )
                })
            });
            if let Some((ratio, part, bound, interface)) =
                ratios.max_by(|first, second| first.0.total_cmp(&second.0))
            {
                for mut selection in self
                    .vehicle
                    .tallies
                    .select_flow(Metric::RecoveryBoundRatio, flow)
                {
                    selection.add(part.end - 1, ratio, || {
                        describe(interface, part.start, bound)
                    });
                }
            }
            let violations = links.clone().filter_map(|link| {
                Some((
                    parts
                        .iter()
                        .find_map(|part| link.find_recovery_period(part, max_bound))?,
                    link.link.interface,
                ))
            });
            let Some((period, interface)) = violations.min_by_key(|(period, _)| period.end) else {
                continue;
            };
            let is_unavoidable = self
                .vehicle
                .is_unavoidable(links, flow.is_uplink(), &period);
            let subset = is_unavoidable.then_some(Metric::UnavoidableViolationCount);
            for metric in [Metric::RecoveryViolationCount].into_iter().chain(subset) {
                for mut selection in self.select(metric) {
                    selection.add(period.end - 1, 1.0, || {
                        describe(interface, period.start, measure(&period))
                    });
                }
            }
        }
    }

    /// The parts of `periods` in which a stored upload has bytes to deliver, and none is acknowledged.
    fn list_silent_upload_periods(&self, periods: Vec<Period>) -> Vec<Period> {
        let history = self.history;
        let advances = merge_periods(history.events.iter().filter_map(|event| {
            let EventKind::UploadAcknowledged(bytes) = &event.kind else {
                return None;
            };
            let next_time = if bytes.end == history.flow.find_stream_end(bytes.start) {
                (history.find_read_time(bytes.end - 1)).min(event.time + STORE_COMPLETION_TIMEOUT)
            } else {
                history.find_generation_time(bytes.end)
            };
            Some(
                event.time
                    ..next_time
                        .max(event.time)
                        .saturating_add(UPLOAD_REPORT_INTERVAL),
            )
        }));
        (periods.into_iter())
            .map(|period| period.start + UPLOAD_REPORT_INTERVAL..period.end)
            .filter(|period| !period.is_empty())
            .flat_map(|period| subtract_periods(period, &advances))
            .collect()
    }

    /// The bytes of the frames that the applications know to be abandoned: those that the sender
    /// skipped, and one incomplete frame for each reset that the receiver saw.
    fn list_abandoned_bytes(&self) -> RangeSet<u64> {
        let history = self.history;
        let (mut abandoned, mut reset_count) = (RangeSet::new(), 0);
        for event in history.events {
            match &event.kind {
                EventKind::FrameSkipped(frame) => abandoned.insert(history.flow.get_bytes(*frame)),
                EventKind::FrameReset => reset_count += 1,
                _ => {}
            }
        }
        let incomplete = (0..)
            .zip(&history.completions)
            .filter(|(_, time)| **time == NEVER)
            .map(|(frame, _)| history.flow.get_bytes(frame))
            .filter(|bytes| !abandoned.overlaps(bytes));
        let reset_frames = Vec::from_iter(incomplete.take(reset_count));
        abandoned.extend(reset_frames);
        abandoned
    }

    /// Returns the bytes that count as `saved_unread_bytes`.
    fn check_receipts(&mut self) -> RangeSet<u64> {
        let history = self.history;
        let (mut saved, mut saved_unread) = (RangeSet::new(), RangeSet::new());
        // The reads of a stored upload are the gateway's own reports, so only its files are evidence.
        let list_stored_files = || {
            RangeSet::from_iter(history.events.iter().filter_map(|event| match &event.kind {
                EventKind::Stored(range) => Some(range.clone()),
                _ => None,
            }))
        };
        let stored = (history.flow.route == Route::Store).then(list_stored_files);
        let received = stored.as_ref().unwrap_or(&history.read);
        let abandoned = self.list_abandoned_bytes();
        for event in history.events {
            let EventKind::Saved(range) = &event.kind else {
                continue;
            };
            let connection = self.connections.get(&event.attempt);
            let receiver_crash = if history.flow.is_uplink() {
                connection.and_then(|connection| connection.node_crash)
            } else {
                self.vehicle_crash
            };
            // A video's receipt is cumulative, and so also passes the frames that were abandoned.
            let is_abandoned = |gap: &std::ops::Range<u64>| {
                let age = event
                    .time
                    .saturating_sub(history.find_generation_time(gap.end - 1));
                history
                    .flow
                    .deadline()
                    .is_some_and(|deadline| age >= deadline)
                    && abandoned.gaps(gap).next().is_none()
                    && received.contains(&(range.end - 1))
            };
            let unread: Vec<_> = saved
                .gaps(range)
                .flat_map(|new| received.gaps(&new).collect::<Vec<_>>())
                .filter(|gap| !is_abandoned(gap))
                .collect();
            for gap in unread {
                let metric =
                    receiver_crash.map_or(Metric::FalseSavedBytes, |_| Metric::SavedUnreadBytes);
                for mut selection in self.select(metric) {
                    selection.add(event.time, measure(&gap) as f64, || {
                        format!("bytes {gap:?} have a receipt, but were not read")
                    });
                }
                saved_unread.extend(receiver_crash.map(|_| gap));
            }
            saved.insert(range.clone());
        }
        // A flow that ended in the vehicle's crash has no sender or no receiver at the end.
        let has_both_ends = self.vehicle_crash.is_none();
        let has_receipts = history.flow.route.protocol() != Some(Protocol::Udp);
        saved.extend(stored.iter().flat_map(|_| history.read.iter().cloned()));
        for mut selection in self
            .select(Metric::SavedPercent)
            .filter(|_| has_both_ends && has_receipts)
        {
            let window = selection.window.clone();
            for (_, range) in history
                .first_reads
                .iter()
                .filter(|(time, _)| window.contains(time))
            {
                let unsaved: u64 = saved.gaps(range).map(|gap| measure(&gap)).sum();
                selection.add_share(measure(range) - unsaved, measure(range));
            }
        }
        saved_unread
    }

    fn check_messages(&mut self, saved_unread: &RangeSet<u64>) {
        let (history, flow) = (self.history, self.history.flow);
        let last_node_crash = self
            .connections
            .values()
            .next_back()
            .and_then(|connection| connection.node_crash);
        let has_ended =
            self.vehicle_crash.is_some() || !flow.is_uplink() && last_node_crash.is_some();
        let list_messages = |window: &Period| {
            history.list_units(window).filter(|(message, _, read)| {
                *read != NEVER || !(has_ended || saved_unread.overlaps(&flow.get_bytes(*message)))
            })
        };
        for mut selection in self.select(Metric::UndeliveredMessageCount) {
            for (message, generated, _) in
                list_messages(&selection.window).filter(|(.., read)| *read == NEVER)
            {
                selection.add(generated, 1.0, || format!("message {message} was not read"));
            }
        }
        for mut selection in self.select(Metric::MonitorAgeMs) {
            for (message, generated, read) in list_messages(&selection.window) {
                selection.add(generated, measure_delay(generated, read), || {
                    format!("message {message}")
                });
            }
        }
        let (plan, links) = (self.vehicle.plan, &self.vehicle.links);
        let tallies = &mut *self.vehicle.tallies;
        for mut selection in tallies.select_flow(Metric::MonitorAgeAboveIdealMs, flow) {
            let mut sender = IdealSender::new(plan, links, flow);
            for (message, generated, read) in list_messages(&(0..selection.window.end)) {
                let ideal_read = sender.send_message(generated, measure(&flow.get_bytes(message)));
                let excess = to_milliseconds(sender.measure_excess(ideal_read, read));
                selection.add(generated, excess, || format!("message {message}"));
            }
        }
        for mut selection in self
            .vehicle
            .tallies
            .select_flow(Metric::MonitorExcessAgeMs, flow)
        {
            for (message, generated, read) in list_messages(&selection.window) {
                let feasible = links
                    .iter()
                    .filter_map(|link| link.find_earliest_arrival(generated))
                    .min();
                let excess = feasible.map_or(
                    if read == NEVER { f64::INFINITY } else { 0.0 },
                    |feasible| measure_delay(feasible, read),
                );
                selection.add(generated, excess, || format!("message {message}"));
            }
        }
    }

    fn check_goodput(&mut self) {
        let (history, flow) = (self.history, self.history.flow);
        let count_read_bytes = |window: &Period, bytes: &std::ops::Range<u64>| -> u64 {
            let reads = history
                .first_reads
                .iter()
                .filter(|(time, _)| window.contains(time));
            reads
                .map(|(_, range)| measure(&intersect(range, bytes)))
                .sum()
        };
        for mut selection in self
            .select(Metric::GoodputKbitS)
            .filter(|_| flow.is_uplink())
        {
            selection.add_share(history.count_arrived_bytes(&selection.window), 0);
        }
        for mut selection in self.select(Metric::WireOverheadRatio) {
            selection.add_share(0, history.count_arrived_bytes(&selection.window));
        }
        for mut selection in self.select(Metric::GoodputPercent) {
            let Period { start, end } = selection.window;
            let count_scheduled_bytes =
                |time| flow.round_to_part(history.count_generated_bytes(time));
            let scheduled = count_scheduled_bytes(start)..count_scheduled_bytes(end);
            selection.add_share(
                count_read_bytes(&(0..end + GOODPUT_MARGIN + 1), &scheduled),
                measure(&scheduled),
            );
        }
        let Some(deadline) = flow.deadline() else {
            return;
        };
        for mut selection in self.select(Metric::VideoOnTimePercent) {
            for (_, generated, read) in history.list_units(&selection.window) {
                selection.add_share(u64::from(read <= generated + deadline), 1);
            }
        }
    }

    /// After a node's crash, the first new byte on a later connection. After the vehicle's crash,
    /// the first byte of the flow that replaces the one that ended.
    fn check_reconnects(&mut self, is_stalled_at_end: bool) {
        let history = self.history;
        let find_delivery = |time: Time| {
            let index = history
                .first_reads
                .partition_point(|(read, _)| *read < time);
            history.first_reads.get(index).map(|(read, _)| *read)
        };
        // Unread frames are no stall, but a flow that delivers none of them has not reconnected.
        let read_bytes = history.read.last().map_or(0, |range| range.end);
        let has_unread_frames =
            history.flow.deadline().is_some() && history.find_generation_time(read_bytes) != NEVER;
        let is_waiting = (is_stalled_at_end || has_unread_frames) && self.vehicle_crash.is_none();
        for Period {
            start: crash,
            end: replaced,
        } in self.list_replacements()
        {
            // A feed needs no new connection, because it continues on the standby.
            let replaced = match history.flow.is_feed() {
                true => replaced
                    .min(history.find_first_read_after(crash + self.vehicle.recording.crash_delay)),
                false => replaced,
            };
            let Some(delivery) = find_delivery(replaced).or(is_waiting.then_some(NEVER)) else {
                continue;
            };
            for mut selection in self
                .vehicle
                .tallies
                .select_flow(Metric::ReconnectMs, history.flow)
            {
                selection.add(crash, measure_delay(crash, delivery), || {
                    "from the crash to the next delivery".to_owned()
                });
            }
        }
    }
}

/// Adds the part within the window of each gap between reads, and of a stall that no read ends.
pub fn add_gaps(
    selection: &mut Selection,
    reads: impl Iterator<Item = Time>,
    final_stall: Option<&Period>,
) {
    let mut previous = None;
    let mut add_gap = |gap: Period| {
        let gap = intersect(&gap, &selection.window);
        if !gap.is_empty() {
            selection.add(gap.start, to_milliseconds(measure(&gap)), || {
                format!("no read until {:.3} s", to_seconds(gap.end))
            });
        }
    };
    for time in reads {
        add_gap(previous.replace(time).unwrap_or(time)..time);
    }
    if let Some(stall) = final_stall {
        add_gap(previous.unwrap_or(stall.start)..stall.end);
    }
}
