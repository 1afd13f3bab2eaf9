//! Prints the least CPU time that a gateway needs for each traffic kind of `scenarios/peak.toml`:
//! the system calls, cipher and hash alone, on loopback and in a worker's rhythm.
//!
//! `cargo run --release -p trenza-cli --example cost_floor` needs 15,000 file descriptors, and
//! 256 MiB in a temporary directory that supports `O_DIRECT`.

use std::fs::File;
use std::io::Write;
use std::net::{TcpListener, TcpStream, UdpSocket};
use std::os::unix::fs::FileExt;
use std::time::Duration;

use anyhow::Result;
use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use nix::sys::socket::{setsockopt, sockopt};
use rustix::fs::{FallocateFlags, OFlags, fallocate, fcntl_setfl};
use rustix::time::{ClockId, clock_gettime};
use sha2::{Digest, Sha256};
use trenza::io::{DatagramIo, ReceiveBatch, SendBatch, SocketOptions, UdpIo};

const LOOPBACK: &str = "127.0.0.1:0";
/// The vehicles of one worker.
const VEHICLE_COUNT: usize = 100;
const ROUND_INTERVAL: Duration = Duration::from_millis(3);
const ROUND_COUNT: usize = 500;
const PACKET_LENGTH: usize = 1400;
const DATAGRAM_LENGTH: usize = 1316;
const CHUNK_LENGTH: usize = 256 << 10;

fn read_cpu_time_us() -> f64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as f64 * 1e6 + time.tv_nsec as f64 / 1e3
}

/// The operations in a round, if each vehicle has `rate` of them a second.
fn count_round_operations(rate: f64) -> usize {
    (rate * VEHICLE_COUNT as f64 * ROUND_INTERVAL.as_secs_f64()).ceil() as usize
}

/// Returns the microseconds of one call of `operation`, which gets the call's index.
fn measure_operation(rate: f64, mut operation: impl FnMut(usize) -> Result<()>) -> Result<f64> {
    let (count, mut total_us) = (count_round_operations(rate), 0.0);
    for round in 0..ROUND_COUNT {
        std::thread::sleep(ROUND_INTERVAL);
        total_us -= read_cpu_time_us();
        (round * count..(round + 1) * count).try_for_each(&mut operation)?;
        total_us += read_cpu_time_us();
    }
    Ok(total_us / (ROUND_COUNT * count) as f64)
}

fn measure_tcp_write(rate: f64, connection_count: usize) -> Result<f64> {
    let (listener, mut sockets) = (TcpListener::bind(LOOPBACK)?, Vec::new());
    for _ in 0..connection_count {
        let socket = TcpStream::connect(listener.local_addr()?)?;
        socket.set_nodelay(true)?;
        sockets.push(socket);
        let (service, _) = listener.accept()?;
        service.set_nonblocking(true)?;
        let mut service = tokio::net::TcpStream::from_std(service)?;
        tokio::spawn(async move { tokio::io::copy(&mut service, &mut tokio::io::sink()).await });
    }
    measure_operation(rate, |index| {
        Ok(sockets[index % connection_count].write_all(&[0; 200])?)
    })
}

fn measure_frame_send(rate: f64) -> Result<f64> {
    let (service, mut sockets) = (UdpSocket::bind(LOOPBACK)?, Vec::new());
    setsockopt(&service, sockopt::UdpGroSegment, &true)?;
    for _ in 0..VEHICLE_COUNT {
        let socket = UdpSocket::bind(LOOPBACK)?;
        socket.connect(service.local_addr()?)?;
        setsockopt(&socket, sockopt::UdpGsoSegment, &(DATAGRAM_LENGTH as i32))?;
        sockets.push(socket);
    }
    std::thread::spawn(move || while service.recv(&mut [0; 8 * DATAGRAM_LENGTH]).is_ok() {});
    let frame = [0; 8 * DATAGRAM_LENGTH];
    measure_operation(rate, |index| {
        Ok(sockets[index % VEHICLE_COUNT].send(&frame).map(drop)?)
    })
}

/// Returns the microseconds to receive a packet, and to send an acknowledgment.
fn measure_packets(packet_rate: f64, ack_rate: f64) -> Result<(f64, f64)> {
    let mut server = UdpIo::bind(LOOPBACK.parse()?, &SocketOptions::default())?;
    let (packet_count, ack_count) = (
        count_round_operations(packet_rate),
        count_round_operations(ack_rate),
    );
    let links = (0..packet_count).map(|_| UdpSocket::bind(LOOPBACK));
    let (links, address) = (
        links.collect::<Result<Vec<_>, _>>()?,
        server.local_address(),
    );
    let (round_sender, rounds) = std::sync::mpsc::channel();
    std::thread::spawn(move || {
        for link in rounds.iter().flat_map(|()| &links) {
            link.send_to(&[0; PACKET_LENGTH], address)
                .expect("cannot send on loopback");
        }
    });
    let (mut packets, mut acks) = (ReceiveBatch::new(64), SendBatch::default());
    let (mut sources, mut receive_us, mut send_us) = (Vec::new(), 0.0, 0.0);
    for round in 0..ROUND_COUNT {
        round_sender.send(())?;
        std::thread::sleep(ROUND_INTERVAL);
        receive_us -= read_cpu_time_us();
        while server.receive(&mut packets).is_ok() {
            sources.extend(packets.datagrams().map(|(addresses, _)| addresses));
        }
        receive_us += read_cpu_time_us();
        for addresses in sources.iter().skip(round * ack_count).take(ack_count) {
            acks.push(*addresses, &[0; 97]);
        }
        send_us -= read_cpu_time_us();
        server.send(&mut acks)?;
        send_us += read_cpu_time_us();
    }
    Ok((
        receive_us / sources.len() as f64,
        send_us / (ROUND_COUNT * ack_count) as f64,
    ))
}

/// Sealing takes as long as opening, and needs no valid input.
fn measure_cipher(rate: f64) -> Result<f64> {
    let key = LessSafeKey::new(UnboundKey::new(&AES_128_GCM, &[0; 16])?);
    let mut packet = [0; PACKET_LENGTH];
    measure_operation(rate, |_| {
        let nonce = Nonce::assume_unique_for_key([0; 12]);
        Ok(key
            .seal_in_place_separate_tag(nonce, Aad::empty(), &mut packet)
            .map(drop)?)
    })
}

/// One hash and one write of a chunk, and a sync for each MiB.
fn measure_chunk(rate: f64) -> Result<f64> {
    let file: File = tempfile::tempfile()?;
    fcntl_setfl(&file, OFlags::DIRECT)?;
    fallocate(&file, FallocateFlags::KEEP_SIZE, 0, 256 << 20)?;
    let buffer = vec![1u8; 2 * CHUNK_LENGTH];
    let chunk = &buffer[buffer.as_ptr().align_offset(CHUNK_LENGTH)..][..CHUNK_LENGTH];
    measure_operation(rate, |index| {
        std::hint::black_box(Sha256::digest(chunk));
        file.write_all_at(chunk, (index * CHUNK_LENGTH) as u64)?;
        if (index * CHUNK_LENGTH).is_multiple_of(1 << 20) {
            file.sync_all()?;
        }
        Ok(())
    })
}

fn main() -> Result<()> {
    let services = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(1)
        .enable_all()
        .build()?;
    let _context = services.enter();
    // Operations a second, for the average vehicle.
    let (packet_rate, ack_rate, sample_rate) = (570.0, 70.0, 50.0);
    let (status_rate, frame_rate, chunk_rate) = (18.0, 23.75, 1.34);
    let (receive_us, ack_us) = measure_packets(packet_rate, ack_rate)?;
    let rows = [
        ("receive a packet", packet_rate, receive_us),
        (
            "decrypt a packet",
            packet_rate,
            measure_cipher(packet_rate)?,
        ),
        ("send an acknowledgment", ack_rate, ack_us),
        (
            "write a monitor sample",
            sample_rate,
            measure_tcp_write(sample_rate, VEHICLE_COUNT)?,
        ),
        (
            "write a status message",
            status_rate,
            measure_tcp_write(status_rate, 72 * VEHICLE_COUNT)?,
        ),
        (
            "send a video frame",
            frame_rate,
            measure_frame_send(frame_rate)?,
        ),
        ("store 256 KiB", chunk_rate, measure_chunk(chunk_rate)?),
    ];
    let mut total = 0.0;
    for (name, rate, time_us) in rows {
        let thousandths = rate * time_us / 1e3;
        println!("{name:24}{rate:7.2}/s {time_us:7.2} us {thousandths:5.2}");
        total += thousandths;
    }
    println!("{total:.2} thousandths of a core for each vehicle");
    Ok(())
}
