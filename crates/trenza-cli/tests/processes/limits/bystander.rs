//! A vehicle with a feed, video and 70 status connections, which no limit may disturb.

use std::net::UdpSocket;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use trenza_testbed::{Connection, Feed, FeedRate, Service, Testbed};

use super::BYSTANDER;
use super::loads::get_udp_addresses;
use crate::operations::*;
use crate::udp_forwarding::bind_socket;

const STATUS_CONNECTION_COUNT: usize = 70;
/// 2.5 Mbit/s.
const FRAME_INTERVAL: Duration = Duration::from_millis(33);
const DATAGRAMS_PER_FRAME: usize = 8;
const DATAGRAM_LENGTH: usize = 1300;

pub struct Bystander {
    feeds: [Feed; 2],
    status_connections: Vec<Connection>,
    camera: UdpSocket,
    received_count: Arc<AtomicUsize>,
}

impl Bystander {
    pub fn start(testbed: &Testbed) -> Self {
        let connect = |service| testbed.connect(BYSTANDER, service).unwrap();
        let status_connections =
            Vec::from_iter((0..STATUS_CONNECTION_COUNT).map(|_| connect(Service::Records)));
        let [forward, service] = get_udp_addresses(testbed, BYSTANDER);
        let (camera, recorder) = (bind_socket((testbed.ip(), 0).into()), bind_socket(service));
        camera.connect(forward).unwrap();
        (socket2::SockRef::from(&recorder).set_recv_buffer_size(4 * MIB)).unwrap();
        let received_count = Arc::<AtomicUsize>::default();
        let counter = Arc::downgrade(&received_count);
        std::thread::spawn(move || {
            while let Some(counter) = counter.upgrade() {
                let result = recorder.recv(&mut [0; DATAGRAM_LENGTH]);
                counter.fetch_add(result.is_ok().into(), Relaxed);
            }
        });
        camera.send(&[0; DATAGRAM_LENGTH]).unwrap();
        wait_until("the video", || received_count.swap(0, Relaxed) > 0);
        let feeds = [
            (Service::Monitor, FeedRate::MONITOR),
            (Service::Camera, FeedRate::VIDEO),
        ];
        let feeds = feeds.map(|(service, rate)| {
            let connection = connect(service);
            Feed::start(&connection.client, &connection.server, rate).unwrap()
        });
        Self {
            feeds,
            status_connections,
            camera,
            received_count,
        }
    }

    /// Sends UDP video for `duration`, all of which must arrive, and opens a further feed.
    pub fn run_beside_load(&self, testbed: &Testbed, duration: Duration) {
        let frame_count = duration.div_duration_f64(FRAME_INTERVAL) as usize;
        for _ in 0..frame_count {
            for _ in 0..DATAGRAMS_PER_FRAME {
                self.camera.send(&[0; DATAGRAM_LENGTH]).unwrap();
            }
            std::thread::sleep(FRAME_INTERVAL);
        }
        wait_until("the bystander's video", || {
            self.received_count.load(Relaxed) == frame_count * DATAGRAMS_PER_FRAME
        });
        for connection in self.status_connections.iter().step_by(10) {
            assert_delivery(&connection.client, &connection.server);
        }
        testbed.connect(BYSTANDER, Service::Monitor).unwrap();
    }

    pub fn verify_flows(self, testbed: &Testbed) {
        self.feeds.iter().for_each(Feed::stop);
        for feed in &self.feeds {
            feed.wait_for_end().unwrap();
            (testbed.network.check_feed(BYSTANDER, &feed.get_report())).unwrap();
        }
    }
}
