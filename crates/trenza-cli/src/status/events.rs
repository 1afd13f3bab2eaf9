//! `trenza events` and `trenza fleet`.

use std::collections::HashSet;
use std::io::Write;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Result, anyhow};
use serde::Serialize;
use time::OffsetDateTime;
use time::format_description::well_known::Rfc3339;
use trenza_events::merge_stalls;
use trenza_wire::control_socket::{ControlRequest, fetch_result};
use trenza_wire::status::{Event, EventList};

use crate::config::{AnyConfig, Config, ConfigArgument, GatewayConfig};

/// A shorter stall is a stop of the agent after which the feed has not returned, or is within the bound.
const MIN_STALL_DURATION_MS: u64 = 1000;
/// The end of the year 9999, the latest time that RFC 3339 can express.
const MAX_PRINTED_TIME_MS: i64 = 253_402_300_799_999;

/// The command line of `events`.
#[derive(clap::Args)]
pub struct EventsArguments {
    #[command(flatten)]
    file: ConfigArgument,
    /// The vehicle. An agent has only its own events, and needs no name.
    name: Option<String>,
    /// Leave out what had ended by then: an age such as 90m, 2h or 7d, an RFC 3339 time, or a UTC
    /// time such as "2027-01-09 14:30" or 2027-01-09.
    #[arg(long, value_name = "TIME", value_parser = parse_time_ms)]
    since: Option<i64>,
    /// Print a JSON array.
    #[arg(long)]
    json: bool,
}

/// The subcommands of `fleet`.
#[derive(clap::Subcommand)]
pub enum FleetCommand {
    /// Remove a retired vehicle from every node's fleet view, until it connects again.
    Forget {
        #[command(flatten)]
        file: ConfigArgument,
        /// The vehicle.
        name: String,
    },
}

/// An event as commands and the fleet page get it.
#[derive(Serialize)]
pub struct DescribedEvent {
    /// In RFC 3339.
    time: String,
    description: String,
    #[serde(flatten)]
    event: Event,
}

fn parse_time_ms(text: &str) -> Result<i64> {
    let parse_utc = |suffix| humantime::parse_rfc3339_weak(&format!("{text}{suffix}")).ok();
    let time = (OffsetDateTime::parse(text, &Rfc3339)
        .ok()
        .map(SystemTime::from))
    .or_else(|| ["", ":00", " 00:00:00"].into_iter().find_map(parse_utc))
    .or_else(|| SystemTime::now().checked_sub(humantime::parse_duration(text).ok()?))
    .ok_or_else(|| anyhow!("expected an age such as 2h, or a time such as 2027-01-09T14:30:00Z"))?;
    Ok(time
        .duration_since(UNIX_EPOCH)
        .unwrap_or_default()
        .as_millis() as i64)
}

/// Merges the stalls, and leaves out the events that had ended at `since_ms`. With `keeps_states`, the
/// last change of each subject before that time stays.
pub fn describe_events(
    mut events: Vec<Event>,
    since_ms: i64,
    keeps_states: bool,
) -> Vec<DescribedEvent> {
    events.sort_by_key(|event| event.time_ms);
    let events = merge_stalls(events);
    let mut subjects = HashSet::new();
    let selected = events.iter().rev().filter(|event| match event.get_stall() {
        Some(stall) => stall.duration_ms >= MIN_STALL_DURATION_MS && event.get_end_ms() >= since_ms,
        None => {
            event.time_ms >= since_ms || (keeps_states && subjects.insert(event.kind.get_subject()))
        }
    });
    let mut described = Vec::from_iter(selected.map(|event| {
        let time_ms = event.time_ms.clamp(0, MAX_PRINTED_TIME_MS).cast_unsigned();
        let time = UNIX_EPOCH + std::time::Duration::from_millis(time_ms);
        DescribedEvent {
            time: humantime::format_rfc3339_millis(time).to_string(),
            description: event.to_string(),
            event: event.clone(),
        }
    }));
    described.reverse();
    described
}

pub async fn print_events(arguments: &EventsArguments) -> Result<()> {
    let config = AnyConfig::load(&arguments.file.config)?;
    let request = ControlRequest::Events {
        vehicle: arguments.name.clone(),
    };
    let list: EventList = fetch_result(config.get_state_directory(), &request).await?;
    if let Some(error) = list.store_error {
        eprintln!("warning: events may be missing, because events.db is unusable: {error}");
    }
    let events = describe_events(list.events, arguments.since.unwrap_or(i64::MIN), false);
    let format_line = |DescribedEvent {
                           time,
                           description,
                           event,
                       }: &DescribedEvent| {
        format!("{time} {:7} {description}\n", event.kind.get_subject().0)
    };
    let text = match arguments.json {
        true => serde_json::to_string_pretty(&events)? + "\n",
        false => events.iter().map(format_line).collect(),
    };
    match std::io::stdout().write_all(text.as_bytes()) {
        // A reader such as `head` has all that it needs.
        Err(error) if error.kind() == std::io::ErrorKind::BrokenPipe => Ok(()),
        result => Ok(result?),
    }
}

pub async fn run_fleet_command(command: &FleetCommand) -> Result<()> {
    let FleetCommand::Forget { file, name } = command;
    let config = GatewayConfig::load(&file.config)?;
    let request = ControlRequest::Forget {
        vehicle: name.clone(),
    };
    fetch_result(&config.state_directory, &request).await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_is_absolute_or_an_age() {
        for text in [
            "2027-01-09",
            "2027-01-09 00:00",
            "2027-01-09T00:00:00Z",
            "2027-01-09T01:00:00+01:00",
        ] {
            assert_eq!(parse_time_ms(text).unwrap(), 1_799_452_800_000, "{text}");
        }
        let difference_ms = parse_time_ms("1h").unwrap() - parse_time_ms("2h").unwrap();
        assert!((3_500_000..=3_600_000).contains(&difference_ms));
        assert_eq!(parse_time_ms("100years").unwrap(), 0);
        for text in ["", "yesterday", "2027-13-01", "5", "é027-01-09"] {
            assert!(parse_time_ms(text).is_err(), "{text}");
        }
    }
}
