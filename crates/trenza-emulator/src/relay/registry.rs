//! The relay's sockets and timer, on epoll.

use std::{
    collections::HashMap,
    io,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket},
    os::fd::OwnedFd,
    sync::Arc,
    time::Duration,
};

use rustix::{
    buffer::spare_capacity,
    event::epoll::{self, Event, EventData, EventFlags},
    io::Errno,
    time::{self, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec},
};
use slab::Slab;

use super::socket::{Role, Socket};

const TIMER_KEY: u64 = u64::MAX;

/// Waits for readable sockets, or for a timer with nanosecond resolution.
#[derive(Debug)]
pub(super) struct Poller {
    epoll: OwnedFd,
    timer: OwnedFd,
}

impl Poller {
    pub fn new() -> io::Result<Self> {
        let epoll = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        let timer = time::timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        epoll::add(
            &epoll,
            &timer,
            EventData::new_u64(TIMER_KEY),
            EventFlags::IN,
        )?;
        Ok(Self { epoll, timer })
    }

    /// Replaces the timer, which also clears an earlier expiry.
    pub fn set_timer(&self, delay: Option<Duration>) {
        // A value of zero disarms a timerfd.
        let value = delay.map_or(Duration::ZERO, |delay| delay.max(Duration::from_nanos(1)));
        let setting = Itimerspec {
            it_interval: Timespec::default(),
            it_value: value.try_into().expect("a delay fits in a timespec"),
        };
        time::timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &setting)
            .expect("the timer and its value are valid");
    }

    /// Blocks, then returns the keys of the readable sockets.
    pub fn wait<'a>(&self, events: &'a mut Vec<Event>) -> impl Iterator<Item = usize> + 'a {
        match epoll::wait(&self.epoll, spare_capacity(events), None) {
            Ok(_) | Err(Errno::INTR) => {}
            Err(error) => panic!("epoll_wait failed on a valid descriptor: {error}"),
        }
        let keys = events.drain(..).map(|event| event.data.u64());
        keys.filter(|&key| key != TIMER_KEY).map(|key| key as usize)
    }
}

#[derive(Debug)]
pub(super) struct Sockets {
    poller: Arc<Poller>,
    entries: Slab<Socket>,
    external_keys: HashMap<SocketAddr, usize>,
}

impl Sockets {
    pub fn new(poller: Arc<Poller>) -> Self {
        Self {
            poller,
            entries: Slab::new(),
            external_keys: HashMap::new(),
        }
    }

    pub fn get_mut(&mut self, key: usize) -> Option<&mut Socket> {
        self.entries.get_mut(key)
    }

    /// Returns the socket's key and address. Keys count from 0 until a socket is closed.
    pub fn bind(&mut self, address: SocketAddr, role: Role) -> io::Result<(usize, SocketAddr)> {
        let socket = Socket::bind(address, role)?;
        let data = EventData::new_u64(self.entries.vacant_key() as u64);
        epoll::add(&self.poller.epoll, &socket.udp, data, EventFlags::IN)?;
        let address = socket.udp.local_addr()?;
        Ok((self.entries.insert(socket), address))
    }

    /// The socket that sends from the model's external `address`, opened on first use.
    pub fn open_external(
        &mut self,
        now: Duration,
        address: SocketAddr,
        target: SocketAddr,
    ) -> io::Result<&UdpSocket> {
        let role = Role::External {
            address,
            last_send_time: now,
        };
        let key = match self.external_keys.get(&address) {
            Some(&key) => key,
            None => {
                let ip = match target.ip() {
                    IpAddr::V4(ip) if ip.is_loopback() && address.ip().is_loopback() => {
                        address.ip()
                    }
                    IpAddr::V6(ip) if ip.is_loopback() => ip.into(),
                    IpAddr::V4(_) => Ipv4Addr::UNSPECIFIED.into(),
                    IpAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
                };
                let (key, _) = self.bind(SocketAddr::new(ip, 0), role)?;
                self.external_keys.insert(address, key);
                key
            }
        };
        let entry = &mut self.entries[key];
        entry.role = role;
        Ok(&entry.udp)
    }

    /// Closes the external sockets for whose address and last send time `is_needed` is false.
    pub fn retain_external(&mut self, is_needed: impl Fn(SocketAddr, Duration) -> bool) {
        self.entries.retain(|_, socket| match socket.role {
            Role::Listener { .. } => true,
            Role::External {
                address,
                last_send_time,
            } => is_needed(address, last_send_time),
        });
        self.external_keys
            .retain(|_, key| self.entries.contains(*key));
    }
}
