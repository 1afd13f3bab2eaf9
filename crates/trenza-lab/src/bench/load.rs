//! The client side: vehicles that open their connections and send until they are dropped.

use std::time::Duration;

use anyhow::{Result, ensure};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::task::JoinSet;
use tokio::time::{Instant, interval_at};
use trenza_proto::Class;

use super::catalog::Load;
use crate::stack::message::{Header, send_bulk};
use crate::stack::{Client, ClientOptions, Connection, Pki, Stack, Stream};

const RECORD_BYTES: u32 = 200;

/// A vehicle whose connections are all open.
pub struct Vehicle {
    pub client: Box<dyn Client>,
    /// Tasks end only with an error.
    pub senders: JoinSet<Result<()>>,
    _connections: Vec<Box<dyn Connection>>,
}

/// Class, length and interval of the messages on a vehicle's connection at `index`.
fn select_messages(load: Load, index: usize) -> (Class, u32, Duration) {
    let (class, length, interval_ms) = match (load, index) {
        (Load::Vehicle, 0) => (Class::Realtime, RECORD_BYTES, 20),
        (Load::Vehicle, 1) => (Class::Video, 10_300, 33),
        (Load::Vehicle, 2) => (Class::Bulk, 16_000, 55),
        (Load::Vehicle, _) => (Class::Standard, RECORD_BYTES, 1_000),
        _ if index.is_multiple_of(20) => (Class::Standard, RECORD_BYTES, 20),
        _ => (Class::Standard, RECORD_BYTES, 128),
    };
    (class, length, Duration::from_millis(interval_ms))
}

pub async fn start_vehicle(
    stack: Stack,
    pki: Pki,
    options: ClientOptions,
    load: Load,
    connection_count: usize,
) -> Result<Vehicle> {
    let client = stack.start_client(&pki, options.clone()).await?;
    let mut senders = JoinSet::new();
    let mut connections = Vec::new();
    for index in 0..connection_count {
        let (class, length, interval) = select_messages(load, index);
        match load {
            Load::Handshakes { resume } => drop(senders.spawn(repeat_handshakes(
                stack,
                pki.clone(),
                options.clone(),
                resume,
            ))),
            Load::Idle => connections.push(client.connect(class).await?),
            Load::Bulk => {
                let connection = client.connect(Class::Bulk).await?;
                let stream = connection.open_stream(Class::Bulk).await?;
                senders.spawn(async { Ok(send_bulk(stream, rand::random()).await?) });
                connections.push(connection);
            }
            Load::Records | Load::Vehicle => {
                let connection = client.connect(class).await?;
                senders.spawn(send_periodically(
                    connection.open_stream(class).await?,
                    length,
                    interval,
                ));
                connections.push(connection);
            }
        }
    }
    Ok(Vehicle {
        client,
        senders,
        _connections: connections,
    })
}

async fn send_periodically(mut stream: Stream, length: u32, period: Duration) -> Result<()> {
    let mut interval = interval_at(Instant::now() + period.mul_f64(rand::random()), period);
    let (flow, mut message) = (rand::random(), Vec::new());
    for sequence in 0.. {
        interval.tick().await;
        Header {
            flow,
            sequence,
            length,
        }
        .encode_into(&mut message);
        stream.write_all(&message).await?;
    }
    Ok(())
}

/// A new endpoint has no session ticket, so its handshake is a full one.
async fn repeat_handshakes(
    stack: Stack,
    pki: Pki,
    options: ClientOptions,
    resume: bool,
) -> Result<()> {
    let mut client = stack.start_client(&pki, options.clone()).await?;
    let mut message = Vec::new();
    loop {
        let connection = client.connect(Class::Standard).await?;
        let mut stream = connection.open_stream(Class::Standard).await?;
        Header {
            flow: rand::random(),
            sequence: 0,
            length: RECORD_BYTES,
        }
        .encode_into(&mut message);
        stream.write_all(&message).await?;
        stream.shutdown().await?;
        ensure!(
            stream.read(&mut message).await? == 0,
            "the server sent unexpected data"
        );
        drop((stream, connection));
        if !resume {
            client = stack.start_client(&pki, options.clone()).await?;
        }
    }
}
