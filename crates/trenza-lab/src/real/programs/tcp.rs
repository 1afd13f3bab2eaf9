//! A flow on TCP connections, through a forward or the tunnel.
//!
//! The vehicle connects and writes a header. The payload then goes one way, and the library's
//! receipts go the other way. No application ends a connection.

use std::convert::Infallible;
use std::future::poll_fn;
use std::io::{self, ErrorKind};
use std::mem::MaybeUninit;
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Poll, ready};

use anyhow::{Context, Result};
use nix::sys::socket::{MsgFlags, send};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::net::{TcpSocket, TcpStream, UnixStream};
use trenza::receipt::{RECEIPT_LENGTH, ReceiptDecoder};

use super::application::Application;
use crate::namespace::{Namespace, run_in};
use crate::plan::{Flow, Route};
use crate::recording::EventKind;
use crate::time::{MILLISECOND, Time, find_current_or_next};
use crate::workload::Header;
use crate::workload::content::fill_content;
use crate::workload::receipts::ReceiptSchedule;

/// The least time between two connections of one flow.
const REDIAL_DELAY: Time = 100 * MILLISECOND;
const CHUNK_BYTES: usize = 64 << 10;

/// A TCP connection, or a service's Unix socket.
pub trait ApplicationSocket: AsyncRead + AsyncWrite + Unpin + Send + Sync {
    fn set_options(&self) -> io::Result<()>;
    fn wait_for_input(&self) -> impl Future<Output = io::Result<()>> + Send;
    /// Whether the end of file that a read has returned is an abort.
    fn is_aborted(&self) -> bool;
}

impl ApplicationSocket for TcpStream {
    fn set_options(&self) -> io::Result<()> {
        self.set_nodelay(true)?;
        // The end of this process must reach the peer as a reset too.
        self.set_zero_linger()
    }

    fn wait_for_input(&self) -> impl Future<Output = io::Result<()>> + Send {
        self.readable()
    }

    fn is_aborted(&self) -> bool {
        false
    }
}

impl ApplicationSocket for UnixStream {
    fn set_options(&self) -> io::Result<()> {
        Ok(())
    }

    fn wait_for_input(&self) -> impl Future<Output = io::Result<()>> + Send {
        self.readable()
    }

    fn is_aborted(&self) -> bool {
        send(self.as_raw_fd(), &[], MsgFlags::MSG_NOSIGNAL).is_err()
    }
}

/// One end of a flow. The vehicle keeps its end from one connection to the next.
struct FlowEnd {
    application: &'static Application,
    flow: Flow,
    attempt: u32,
    /// The bytes with a receipt at the sender, and the bytes read at the receiver.
    offset: u64,
    /// The end of what an upload without a rate limit has written.
    written_bytes: u64,
}

/// Carries `flow` from the vehicle's `namespace` to `address`, and resumes it after each reset.
pub async fn run_client(
    application: &'static Application,
    flow: Flow,
    address: SocketAddr,
    namespace: Option<Arc<Namespace>>,
) -> Result<()> {
    // The tunnel refuses connections while it is down.
    let is_tunneled = matches!(flow.route, Route::Tunnel(_));
    let mut end = FlowEnd {
        application,
        flow,
        attempt: 0,
        offset: 0,
        written_bytes: 0,
    };
    loop {
        let next_dial = application.clock.now() + REDIAL_DELAY;
        let socket = run_in(namespace.as_deref(), || Ok(TcpSocket::new_v4()?))?;
        let Err(error) = match socket.connect(address).await {
            Ok(socket) => end.run_at_vehicle(socket).await,
            Err(error) if is_tunneled || error.kind() == ErrorKind::ConnectionReset => Err(error),
            Err(error) => {
                return Err(error).context(format!("cannot connect to the forward at {address}"));
            }
        };
        end.record_event(EventKind::ClosedAtVehicle(error.to_string().into()));
        end.attempt += 1;
        application.sleep_until(next_dial).await;
    }
}

/// Serves one connection to a service, and records `connected` once its header has arrived.
pub async fn serve_connection(
    application: &'static Application,
    mut socket: impl ApplicationSocket,
    connected: EventKind,
) {
    let mut bytes = [0; Header::LENGTH];
    if socket.read_exact(&mut bytes).await.is_err() {
        return;
    }
    let Header {
        flow,
        attempt,
        offset,
    } = Header::decode(u128::from_be_bytes(bytes));
    let Some(flow) = application.find_flow(flow) else {
        return;
    };
    let is_sender = !flow.is_uplink();
    let mut end = FlowEnd {
        application,
        flow,
        attempt,
        offset,
        written_bytes: offset,
    };
    end.record_event(connected);
    end.record_event(EventKind::Accepted);
    let Err(error) = end.transfer_payload(socket, is_sender).await;
    end.record_event(EventKind::ClosedAtBackend(error.to_string().into()));
}

impl FlowEnd {
    fn record_event(&self, kind: EventKind) {
        self.application
            .record_event(self.flow.id, self.attempt, kind);
    }

    async fn run_at_vehicle(&mut self, mut socket: TcpStream) -> io::Result<Infallible> {
        let header = Header {
            flow: self.flow.id,
            attempt: self.attempt,
            offset: self.offset,
        };
        socket.write_all(&header.encode().to_be_bytes()).await?;
        self.transfer_payload(socket, self.flow.is_uplink()).await
    }

    async fn transfer_payload(
        &mut self,
        mut socket: impl ApplicationSocket,
        is_sender: bool,
    ) -> io::Result<Infallible> {
        socket.set_options()?;
        let Err(error) = match is_sender {
            true => self.send_payload(&mut socket).await,
            false => self.receive_payload(&mut socket).await,
        };
        if error.kind() == ErrorKind::UnexpectedEof && !socket.is_aborted() {
            let description = "clean end of a connection that no application ended";
            self.application
                .record_integrity_error(self.flow.id, description.into());
        }
        Err(error)
    }

    async fn send_payload(
        &mut self,
        socket: &mut impl ApplicationSocket,
    ) -> io::Result<Infallible> {
        let (application, flow, attempt) = (self.application, &self.flow, self.attempt);
        let (mut reader, mut writer) = tokio::io::split(socket);
        let mut offset = self.offset;
        let read_receipts = async {
            // A read that does not fill this buffer saves the call that would find the socket empty.
            let mut buffer = [0; 2 * RECEIPT_LENGTH];
            let mut receipts = ReceiptDecoder::default();
            while let length @ 1.. = reader.read(&mut buffer).await? {
                if let Err(error) = receipts.push(&buffer[..length]) {
                    application.record_integrity_error(flow.id, error.to_string());
                }
                if receipts.saved_offset() > 0 {
                    self.offset = receipts.saved_offset();
                    application.record_event(flow.id, attempt, EventKind::Saved(0..self.offset));
                }
            }
            Err(ErrorKind::UnexpectedEof.into())
        };
        let write_payload = async {
            loop {
                let bytes = application
                    .wait_for_data(flow, offset, self.written_bytes)
                    .await;
                let mut chunk = vec![0; (bytes.end - offset).min(CHUNK_BYTES as u64) as usize];
                fill_content(flow.seed, offset, &mut chunk);
                offset += writer.write(&chunk).await? as u64;
                application.record_write(flow, attempt, offset, &mut self.written_bytes);
            }
        };
        tokio::select! {
            result = read_receipts => result,
            result = write_payload => result,
        }
    }

    async fn receive_payload(
        &mut self,
        socket: &mut impl ApplicationSocket,
    ) -> io::Result<Infallible> {
        let (application, plan) = (self.application, &self.application.plan);
        // The sender may lack the receipt for what the previous connection delivered.
        let mut schedule = ReceiptSchedule::new(plan, &self.flow, 0);
        let mut final_period = pin!(application.sleep_until(schedule.final_period_start));
        let (mut is_final_period, mut is_intact) = (false, true);
        loop {
            tokio::select! {
                result = socket.wait_for_input() => result?,
                () = &mut final_period, if !is_final_period => is_final_period = true,
            }
            let now = application.clock.now();
            let pause = find_current_or_next(&self.flow.reader_pauses, now);
            if let Some(pause) = pause.filter(|pause| pause.start <= now) {
                application.sleep_until(pause.end).await;
            }
            if self.read_available(socket, &mut is_intact).await? {
                schedule.record_read();
            }
            if let Some(receipt) = schedule.take_receipt(now, self.offset) {
                socket.write_all(&receipt).await?;
            }
        }
    }

    /// Reads and verifies without waiting, and returns whether there were any bytes.
    async fn read_available(
        &mut self,
        socket: &mut impl ApplicationSocket,
        is_intact: &mut bool,
    ) -> io::Result<bool> {
        let mut poll_read = |context: &mut std::task::Context| {
            let mut storage = [MaybeUninit::uninit(); CHUNK_BYTES];
            let mut buffer = ReadBuf::uninit(&mut storage);
            ready!(Pin::new(&mut *socket).poll_read(context, &mut buffer))?;
            let (start, data) = (self.offset, buffer.filled());
            if data.is_empty() {
                return Poll::Ready(Err(ErrorKind::UnexpectedEof.into()));
            }
            *is_intact = *is_intact && self.application.verify_content(&self.flow, start, data);
            self.offset += data.len() as u64;
            self.record_event(EventKind::Read(start..self.offset));
            Poll::Ready(io::Result::Ok(()))
        };
        poll_fn(|context| Poll::Ready(Ok(poll_read(context)?.is_ready()))).await
    }
}
