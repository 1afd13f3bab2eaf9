//! Host name lookups over each link. The system's resolver uses only the best route, which may be dead
//! or lead to a captive portal.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use simple_dns::rdata::RData;
use simple_dns::{CLASS, Name, Packet, PacketFlag, Question, TYPE, header_buffer};
use socket2::Type;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, UdpSocket};
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout, timeout_at};

use super::interface::{connect_socket, create_socket};
use crate::LinkSource;

const CONFIG_PATH: &str = "/etc/resolv.conf";
const DNS_PORT: u16 = 53;
/// Without EDNS (RFC 1035 section 4.2.1).
const MAX_MESSAGE_LENGTH: usize = 512;
const HEADER_LENGTH: usize = 12;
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
            queries.spawn(query_server(
                (*source).clone(),
                (*server, DNS_PORT).into(),
                Arc::clone(&names),
            ));
        }
    }
    while let Some(result) = queries.join_next().await {
        if let Ok(Ok(ips)) = result {
            apply_answer(ips.into_iter().map(|ip| (ip, port).into()).collect());
        }
    }
    Some(())
}

impl LinkSource {
    /// The addresses of `name`, which is `host:port`, from the system's name servers as this link reaches them.
    /// For `trenza enroll`, which has no endpoint.
    #[doc(hidden)]
    pub async fn resolve_host(&self, name: &str) -> Vec<SocketAddr> {
        let mut addresses = Vec::new();
        resolve_on_links(name, &[self], |answer| addresses.extend(answer)).await;
        addresses
    }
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
    source: LinkSource,
    server: SocketAddr,
    names: Arc<[String]>,
) -> io::Result<Vec<IpAddr>> {
    let socket = connect_socket(&source, server)?;
    socket.set_nonblocking(true)?;
    let socket = UdpSocket::from_std(socket)?;
    for name in names.iter() {
        let ips = query_name(&source, &socket, Name::new(name).map_err(io::Error::other)?).await?;
        if !ips.is_empty() {
            return Ok(ips);
        }
    }
    Err(io::ErrorKind::NotFound.into())
}

async fn query_name(
    source: &LinkSource,
    socket: &UdpSocket,
    name: Name<'_>,
) -> io::Result<Vec<IpAddr>> {
    let mut pending = Vec::new();
    for (record_type, id_offset) in [(TYPE::A, 0), (TYPE::AAAA, 1)] {
        let mut query = Packet::new_query(rand::random::<u16>() << 1 | id_offset);
        query.set_flags(PacketFlag::RECURSION_DESIRED);
        let question = Question::new(name.clone(), record_type.into(), CLASS::IN.into(), false);
        query.questions.push(question);
        let bytes = query.build_bytes_vec().map_err(io::Error::other)?;
        socket.send(&bytes).await?;
        pending.push((query.id(), bytes));
    }
    let (mut ips, mut buffer) = (Vec::new(), [0; MAX_MESSAGE_LENGTH]);
    let deadline = Instant::now() + QUERY_TIMEOUT;
    while !pending.is_empty() {
        let length = match timeout_at(deadline, socket.recv(&mut buffer)).await {
            Err(_) if !ips.is_empty() => break,
            result => result??,
        };
        let reply = &buffer[..length];
        // A truncated reply may end within a record, so only its header is certain to parse.
        let has_flag = |flag| {
            length >= HEADER_LENGTH && header_buffer::has_flags(reply, flag).unwrap_or(false)
        };
        let is_answered =
            |(id, _): &(u16, _)| header_buffer::id(reply).is_ok_and(|other| other == *id);
        if has_flag(PacketFlag::RESPONSE)
            && let Some(index) = pending.iter().position(is_answered)
        {
            let (_, query) = pending.swap_remove(index);
            if has_flag(PacketFlag::TRUNCATION)
                && let retry = query_over_tcp(source, socket.peer_addr()?, &query)
                && let Ok(Ok(complete)) = timeout(QUERY_TIMEOUT, retry).await
            {
                ips.extend(parse_addresses(&complete));
            } else {
                ips.extend(parse_addresses(reply));
            }
        }
    }
    Ok(ips)
}

/// Returns the reply to `query` (RFC 1035 section 4.2.2).
async fn query_over_tcp(
    source: &LinkSource,
    server: SocketAddr,
    query: &[u8],
) -> io::Result<Vec<u8>> {
    let socket = create_socket(source, server, Type::STREAM.nonblocking())?;
    let mut stream = TcpSocket::from_std_stream(socket.into())
        .connect(server)
        .await?;
    let length = (query.len() as u16).to_be_bytes();
    stream.write_all(&[&length, query].concat()).await?;
    let mut reply = vec![0; stream.read_u16().await?.into()];
    stream.read_exact(&mut reply).await?;
    Ok(reply)
}

fn parse_addresses(reply: &[u8]) -> Vec<IpAddr> {
    let records = Packet::parse(reply).map_or(Vec::new(), |reply| reply.answers);
    Vec::from_iter(records.into_iter().filter_map(|record| match record.rdata {
        RData::A(record) => Some(Ipv4Addr::from(record.address).into()),
        RData::AAAA(record) => Some(Ipv6Addr::from(record.address).into()),
        _ => None,
    }))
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
