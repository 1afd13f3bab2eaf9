//! Resumable streams over model gateways, in virtual time.

mod application;
mod duplex;
mod frames;
mod hedging;
mod merge;
mod network;
mod schedules;
mod sessions;
mod testbed;
