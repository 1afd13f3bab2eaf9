//! Defaults for tests that run real processes.

use trenza_cli::testbed::{LinkSpec, Testbed, TestbedConfig};

/// A testbed with one vehicle on four links, whose processes have not been started.
pub fn create_testbed(gateway_count: u8, loss_probability: f64) -> Testbed {
    let config = TestbedConfig {
        program: env!("CARGO_BIN_EXE_trenza").into(),
        gateway_count,
        vehicle_count: 1,
        links: LinkSpec::list_vehicle_links(loss_probability),
        seed: 1,
    };
    Testbed::new(config).unwrap()
}
