use std::process::Command;

use trenza_wire::status::{
    GatewayStatus, LinkState, VehicleLinkStatus, VehicleState, VehicleStatus, sort_worst_first,
};

use super::*;

const VEHICLE_COUNT: usize = 2400;
const MARKUP_NAME: &str = "<img src=x>";

struct FixedFleet(Arc<[VehicleStatus]>);

impl StatusSource for FixedFleet {
    fn get_status(&self) -> Status {
        Status::Gateway(GatewayStatus {
            realtime: Default::default(),
            node_id: 7,
            site: None,
            nodes: Vec::new(),
            time_ms: 0,
            listen: ([127, 0, 0, 1], 4433).into(),
            metrics_listen: None,
            draining: false,
            vehicles: Arc::clone(&self.0),
            stall_count: 0,
            event_store_error: None,
            services: Vec::new(),
            connectors: Vec::new(),
            uploads: Default::default(),
            credentials: Default::default(),
            transport: Default::default(),
        })
    }
}

/// Vehicle 1234 is stalled, every 500th has a failed link, and the last is named `MARKUP_NAME`.
fn create_vehicle(index: usize) -> VehicleStatus {
    let (state, failed_count) = match index {
        1234 => (VehicleState::Stalled, 4),
        _ if index.is_multiple_of(500) => (VehicleState::Degraded, 1),
        _ => (VehicleState::Healthy, 0),
    };
    let create_link = |link_index: u8| VehicleLinkStatus {
        state: match link_index < failed_count {
            true => LinkState::Failed,
            false => LinkState::Healthy,
        },
        backup: link_index == 3,
        name: format!("link-{link_index}"),
        rtt_ms: [48, 71, 30, 650][usize::from(link_index)],
        ..VehicleLinkStatus::default()
    };
    VehicleStatus {
        name: match index {
            VEHICLE_COUNT => MARKUP_NAME.to_owned(),
            _ => format!("ambulance-{index:04}"),
        },
        state,
        state_duration_s: index as u64,
        node_id: 7,
        is_counted: true,
        connection_count: 4,
        links: (0..4).map(create_link).collect(),
        ..VehicleStatus::default()
    }
}

fn create_fleet(vehicle_count: usize) -> FixedFleet {
    let mut vehicles: Vec<_> = (1..=vehicle_count).map(create_vehicle).collect();
    sort_worst_first(&mut vehicles);
    FixedFleet(vehicles.into())
}

/// Returns the document after Chromium has run its script.
fn render_page(address: SocketAddr, query: &str) -> String {
    let profile = tempfile::tempdir().unwrap();
    let mut command = Command::new("chromium");
    command.args([
        "--headless",
        "--disable-gpu",
        "--no-first-run",
        "--dump-dom",
    ]);
    command.args([
        "--disable-background-networking",
        "--disable-component-update",
    ]);
    command.args(["--disable-quic", "--disable-sync", "--no-proxy-server"]);
    command.args(["--virtual-time-budget=2500", "--window-size=1500,700"]);
    command.arg(format!("--user-data-dir={}", profile.path().display()));
    if rustix::process::geteuid().is_root() {
        command.arg("--no-sandbox");
    }
    let output = command.arg(format!("http://{address}/{query}")).output();
    String::from_utf8(output.expect("chromium must be on PATH").stdout).unwrap()
}

fn list_row_names(document: &str) -> Vec<&str> {
    let cells = document.split("<b class=\"name\">").skip(1);
    cells
        .map(|cell| cell.split_once("</b>").unwrap().0)
        .collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn fleet_page_shows_2400_vehicles_worst_first() {
    let mut address = Some(([127, 0, 0, 1], 0).into());
    let listener = bind_listener(&mut address).unwrap();
    spawn_server(listener, Arc::new(create_fleet(VEHICLE_COUNT)));
    let address = address.unwrap();

    let document = render_page(address, "");
    let names = list_row_names(&document);
    assert_eq!(names.len(), PAGE_LENGTH, "{document}");
    assert_eq!(
        names[..3],
        ["ambulance-1234", "ambulance-0500", "ambulance-1000"]
    );
    assert_eq!(names[5], "&lt;img src=x&gt;");
    for expected in [
        "1 stalled",
        "4 degraded",
        "2395 healthy",
        "Page 1 of 24",
        "link-3 650 ms",
    ] {
        assert!(document.contains(expected), "no {expected:?} in {document}");
    }

    let document = render_page(address, "?page=99");
    assert_eq!(list_row_names(&document).last(), Some(&"ambulance-2399"));
    let document = render_page(address, "?filter=CE-1777");
    assert_eq!(list_row_names(&document), ["ambulance-1777"]);
}

#[test]
fn series_count_does_not_grow_with_the_fleet() {
    let [small, large] = [1, VEHICLE_COUNT]
        .map(|count| metrics::encode_metrics(create_fleet(count).get_status()).unwrap());
    assert_eq!(small.lines().count(), large.lines().count());
    for expected in [
        "trenza_vehicles{state=\"degraded\"} 4",
        "trenza_links{state=\"failed\"} 8",
    ] {
        assert!(large.contains(expected), "no {expected:?} in {large}");
    }
}

#[test]
fn the_newest_silence_comes_before_more_frequent_ones() {
    let mut vehicles = [(60, 5), (1, 1)].map(|(state_duration_s, stall_count)| VehicleStatus {
        state_time_ms: 100_000 - 1000 * state_duration_s as i64,
        state_duration_s,
        stall_count,
        ..create_vehicle(1234)
    });
    sort_worst_first(&mut vehicles);
    assert_eq!(vehicles[0].state_duration_s, 1);
}
