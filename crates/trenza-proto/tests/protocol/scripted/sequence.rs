//! Interprets arbitrary bytes as frames, faults and application calls after a handshake.
//!
//! Values are mostly small and valid, since the first error closes the connection.

use std::time::Duration;

use arbitrary::{Result, Unstructured};
use trenza_proto::wire::{Frame, MAX_VARINT, StreamFrame};
use trenza_proto::{Class, Direction, InterfaceId, PathId, Side, StreamId};

use super::peer::encode_payload;
use super::{RTT, SIDES, Session, build_data, build_setup, encode_frames};
use crate::network::IPV4;

/// Runs `bytes` on one connection, and checks that another connection is unaffected.
pub fn run_sequence(bytes: &[u8]) {
    let mut input = Unstructured::new(bytes);
    let flags = input.arbitrary::<u8>().unwrap_or_default();
    let mut session = Session::new(SIDES[usize::from(flags & 1)], build_setup());
    session.parameters.fleet_extension = flags & 2 == 0;
    session.parameters.min_ack_delay = (flags & 4 == 0).then_some(1000);
    session.parameters.address_discovery = (flags & 8 == 0).then_some(2);
    let mut session = session.connect().connect();
    while !input.is_empty() && run_step(&mut session, &mut input).is_ok() {
        if session.connection().close_reason().is_some() {
            session.reachable.insert(session.get_route(0));
            session.run_for(50 * RTT);
            session = session.connect();
            if !session.is_accepted() {
                return;
            }
        }
    }
    session.reachable.insert(session.get_route(0));
    session.run_for(Duration::from_secs(5));
    session.selected = 0;
    session.assert_usable();
}

fn run_step(session: &mut Session, input: &mut Unstructured<'_>) -> Result<()> {
    let path = generate_path(session, input)?;
    let route = session.get_route(*input.choose(&[0, 0, 0, 1, 1, 2, 3, 4, 5, 6])?);
    match input.int_in_range(0..=15)? {
        0..=7 => {
            let mut payload = Vec::new();
            for _ in 0..input.int_in_range(1..=3)? {
                payload.extend(generate_frame(session, input)?);
            }
            session.send_payload(path, route, &payload);
        }
        8 => {
            let datagram = session.peers[session.selected].seal_short(path, &[1]);
            for route in [route, session.get_route(input.int_in_range(0..=2)?)] {
                datagram
                    .iter()
                    .for_each(|datagram| session.deliver(route, datagram));
            }
        }
        9 => {
            if !session.reachable.remove(&route) {
                session.reachable.insert(route);
            }
        }
        10 | 11 => session.run_for(RTT * *input.choose(&[0, 1, 2, 10, 200])?),
        12 => session.peers[session.selected].skip_numbers(path, input.int_in_range(0..=5)?),
        13 => {
            let state = input.ratio(2, 3)?.then_some(IPV4);
            session
                .endpoint
                .set_interface(session.now, InterfaceId(1), state);
        }
        _ => call_application(session, input)?,
    }
    session.run_for(Duration::ZERO);
    Ok(())
}

fn call_application(session: &mut Session, input: &mut Unstructured<'_>) -> Result<()> {
    let (id, now) = (StreamId(input.int_in_range(0..=11)?), session.now);
    let class = *input.choose(&Class::ALL)?;
    let mut connection = session.connection();
    match input.int_in_range(0..=11)? {
        0 | 1 => drop(connection.open_stream(id.direction())),
        2..=4 => drop(connection.write(id, &vec![0; input.int_in_range(0..=30_000)?])),
        5 => drop(connection.finish(id)),
        6 => drop(connection.read(id, &mut [0; 100])),
        7 if input.arbitrary()? => connection.reset(id, 0),
        7 => connection.stop(id, 0),
        8 => connection.set_stream_class(id, class),
        9 => connection.set_stream_deadline(id, now + 3 * RTT, 0),
        10 => drop(connection.send_datagram(vec![0; 1000].into(), class, None)),
        _ => connection.update_keys(),
    }
    Ok(())
}

/// At most `limit`, except for rare extreme values.
fn generate_value(input: &mut Unstructured<'_>, limit: u64) -> Result<u64> {
    Ok(match input.arbitrary::<u8>()? {
        255 => MAX_VARINT,
        254 => input.int_in_range(0..=MAX_VARINT)? >> input.int_in_range(0..=60)?,
        _ => input.int_in_range(0..=limit)?,
    })
}

fn generate_path(session: &Session, input: &mut Unstructured<'_>) -> Result<u32> {
    let last = session.peers[session.selected].ids.last_key_value();
    let highest = last.map_or(0, |((path, _), _)| *path);
    let path = generate_value(input, highest.into())? as u32 & 0xf_ffff;
    Ok(path >> input.int_in_range(0..=3)?)
}

fn generate_frame(session: &Session, input: &mut Unstructured<'_>) -> Result<Vec<u8>> {
    let path = PathId(generate_path(session, input)?);
    let (sequence, value) = (generate_value(input, 3)?, generate_value(input, 2000)?);
    let is_server = session.side == Side::Server;
    let frame = match input.int_in_range(0..=31)? {
        0..=5 => return generate_stream_frame(session, input),
        6..=9 => return generate_ack(session, input),
        10..=12 => session.build_new_id(path.0, sequence, sequence.saturating_sub(value % 2)),
        13 => session.build_new_id(path.0, value, value),
        14 => Frame::RetireConnectionId {
            path: Some(path),
            sequence: sequence / 2,
        },
        15 | 16 => Frame::PathChallenge(value),
        17 => Frame::PathResponse(value),
        18 => Frame::PathAbandon { path, code: value },
        19 => Frame::PathStatus {
            path,
            sequence,
            backup: input.arbitrary()?,
        },
        20 => Frame::MaxPathId(value.max(1 << 20)),
        21 => Frame::PathsBlocked(sequence),
        22 => Frame::PathCidsBlocked {
            path,
            next_sequence: sequence / 2,
        },
        23 => Frame::AckFrequency {
            sequence,
            threshold: value,
            max_delay_us: value.max(1000),
            reordering: sequence,
        },
        24 => Frame::ImmediateAck,
        25 => Frame::Datagram(input.bytes(value as usize % 8)?),
        26 if is_server => Frame::PathClasses {
            path,
            policy: trenza_proto::wire::PathPolicy(value as u16),
        },
        26 => Frame::ObservedAddress {
            sequence: value,
            address: ([127, 0, 0, 9], sequence as u16).into(),
        },
        27 if is_server => Frame::Instance(sequence),
        27 => *input.choose(&[
            Frame::Drain,
            Frame::Overload {
                queue_delay_ms: sequence,
                bulk_rate: value,
            },
            Frame::HandshakeDone,
            Frame::NewToken(b"token"),
        ])?,
        28 if value % 4 == 0 => return Ok(input.bytes(value as usize / 4 % 24)?.to_vec()),
        29 if value % 8 == 0 => Frame::Crypto {
            offset: sequence,
            data: input.bytes(4)?,
        },
        30 => Frame::ReceiveTime(input.arbitrary()?),
        _ => Frame::Ping,
    };
    Ok(encode_frames(&[frame]))
}

/// Acknowledges recent packets with any delay, in half of the cases after a RECEIVE_TIME frame.
fn generate_ack(session: &Session, input: &mut Unstructured<'_>) -> Result<Vec<u8>> {
    let packets = &session.received[session.received.len().saturating_sub(20)..];
    let Ok(packet) = input.choose(packets) else {
        return Ok(vec![0]);
    };
    let path = (packet.path > 0).then_some(PathId(packet.path));
    let numbers = packet.number.saturating_sub(generate_value(input, 3)?)..packet.number + 1;
    let (delay, receive_time) = (
        generate_value(input, 30_000)?,
        generate_value(input, 1_000_000)?,
    );
    let frame = *input.choose(&[Frame::Padding, Frame::ReceiveTime(receive_time as u32)])?;
    Ok(encode_payload(|writer| {
        writer.put_frame(&frame) && writer.put_ack(path, delay, std::iter::once(numbers))
    }))
}

fn generate_stream_frame(session: &Session, input: &mut Unstructured<'_>) -> Result<Vec<u8>> {
    let initiator = u64::from(session.side == Side::Client) ^ u64::from(input.ratio(1, 12)?);
    let id =
        StreamId(generate_value(input, 11)? & !3 | u64::from(input.ratio(1, 8)?) << 1 | initiator);
    let (limit, direction) = (generate_value(input, 200)?, Direction::Bidirectional);
    let frame = match input.int_in_range(0..=12)? {
        0 => StreamFrame::Reset {
            id,
            code: limit,
            final_size: 210,
        },
        1 => StreamFrame::StopSending { id, code: limit },
        2 => StreamFrame::MaxData(limit),
        3 => StreamFrame::MaxStreamData { id, limit },
        4 => StreamFrame::MaxStreams { direction, limit },
        5 => StreamFrame::DataBlocked(limit),
        6 => StreamFrame::StreamDataBlocked { id, limit },
        7 => StreamFrame::StreamsBlocked { direction, limit },
        8 => return Ok(encode_frames(&[build_data(id.0, 0, &[0; 210], true)])),
        9 => StreamFrame::Received {
            // The streams on which `call_application` writes.
            id: StreamId(input.int_in_range(0..=11)?),
            offset: limit,
        },
        _ => StreamFrame::Data {
            id,
            offset: limit,
            data: &[0; 10],
            fin: false,
        },
    };
    Ok(encode_frames(&[Frame::Stream(frame)]))
}
