//! Reaches a certificate server that lies in the tunnel's `routes`, for a vehicle that no gateway accepts.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{Either, join_all, select, select_ok};
use tokio::net::{TcpSocket, TcpStream};
use trenza::LinkSource;
use trenza_tunnel::host::{self, ENROLMENT_PORT, Uplink};

use super::{build_agent_options, list_uplinks};
use crate::config::AgentConfig;

/// How long a tunnel may take to carry the connection before the uplinks are tried too.
const BYPASS_DELAY: Duration = Duration::from_secs(2);

/// Connects to the certificate server at `address`, which is `host:port`. Only TLS may use the connection, since it
/// can bypass the tunnel.
pub async fn connect_for_enrolment(config: &AgentConfig, address: &str) -> io::Result<TcpStream> {
    let connect = async { TcpStream::connect(&trenza::resolve_host(address).await?[..]).await };
    let Some(tunnel) = &config.tunnel else {
        return connect.await;
    };
    let bypass = async {
        // Without a privilege this fails, and so does the bypass.
        drop(host::refresh_block(&build_agent_options(config, tunnel)));
        let uplinks = list_uplinks(config);
        let mut servers = resolve_server(address, &uplinks).await;
        servers.retain(|server| {
            (tunnel.options.routes.iter()).any(|each| each.contains(&server.ip()))
        });
        // The best route may lead to a network that only has the same addresses as the server's.
        let uplinks = Vec::from_iter(uplinks.iter().map(Some).chain([None]));
        let attempts = Vec::from_iter(servers.iter().flat_map(|server| {
            (uplinks.iter()).map(|uplink| connect_outside_tunnel(*server, *uplink).boxed())
        }));
        match attempts.is_empty() {
            true => None,
            false => Some(select_ok(attempts).await.map(|(stream, _)| stream)),
        }
    };
    let explain = |first: io::Error, second: Option<io::Result<TcpStream>>| {
        match second {
        None => Err(first),
        Some(result) => result.map_err(|error| {
            let text = format!("{first}; the address is in tunnel.routes, and outside the tunnel, which needs root: {error}");
            io::Error::new(error.kind(), text)
        }),
    }
    };
    let mut connect = std::pin::pin!(connect);
    match tokio::time::timeout(BYPASS_DELAY, &mut connect).await {
        Ok(Ok(stream)) => Ok(stream),
        Ok(Err(error)) => explain(error, bypass.await),
        Err(_) => match select(connect, std::pin::pin!(bypass)).await {
            Either::Left((Ok(stream), _)) | Either::Right((Some(Ok(stream)), _)) => Ok(stream),
            Either::Left((Err(error), bypass)) => explain(error, bypass.await),
            Either::Right((result, connect)) => {
                connect.await.or_else(|error| explain(error, result))
            }
        },
    }
}

/// The system's name server may lie in the tunnel's `routes` too.
async fn resolve_server(address: &str, uplinks: &[Uplink]) -> Vec<SocketAddr> {
    if let Ok(Ok(servers)) = tokio::time::timeout(BYPASS_DELAY, trenza::resolve_host(address)).await
    {
        return servers;
    }
    let sources = Vec::from_iter(uplinks.iter().map(|uplink| match uplink {
        Uplink::Interface(name) => LinkSource::Interface(name.clone()),
        Uplink::Address(ip) => LinkSource::Address(*ip),
    }));
    (join_all(sources.iter().map(|source| source.resolve_host(address))).await).concat()
}

async fn connect_outside_tunnel(
    server: SocketAddr,
    uplink: Option<&Uplink>,
) -> io::Result<TcpStream> {
    let (socket, mut source) = match server {
        SocketAddr::V4(_) => (TcpSocket::new_v4()?, IpAddr::from(Ipv4Addr::UNSPECIFIED)),
        SocketAddr::V6(_) => (TcpSocket::new_v6()?, IpAddr::from(Ipv6Addr::UNSPECIFIED)),
    };
    match uplink {
        Some(Uplink::Interface(name)) => socket.bind_device(Some(name.as_bytes()))?,
        Some(Uplink::Address(ip)) => source = *ip,
        None => {}
    }
    // The attempts share the port, and a connection in TIME-WAIT would keep it from the next run.
    socket.set_reuseaddr(true)?;
    socket.set_zero_linger()?;
    socket.bind((source, ENROLMENT_PORT).into())?;
    socket.connect(server).await
}
