//! Seed derivation, and the schedules that depend on the seed alone and never on the traffic.

use std::{ops::Range, time::Duration};

use rand::{
    Rng, RngExt, SeedableRng,
    rngs::{Xoshiro128PlusPlus, Xoshiro256PlusPlus},
};

use crate::{Bursts, Rebinding};

pub(crate) type Generator = Xoshiro128PlusPlus;

/// The users of randomness. Each has its own generator, so enabling one does not change another.
#[derive(Clone, Copy)]
pub(crate) enum Concern {
    Uplink,
    Downlink,
    Bursts,
    Rebinds,
    Loss,
    Jitter,
    Reordering,
    Duplication,
    Corruption,
    Spoofing,
}

/// Derives an independent seed for the part of a run that `label` identifies.
pub fn derive_seed(seed: u64, label: u64) -> u64 {
    let mix = |value| Xoshiro256PlusPlus::seed_from_u64(value).next_u64();
    mix(mix(seed).wrapping_add(label))
}

pub(crate) fn create_generator(seed: u64, concern: Concern) -> Generator {
    Generator::seed_from_u64(derive_seed(seed, concern as u64))
}

pub(crate) fn draw_event(generator: &mut Generator, probability: f64) -> bool {
    probability > 0.0 && generator.random::<f64>() < probability
}

/// A time that advances by exponentially distributed steps.
#[derive(Clone, Debug)]
struct RandomClock {
    generator: Generator,
    time: Duration,
}

impl RandomClock {
    fn new(link_seed: u64, concern: Concern, start: Duration) -> Self {
        let seed = derive_seed(link_seed, start.as_nanos() as u64);
        Self {
            generator: create_generator(seed, concern),
            time: start,
        }
    }

    fn advance(&mut self, mean: Duration) -> Duration {
        let factor = (1.0 - self.generator.random::<f64>()).ln().abs();
        self.time += mean.mul_f64(factor);
        self.time
    }
}

/// The endless sequence of a link's loss bursts, in order. It is empty if bursts are disabled.
#[derive(Clone, Debug)]
pub struct BurstSchedule {
    clock: RandomClock,
    bursts: Option<Bursts>,
}

impl BurstSchedule {
    /// The bursts of the link with `link_seed`, whose `bursts` parameter last changed at `start`
    /// (zero if it never did).
    pub fn new(link_seed: u64, bursts: Option<Bursts>, start: Duration) -> Self {
        Self {
            clock: RandomClock::new(link_seed, Concern::Bursts, start),
            bursts: bursts.filter(|bursts| !bursts.mean_interval.is_zero()),
        }
    }
}

impl Iterator for BurstSchedule {
    type Item = Range<Duration>;

    fn next(&mut self) -> Option<Self::Item> {
        let bursts = self.bursts?;
        let start = self.clock.advance(bursts.mean_interval);
        Some(start..self.clock.advance(bursts.mean_duration))
    }
}

/// The endless sequence of a link's forced rebind times. It is empty if rebinding is disabled.
#[derive(Clone, Debug)]
pub struct RebindSchedule {
    clock: RandomClock,
    mean_interval: Duration,
}

impl RebindSchedule {
    /// The rebinds of the link with `link_seed`, whose `rebinding` parameter last changed at
    /// `start` (zero if it never did).
    pub fn new(link_seed: u64, rebinding: Option<Rebinding>, start: Duration) -> Self {
        Self {
            clock: RandomClock::new(link_seed, Concern::Rebinds, start),
            mean_interval: rebinding.map_or(Duration::ZERO, |rebinding| rebinding.mean_interval),
        }
    }
}

impl Iterator for RebindSchedule {
    type Item = Duration;

    fn next(&mut self) -> Option<Duration> {
        (!self.mean_interval.is_zero()).then(|| self.clock.advance(self.mean_interval))
    }
}
