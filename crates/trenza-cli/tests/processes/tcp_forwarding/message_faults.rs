//! Each kind of message through each kind of fault.
//!
//! One run has a forward for each class and kind of service, and on each a local and a LAN client's
//! messages of each length. Every message is delivered whole and once, or its client sees an error, or it
//! is counted and logged. One that no service can have seen is delivered, unless its agent ends.

use std::collections::HashMap;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::thread::{JoinHandle, sleep, spawn};
use std::time::Instant;

use rustix::process::{Pid, Resource, Rlimit, prlimit};
use toml::Table;
use trenza_emulator::Direction;
use trenza_testbed::Node;

use super::*;
use crate::connector::upgrade::upgrade_connector;
use crate::link_costs::edit_tables;
use crate::namespace::Namespace;
use crate::support::set_outages;

const LAN_IP: [u8; 4] = [192, 0, 2, 1];
const CLASSES: [&str; 4] = ["realtime", "standard", "video", "bulk"];
const BEHAVIOURS: [Behaviour; 3] = [Behaviour::Greets, Behaviour::HalfCloses, Behaviour::IsSlow];
const LENGTHS: [usize; 2] = [100, 300_000];
/// Only one forward of each kind of service has it, to bound the test's time.
const MAX_LENGTH: usize = 10_000_000;
/// A message begins with this many random bytes, which identify it.
const ID_LENGTH: usize = 8;
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(150);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Behaviour {
    Greets,
    HalfCloses,
    IsSlow,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    Outage,
    Refusal,
    NodeLimit,
    AgentLimit,
    Reload,
    /// For a direct service, the gateway's restart in an outage.
    Upgrade,
    CrashInOutage,
    /// The node gets this signal while the services do not read.
    EndInTransit(Signal),
    AgentEnd(Signal),
}

/// What one forward's service has got on each connection.
#[derive(Default)]
struct ServiceState {
    received: Mutex<Vec<Vec<u8>>>,
    is_paused: AtomicBool,
}

struct Forward {
    index: u16,
    behaviour: Behaviour,
    service: Arc<ServiceState>,
    listener: Option<Arc<TcpListener>>,
    /// Each message, and the thread that returns whether its write has succeeded.
    clients: Vec<(Arc<Vec<u8>>, JoinHandle<bool>)>,
}

fn serve_connection(mut socket: TcpStream, behaviour: Behaviour, service: &ServiceState) {
    let _ = match behaviour {
        Behaviour::Greets => socket.write_all(b"+"),
        Behaviour::HalfCloses => socket.shutdown(Shutdown::Write),
        Behaviour::IsSlow => Ok(()),
    };
    while service.is_paused.load(Relaxed) {
        sleep(Duration::from_millis(20));
    }
    let (mut bytes, mut buffer) = (Vec::new(), vec![0; 64 << 10]);
    while let Ok(length @ 1..) = retry_interrupted(|| socket.read(&mut buffer)) {
        bytes.extend(&buffer[..length]);
        sleep(Duration::from_millis(10) * u32::from(behaviour == Behaviour::IsSlow));
    }
    (service.received.lock().unwrap()).extend(Some(bytes).filter(|each| each.len() >= ID_LENGTH));
}

impl Forward {
    fn start_service(&mut self) {
        let listener = Arc::new(TcpListener::bind(("127.0.0.1", 31000 + self.index)).unwrap());
        let (behaviour, service) = (self.behaviour, Arc::clone(&self.service));
        self.listener = Some(Arc::clone(&listener));
        spawn(move || {
            while let Ok((socket, _)) = retry_interrupted(|| listener.accept()) {
                let service = Arc::clone(&service);
                spawn(move || serve_connection(socket, behaviour, &service));
            }
        });
    }

    fn stop_service(&mut self) {
        let listener = self.listener.take().unwrap();
        SockRef::from(&*listener).shutdown(Shutdown::Both).unwrap();
    }

    fn list_lengths(&self) -> impl Iterator<Item = usize> + use<> {
        let is_diagonal = self.index / 3 == self.index % 3;
        LENGTHS.into_iter().chain(is_diagonal.then_some(MAX_LENGTH))
    }

    /// Returns a socket of a local and of a LAN client for each length.
    fn connect_clients(&self, device: &Namespace) -> Vec<(TcpStream, usize)> {
        let open = || connect((LAN_IP, 30000 + self.index).into());
        let sockets =
            (self.list_lengths()).map(|length| [(open(), length), (device.enter(open), length)]);
        sockets.flatten().collect()
    }

    fn send_messages(&mut self, sockets: Vec<(TcpStream, usize)>) {
        self.clients
            .extend(sockets.into_iter().map(|(mut socket, length)| {
                SockRef::from(&socket)
                    .set_send_buffer_size(1 << 20)
                    .unwrap();
                let message = Arc::new(generate_bytes(length));
                let bytes = Arc::clone(&message);
                (message, spawn(move || socket.write_all(&bytes).is_ok()))
            }));
    }

    fn have_short_clients_closed(&self) -> bool {
        (self.clients.iter())
            .all(|(message, thread)| message.len() == MAX_LENGTH || thread.is_finished())
    }

    /// Waits until each message is delivered, or counted if it `may_be_lost`, and returns how many are lost.
    fn count_lost_messages(&mut self, agent: &Node, may_be_lost: bool) -> u64 {
        let mut messages = HashMap::new();
        for (message, thread) in self.clients.drain(..) {
            let is_written = thread.join().unwrap();
            messages.insert(message[..ID_LENGTH].to_vec(), (message, is_written));
        }
        let start = Instant::now();
        loop {
            let status = &get_status(agent)["forwards"][usize::from(self.index)];
            let mut missing = messages.clone();
            let mut lost_count = 0;
            for bytes in self.service.received.lock().unwrap().iter() {
                let (message, is_written) =
                    missing.remove(&bytes[..ID_LENGTH]).expect("a repetition");
                assert!(message.starts_with(bytes), "altered bytes");
                lost_count += u64::from(is_written && bytes.len() < message.len());
            }
            lost_count += missing
                .values()
                .filter(|(_, is_written)| *is_written)
                .count() as u64;
            let dropped_count = status["dropped_message_count"].as_u64().unwrap();
            if lost_count <= dropped_count * u64::from(may_be_lost) && status["active_count"] == 0 {
                return lost_count;
            }
            assert!(
                start.elapsed() < DELIVERY_TIMEOUT,
                "{:?}: {lost_count} messages are missing: {status}",
                self.behaviour
            );
            sleep(Duration::from_millis(200));
        }
    }
}

fn create_forwards(testbed: &mut Testbed) -> Vec<Forward> {
    testbed.agents[0].remove_config_key("forwards").unwrap();
    let kinds = CLASSES
        .into_iter()
        .flat_map(|class| BEHAVIOURS.map(|each| (class, each)));
    Vec::from_iter((0..).zip(kinds).map(|(index, (class, behaviour))| {
        let name = format!("service-{index}");
        let listen = SocketAddr::from((LAN_IP, 30000 + index)).to_string();
        let forward = toml! { forwards = [{ service = (name.as_str()), tcp_listen = listen, class = class }] };
        testbed.agents[0].merge_config(forward).unwrap();
        let address = format!("127.0.0.1:{}", 31000 + index);
        let service = toml! { services = [{ name = (name.as_str()), tcp = address }] };
        get_service_node(testbed).merge_config(service).unwrap();
        if !testbed.connectors.is_empty() {
            testbed.add_connector_service(&name).unwrap();
        }
        let mut forward = Forward {
            index,
            behaviour,
            service: Arc::default(),
            listener: None,
            clients: Vec::new(),
        };
        forward.start_service();
        forward
    }))
}

fn get_service_node(testbed: &mut Testbed) -> &mut Node {
    (testbed.connectors.first_mut()).unwrap_or(&mut testbed.gateways[0])
}

/// Leaves the process no descriptor for a connection, and returns the call that ends that.
pub(super) fn exhaust_descriptors(node: &Node) -> impl FnOnce() + use<> {
    let id = Pid::from_child(&node.process.as_ref().unwrap().0);
    let directory = format!("/proc/{}/fd", id.as_raw_nonzero());
    let current = Some(std::fs::read_dir(directory).unwrap().count() as u64 + 3);
    let maximum = rustix::process::getrlimit(Resource::Nofile).maximum;
    let previous = prlimit(Some(id), Resource::Nofile, Rlimit { current, maximum }).unwrap();
    move || {
        prlimit(Some(id), Resource::Nofile, previous).unwrap();
    }
}

fn restart_node(node: &mut Node, signal: Signal) {
    node.send_signal(signal).unwrap();
    node.process.as_mut().unwrap().wait_for_exit().unwrap();
    node.start().unwrap();
}

fn wait_for_forwards(testbed: &Testbed, state: &str) {
    for index in 0..CLASSES.len() * BEHAVIOURS.len() {
        wait_for_status(
            &testbed.agents[0],
            &format!("/forwards/{index}/state"),
            state,
        );
    }
}

/// Every client has closed or is blocked. The link is down, except for [`Fault::EndInTransit`].
fn apply_fault(testbed: &mut Testbed, forwards: &mut [Forward], fault: Fault) {
    let wait_for_refusal = |testbed: &mut Testbed| {
        set_outages(testbed, &[0], &[]);
        wait_until("a refusal", || {
            testbed.agents[0].read_log().contains("keeping a message")
        });
        sleep(Duration::from_secs(2));
    };
    match fault {
        Fault::Outage | Fault::AgentLimit => {}
        Fault::Refusal => {
            forwards.iter_mut().for_each(Forward::stop_service);
            wait_for_refusal(testbed);
            forwards.iter_mut().for_each(Forward::start_service);
        }
        Fault::NodeLimit => {
            let restore_limit = exhaust_descriptors(get_service_node(testbed));
            wait_for_refusal(testbed);
            restore_limit();
        }
        Fault::Reload => {
            edit_tables(
                &mut testbed.agents[0],
                "forwards",
                |tables: &mut Vec<Table>| {
                    for (table, port) in tables.iter_mut().zip(30000..) {
                        table.insert("tcp_listen".into(), format!("0.0.0.0:{port}").into());
                    }
                },
            );
            testbed.agents[0].send_signal(Signal::HUP).unwrap();
            wait_for_status(&testbed.agents[0], "/reload/count", 1);
            // This exceeds the drain of a removed forward.
            sleep(Duration::from_secs(6));
        }
        Fault::Upgrade if !testbed.connectors.is_empty() => upgrade_connector(testbed),
        Fault::Upgrade => restart_node(&mut testbed.gateways[0], Signal::TERM),
        Fault::CrashInOutage => restart_node(get_service_node(testbed), Signal::KILL),
        Fault::EndInTransit(signal) => restart_node(get_service_node(testbed), signal),
        Fault::AgentEnd(signal) => restart_node(&mut testbed.agents[0], signal),
    }
}

fn run_messages(device: &Namespace, fault: Fault, has_connector: bool) {
    let mut testbed = create_clean_testbed(1, 1, 200);
    if has_connector {
        testbed.add_connectors(1).unwrap();
    }
    (testbed.gateways[0].merge_config(toml! { drain_timeout_s = 1 })).unwrap();
    let mut forwards = create_forwards(&mut testbed);
    testbed.start().unwrap();
    wait_for_forwards(&testbed, "connected");
    let is_in_transit = matches!(fault, Fault::EndInTransit(_));
    let set_paused = |forwards: &[Forward], is_paused| {
        (forwards.iter()).for_each(|each| each.service.is_paused.store(is_paused, Relaxed));
    };
    set_paused(&forwards, is_in_transit);
    // A greeting that follows a close makes the client's kernel discard the rest of its message.
    let greeted = Vec::from_iter(forwards.iter().map(|forward| {
        let sockets =
            (forward.behaviour == Behaviour::Greets).then(|| forward.connect_clients(device))?;
        (sockets.iter()).for_each(|(socket, _)| (&*socket).read_exact(&mut [0]).unwrap());
        Some(sockets)
    }));
    if !is_in_transit {
        set_outages(&mut testbed, &[0], &Direction::BOTH);
        // A connection notices the outage only if it has something to send.
        for (forward, sockets) in forwards.iter().zip(&greeted) {
            drop(
                sockets
                    .is_none()
                    .then(|| connect((LAN_IP, 30000 + forward.index).into())),
            );
        }
        wait_for_forwards(&testbed, "stalled");
    }
    let restore_limit =
        (fault == Fault::AgentLimit).then(|| exhaust_descriptors(&testbed.agents[0]));
    for (forward, sockets) in forwards.iter_mut().zip(greeted) {
        let sockets = sockets.unwrap_or_else(|| forward.connect_clients(device));
        forward.send_messages(sockets);
    }
    wait_until("the clients' closes", || {
        forwards.iter().all(Forward::have_short_clients_closed)
    });
    sleep(Duration::from_secs(3));
    restore_limit.into_iter().for_each(|restore| restore());
    apply_fault(&mut testbed, &mut forwards, fault);
    set_outages(&mut testbed, &[0], &[]);
    set_paused(&forwards, false);

    for forward in &mut forwards {
        let may_be_lost = match fault {
            Fault::EndInTransit(_) | Fault::AgentEnd(_) => true,
            Fault::CrashInOutage => forward.behaviour == Behaviour::Greets,
            Fault::Upgrade => forward.behaviour == Behaviour::Greets && !has_connector,
            _ => false,
        };
        let lost_count = forward.count_lost_messages(&testbed.agents[0], may_be_lost);
        assert!(lost_count == 0 || testbed.agents[0].read_log().contains("dropped"));
    }
    forwards.iter_mut().for_each(Forward::stop_service);
}

/// Runs `test` in a vehicle's namespace, with that of a device on its LAN.
fn run_with_lan(test: impl FnOnce(&Namespace) + Send) {
    let (vehicle, device) = (Namespace::new(), Namespace::new());
    let peer = device.path();
    vehicle.run_script(&format!(
        "ip link set lo up; ip link add eth0 type veth peer name eth0 netns {peer}"
    ));
    for (namespace, host) in [(&vehicle, 1), (&device, 2)] {
        namespace.run_script(&format!(
            "ip address add 192.0.2.{host}/24 dev eth0; ip link set eth0 up"
        ));
    }
    vehicle.enter(|| test(&device));
}

fn check_fault(fault: Fault) {
    for has_connector in [false, true] {
        println!("has_connector {has_connector}");
        run_with_lan(|device| run_messages(device, fault, has_connector));
    }
}

/// The device's slow interface keeps most of its message in its own kernel, and the agent's socket empty.
#[test]
#[ignore = "needs root"]
fn a_stopping_agent_delivers_long_messages_of_each_class_and_client() {
    run_with_lan(|device| {
        device.run_script("tc qdisc add dev eth0 root tbf rate 5mbit burst 4000 limit 1m");
        let mut testbed = create_clean_testbed(1, 1, 20);
        let mut forwards = create_forwards(&mut testbed);
        for forward in forwards
            .iter_mut()
            .filter(|each| each.behaviour == Behaviour::IsSlow)
        {
            testbed.start().unwrap();
            wait_for_forwards(&testbed, "connected");
            let mut sockets = forward.connect_clients(device);
            sockets.retain(|(_, length)| *length < MAX_LENGTH);
            forward.send_messages(sockets);
            wait_until("the clients' closes", || {
                forward.have_short_clients_closed()
            });
            restart_node(&mut testbed.agents[0], Signal::TERM);
            forward.count_lost_messages(&testbed.agents[0], false);
        }
        forwards.iter_mut().for_each(Forward::stop_service);
    });
}

#[test]
#[ignore = "needs root"]
fn an_endless_stream_to_a_refusing_service_is_reset() {
    run_with_lan(|device| {
        let mut testbed = create_clean_testbed(1, 1, 200);
        (create_forwards(&mut testbed).iter_mut()).for_each(Forward::stop_service);
        testbed.start().unwrap();
        let mut client = device.enter(|| connect((LAN_IP, 30000).into()));
        client.set_write_timeout(Some(WAIT_TIMEOUT)).unwrap();
        let error = std::io::copy(&mut std::io::repeat(0), &mut client).unwrap_err();
        assert_eq!(error.kind(), std::io::ErrorKind::ConnectionReset);
    });
}

/// Each feed has seconds of the link's rate, so the last would begin only after the others' backlogs.
#[test]
#[ignore = "needs root"]
fn feeds_with_full_sockets_begin_together_after_an_outage() {
    const FEED_COUNT: usize = 6;
    run_with_lan(|device| {
        let mut testbed = create_clean_testbed(1, 1, 1);
        let listen = SocketAddr::from((LAN_IP, 30000));
        edit_tables(&mut testbed.agents[0], "forwards", |forwards| {
            forwards.retain(|forward| forward["service"].as_str() == Some("monitor"));
            forwards[0]["tcp_listen"] = listen.to_string().into();
        });
        testbed.start().unwrap();
        wait_for_status(&testbed.agents[0], "/forwards/0/state", "connected");
        set_outages(&mut testbed, &[0], &Direction::BOTH);
        sleep(Duration::from_secs(3));
        let _clients = [(); FEED_COUNT].map(|()| {
            let mut client = device.enter(|| connect(listen));
            client.set_nonblocking(true).unwrap();
            for _ in 0..50 {
                drop(client.write(&[0; 20_000]));
            }
            client
        });
        sleep(Duration::from_secs(1));
        set_outages(&mut testbed, &[0], &[]);
        let servers = [(); FEED_COUNT].map(|()| testbed.accept(Service::Monitor).unwrap());
        let lengths = servers.map(|server| rustix::io::ioctl_fionread(&server).unwrap());
        assert!(lengths.iter().sum::<u64>() < 300_000, "{lengths:?}");
    });
}

/// No client closes, and the link needs minutes for what the agent may read ahead of them.
fn start_endless_streams(device: &Namespace, client_count: usize, has_connector: bool) -> Testbed {
    let mut testbed = create_clean_testbed(1, 1, 1);
    if has_connector {
        testbed.add_connectors(1).unwrap();
    }
    let listen = SocketAddr::from((LAN_IP, 30000));
    edit_tables(&mut testbed.agents[0], "forwards", |forwards| {
        forwards.retain(|forward| forward["service"].as_str() == Some("records"));
        forwards[0]["tcp_listen"] = listen.to_string().into();
    });
    testbed.start().unwrap();
    wait_for_status(&testbed.agents[0], "/forwards/0/state", "connected");
    for _ in 0..client_count {
        let mut client = device.enter(|| connect(listen));
        client.set_write_timeout(None).unwrap();
        spawn(move || std::io::copy(&mut std::io::repeat(0), &mut client));
    }
    testbed
}

#[test]
#[ignore = "needs root"]
fn an_endless_stream_from_the_lan_delays_no_stop() {
    run_with_lan(|device| {
        let mut testbed = start_endless_streams(device, 1, true);
        let mut server = testbed.accept(Service::Records).unwrap();
        server.read_exact(&mut vec![0; 400_000]).unwrap();
        spawn(move || std::io::copy(&mut server, &mut std::io::sink()));
        restart_node(&mut testbed.connectors[0], Signal::TERM);
    });
}

/// The device's slow interface keeps the feed backlogged, so the agent cannot find it open.
#[test]
#[ignore = "needs root"]
fn a_stopping_connector_serves_a_backlogged_feed_from_the_lan() {
    run_with_lan(|device| {
        device.run_script("tc qdisc add dev eth0 root tbf rate 2mbit burst 32k limit 4m");
        let mut testbed = create_clean_testbed(1, 1, 1);
        testbed.add_connectors(1).unwrap();
        let listen = SocketAddr::from((LAN_IP, 30000));
        edit_tables(&mut testbed.agents[0], "forwards", |forwards| {
            assert_eq!(forwards[0]["service"].as_str(), Some("monitor"));
            forwards[0]["tcp_listen"] = listen.to_string().into();
        });
        testbed.start().unwrap();
        let mut connection = testbed.connect(0, Service::Records).unwrap();
        (connection.client.write_all(&generate_bytes(2_400_000))).unwrap();
        drop(connection.client);
        spawn(move || std::io::copy(&mut connection.server, &mut std::io::sink()));
        testbed.connectors[0].send_signal(Signal::TERM).unwrap();
        wait_until("the longer drain", || {
            (testbed.connectors[0].read_log()).contains("waiting for the messages")
        });
        let mut client = device.enter(|| connect(listen));
        spawn(move || std::io::copy(&mut std::io::repeat(0), &mut client));
        // No other process follows this connector.
        let mut server = testbed.accept(Service::Monitor).unwrap();
        server.read_exact(&mut [0; 1000]).unwrap();
    });
}

/// Its FIN waits in the device's kernel when the stop begins.
#[test]
#[ignore = "needs root"]
fn a_stop_completes_a_long_message_from_the_lan() {
    run_with_lan(|device| {
        std::fs::write("/proc/sys/net/ipv4/tcp_rmem", "4096 131072 131072").unwrap();
        let testbed = start_endless_streams(device, 0, true);
        let expected = generate_bytes(2_000_000);
        let mut client = device.enter(|| connect((LAN_IP, 30000).into()));
        (SockRef::from(&client).set_send_buffer_size(2 << 20)).unwrap();
        // A connection that waits for its stream would be read ahead.
        let (mut server, mut message) = (testbed.accept(Service::Records).unwrap(), vec![0; 1000]);
        client.write_all(&expected).unwrap();
        drop(client);
        server.read_exact(&mut message).unwrap();
        testbed.connectors[0].send_signal(Signal::TERM).unwrap();
        server.read_to_end(&mut message).unwrap();
        assert!(message == expected);
    });
}

#[test]
#[ignore = "needs root"]
fn streams_from_the_lan_that_fill_the_window_delay_no_message() {
    for has_connector in [false, true] {
        run_with_lan(|device| {
            let testbed = start_endless_streams(device, 70, has_connector);
            (connect((LAN_IP, 30000).into()).write_all(b"message")).unwrap();
            let mut servers = Vec::new();
            loop {
                let (mut server, mut first_byte) = (testbed.accept(Service::Records).unwrap(), [0]);
                server.read_exact(&mut first_byte).unwrap();
                if first_byte == *b"m" {
                    return assert_eq!(std::io::read_to_string(server).unwrap(), "essage");
                }
                servers.push(server);
            }
        });
    }
}

#[test]
#[ignore = "needs root"]
fn endless_streams_from_the_lan_delay_neither_each_other_nor_a_message() {
    const CLIENT_COUNT: usize = 5;
    run_with_lan(|device| {
        let testbed = start_endless_streams(device, CLIENT_COUNT, false);
        let _servers = [(); CLIENT_COUNT].map(|()| testbed.accept(Service::Records).unwrap());
        connect((LAN_IP, 30000).into())
            .write_all(b"message")
            .unwrap();
        let message = std::io::read_to_string(testbed.accept(Service::Records).unwrap());
        assert_eq!(message.unwrap(), "message");
    });
}

macro_rules! define_tests {
    ($($name:ident: $fault:expr,)*) => {$(
        #[test]
        #[ignore = "needs root"]
        fn $name() {
            check_fault($fault);
        }
    )*};
}

define_tests! {
    messages_outlast_an_outage: Fault::Outage,
    messages_outlast_a_refusal: Fault::Refusal,
    messages_outlast_a_nodes_limit: Fault::NodeLimit,
    messages_outlast_the_agents_limit: Fault::AgentLimit,
    messages_outlast_a_reload: Fault::Reload,
    messages_outlast_an_upgrade: Fault::Upgrade,
    unseen_messages_outlast_a_nodes_crash: Fault::CrashInOutage,
    messages_are_delivered_or_counted_at_a_nodes_stop: Fault::EndInTransit(Signal::TERM),
    messages_are_delivered_or_counted_at_a_nodes_crash: Fault::EndInTransit(Signal::KILL),
    messages_are_delivered_or_counted_at_the_agents_stop: Fault::AgentEnd(Signal::TERM),
    messages_are_delivered_or_counted_at_the_agents_crash: Fault::AgentEnd(Signal::KILL),
}
