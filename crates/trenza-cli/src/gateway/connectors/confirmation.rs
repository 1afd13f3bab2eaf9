//! Tells a connector that was paused whether the vehicle of a plain stream still has that stream.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result};
use tokio_util::task::AbortOnDropHandle;
use tracing::debug;
use trenza::Connection;
use trenza_wire::connector::ConfirmationRequest;
use trenza_wire::protocol::{MAX_MESSAGE_LENGTH, Stream, read_message};

/// Those of one connector, by the ID of the connection to it.
#[derive(Default)]
pub struct Responders(Mutex<HashMap<u64, Arc<Responder>>>);

/// Answers the requests on one connection. It outlasts the plain streams, because the connector may
/// ask about one that it has acknowledged but not delivered.
struct Responder {
    vehicles: Arc<Vehicles>,
    task: AbortOnDropHandle<()>,
}

/// The vehicle's connection, by the ID of the stream to the connector.
type Vehicles = Mutex<HashMap<u64, Connection>>;

/// Its stream is confirmed on request until it is dropped.
pub struct Registration {
    responder: Arc<Responder>,
    stream: u64,
}

impl Responders {
    /// Registers `relayed`, the stream to a connector that continues a stream of `vehicle`.
    pub fn register_stream(&self, relayed: &Stream, vehicle: &Connection) -> Registration {
        let (connection, stream) = (relayed.receive.connection(), relayed.receive.id().0);
        let mut responders = self.0.lock().unwrap();
        responders.retain(|_, responder| !responder.task.is_finished());
        let responder = Arc::clone(responders.entry(connection.id()).or_insert_with(|| {
            let vehicles = Arc::default();
            let task = tokio::spawn(serve_requests(connection.clone(), Arc::clone(&vehicles)));
            Arc::new(Responder {
                vehicles,
                task: AbortOnDropHandle::new(task),
            })
        }));
        (responder.vehicles.lock().unwrap()).insert(stream, vehicle.clone());
        Registration { responder, stream }
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        self.responder.vehicles.lock().unwrap().remove(&self.stream);
    }
}

async fn serve_requests(connection: Connection, vehicles: Arc<Vehicles>) {
    while let Ok((send, receive)) = connection.accept_bi().await {
        let vehicles = Arc::clone(&vehicles);
        tokio::spawn(async move {
            if let Err(error) = answer_request(Stream { send, receive }, &vehicles).await {
                debug!(error = format!("{error:#}"), "vehicle not confirmed");
            }
        });
    }
}

async fn answer_request(mut stream: Stream, vehicles: &Vehicles) -> Result<()> {
    let request: ConfirmationRequest =
        read_message(&mut stream.receive, MAX_MESSAGE_LENGTH).await?;
    let find_vehicle = || {
        let vehicle = vehicles.lock().unwrap().get(&request.stream).cloned();
        vehicle.context("the relayed stream has ended")
    };
    let vehicle = find_vehicle()?;
    vehicle.ping_peer().await?;
    // The vehicle's reset may have arrived with its answer.
    find_vehicle()?;
    Ok(stream.send.finish()?)
}
