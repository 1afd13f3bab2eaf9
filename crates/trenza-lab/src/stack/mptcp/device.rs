//! The namespace and TUN device of one MPTCP endpoint.

use std::net::Ipv4Addr;

use anyhow::Result;
use tun_rs::{AsyncDevice, DeviceBuilder};

use crate::namespace::{Namespace, run_ip};

const DEVICE_NAME: &str = "tun0";

/// Creates a namespace that routes everything to a TUN device with the given addresses.
pub fn create_device(addresses: &[Ipv4Addr]) -> Result<(Namespace, AsyncDevice)> {
    let namespace = Namespace::create()?;
    let device = namespace.run(|| {
        let device = DeviceBuilder::new()
            .name(DEVICE_NAME)
            .mtu(1500)
            .build_sync()?;
        for address in addresses {
            run_ip(&format!("address add {address}/32 dev {DEVICE_NAME}"))?;
        }
        run_ip(&format!("route add default dev {DEVICE_NAME}"))?;
        Ok(device)
    })?;
    Ok((namespace, AsyncDevice::new(device)?))
}
