//! Checks Trenza's promises from outside, in virtual time or with real processes and sockets.
//!
//! A [`scenario`] becomes a [`plan`]. The [`simulation`] or [`real`] processes run the
//! [`workload`] through its faults and leave a [`recording`], from which the [`checker`] computes
//! the [`report`].

pub mod bench;
pub mod compare;

mod chart;
pub mod checker;
mod credentials;
pub mod explore;
mod fleet;
mod host;
mod id_loss;
mod namespace;
mod percentile;
pub mod plan;
pub mod program_usage;
pub mod real;
pub mod recording;
pub mod report;
pub mod scenario;
pub mod simulation;
mod stack;
pub mod throughput;
pub mod time;
pub mod weak_sweep;
pub mod workload;
