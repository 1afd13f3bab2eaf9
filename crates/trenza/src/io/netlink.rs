//! Requests to the kernel's routing socket. It answers during the request's `send`.

use std::io::{self, Read};

use netlink_packet_core::{Emitable, NLM_F_REQUEST, NetlinkMessage, NetlinkPayload};
use netlink_packet_route::RouteNetlinkMessage;
use netlink_packet_route::link::{LinkAttribute, LinkMessage};
use socket2::{Socket, Type};

const MAX_REPLY_LENGTH: usize = 16 << 10;

pub struct Netlink {
    socket: Socket,
    buffer: Vec<u8>,
}

impl Netlink {
    pub fn open() -> io::Result<Self> {
        let protocol = Some(libc::NETLINK_ROUTE.into());
        Ok(Self {
            socket: Socket::new(libc::AF_NETLINK.into(), Type::DGRAM.nonblocking(), protocol)?,
            buffer: Vec::new(),
        })
    }

    pub(super) fn send_request(
        &mut self,
        request: RouteNetlinkMessage,
    ) -> io::Result<RouteNetlinkMessage> {
        let mut request = NetlinkMessage::from(request);
        request.header.flags = NLM_F_REQUEST;
        self.buffer.clear();
        request.emit(&mut self.buffer).map_err(io::Error::other)?;
        self.socket.send(&self.buffer)?;
        self.buffer.resize(MAX_REPLY_LENGTH, 0);
        let length = self.socket.read(&mut self.buffer)?;
        let reply =
            NetlinkMessage::deserialize(&self.buffer[..length]).map_err(io::Error::other)?;
        match reply.payload {
            NetlinkPayload::InnerMessage(reply) => Ok(reply),
            NetlinkPayload::Error(error) => Err(error.to_io()),
            _ => Err(io::ErrorKind::InvalidData.into()),
        }
    }
}

/// A name of the interface that fits `IFNAMSIZ`. Only netlink accepts a longer alternative name.
pub fn find_short_name(name: &str) -> io::Result<String> {
    if name.len() < libc::IFNAMSIZ {
        return Ok(name.to_owned());
    }
    let attribute =
        netlink_packet_core::DefaultNla::new(libc::IFLA_ALT_IFNAME, format!("{name}\0").into());
    let mut request = LinkMessage::default();
    request.attributes = vec![LinkAttribute::Other(attribute)];
    let RouteNetlinkMessage::NewLink(link) =
        Netlink::open()?.send_request(RouteNetlinkMessage::GetLink(request))?
    else {
        return Err(io::ErrorKind::InvalidData.into());
    };
    let name = nix::net::if_::if_indextoname(link.header.index)?;
    name.into_string().map_err(io::Error::other)
}
