//! An unnamed network namespace, which disappears with the process.

use std::fs::File;
use std::net::Ipv4Addr;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use nix::sched::{CloneFlags, setns, unshare};
use tun_rs::{AsyncDevice, DeviceBuilder};

const DEVICE_NAME: &str = "tun0";

pub struct Namespace(File);

impl Namespace {
    /// Creates a namespace that routes everything to a TUN device with the given addresses.
    pub fn create(addresses: &[Ipv4Addr]) -> Result<(Self, AsyncDevice)> {
        let namespace = Self(run_on_thread(|| {
            unshare(CloneFlags::CLONE_NEWNET)
                .context("MPTCP needs root, to create a network namespace")?;
            anyhow::Ok(File::open("/proc/thread-self/ns/net")?)
        })?);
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

    /// Runs `action` inside the namespace. Sockets and child processes that it creates stay there.
    pub fn run<T: Send>(&self, action: impl FnOnce() -> Result<T> + Send) -> Result<T> {
        run_on_thread(|| {
            setns(&self.0, CloneFlags::CLONE_NEWNET)?;
            action()
        })
    }
}

fn run_on_thread<T: Send>(action: impl FnOnce() -> T + Send) -> T {
    std::thread::scope(|scope| scope.spawn(action).join())
        .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

pub fn run_ip(arguments: &str) -> Result<()> {
    let status = Command::new("ip")
        .args(arguments.split(' '))
        .status()
        .context("cannot run `ip` (iproute2)")?;
    ensure!(status.success(), "`ip {arguments}` failed with {status}");
    Ok(())
}

pub fn set_sysctl(name: &str, value: u32) -> Result<()> {
    std::fs::write(format!("/proc/sys/net/{name}"), value.to_string())
        .with_context(|| format!("cannot set net/{name} to {value}"))
}
