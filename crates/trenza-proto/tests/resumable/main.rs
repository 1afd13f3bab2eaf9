//! Resumable streams over model gateways, in virtual time.

mod application;
mod backlogs;
mod budgets;
mod distributed;
mod duplex;
mod frames;
mod hedging;
mod merge;
mod network;
mod reopening;
mod resets;
mod schedules;
mod sessions;
mod snapshots;
mod testbed;
mod timeouts;
