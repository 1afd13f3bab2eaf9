//! Why a connection ends.

use std::borrow::Cow;
use std::fmt;

use thiserror::Error;

/// A transport error code (RFC 9000 section 20.1).
#[derive(Clone, Copy, Eq, PartialEq)]
pub struct ErrorCode(pub u64);

macro_rules! define_error_codes {
    ($($name:ident = $value:literal,)*) => {
        impl ErrorCode {
            $(#[doc = concat!("`", stringify!($name), "`.")] pub const $name: Self = Self($value);)*
        }

        impl fmt::Debug for ErrorCode {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                match self.0 {
                    $($value => formatter.write_str(stringify!($name)),)*
                    0x100..=0x1ff => {
                        let alert = rustls::AlertDescription::from(self.0 as u8);
                        write!(formatter, "TLS alert {alert:?}")
                    }
                    code => write!(formatter, "error code {code:#x}"),
                }
            }
        }
    };
}

define_error_codes! {
    NO_ERROR = 0x00,
    INTERNAL_ERROR = 0x01,
    CONNECTION_REFUSED = 0x02,
    FLOW_CONTROL_ERROR = 0x03,
    STREAM_LIMIT_ERROR = 0x04,
    STREAM_STATE_ERROR = 0x05,
    FINAL_SIZE_ERROR = 0x06,
    FRAME_ENCODING_ERROR = 0x07,
    TRANSPORT_PARAMETER_ERROR = 0x08,
    CONNECTION_ID_LIMIT_ERROR = 0x09,
    PROTOCOL_VIOLATION = 0x0a,
    INVALID_TOKEN = 0x0b,
    APPLICATION_ERROR = 0x0c,
    CRYPTO_BUFFER_EXCEEDED = 0x0d,
    KEY_UPDATE_ERROR = 0x0e,
    AEAD_LIMIT_REACHED = 0x0f,
    NO_VIABLE_PATH = 0x10,
}

impl ErrorCode {
    /// The code that carries a TLS alert (RFC 9001 section 4.8).
    pub fn from_alert(alert: rustls::AlertDescription) -> Self {
        Self(0x100 | u64::from(u8::from(alert)))
    }

    /// Whether the code carries a TLS alert.
    pub const fn is_alert(self) -> bool {
        self.0 >> 8 == 1
    }

    /// An error with this code.
    pub fn with_reason(self, reason: impl Into<Cow<'static, str>>) -> TransportError {
        TransportError {
            code: self,
            frame_type: 0,
            reason: reason.into(),
        }
    }
}

/// An error of the transport itself, as CONNECTION_CLOSE of type 0x1c carries it.
#[derive(Clone, Debug, Eq, Error, PartialEq)]
#[error("{code:?}: {}", reason.escape_debug())]
#[non_exhaustive]
pub struct TransportError {
    /// What kind of error it is.
    pub code: ErrorCode,
    /// Type of the frame that caused it, or 0.
    pub frame_type: u64,
    /// Description. It may come from the peer, so `Display` escapes it.
    pub reason: Cow<'static, str>,
}

/// Why a connection ended, or could not be established.
#[derive(Clone, Debug, Eq, Error, PartialEq)]
#[non_exhaustive]
pub enum ConnectionError {
    /// This endpoint detected an error and told the peer.
    #[error("{0}")]
    Transport(#[from] TransportError),
    /// The peer's transport closed the connection.
    #[error("closed by the peer with {0}")]
    PeerTransport(TransportError),
    /// The peer's application closed the connection.
    #[error("closed by the peer's application with code {code}: {}", reason.escape_debug())]
    PeerApplication {
        /// The application's error code.
        code: u64,
        /// The application's description.
        reason: String,
    },
    /// The local application closed the connection.
    #[error("closed locally")]
    LocallyClosed,
    /// The peer has no state for the connection, usually after a restart.
    #[error("stateless reset: the peer no longer knows the connection")]
    StatelessReset,
    /// Nothing arrived for the idle timeout.
    #[error("idle timeout: the peer did not answer")]
    IdleTimeout,
    /// The gateway answered on no link while another gateway, or its own replacement, did.
    #[error("the gateway stopped answering while another gateway answers")]
    GatewayFailed,
    /// The client stopped answering while a new process with its identity does.
    #[error("the client stopped answering and a new process with its identity has connected")]
    ClientRestarted,
    /// No handshake completed within the connect timeout.
    #[error("connect timeout: no gateway completed a handshake on any link")]
    ConnectTimeout,
    /// The server does not speak QUIC version 1.
    #[error("the server does not support QUIC version 1")]
    VersionMismatch,
}
