//! Lines of text that change the links of a running relay.

use std::io::{self, BufRead};
use std::path::Path;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use trenza_emulator::{Direction, Link, LinkConfig, RebindMode, Relay};

use super::config::LinkTable;

pub struct Script {
    /// The links, with the parameters that the lines parsed so far give them.
    links: Vec<LinkTable>,
    /// The lines of a file, validated before the relay starts; `None` for standard input.
    steps: Option<Vec<Step>>,
}

enum Step {
    Sleep(Duration),
    PrintStats,
    Change(usize, Change),
}

enum Change {
    BlackHole(&'static [Direction]),
    Stall,
    Down,
    Restore,
    Rebind(RebindMode),
    Set(Box<LinkConfig>),
}

impl Script {
    pub fn open(path: &Path, links: Vec<LinkTable>) -> Result<Self> {
        let mut script = Self { links, steps: None };
        if path != "-" {
            let mut steps = Vec::new();
            for (line, number) in fs_err::read_to_string(path)?.lines().zip(1..) {
                let step = script.parse_line(line);
                steps.extend(step.with_context(|| format!("{}:{number}", path.display()))?);
            }
            script.steps = Some(steps);
        }
        Ok(script)
    }

    pub fn run(mut self, relay: &Relay) {
        if let Some(steps) = self.steps.take() {
            return steps
                .into_iter()
                .for_each(|step| self.run_step(relay, step));
        }
        for line in io::stdin().lock().split(b'\n').map_while(Result::ok) {
            match self.parse_line(&String::from_utf8_lossy(&line)) {
                Ok(Some(step)) => self.run_step(relay, step),
                Ok(None) => {}
                Err(error) => eprintln!("error: {error:#}"),
            }
        }
    }

    fn run_step(&self, relay: &Relay, step: Step) {
        match step {
            Step::Sleep(duration) => thread::sleep(duration),
            // A closed pipe must not end the script.
            Step::PrintStats => drop(super::print_stats(relay, &self.links)),
            Step::Change(index, change) => {
                relay.update_link(index, |link, now| change.apply(link, now))
            }
        }
    }

    fn parse_line(&mut self, line: &str) -> Result<Option<Step>> {
        let words = line.trim_start_matches('\u{feff}').split_whitespace();
        let words: Vec<_> = words.take_while(|word| !word.starts_with('#')).collect();
        let step = match words[..] {
            [] => return Ok(None),
            ["stats"] => Step::PrintStats,
            ["sleep", seconds] => {
                let duration = seconds
                    .parse()
                    .ok()
                    .and_then(|value| Duration::try_from_secs_f64(value).ok());
                Step::Sleep(
                    duration.with_context(|| format!("{seconds:?} is not a number of seconds"))?,
                )
            }
            [command, name, ref arguments @ ..] => {
                let index = self
                    .links
                    .iter()
                    .position(|link| link.name.as_str() == name);
                let index = index.with_context(|| format!("no link is named {name:?}"))?;
                Step::Change(
                    index,
                    Change::parse(command, arguments, &mut self.links[index])?,
                )
            }
            [command] => bail!("command {command:?} is unknown or lacks an argument"),
        };
        Ok(Some(step))
    }
}

impl Change {
    fn parse(command: &str, arguments: &[&str], link: &mut LinkTable) -> Result<Self> {
        Ok(match (command, arguments) {
            ("black-hole", []) => Self::BlackHole(&Direction::BOTH),
            ("black-hole", ["uplink"]) => Self::BlackHole(&[Direction::Uplink]),
            ("black-hole", ["downlink"]) => Self::BlackHole(&[Direction::Downlink]),
            ("stall", []) => Self::Stall,
            ("down", []) => Self::Down,
            ("restore", []) => Self::Restore,
            ("rebind", [] | ["address_and_port"]) => Self::Rebind(RebindMode::AddressAndPort),
            ("rebind", ["port"]) => Self::Rebind(RebindMode::Port),
            ("set", [_, ..]) => {
                let parameters = arguments.iter().map(|text| text.parse());
                let changed = link.with_parameters(&parameters.collect::<Result<Vec<_>>>()?);
                let config = changed.build_config()?;
                *link = changed;
                Self::Set(Box::new(config))
            }
            _ => bail!("unknown command {command:?} with arguments {arguments:?}; see --help"),
        })
    }

    fn apply(self, link: &mut Link, now: Duration) {
        match self {
            Self::BlackHole(directions) => {
                for &direction in directions {
                    link.set_black_hole(now, direction, true);
                }
            }
            Self::Stall => link.set_stalled(now, true),
            Self::Down => link.set_up(now, false),
            Self::Restore => {
                for direction in Direction::BOTH {
                    link.set_black_hole(now, direction, false);
                }
                link.set_stalled(now, false);
                link.set_up(now, true);
            }
            Self::Rebind(mode) => link.rebind(now, mode),
            Self::Set(config) => link.set_config(now, *config),
        }
    }
}
