//! IPv4 addresses within a NAT64's IPv6 prefix (RFC 6052 section 2.2).

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

/// The addresses of `ipv4only.arpa` (RFC 7050 section 2.2).
const WELL_KNOWN_ADDRESSES: [Ipv4Addr; 2] =
    [Ipv4Addr::new(192, 0, 0, 170), Ipv4Addr::new(192, 0, 0, 171)];
const PREFIX_OCTET_COUNTS: [usize; 6] = [12, 8, 7, 6, 5, 4];
/// Bits 64 to 71 never hold a part of the IPv4 address.
const RESERVED_OCTET_INDEX: usize = 8;

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(crate) struct Nat64Prefix {
    /// Those after `octet_count` are zero.
    octets: [u8; 16],
    octet_count: usize,
}

impl Nat64Prefix {
    /// The prefix with which a DNS64 server has synthesized `answer` for `ipv4only.arpa`.
    pub fn from_answer(answer: Ipv6Addr) -> Option<Self> {
        let prefixes = PREFIX_OCTET_COUNTS.map(|octet_count| {
            let mut octets = answer.octets();
            octets[octet_count..].fill(0);
            Self {
                octets,
                octet_count,
            }
        });
        (prefixes.into_iter()).find(|prefix| {
            WELL_KNOWN_ADDRESSES
                .map(|ip| prefix.embed_ip(ip))
                .contains(&answer)
        })
    }

    fn list_octet_indexes(self) -> impl Iterator<Item = usize> {
        (self.octet_count..).filter(|index| *index != RESERVED_OCTET_INDEX)
    }

    fn embed_ip(self, ip: Ipv4Addr) -> Ipv6Addr {
        let mut octets = self.octets;
        for (octet, index) in ip.octets().into_iter().zip(self.list_octet_indexes()) {
            octets[index] = octet;
        }
        octets.into()
    }

    /// The address at which the NAT64 serves `address`. An IPv6 address stays unchanged.
    pub fn embed_address(self, address: SocketAddr) -> SocketAddr {
        match address.ip() {
            IpAddr::V4(ip) => (self.embed_ip(ip), address.port()).into(),
            IpAddr::V6(_) => address,
        }
    }

    /// The inverse of [`Self::embed_address`]. An address outside the prefix stays unchanged.
    pub fn extract_address(self, address: SocketAddr) -> SocketAddr {
        let IpAddr::V6(ipv6) = address.ip() else {
            return address;
        };
        let mut octets = [0; 4];
        for (octet, index) in octets.iter_mut().zip(self.list_octet_indexes()) {
            *octet = ipv6.octets()[index];
        }
        match self.embed_ip(octets.into()) == ipv6 {
            true => (octets, address.port()).into(),
            false => address,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The second addresses are the examples of RFC 6052 section 2.4.
    #[test]
    fn every_prefix_length_translates_in_both_directions() {
        let ipv4: SocketAddr = "192.0.2.33:4433".parse().unwrap();
        let other: SocketAddr = "[2001:db9::1]:4433".parse().unwrap();
        for (answer, expected) in [
            ("2001:db8:c000:aa::", "2001:db8:c000:221::"),
            ("2001:db8:1c0:0:ab::", "2001:db8:1c0:2:21::"),
            ("2001:db8:122:c000:0:aa00::", "2001:db8:122:c000:2:2100::"),
            ("2001:db8:122:3c0:0:aa::", "2001:db8:122:3c0:0:221::"),
            (
                "2001:db8:122:344:c0:0:aa00:0",
                "2001:db8:122:344:c0:2:2100:0",
            ),
            ("64:ff9b::192.0.0.171", "64:ff9b::192.0.2.33"),
        ] {
            let prefix = Nat64Prefix::from_answer(answer.parse().unwrap()).unwrap();
            let expected = SocketAddr::new(expected.parse().unwrap(), 4433);
            assert_eq!(prefix.embed_address(ipv4), expected);
            assert_eq!(prefix.extract_address(expected), ipv4);
            assert_eq!(prefix.extract_address(other), other);
        }
    }

    #[test]
    fn a_captive_portals_answer_is_no_prefix() {
        assert_eq!(Nat64Prefix::from_answer("fd00::1".parse().unwrap()), None);
    }
}
