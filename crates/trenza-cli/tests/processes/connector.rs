//! Services behind `trenza connector`.

mod ages;
mod authorization;
mod classes;
mod endpoint_faults;
mod failover;
mod forwarding;
mod gateway_faults;
mod limits;
mod messages;
mod migration;
mod outages;
mod programs;
mod saturation;
mod selection;
mod shared_connections;
mod sites;
mod stops;
pub mod upgrade;
mod upgrade_faults;

use std::net::SocketAddr;

use toml::{Table, toml};
use trenza_testbed::Testbed;

pub use self::limits::raise_descriptor_limit;
use crate::operations::create_clean_testbed;

/// One vehicle on a clean link, with every service behind connectors. No process has been started.
fn create_connector_testbed(gateway_count: u8, connector_count: usize) -> Testbed {
    let mut testbed = create_clean_testbed(gateway_count, 1, 200);
    testbed.add_connectors(connector_count).unwrap();
    testbed
}

fn start_connector_testbed(gateway_count: u8, connector_count: usize) -> Testbed {
    let mut testbed = create_connector_testbed(gateway_count, connector_count);
    testbed.start().unwrap();
    testbed
}

/// Forwards port `30000 + offset` through the connectors to port `31000 + offset`, and returns both
/// addresses. `options` are further keys of the connectors' service.
pub fn add_forward(
    testbed: &mut Testbed,
    protocol: &str,
    class: &str,
    offset: u16,
    mut options: Table,
) -> [SocketAddr; 2] {
    let [forward, service] =
        [30000, 31000].map(|port| SocketAddr::from((testbed.ip(), port + offset)));
    let name = format!("{protocol}-{offset}");
    let mut table = toml! {
        service = (name.as_str())
        class = class
    };
    table.insert(format!("{protocol}_listen"), forward.to_string().into());
    testbed.agents[0]
        .merge_config(toml! { forwards = [table] })
        .unwrap();
    options.insert("name".into(), name.as_str().into());
    options.insert(protocol.into(), service.to_string().into());
    if protocol == "udp" {
        options.extend(toml! { source_addresses = [(testbed.ip().to_string())] });
    }
    for connector in &mut testbed.connectors {
        connector
            .merge_config(toml! { services = [(options.clone())] })
            .unwrap();
    }
    testbed.add_connector_service(&name).unwrap();
    [forward, service]
}
