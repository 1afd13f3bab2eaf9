//! Passes the frames of Initial and Handshake packets, and later CRYPTO frames, to TLS.

use super::{Connection, Phase};
use crate::context::{EndpointContext, EndpointEvent};
use crate::crypto::{Level, OpenError};
use crate::handshake::reassemble_crypto;
use crate::qlog::PacketId;
use crate::tls::TlsOutput;
use crate::wire::{ConnectionId, Frame, Frames, reject_frame};
use crate::{ConnectionError, ErrorCode, FourTuple, PathId, Side, TransportError};

impl Connection {
    /// Handles an Initial or Handshake packet. Returns false if it was dropped.
    pub(crate) fn handle_long_packet(
        &mut self,
        context: &mut EndpointContext,
        level: Level,
        source: ConnectionId,
        packet: &mut [u8],
        number_offset: usize,
    ) -> bool {
        let Some(handshake) = &mut self.handshake else {
            return false;
        };
        let result = match handshake.open_packet(context.now, level, source, packet, number_offset)
        {
            Err(OpenError::Undecryptable) => return false,
            _ if self.close_reason().is_some() => {
                self.on_packet_while_closing();
                return true;
            }
            Err(OpenError::Fatal(error)) => Err(error.into()),
            Ok((number, payload)) => {
                let id = PacketId(level, PathId::default(), number);
                self.trace
                    .record_received(context.now, id, packet.len(), &packet[payload.clone()]);
                self.handle_long_frames(context, level, number, &packet[payload])
            }
        };
        if let Err(error) = result {
            self.close(context, error);
        }
        true
    }

    /// Whether a datagram is from the `route` of this handshake; if so, it earns credit (RFC 9000 section 8.1).
    /// A long-header copy from a forged address is dropped unread, so the original is not a duplicate of it.
    pub(crate) fn record_handshake_datagram(
        &mut self,
        route: FourTuple,
        credited_length: usize,
    ) -> bool {
        let handshake = self
            .handshake
            .as_mut()
            .filter(|handshake| handshake.route() == route);
        handshake
            .map(|handshake| handshake.add_amplification_budget(credited_length))
            .is_some()
    }

    pub(crate) fn handshake_mut(&mut self) -> Option<&mut super::Handshake> {
        self.handshake
            .as_deref_mut()
            .filter(|_| matches!(self.phase, Phase::Handshaking))
    }

    fn handle_long_frames(
        &mut self,
        context: &mut EndpointContext,
        level: Level,
        number: u64,
        payload: &[u8],
    ) -> Result<(), ConnectionError> {
        let mut is_ack_eliciting = false;
        for frame in Frames::new(payload) {
            let frame = frame?;
            is_ack_eliciting |= frame.is_ack_eliciting();
            let (Some(handshake), Some(tls)) = (&mut self.handshake, &mut self.tls) else {
                break;
            };
            match frame {
                Frame::Padding | Frame::Ping => {}
                Frame::Ack(ack) if ack.path.is_none() => {
                    handshake.handle_ack(context.now, level, &ack)?
                }
                Frame::Crypto { offset, data } => {
                    let contiguous = handshake.receive_crypto(level, offset, data)?;
                    if !contiguous.is_empty() {
                        tls.session.read(level, &contiguous)?;
                        self.advance_tls(context)?;
                    }
                }
                Frame::Close {
                    code,
                    frame_type: frame_type @ Some(_),
                    reason,
                } => return Err(super::closing::decode_close(code, frame_type, reason)),
                // RFC 9000 section 12.4, multipath section 4.
                _ => {
                    return Err(reject_frame(&frame, "is not allowed before 1-RTT").into());
                }
            }
        }
        if let Some(handshake) = &mut self.handshake {
            handshake.record_packet(context.now, level, number, is_ack_eliciting);
        }
        Ok(())
    }

    /// Takes the messages and keys that TLS has produced.
    pub(crate) fn advance_tls(
        &mut self,
        context: &mut EndpointContext,
    ) -> Result<(), TransportError> {
        let (Some(handshake), Some(tls)) = (&mut self.handshake, &mut self.tls) else {
            return Ok(());
        };
        for output in tls.session.drain_output() {
            match output {
                TlsOutput::Data(Level::Application, data) => tls.send.append(&data),
                TlsOutput::Data(level, data) => handshake.queue_crypto(level, &data),
                TlsOutput::HandshakeKeys(keys) => handshake.install_keys(keys),
                TlsOutput::ApplicationKeys(keys) => self.keys = Some(keys),
            }
        }
        if tls.session.is_handshaking() || !matches!(self.phase, Phase::Handshaking) {
            return Ok(());
        }
        let missing = || {
            ErrorCode::from_alert(rustls::AlertDescription::MissingExtension)
                .with_reason("no transport parameters")
        };
        let parameters = tls.session.peer_parameters()?.ok_or_else(missing)?;
        let (ids, route) = (*handshake.ids(), handshake.route());
        self.apply_parameters(context, &ids, &parameters)?;
        self.borrow_path_manager().add_first_path(route);
        self.phase = Phase::Authenticated;
        if context.side == Side::Client {
            self.attach_first_path(context);
            (context.endpoint_events).push_back((self.handle, EndpointEvent::Confirmed));
        }
        Ok(())
    }

    /// CRYPTO frames in 1-RTT packets carry session tickets.
    pub(super) fn handle_ticket_data(
        &mut self,
        context: &EndpointContext,
        offset: u64,
        data: &[u8],
    ) -> Result<(), TransportError> {
        if context.side == Side::Server {
            return Err(
                ErrorCode::from_alert(rustls::AlertDescription::UnexpectedMessage)
                    .with_reason("CRYPTO frame after the handshake"),
            );
        }
        let Some(tls) = &mut self.tls else {
            return Ok(());
        };
        let contiguous = reassemble_crypto(&mut tls.receive, offset, data)?;
        if contiguous.is_empty() {
            Ok(())
        } else {
            tls.session.read(Level::Application, &contiguous)
        }
    }
}
