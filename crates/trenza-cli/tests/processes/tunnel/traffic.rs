//! A TCP connection that carries numbered records both ways.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use trenza_testbed::WAIT_TIMEOUT;

use super::network::Host;
use crate::operations::wait_until;

const RECORD_INTERVAL: Duration = Duration::from_millis(20);
const RECORD_LENGTH: usize = 200;

/// When each record of one direction has arrived, or why no more will.
type Arrivals = Arc<Mutex<Result<Vec<Instant>, String>>>;

pub struct RecordStream {
    sockets: [TcpStream; 2],
    directions: [Arrivals; 2],
}

impl RecordStream {
    /// Connects from `client` to `address` on `server`.
    pub fn connect(client: &Host, server: &Host, address: &str, port: u16) -> Self {
        let listener = server
            .namespace
            .enter(|| TcpListener::bind((address, port)).unwrap());
        let address = listener.local_addr().unwrap();
        let socket = client
            .namespace
            .enter(|| TcpStream::connect_timeout(&address, WAIT_TIMEOUT).unwrap());
        let sockets = [socket, listener.accept().unwrap().0];
        let stream = Self {
            directions: sockets.each_ref().map(start_threads),
            sockets,
        };
        stream.wait_for_delivery();
        stream
    }

    /// Waits until both directions have caught up with the present.
    pub fn wait_for_delivery(&self) {
        let time = Instant::now();
        wait_until("new records in both directions", || {
            self.list_arrivals()
                .iter()
                .all(|times| times.iter().filter(|other| **other > time).count() >= 5)
        });
    }

    /// For each direction, the longest time without a record since `start`.
    pub fn measure_gaps(&self, start: Instant) -> [Duration; 2] {
        let end = Instant::now();
        self.list_arrivals().map(|times| {
            let times =
                Vec::from_iter(times.into_iter().filter(|time| (start..end).contains(time)));
            let times = [&[start][..], &times, &[end]].concat();
            times
                .windows(2)
                .map(|pair| pair[1] - pair[0])
                .max()
                .unwrap()
        })
    }

    /// Waits until both ends have an error.
    pub fn wait_for_failure(&self) {
        wait_until("the connection's failure", || {
            (self.directions.iter()).all(|arrivals| arrivals.lock().unwrap().is_err())
        });
    }

    fn list_arrivals(&self) -> [Vec<Instant>; 2] {
        self.directions
            .each_ref()
            .map(|arrivals| arrivals.lock().unwrap().clone().unwrap())
    }
}

impl Drop for RecordStream {
    fn drop(&mut self) {
        for socket in &self.sockets {
            drop(socket.shutdown(Shutdown::Both));
        }
    }
}

fn build_record(index: usize) -> Vec<u8> {
    index
        .to_be_bytes()
        .repeat(RECORD_LENGTH / size_of::<usize>())
}

fn start_threads(socket: &TcpStream) -> Arrivals {
    socket.set_nodelay(true).unwrap();
    let [mut writer, mut reader] = [(); 2].map(|()| socket.try_clone().unwrap());
    std::thread::spawn(move || {
        let mut index = 0;
        while writer.write_all(&build_record(index)).is_ok() {
            index += 1;
            std::thread::sleep(RECORD_INTERVAL);
        }
    });
    let arrivals = Arc::new(Mutex::new(Ok(Vec::new())));
    let shared: Arrivals = Arc::clone(&arrivals);
    std::thread::spawn(move || {
        let mut record = [0; RECORD_LENGTH];
        loop {
            let result = reader.read_exact(&mut record);
            let mut arrivals = shared.lock().unwrap();
            let Ok(times) = &mut *arrivals else { return };
            match result {
                Ok(()) if record[..] == build_record(times.len()) => times.push(Instant::now()),
                Ok(()) => *arrivals = Err(format!("record {} is altered", times.len())),
                Err(error) => *arrivals = Err(format!("the connection has failed: {error}")),
            }
        }
    });
    arrivals
}
