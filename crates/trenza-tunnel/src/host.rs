//! The host's side of a tunnel: its device, routes, routing rules and firewall.
//!
//! Invariant: a packet for a tunnelled network enters the device or is refused. Only the tunnel's own packets, enrolment,
//! DHCP and those for a LAN go elsewhere. The routes and rules lead packets to the device, and the firewall drops those
//! that another program diverts. All three outlive the process, and whatever another program removes is restored, the
//! device too. No global setting is changed.

mod firewall;
mod kernel;
mod netlink;
mod nftables;
mod plan;
mod settings;
#[cfg(test)]
mod tests;
mod topology;

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::io;
use std::net::IpAddr;
use std::os::fd::OwnedFd;
use std::sync::{Mutex, mpsc};
use std::time::{Duration, Instant};

use futures_util::future::OptionFuture;
use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tracing::{info, warn};

use self::firewall::FirewallRule;
use self::kernel::{Address, Family, Operation};
use self::netlink::{Changes, Netlink};
use self::plan::Plan;
use crate::device::{DeviceQueue, NameLock, open_queues};

/// The number of consecutive priorities that a vehicle's rules use.
pub const RULE_PRIORITY_COUNT: u32 = 5;

/// The source port of the TCP connections that may bypass a vehicle's tunnel. It is unassigned, needs a privilege,
/// and lies below the reserved ports from which RPC clients choose.
pub const ENROLMENT_PORT: u16 = 274;

const DNS_PORT: u16 = 53;
/// How long the status reports the firewall's last drop.
const DROP_REPORT_PERIOD: Duration = Duration::from_secs(10);
/// Settings under `/proc/sys` change without a notification.
const INSPECTION_INTERVAL: Duration = Duration::from_secs(2);
/// Limits the work while the host's routes change continually.
const MIN_PAUSE: Duration = Duration::from_millis(10);
/// A route needs the device and its source address first, and one that replaces another may need that gone.
const MAX_PASS_COUNT: usize = 6;

/// What the host routes to a tunnel's device.
#[derive(Clone, Debug, Eq, PartialEq)]
pub struct HostOptions {
    /// The device's name.
    pub interface: String,
    /// The networks at the tunnel's other end.
    pub remote_networks: Vec<IpNet>,
    /// The networks at this end. The host's own packets get a source address in them.
    pub local_networks: Vec<IpNet>,
    /// Without it, the routes are in the main table and there are no rules, as suits a hub.
    pub policy: Option<RoutingPolicy>,
}

/// The rules of a host whose outer packets may have a destination in a tunnelled network.
#[derive(Clone, Debug, Eq, PartialEq)]
pub struct RoutingPolicy {
    /// The routing table of the tunnel. The tables 1, 2 and 3 million above it are used too. The firewall lets
    /// packets with this mark pass.
    pub table: u32,
    /// The first of the [`RULE_PRIORITY_COUNT`] priorities. The priority 32,768 above it is used too.
    pub priority: u32,
    /// What the outer packets are sent from.
    pub uplinks: Vec<Uplink>,
    /// The UDP ports of the gateways.
    pub gateway_ports: BTreeSet<u16>,
    /// The user whose outer packets and name lookups on an uplink bypass the tunnel.
    pub user_id: u32,
}

/// What a socket for outer packets is bound to.
#[derive(Clone, Debug, Eq, PartialEq)]
pub enum Uplink {
    /// An interface's name or alternative name.
    Interface(String),
    /// A source address.
    Address(IpAddr),
}

/// The state of the host's side.
#[derive(Clone, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
#[serde(default)]
pub struct HostStatus {
    /// Why the device, a route or a rule is missing.
    pub error: Option<String>,
    /// The host's settings and attached networks that keep traffic from the tunnel.
    pub warnings: Vec<String>,
    /// How often something that another program had removed was restored.
    pub restore_count: u64,
}

/// Why the host's side cannot be set up.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum HostError {
    /// Another process has a tunnel with this device.
    #[error("another process runs a tunnel on interface {0:?}")]
    InUse(String),
    /// The kernel denied a request.
    #[error("cannot {0}: {1}; a tunnel needs CAP_NET_ADMIN and access to /dev/net/tun")]
    Denied(String, io::Error),
    /// A request failed for another reason.
    #[error("cannot {0}: {1}")]
    Failed(String, io::Error),
    /// The kernel accepts each change, but the routes or rules still differ.
    #[error("another program keeps changing the tunnel's routes or rules")]
    Contended,
    /// Another program's rule takes packets from the tunnel, and the firewall drops them.
    #[error("{0}")]
    Diverted(String),
}

impl HostError {
    fn new(action: impl ToString, error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::PermissionDenied => Self::Denied(action.to_string(), error),
            _ => Self::Failed(action.to_string(), error),
        }
    }
}

/// Keeps a device's routes and rules in place. After it is dropped and the queues are closed, the remote
/// networks are unreachable until [`unblock_networks`].
pub struct Host {
    options: watch::Sender<HostOptions>,
    status: watch::Receiver<HostStatus>,
    queues: Vec<DeviceQueue>,
    // Fields are dropped in order: closing `options` stops the keeper, and the lock is released after its end.
    _keeper: KeeperGuard,
    _lock: NameLock,
}

/// Its drop waits until the keeper has ended, so that no route is restored after the [`Host`] is gone.
struct KeeperGuard(Mutex<mpsc::Receiver<Infallible>>);

impl Drop for KeeperGuard {
    fn drop(&mut self) {
        if let Ok(receiver) = self.0.get_mut() {
            let Err(mpsc::RecvError) = receiver.recv();
        }
    }
}

impl Host {
    /// Creates the device and its routes, which takes milliseconds. Returns the device's queues.
    pub fn start(
        options: HostOptions,
        queue_count: usize,
    ) -> Result<(Self, Vec<DeviceQueue>), HostError> {
        Self::resume(options, queue_count, Vec::new())
    }

    /// Like [`start`](Self::start), but keeps all of a predecessor's queues, and with them the packets that wait there.
    pub fn resume(
        options: HostOptions,
        queue_count: usize,
        mut descriptors: Vec<OwnedFd>,
    ) -> Result<(Self, Vec<DeviceQueue>), HostError> {
        let lock = lock_interface(&options.interface)?;
        if let missing_count @ 1.. = queue_count.max(1).saturating_sub(descriptors.len()) {
            // The networks are refused even if there is no device.
            let created = create_device(&options.interface, missing_count);
            descriptors.extend(created.inspect_err(|_| drop(block_networks(&options)))?);
        }
        let queues = Vec::from_iter(descriptors.into_iter().map(DeviceQueue::new));
        let kept_queues = queues.clone();
        let (options, option_receiver) = watch::channel(options);
        let (status_sender, status) = watch::channel(HostStatus::default());
        let (end_sender, end_receiver) = mpsc::channel();
        run_on_thread(async move |result_sender| {
            let mut keeper = Keeper::new(option_receiver, status_sender, kept_queues)?;
            // Any other failure may come from an interface that is changing, as at boot, so it is retried.
            match keeper.update().await {
                Err(error @ HostError::Denied(..)) => return Err(error),
                result => keeper.record_result(result),
            }
            drop(result_sender.send(Ok(())));
            keeper.run().await;
            drop(end_sender);
            Ok(())
        })?;
        Ok((
            Self {
                options,
                status,
                queues: queues.clone(),
                _keeper: KeeperGuard(Mutex::new(end_receiver)),
                _lock: lock,
            },
            queues,
        ))
    }

    /// Applies new networks, uplinks or gateways. The interface, the table and the priority must stay.
    pub fn update_options(&self, update: impl FnOnce(&mut HostOptions)) {
        self.options.send_if_modified(|options| {
            let previous = options.clone();
            update(options);
            *options != previous
        });
    }

    /// The present options.
    pub fn get_options(&self) -> HostOptions {
        self.options.borrow().clone()
    }

    /// The result of the latest inspection.
    pub fn get_status(&self) -> HostStatus {
        self.status.borrow().clone()
    }

    /// The queues, for [`resume`](Self::resume). The device exists while one is open, also across an `exec`.
    pub fn duplicate_descriptors(&self) -> io::Result<Vec<OwnedFd>> {
        self.queues
            .iter()
            .map(DeviceQueue::duplicate_descriptor)
            .collect()
    }
}

/// Makes the remote networks unreachable, as they are after a [`Host`] has ended.
pub fn block_networks(options: &HostOptions) -> Result<(), HostError> {
    apply_once(options.clone(), |options, state| {
        Some((
            Plan::new(options, state),
            firewall::build_rules(options, state),
        ))
    })
}

/// Gives the packets that may bypass a stopped tunnel the uplinks' present routes. It changes nothing while a
/// [`Host`] runs, or if the networks are not blocked.
pub fn refresh_block(options: &HostOptions) -> Result<(), HostError> {
    apply_once(options.clone(), |options, state| {
        plan::is_blocked(options, state).then(|| {
            (
                Plan::new(options, state),
                firewall::build_rules(options, state),
            )
        })
    })
}

/// Removes every route, rule and firewall rule that a [`Host`] has left behind.
pub fn unblock_networks(options: &HostOptions) -> Result<(), HostError> {
    let _lock = lock_interface(&options.interface)?;
    apply_once(options.clone(), |_, _| Some(Default::default()))
}

/// The [`HostStatus::warnings`] that a tunnel would have. It needs no privilege.
pub fn list_warnings(options: &HostOptions) -> Result<Vec<String>, HostError> {
    let options = options.clone();
    run_on_thread(async move |_| {
        Ok(collect_warnings(
            &options,
            &Netlink::open()?.read_state().await?,
        ))
    })
}

fn collect_warnings(options: &HostOptions, state: &kernel::State) -> Vec<String> {
    [
        topology::list_overlaps(options, state),
        settings::list_problems(options, state),
    ]
    .concat()
}

/// The client's and the server's port (RFC 2131 section 4.1, RFC 8415 section 7.2).
fn get_dhcp_ports(family: Family) -> (u16, u16) {
    match family {
        Family::Ipv4 => (68, 67),
        Family::Ipv6 => (546, 547),
    }
}

/// Makes the firewall equal to `rules`. Returns its count of dropped packets, or `None` if it was replaced.
fn update_firewall(interface: &str, rules: &[FirewallRule]) -> Result<Option<u64>, HostError> {
    match nftables::read_table(interface) {
        Ok(table) if table.has_rules(rules) => Ok(Some(table.drop_count)),
        // A kernel without nf_tables has nothing to remove.
        Err(error) if rules.is_empty() && error.kind() != io::ErrorKind::PermissionDenied => {
            Ok(None)
        }
        _ => (nftables::write_table(interface, rules).map(|()| None))
            .map_err(|error| HostError::new("install the tunnel's firewall with nf_tables", error)),
    }
}

fn create_device(name: &str, queue_count: usize) -> Result<Vec<OwnedFd>, HostError> {
    open_queues(name, queue_count)
        .map_err(|error| HostError::new(format!("create the TUN device {name:?}"), error))
}

fn lock_interface(name: &str) -> Result<NameLock, HostError> {
    NameLock::acquire(name).map_err(|error| match error.kind() {
        io::ErrorKind::AddrInUse => HostError::InUse(name.to_owned()),
        _ => HostError::new(format!("lock interface {name:?}"), error),
    })
}

fn apply_once(
    options: HostOptions,
    build_plan: impl Send
    + 'static
    + Fn(&HostOptions, &kernel::State) -> Option<(Plan, Vec<FirewallRule>)>,
) -> Result<(), HostError> {
    run_on_thread(async move |_| {
        let (netlink, mut error) = (Netlink::open()?, HostError::Contended);
        for _ in 0..MAX_PASS_COUNT {
            let state = netlink.read_state().await?;
            let Some((plan, rules)) = build_plan(&options, &state) else {
                return Ok(());
            };
            let firewall_result = update_firewall(&options.interface, &rules);
            let operations = plan.list_operations(&options, &state);
            if operations.is_empty() {
                return firewall_result.map(drop);
            }
            error = netlink
                .apply_operations(&operations)
                .await
                .err()
                .unwrap_or(error);
        }
        Err(error)
    })
}

/// Runs `task` on a thread of its own, so that a large routing table delays no packet. Returns the first result
/// that it sends or returns.
fn run_on_thread<T: Send + 'static>(
    task: impl AsyncFnOnce(mpsc::Sender<Result<T, HostError>>) -> Result<T, HostError> + Send + 'static,
) -> Result<T, HostError> {
    let convert_error = |error| HostError::new("run the routing thread", error);
    let (sender, receiver) = mpsc::channel();
    let run = move || {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build();
        let result = (runtime.map_err(convert_error))
            .and_then(|runtime| runtime.block_on(task(sender.clone())));
        drop(sender.send(result));
    };
    (std::thread::Builder::new()
        .name("trenza-routing".into())
        .spawn(run))
    .map_err(convert_error)?;
    receiver
        .recv()
        .map_err(|error| convert_error(io::Error::other(error)))?
}

struct Keeper {
    netlink: Netlink,
    changes: Changes,
    /// `None` on a kernel without nftables.
    table_changes: Option<nftables::TableChanges>,
    options: watch::Receiver<HostOptions>,
    status: watch::Sender<HostStatus>,
    queues: Vec<DeviceQueue>,
    /// The index of the device to which `queues` belong, once it has been seen.
    device_index: Option<u32>,
    /// The addresses that the device has been given, and loses with their networks.
    added_addresses: Vec<Address>,
    /// What the kernel had after the last successful update.
    installed: Plan,
    installed_firewall: Vec<FirewallRule>,
    /// The firewall's count of dropped packets, and when that last grew.
    drop_count: u64,
    drop_time: Option<Instant>,
}

impl Keeper {
    fn new(
        options: watch::Receiver<HostOptions>,
        status: watch::Sender<HostStatus>,
        queues: Vec<DeviceQueue>,
    ) -> Result<Self, HostError> {
        Ok(Self {
            netlink: Netlink::open()?,
            changes: Changes::subscribe()?,
            table_changes: nftables::TableChanges::subscribe().ok(),
            options,
            status,
            queues,
            device_index: None,
            added_addresses: Vec::new(),
            installed: Plan::default(),
            installed_firewall: Vec::new(),
            drop_count: 0,
            drop_time: None,
        })
    }

    /// Returns when the [`Host`] is dropped.
    async fn run(mut self) {
        loop {
            tokio::select! {
                () = self.changes.wait() => {}
                Some(Ok(())) = OptionFuture::from(self.table_changes.as_ref().map(|each| each.wait())) => {}
                _ = self.options.changed() => {}
                () = tokio::time::sleep(INSPECTION_INTERVAL) => {}
            }
            if self.options.has_changed().is_err() {
                return;
            }
            let start = Instant::now();
            let result = self.update().await;
            self.record_result(result);
            tokio::time::sleep(MIN_PAUSE.max(start.elapsed())).await;
        }
    }

    async fn update(&mut self) -> Result<(), HostError> {
        let options = self.options.borrow_and_update().clone();
        for _ in 0..MAX_PASS_COUNT {
            let state = self.netlink.read_state().await?;
            let firewall_result = self.inspect_firewall(&options, &state);
            let mut warnings = collect_warnings(&options, &state);
            warnings.extend(self.drop_time.map(|_| {
                "packets for the tunnel's networks were dropped, because a route, a rule or a bound socket would have sent them unencrypted".into()
            }));
            self.set_warnings(warnings);
            let index = state.find_link(&options.interface).map(|link| link.index);
            let is_lost =
                index.is_none() || self.device_index.is_some_and(|own| Some(own) != index);
            // If that fails, the refusing routes and the rules are still kept.
            let mut device_result = Ok(());
            if is_lost {
                device_result = self.replace_device(&options.interface);
                if device_result.is_ok() {
                    continue;
                }
            } else {
                self.device_index = index;
            }
            let plan = Plan::new(&options, &state);
            let mut operations = plan.list_operations(&options, &state);
            self.track_addresses(&options, &state, &mut operations);
            if operations.is_empty() {
                self.installed = plan;
                return device_result.and(firewall_result);
            }
            let installed = std::mem::take(&mut self.installed);
            if let Some(operation) = operations
                .iter()
                .find(|operation| installed.is_restored_by(operation))
            {
                warn!(%operation, "restoring what another program has removed");
                self.record_restoration();
            }
            self.netlink.apply_operations(&operations).await?;
        }
        Err(HostError::Contended)
    }

    fn inspect_firewall(
        &mut self,
        options: &HostOptions,
        state: &kernel::State,
    ) -> Result<(), HostError> {
        let rules = firewall::build_rules(options, state);
        let drop_count = update_firewall(&options.interface, &rules)?;
        if drop_count.is_none() && rules == self.installed_firewall {
            warn!("restoring the firewall that another program has changed");
            self.record_restoration();
        }
        // The count of an earlier process says nothing about the present.
        if drop_count > Some(self.drop_count) && !self.installed_firewall.is_empty() {
            self.drop_time = Some(Instant::now());
        }
        (self.drop_time).take_if(|time| time.elapsed() > DROP_REPORT_PERIOD);
        (self.installed_firewall, self.drop_count) = (rules, drop_count.unwrap_or(0));
        let cause = (self.drop_time).and_then(|_| settings::describe_earlier_rule(options, state));
        cause.map_or(Ok(()), |text| Err(HostError::Diverted(text)))
    }

    /// Records the addresses that `operations` add, and removes those that are no longer local networks.
    fn track_addresses(
        &mut self,
        options: &HostOptions,
        state: &kernel::State,
        operations: &mut Vec<Operation>,
    ) {
        let is_stale = |address: &mut Address| !options.local_networks.contains(&address.ip.into());
        let stale = self.added_addresses.extract_if(.., is_stale);
        let stale = stale.filter(|address| state.addresses.contains(address));
        operations.extend(stale.map(Operation::DeleteAddress));
        for operation in operations {
            if let Operation::AddAddress(address) = operation
                && !self.added_addresses.contains(address)
            {
                self.added_addresses.push(*address);
            }
        }
    }

    /// A renamed device ends when its queues are replaced.
    fn replace_device(&mut self, name: &str) -> Result<(), HostError> {
        let descriptors = create_device(name, self.queues.len())?;
        warn!(
            name,
            "restoring the device that another program has removed"
        );
        for (queue, descriptor) in self.queues.iter().zip(descriptors) {
            queue.replace(descriptor);
        }
        (self.device_index, self.installed) = Default::default();
        self.record_restoration();
        Ok(())
    }

    fn record_restoration(&self) {
        self.status.send_modify(|status| {
            status.restore_count += 1;
            status.error = Some("routes or rules are being restored".into());
        });
    }

    fn record_result(&self, result: Result<(), HostError>) {
        let error = result.err().map(|error| error.to_string());
        if self.status.borrow().error != error {
            match &error {
                Some(error) => warn!(error, "the tunnel's routes are incomplete"),
                None => info!("the tunnel's routes are complete"),
            }
            self.status.send_modify(|status| status.error = error);
        }
    }

    fn set_warnings(&self, warnings: Vec<String>) {
        let previous = self.status.borrow().warnings.clone();
        for warning in warnings
            .iter()
            .filter(|warning| !previous.contains(warning))
        {
            warn!("{warning}");
        }
        self.status.send_modify(|status| status.warnings = warnings);
    }
}
