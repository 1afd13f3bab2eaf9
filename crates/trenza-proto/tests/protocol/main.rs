//! Whole endpoints on emulated links, in virtual time.

mod connecting;
mod crashes;
mod feed;
mod network;
mod paths;
