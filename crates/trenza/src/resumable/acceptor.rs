//! The end of resumable streams that issues sessions and merges attachments.

use std::sync::{Arc, OnceLock};
use std::time::Duration;
use std::{fmt, io};

use parking_lot::Mutex;
use thiserror::Error;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::watch;
use tokio::time::timeout;
use trenza_proto::resumable::{Admission, Attach, Frame, LINGER_TIMEOUT, SessionTable, Stream};

use super::driver::{Driver, read_clock};
use super::halves::create_halves;
use super::pause_timer::PauseTimer;
use super::pipe::Pipe;
use super::{
    AcceptorConfig, MAX_LABEL_LENGTH, Receiver, Rejection, ResumableId, Sender, SessionId, Stats,
    StreamKind,
};
use crate::{Class, RecvStream, SendStream, schedule_by_class};

/// A client writes the first frame together with the prefix, and attaches again after this timeout.
const FIRST_FRAME_TIMEOUT: Duration = Duration::from_secs(30);

/// The sessions and streams of one accepting process. Clones share them.
#[derive(Clone)]
pub struct Acceptor {
    pub(super) table: Arc<Mutex<SessionTable<Driver>>>,
    pub(super) class: Class,
    /// Runs from the first pipe that is not a QUIC stream.
    pause_timer: Arc<OnceLock<Arc<PauseTimer>>>,
    /// The task of each session's pipe holds a receiver, and ends once this is `true`.
    is_stopping: watch::Sender<bool>,
}

/// What a pipe was for.
#[derive(Debug)]
pub enum Accepted {
    /// It is the first attachment of a stream.
    Stream {
        /// The stream's identity.
        id: ResumableId,
        /// What the stream carries.
        kind: StreamKind,
        /// The direction to the client.
        sender: Sender,
        /// The direction from the client.
        receiver: Receiver,
    },
    /// It has joined an existing stream.
    Attachment {
        /// The stream's identity.
        id: ResumableId,
    },
    /// It asked for a session, and has been answered.
    Session,
}

/// Why a pipe was not accepted.
#[derive(Debug, Error)]
#[non_exhaustive]
pub enum AcceptError {
    /// The pipe failed, or its first frame was late or malformed.
    #[error("cannot exchange the first frame of an attachment: {0}")]
    Io(#[from] io::Error),
    /// The first frame is for another kind of accepting end.
    #[error("the attachment starts with a frame or stream kind that this end does not accept")]
    UnexpectedFrame,
    /// The client has been told this reason.
    #[error(transparent)]
    Rejected(#[from] Rejection),
    /// The label had this length.
    #[error("a label of {0} bytes exceeds the limit of {MAX_LABEL_LENGTH}")]
    LabelTooLong(usize),
}

impl Acceptor {
    /// An acceptor that knows no session, not even those of an earlier process.
    pub fn new(config: AcceptorConfig) -> Self {
        Self {
            table: Arc::new(Mutex::new(SessionTable::new(config))),
            class: Class::default(),
            pause_timer: Arc::default(),
            is_stopping: watch::Sender::new(false),
        }
    }

    /// A clone whose new streams use their owner's budgets for `class` instead of `Standard`, so
    /// that no other class can exhaust those.
    pub fn with_class(&self, class: Class) -> Self {
        Self {
            class,
            ..self.clone()
        }
    }

    /// Takes a pipe of the authenticated client `owner`, after the application's prefix has been
    /// read from it. A session that it asks for gets `label`.
    ///
    /// `send` must not need flushing, and dropping both halves must abort the pipe. A new stream's
    /// task runs on the current runtime.
    pub async fn accept(
        &self,
        owner: &str,
        label: &[u8],
        send: impl AsyncWrite + Send + Unpin + 'static,
        receive: impl AsyncRead + Send + Unpin + 'static,
    ) -> Result<Accepted, AcceptError> {
        self.pause_timer.get_or_init(PauseTimer::spawn);
        self.accept_pipe(owner, label, Pipe::new(send, receive))
            .await
    }

    /// Like [`accept`](Self::accept), for a pipe that is a QUIC stream. After a pause of this
    /// process, it is not read until its gateway has answered, so expired datagrams are discarded.
    pub async fn accept_quic(
        &self,
        owner: &str,
        label: &[u8],
        send: SendStream,
        receive: RecvStream,
    ) -> Result<Accepted, AcceptError> {
        self.accept_pipe(owner, label, Pipe::with_confirmation(send, receive))
            .await
    }

    async fn accept_pipe(
        &self,
        owner: &str,
        label: &[u8],
        mut pipe: Pipe,
    ) -> Result<Accepted, AcceptError> {
        if label.len() > MAX_LABEL_LENGTH {
            return Err(AcceptError::LabelTooLong(label.len()));
        }
        let rejection = match read_first_frame(&mut pipe).await? {
            Frame::Attach(attach) if attach.kind != StreamKind::Distributed => {
                // A client follows ATTACH with a report at once, or with RESET if the stream has failed.
                let frame_type = timeout(FIRST_FRAME_TIMEOUT, pipe.peek_frame_type()).await;
                let is_reset = frame_type.map_err(io::Error::from)?? == Frame::RESET_TYPE;
                match self.find_stream(owner, &attach, is_reset) {
                    Ok((driver, accepted)) => {
                        driver.attach(&attach, pipe);
                        return Ok(accepted);
                    }
                    Err(rejection) => rejection,
                }
            }
            Frame::SessionRequest { process, previous } => {
                match self.issue_session(owner, process, previous) {
                    Ok(id) => {
                        pipe.write_frame(
                            &[],
                            &Frame::Session {
                                id,
                                label: label.to_vec(),
                            },
                        )
                        .await?;
                        // The end of this pipe tells the client that this process may have ended.
                        let mut is_stopping = self.is_stopping.subscribe();
                        tokio::spawn(async move {
                            tokio::select! {
                                () = pipe.wait_until_closed() => {}
                                Ok(()) = async { is_stopping.wait_for(|each| *each).await.map(drop) } => {}
                            }
                        });
                        return Ok(Accepted::Session);
                    }
                    Err(rejection) => rejection,
                }
            }
            _ => return Err(AcceptError::UnexpectedFrame),
        };
        pipe.write_frame(&[], &Frame::Reject(rejection)).await?;
        tokio::spawn(async move { timeout(LINGER_TIMEOUT, pipe.wait_until_closed()).await });
        Err(rejection.into())
    }

    /// Ends the pipe of every session request, and returns their number. Each client then opens no
    /// stream until it has asked again, which the caller should refuse. Attachments are still accepted.
    pub fn end_session_pipes(&self) -> usize {
        let pipe_count = self.is_stopping.receiver_count();
        self.is_stopping.send_replace(true);
        pipe_count
    }

    /// Undoes [`end_session_pipes`](Self::end_session_pipes) for later requests.
    pub fn keep_session_pipes(&self) {
        self.is_stopping.send_replace(false);
    }

    /// Resets every stream of `owner` with `code`.
    pub fn reset_owner(&self, owner: &str, code: u64) {
        for driver in self.list_streams(owner, |_| true) {
            driver.update(|stream, _| stream.reset(code));
        }
    }

    /// Totals of all owners' streams.
    pub fn stats(&self) -> Stats {
        self.table.lock().stats()
    }

    fn issue_session(
        &self,
        owner: &str,
        process: u64,
        previous: Option<SessionId>,
    ) -> Result<SessionId, Rejection> {
        // A process repeats its request on each new connection, which says nothing about the others.
        let is_new_process = !self.table.lock().has_process(owner, process);
        for driver in self.list_streams(owner, |other| is_new_process && other != process) {
            driver.update(|stream, now| stream.mark_superseded(now));
        }
        self.table.lock().issue_session(
            read_clock(),
            owner,
            process,
            previous,
            SessionId(rand::random()),
        )
    }

    fn list_streams(&self, owner: &str, matches_process: impl Fn(u64) -> bool) -> Vec<Driver> {
        let table = self.table.lock();
        let streams = table
            .list_streams(owner)
            .filter(|(process, _)| matches_process(*process));
        streams.map(|(_, driver)| driver.clone()).collect()
    }

    /// Runs a stream of the table on the current runtime, and removes it at its end.
    pub(super) fn spawn_stream(&self, owner: String, id: ResumableId, driver: &Driver) {
        let (table, run_stream) = (Arc::clone(&self.table), driver.run());
        let registration =
            scopeguard::guard((), move |()| drop(table.lock().remove_stream(&owner, id)));
        tokio::spawn(schedule_by_class(self.class, async move {
            run_stream.await;
            drop(registration);
        }));
    }

    /// A stream whose first attachment `is_reset` uses up its number, and never reaches the application.
    fn find_stream(
        &self,
        owner: &str,
        attach: &Attach,
        is_reset: bool,
    ) -> Result<(Driver, Accepted), Rejection> {
        let (now, id) = (read_clock(), attach.id);
        let create_driver = |budget| Driver::new(Stream::accept(now, attach, budget));
        let mut table = self.table.lock();
        let driver = match table.admit_attachment(now, owner, self.class, attach, create_driver)? {
            Admission::Existing(driver) => {
                return Ok((driver.clone(), Accepted::Attachment { id }));
            }
            Admission::New(_) if is_reset => {
                table.remove_stream(owner, id);
                return Err(Rejection::Ended);
            }
            Admission::New(driver) => driver.clone(),
        };
        drop(table);
        if let Some(timer) = self.pause_timer.get().cloned() {
            let mut state = driver.lock();
            state.pause_timer = Some(Arc::clone(&timer));
            (state.stream).set_pause_source(move || timer.find_pause_end());
        }
        let (sender, receiver) = create_halves(&driver);
        self.spawn_stream(owner.to_owned(), id, &driver);
        Ok((
            driver,
            Accepted::Stream {
                id,
                kind: attach.kind,
                sender,
                receiver,
            },
        ))
    }
}

impl fmt::Debug for Acceptor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_tuple("Acceptor")
            .field(&self.stats())
            .finish()
    }
}

/// Accepts this node's attachment of a stream from
/// [`Client::open_distributed_stream`](super::Client::open_distributed_stream). The application has
/// read its prefix from `receive`, and has written nothing to `send`.
///
/// Other nodes may read the same bytes, so store them by the peer's identity, [`Receiver::id`] and
/// the offsets of [`Receiver::read_with_offset`]. The client forgets a byte once any node has read
/// it. In the other direction, every node must write the same bytes at the same offsets, starting
/// at [`Sender::skip_confirmed`]. After a pause of this node, reads wait for the client's answer.
///
/// Both halves fail with [`StreamError::Detached`](super::StreamError::Detached) when the stream
/// leaves this node. Dropping one before its end ends only this attachment, once the client knows
/// what was read. The client then attaches again, and fails with `Detached` if all nodes do that
/// for 15 s without progress. To end the stream, finish or reset the sender.
pub async fn accept_distributed(
    send: SendStream,
    receive: RecvStream,
) -> Result<(Sender, Receiver), AcceptError> {
    let worker = Arc::clone(&receive.connection().0.worker);
    let mut pipe = Pipe::new(send, receive);
    pipe.worker = Some(worker);
    let Frame::Attach(
        attach @ Attach {
            kind: StreamKind::Distributed,
            ..
        },
    ) = read_first_frame(&mut pipe).await?
    else {
        return Err(AcceptError::UnexpectedFrame);
    };
    let driver = Driver::new(Stream::accept(read_clock(), &attach, Arc::default()));
    driver.attach(&attach, pipe);
    let (sender, mut receiver) = create_halves(&driver);
    receiver.confirms_before_read = true;
    tokio::spawn(driver.run());
    Ok((sender, receiver))
}

async fn read_first_frame(pipe: &mut Pipe) -> io::Result<Frame> {
    timeout(FIRST_FRAME_TIMEOUT, pipe.read_frame()).await?
}
