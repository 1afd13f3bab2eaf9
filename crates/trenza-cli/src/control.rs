//! The Unix socket in the state directory through which commands reach a running daemon.

use std::convert::Infallible;
use std::fs::{File, Permissions, TryLockError};
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures_util::future::BoxFuture;
use tokio::net::{UnixListener, UnixStream};
use tracing::{debug, warn};
use trenza_linux::descriptors::Priority;
use trenza_linux::listener::accept_with_retry;
use trenza_wire::control_socket::{ControlRequest, get_socket_path};
use trenza_wire::protocol::{MAX_MESSAGE_LENGTH, read_message, write_message};
use trenza_wire::status::{EventList, Status};
use trenza_wire::upload::Manifest;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const SOCKET_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// A process that can report its status.
pub trait StatusSource: Send + Sync + 'static {
    fn get_status(&self) -> Status;

    fn list_events(&self, _vehicle: Option<String>) -> BoxFuture<'_, Result<EventList>> {
        Box::pin(async { bail!("only agents and gateways record events") })
    }

    /// The routes on `metrics_listen` that only this role has.
    fn create_role_router(&self) -> axum::Router {
        axum::Router::new()
    }
}

/// What a daemon does for the control socket.
pub trait ControlHandler: StatusSource {
    fn forget_vehicle(&self, _vehicle: &str) -> impl Future<Output = Result<()>> + Send {
        async { bail!("only a gateway has a fleet") }
    }

    fn handle_upload(
        &self,
        manifest: Manifest,
        client: UnixStream,
    ) -> impl Future<Output = Result<()>> + Send;
}

/// The listening socket, unless the state directory's disk has failed, which must stop no feed.
pub struct ControlListener(Option<DirectoryListener>);

impl ControlListener {
    /// Creates and locks `state_directory`, and replaces the socket of an earlier process.
    pub fn bind(state_directory: &Path) -> Result<Self> {
        match DirectoryListener::bind(state_directory) {
            Err(error) if trenza::is_disk_fault(&error) => {
                warn!(?state_directory, %error, "running without state_directory and control.sock");
                Ok(Self(None))
            }
            result => (result.map(Some).map(Self))
                .with_context(|| format!("state_directory {}", state_directory.display())),
        }
    }

    /// Continues with the [descriptors](Self::get_descriptors) of this process's previous program.
    pub fn inherit(directory: OwnedFd, socket: Option<(OwnedFd, u64)>) -> io::Result<Self> {
        let adopt = |(socket, inode): (OwnedFd, u64)| {
            UnixListener::from_std(socket.into()).map(|listener| (listener, inode))
        };
        Ok(Self(Some(DirectoryListener {
            socket: socket.map(adopt).transpose()?,
            locked_directory: directory.into(),
        })))
    }

    /// The locked directory, and the socket with the inode number of its path.
    pub fn get_descriptors(&self) -> Option<(BorrowedFd<'_>, Option<(BorrowedFd<'_>, u64)>)> {
        let listener = self.0.as_ref()?;
        let socket = (listener.socket.as_ref()).map(|(socket, inode)| (socket.as_fd(), *inode));
        Some((listener.locked_directory.as_fd(), socket))
    }

    pub async fn serve(self, handler: Arc<impl ControlHandler>) {
        if let Some(listener) = self.0 {
            listener.serve(handler).await;
        }
    }
}

/// Holds an exclusive lock on the state directory.
struct DirectoryListener {
    /// With its inode number. `None` while the disk is not writable.
    socket: Option<(UnixListener, u64)>,
    locked_directory: File,
}

impl DirectoryListener {
    fn bind(state_directory: &Path) -> io::Result<Self> {
        // A recursive creation would report a failed disk as "File exists".
        state_directory.try_exists()?;
        // On a frozen disk, mkdir(2) blocks even for a directory that exists.
        if !state_directory.is_dir() {
            let mut builder = std::fs::DirBuilder::new();
            builder
                .recursive(true)
                .mode(0o750)
                .create(state_directory)?;
        }
        let directory = File::open(state_directory)?;
        match directory.try_lock() {
            Err(TryLockError::WouldBlock) => {
                return Err(io::Error::other("in use by another trenza process"));
            }
            result => result?,
        }
        let copy = directory.try_clone()?;
        let removal = trenza::run_with_disk_timeout(move || remove_socket(&copy));
        let removal = removal.unwrap_or_else(|| Err(io::ErrorKind::TimedOut.into()));
        let socket = match removal.and_then(|()| bind_socket(&directory)) {
            Err(error)
                if trenza::is_disk_fault(&error) || error.kind() == io::ErrorKind::TimedOut =>
            {
                warn!(%error, "cannot create control.sock until state_directory is writable");
                None
            }
            result => Some(result?),
        };
        Ok(Self {
            socket,
            locked_directory: directory,
        })
    }

    /// Also binds the socket again if it is removed or replaced, as by a restore of the directory.
    async fn serve(mut self, handler: Arc<impl ControlHandler>) {
        loop {
            self.socket = tokio::select! {
                never = self.accept_clients(&handler) => match never {},
                socket = self.rebind_when_replaced() => Some(socket),
            };
            warn!("control.sock was missing or replaced, and is bound again");
        }
    }

    async fn rebind_when_replaced(&self) -> (UnixListener, u64) {
        loop {
            tokio::time::sleep(SOCKET_CHECK_INTERVAL).await;
            let path = get_socket_path(&self.locked_directory);
            let metadata = tokio::fs::symlink_metadata(path).await;
            let own_inode = self.socket.as_ref().map(|(_, inode)| *inode);
            if !metadata.is_ok_and(|metadata| Some(metadata.ino()) == own_inode) {
                let copy = self.locked_directory.try_clone();
                let removal = tokio::task::spawn_blocking(move || remove_socket(&copy?)).await;
                let removal = removal.unwrap_or_else(|error| Err(error.into()));
                match removal.and_then(|()| bind_socket(&self.locked_directory)) {
                    Ok(socket) => return socket,
                    Err(error) => debug!(%error, "cannot bind control.sock again"),
                }
            }
        }
    }

    async fn accept_clients(&self, handler: &Arc<impl ControlHandler>) -> Infallible {
        let Some((listener, _)) = &self.socket else {
            return std::future::pending().await;
        };
        loop {
            let (client, _) = accept_with_retry(Priority::Management, || listener.accept()).await;
            let handler = Arc::clone(handler);
            tokio::spawn(async move {
                if let Err(error) = serve_client(&*handler, client).await {
                    debug!(error = format!("{error:#}"), "control request failed");
                }
            });
        }
    }
}

/// On a frozen disk this blocks even if there is no socket, so its return shows that a bind will not.
fn remove_socket(directory: &File) -> io::Result<()> {
    match std::fs::remove_file(get_socket_path(directory)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

/// Returns a new socket in `directory` with its inode number.
fn bind_socket(directory: &File) -> io::Result<(UnixListener, u64)> {
    let path = get_socket_path(directory);
    let listener = UnixListener::bind(&path)?;
    // The directory's owner may have replaced the socket with a link, which chmod(2) would follow.
    let flags = libc::O_PATH | libc::O_NOFOLLOW;
    let entry = File::options().read(true).custom_flags(flags).open(&path)?;
    let entry_path = format!("/proc/self/fd/{}", entry.as_raw_fd());
    std::fs::set_permissions(entry_path, Permissions::from_mode(0o660))?;
    Ok((listener, entry.metadata()?.ino()))
}

async fn serve_client(handler: &impl ControlHandler, mut client: UnixStream) -> Result<()> {
    let request = read_message(&mut client, MAX_MESSAGE_LENGTH);
    match tokio::time::timeout(REQUEST_TIMEOUT, request).await?? {
        ControlRequest::Status => write_message(&mut client, &handler.get_status()).await,
        ControlRequest::Events { vehicle } => {
            let result = handler.list_events(vehicle).await;
            write_message(&mut client, &result.map_err(|error| error.to_string())).await
        }
        ControlRequest::Forget { vehicle } => {
            let result = handler.forget_vehicle(&vehicle).await;
            write_message(&mut client, &result.map_err(|error| error.to_string())).await
        }
        ControlRequest::Upload(manifest) => handler.handle_upload(manifest, client).await,
    }
}
