//! Host name lookups over each link. The system's resolver uses only the best route, which may be dead
//! or lead to a captive portal.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use simple_dns::rdata::RData;
use simple_dns::{CLASS, Name, Packet, PacketFlag, Question, TYPE};
use tokio::net::UdpSocket;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout_at};

use super::interface::connect_socket;
use crate::LinkSource;

const CONFIG_PATH: &str = "/etc/resolv.conf";
const DNS_PORT: u16 = 53;
/// Without EDNS (RFC 1035 section 4.2.1).
const MAX_MESSAGE_LENGTH: usize = 512;
const QUERY_TIMEOUT: Duration = Duration::from_secs(2);

/// Asks the system's name servers for `name`, which is `host:port`, on each of `sources` at once.
/// Passes each answer that has addresses to `apply_answer`, since the first may be a captive portal's.
/// Returns `None` if no server can be asked.
pub(super) async fn resolve_on_links(
    name: &str,
    sources: &[&LinkSource],
    mut apply_answer: impl FnMut(Vec<SocketAddr>),
) -> Option<()> {
    // RFC 6761 section 6.3: name servers are not asked for `localhost`.
    let (host, port) = name
        .rsplit_once(':')
        .filter(|(host, _)| *host != "localhost")?;
    let port = port.parse().ok()?;
    let text = tokio::task::spawn_blocking(|| std::fs::read(CONFIG_PATH));
    let (mut config, _) = resolv_conf::Config::parse_with_errors(&text.await.ok()?.ok()?);
    config.glibc_normalize();
    let names: Arc<[String]> = list_query_names(host, &config).into();
    // A local server chooses its own route.
    let servers = config.nameservers.iter().map(IpAddr::from);
    let servers = Vec::from_iter(servers.filter(|server| !server.is_loopback()));
    let mut queries = JoinSet::new();
    for source in sources {
        for server in &servers {
            if let Ok(socket) = connect_socket(source, (*server, DNS_PORT).into()) {
                queries.spawn(query_server(socket, Arc::clone(&names)));
            }
        }
    }
    while let Some(result) = queries.join_next().await {
        if let Ok(Ok(ips)) = result {
            apply_answer(ips.into_iter().map(|ip| (ip, port).into()).collect());
        }
    }
    Some(())
}

/// The names that `host` may stand for, in the order of resolv.conf(5).
fn list_query_names(host: &str, config: &resolv_conf::Config) -> Vec<String> {
    let domains = (config.get_last_search_or_domain()).filter(|_| !host.ends_with('.'));
    let mut names = Vec::from_iter(domains.map(|domain| format!("{host}.{domain}")));
    let is_qualified = host.matches('.').count() >= config.ndots as usize;
    names.insert(if is_qualified { 0 } else { names.len() }, host.to_owned());
    names
}

/// The addresses of the first of `names` that has any.
async fn query_server(
    socket: std::net::UdpSocket,
    names: Arc<[String]>,
) -> io::Result<Vec<IpAddr>> {
    socket.set_nonblocking(true)?;
    let socket = UdpSocket::from_std(socket)?;
    for name in names.iter() {
        let ips = query_name(&socket, Name::new(name).map_err(io::Error::other)?).await?;
        if !ips.is_empty() {
            return Ok(ips);
        }
    }
    Err(io::ErrorKind::NotFound.into())
}

async fn query_name(socket: &UdpSocket, name: Name<'_>) -> io::Result<Vec<IpAddr>> {
    let mut pending_ids = Vec::new();
    for (record_type, id_offset) in [(TYPE::A, 0), (TYPE::AAAA, 1)] {
        let mut query = Packet::new_query(rand::random::<u16>() << 1 | id_offset);
        query.set_flags(PacketFlag::RECURSION_DESIRED);
        let question = Question::new(name.clone(), record_type.into(), CLASS::IN.into(), false);
        query.questions.push(question);
        (socket.send(&query.build_bytes_vec().map_err(io::Error::other)?)).await?;
        pending_ids.push(query.id());
    }
    let (mut ips, mut buffer) = (Vec::new(), [0; MAX_MESSAGE_LENGTH]);
    let deadline = Instant::now() + QUERY_TIMEOUT;
    while !pending_ids.is_empty() {
        let length = match timeout_at(deadline, socket.recv(&mut buffer)).await {
            Err(_) if !ips.is_empty() => break,
            result => result??,
        };
        if let Ok(reply) = Packet::parse(&buffer[..length])
            && reply.has_flags(PacketFlag::RESPONSE)
            && pending_ids.contains(&reply.id())
        {
            pending_ids.retain(|id| *id != reply.id());
            for record in reply.answers {
                match record.rdata {
                    RData::A(record) => ips.push(Ipv4Addr::from(record.address).into()),
                    RData::AAAA(record) => ips.push(Ipv6Addr::from(record.address).into()),
                    _ => {}
                }
            }
        }
    }
    Ok(ips)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn search_domains_come_first_only_for_an_unqualified_name() {
        let config = resolv_conf::Config::parse("search fleet.test").unwrap();
        let list_names = |host| list_query_names(host, &config);
        assert_eq!(list_names("a"), ["a.fleet.test", "a"]);
        assert_eq!(list_names("a.b"), ["a.b", "a.b.fleet.test"]);
        assert_eq!(list_names("a."), ["a."]);
    }
}
