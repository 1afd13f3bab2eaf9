//! Starting a server: a thread, a runtime, two sockets and a protocol endpoint for each worker.

use std::fs::File;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::time::{Instant, SystemTime};

use tokio::sync::{Mutex, mpsc, watch};
use trenza_proto as proto;

use super::succession::ServerResources;
use super::{Endpoint, EndpointState, Role};
use crate::config::{MAX_WORKER_COUNT, check_transport};
use crate::credentials::{CredentialMonitor, CredentialReloader, TlsSettings};
use crate::io::{Backend, UdpIo, register_reader};
use crate::process_record::register_server;
use crate::secret::load_secret;
use crate::worker::{Command, Driver, Handler, Inbox, Server, Worker, create_inbox};
use crate::{Connection, Credentials, EndpointError, PeerIdentity, ServerConfig};

/// What lives until the last of a server's threads has ended.
struct Group {
    workers: Vec<Arc<Worker>>,
    inboxes: Arc<[Inbox]>,
    handler: Handler,
    reloader: Arc<CredentialReloader>,
    /// Closing one socket of a `SO_REUSEPORT` group would renumber the others.
    _sockets: Arc<[OwnedFd]>,
    /// Its lock shows that the connections may be alive.
    _process_record: Option<File>,
    _running: watch::Sender<()>,
}

impl Endpoint {
    /// Starts a server whose connections come from [`accept`](Self::accept). It needs no runtime.
    ///
    /// Tasks on other threads contend with the workers for their locks; a busy server is faster
    /// [with a handler](Self::server_with_handler).
    pub fn server(config: ServerConfig) -> Result<Self, EndpointError> {
        // Connections in the queue count towards `ServerLimits::max_connections`, which bounds it.
        let (sender, accepted) = mpsc::unbounded_channel();
        start_server(
            config,
            Arc::new(move |connection| drop(sender.send(connection))),
            accepted,
        )
    }

    /// Starts a server that spawns `handler(connection)` for each connection, on its worker.
    ///
    /// A worker is a current-thread runtime, so `tokio::spawn` in the handler stays on that thread,
    /// and a handler that blocks delays all of the worker's connections.
    pub fn server_with_handler<F, Fut>(
        config: ServerConfig,
        handler: F,
    ) -> Result<Self, EndpointError>
    where
        F: Fn(Connection) -> Fut + Send + Sync + 'static,
        Fut: Future<Output = ()> + Send + 'static,
    {
        let handler = Arc::new(handler);
        let spawn_handler = move |connection| {
            let handler = handler.clone();
            // Called inside the task, where a panic ends only that task.
            tokio::spawn(async move { handler(connection).await });
        };
        start_server(config, Arc::new(spawn_handler), mpsc::unbounded_channel().1)
    }
}

fn start_server(
    mut config: ServerConfig,
    handler: Handler,
    accepted: mpsc::UnboundedReceiver<Connection>,
) -> Result<Endpoint, EndpointError> {
    let credentials = config.credentials.load(config.state_directory.as_deref())?;
    // One secret for the process keeps tickets valid across reloads.
    let ticket_secret = Some(config.ticket_secret.unwrap_or_else(rand::random));
    let settings = TlsSettings {
        server_name: None,
        ticket_secret: ticket_secret.into(),
        roles: config.roles,
        alpn_protocol: config.alpn_protocol.clone(),
        monitor: CredentialMonitor::new(&PeerIdentity::new(credentials.certificates.clone()), None),
        key_log: config.key_log,
    };
    let (epoch, proto_config) = (
        Instant::now(),
        Arc::new(build_proto_config(&config, &settings, &credentials)?),
    );
    let (mut sockets, descriptors) =
        bind_sockets(&mut config, &proto_config).map_err(|error| EndpointError::Listen {
            address: config.listen,
            error,
        })?;
    let local_address = sockets[0].local_address();
    let feed_sockets = sockets.split_off(config.worker_count);
    let sockets = match &config.xdp_interface {
        Some(name) => Backend::attach_xdp(name, sockets, &proto_config.steering())
            .map_err(|error| EndpointError::Config(format!("xdp_interface {name:?}: {error}")))?,
        None => sockets.into_iter().map(Backend::from).collect(),
    };
    let mut endpoints: Vec<_> = (0..proto_config.worker_count)
        .map(|index| proto::Endpoint::new_server(proto_config.clone(), index, rand::random()))
        .collect();
    let process_record = (config.state_directory.as_deref()).and_then(|directory| {
        register_server(&mut endpoints, directory, config.node_id, config.listen)
    });
    endpoints
        .iter_mut()
        .for_each(proto::Endpoint::enable_feed_queue);
    let workers: Vec<_> = (endpoints.into_iter())
        .map(|endpoint| Worker::new(endpoint, epoch))
        .collect();
    let reloader = CredentialReloader::new(
        settings,
        config.credentials,
        credentials,
        &workers,
        config.state_directory.as_deref(),
    )?;
    let (inboxes, commands): (Vec<_>, Vec<_>) = workers.iter().map(|_| create_inbox()).unzip();
    let resources = ServerResources::new(&descriptors);
    let (running_sender, running) = watch::channel(());
    let group = Arc::new(Group {
        workers: workers.clone(),
        inboxes: inboxes.into(),
        handler,
        reloader: reloader.clone(),
        _sockets: descriptors,
        _process_record: process_record,
        _running: running_sender,
    });
    let role = Role::Server {
        local_address,
        accepted: Mutex::new(accepted),
        resources,
    };
    // After an error below, dropping the endpoint stops the workers that have started.
    let endpoint = Endpoint(Arc::new(EndpointState {
        workers,
        reloader,
        running,
        role,
    }));
    let socket_pairs = sockets.into_iter().zip(feed_sockets);
    for (index, ((general, feed), commands)) in socket_pairs.zip(commands).enumerate() {
        let runtime = start_worker(group.clone(), index, [general, feed.into()], commands)
            .map_err(|error| EndpointError::System {
                component: "a worker",
                error,
            })?;
        endpoint.add_worker_runtime(runtime);
    }
    Ok(endpoint)
}

fn build_proto_config(
    config: &ServerConfig,
    settings: &TlsSettings,
    credentials: &Credentials,
) -> Result<proto::ServerConfig, EndpointError> {
    check_transport(&config.transport)?;
    let worker_count = config.worker_count;
    if !(1..=MAX_WORKER_COUNT).contains(&worker_count) {
        return Err(EndpointError::Config(format!(
            "worker_count is {worker_count}; expected 1 to {MAX_WORKER_COUNT}"
        )));
    }
    let mut proto_config = proto::ServerConfig::new(
        settings.build_server(credentials)?,
        config.node_id,
        load_secret(config.state_directory.as_deref())?,
        worker_count as u16,
        SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default(),
    );
    proto_config.transport = Arc::new(config.transport.clone());
    proto_config.site = config.site.clone();
    proto_config.limits = config.limits;
    proto_config.load_balancer_key = config.load_balancer_key;
    Ok(proto_config)
}

/// The workers' general sockets followed by their feed sockets, and a second descriptor of each.
fn bind_sockets(
    config: &mut ServerConfig,
    proto_config: &proto::ServerConfig,
) -> io::Result<(Vec<UdpIo>, Arc<[OwnedFd]>)> {
    let program = proto_config.steering().build_socket_filter().into_iter();
    let mut filter: Vec<_> = program
        .map(|proto::FilterInstruction { code, jt, jf, k }| libc::sock_filter { code, jt, jf, k })
        .collect();
    let inherited = std::mem::take(&mut config.inherited_sockets);
    let sockets = UdpIo::open_group(
        config.listen,
        inherited,
        2 * config.worker_count,
        &mut filter,
    )?;
    let descriptors = sockets
        .iter()
        .map(|socket| socket.as_fd().try_clone_to_owned())
        .collect::<io::Result<_>>()?;
    Ok((sockets, descriptors))
}

fn start_worker(
    group: Arc<Group>,
    index: usize,
    [general_socket, feed_socket]: [Backend; 2],
    commands: mpsc::Receiver<Command>,
) -> io::Result<tokio::runtime::Handle> {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .thread_name("trenza-blocking")
        .on_thread_park(|| {
            crate::worker::record_idle_period();
            crate::worker::sleep_through_pause();
        })
        .build()?;
    // Unlike dropping, this waits for no blocking task and is allowed inside another runtime.
    let runtime = scopeguard::guard(runtime, tokio::runtime::Runtime::shutdown_background);
    let driver = {
        let _context = runtime.enter();
        let mut driver = Driver::new(group.workers[index].clone(), 2, commands);
        driver.serve(
            [
                register_reader(general_socket)?,
                register_reader(feed_socket)?,
            ],
            Server {
                inboxes: group.inboxes.clone(),
                handler: group.handler.clone(),
            },
        );
        driver
    };
    // Once the endpoint is dropped, each worker stops with its own last connection.
    runtime.spawn(group.reloader.clone().run());
    let handle = runtime.handle().clone();
    let run_worker = move || {
        crate::worker::enable_class_queues();
        // Without one of its workers, the server would silently ignore that worker's clients.
        if runtime.block_on(runtime.spawn(driver.run())).is_err() {
            group
                .workers
                .iter()
                .for_each(|worker| worker.stop(0, "a worker has failed"));
        }
        drop(runtime);
    };
    std::thread::Builder::new()
        .name(format!("trenza-{index}"))
        .spawn(run_worker)
        .map(|_| handle)
}
