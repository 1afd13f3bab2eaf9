//! The PROXY protocol version 2 header that tells a service which vehicle is connected.

use std::io;
use std::net::{IpAddr, SocketAddr};

use ppp::v2::{Builder, Command, Type, Version};
use trenza_wire::values::Protocol;

/// `PP2_CLIENT_SSL | PP2_CLIENT_CERT_CONN`: the client presented a certificate over TLS.
const CLIENT_FLAGS: u8 = 0x01 | 0x02;
/// The `verify` field: zero means that the certificate was verified.
const VERIFIED: [u8; 4] = [0; 4];
/// `PP2_CLIENT_SSL` requires a version, and rustls offers no other for QUIC.
const TLS_VERSION: &[u8] = b"TLSv1.3";

/// Encodes a header with `vehicle_name` as the client certificate's common name
/// (`PP2_SUBTYPE_SSL_CN`), where HAProxy and nginx expect it.
pub fn encode_proxy_header(
    protocol: Protocol,
    source: SocketAddr,
    destination: SocketAddr,
    vehicle_name: &str,
) -> io::Result<Vec<u8>> {
    let transport = match protocol {
        Protocol::Tcp => ppp::v2::Protocol::Stream,
        Protocol::Udp => ppp::v2::Protocol::Datagram,
    };
    // The header has one address family for both addresses.
    let addresses = match source.is_ipv4() == destination.is_ipv4() {
        true => (source, destination),
        false => (map_to_ipv6(source), map_to_ipv6(destination)),
    };
    let name_length = u16::try_from(vehicle_name.len()).map_err(io::Error::other)?;
    let ssl = [
        &[CLIENT_FLAGS][..],
        &VERIFIED,
        &[Type::SSLCommonName.into()],
        &name_length.to_be_bytes(),
        vehicle_name.as_bytes(),
        &[Type::SSLVersion.into()],
        &(TLS_VERSION.len() as u16).to_be_bytes(),
        TLS_VERSION,
    ];
    Builder::with_addresses(Version::Two | Command::Proxy, transport, addresses)
        .write_tlv(Type::SSL, &ssl.concat())?
        .build()
}

fn map_to_ipv6(address: SocketAddr) -> SocketAddr {
    match address.ip() {
        IpAddr::V4(ip) => (ip.to_ipv6_mapped(), address.port()).into(),
        IpAddr::V6(_) => address,
    }
}
