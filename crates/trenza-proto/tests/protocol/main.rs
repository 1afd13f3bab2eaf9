//! Whole endpoints on emulated links, in virtual time.

mod backup_link;
mod busy_worker;
mod connecting;
mod crashes;
mod feed;
mod gateway_addresses;
mod gateway_faults;
mod limits;
mod live_connections;
mod misbehavior;
mod mtu;
mod network;
mod paths;
mod queues;
mod recovery;
mod reordering;
mod reset_checks;
mod scheduling;
mod scripted;
mod shared_modem;
mod spoofing;
mod stale_connections;
mod stall_probes;
mod standby;
mod timers;
mod video;
