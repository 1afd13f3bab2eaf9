//! Defaults and checks that several topics share.

use trenza_cli::testbed::{LinkSpec, Testbed, TestbedConfig};

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_trenza");

/// A testbed with one vehicle on four links, whose processes have not been started.
pub fn create_testbed(gateway_count: u8, loss_probability: f64) -> Testbed {
    let config = TestbedConfig {
        program: PROGRAM.into(),
        gateway_count,
        vehicle_count: 1,
        links: LinkSpec::list_vehicle_links(loss_probability),
        seed: 1,
    };
    Testbed::new(config).unwrap()
}

pub fn start_testbed(gateway_count: u8, loss_probability: f64) -> Testbed {
    let mut testbed = create_testbed(gateway_count, loss_probability);
    testbed.start().unwrap();
    testbed
}
