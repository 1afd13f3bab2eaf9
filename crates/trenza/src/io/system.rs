//! The system calls that need `unsafe`. The wrappers in `nix` allow only one set of control messages
//! for a whole `sendmmsg` call, while each of our messages has its own source and segment size.

use std::net::{IpAddr, Ipv6Addr, SocketAddr, SocketAddrV6};
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd};
use std::time::{Duration, SystemTime};
use std::{io, mem, ptr};

use libc::{c_int, iovec, mmsghdr, msghdr, sock_filter, sockaddr_in, sockaddr_in6};
use tokio::io::Interest;
use tokio::io::unix::{AsyncFd, AsyncFdRegisterError};

use super::batch::{Arrival, Message, RECEIVE_SLOT_LENGTH, ReceiveBatch, SendBatch};
use super::{Addresses, Backend};

fn check_result(result: c_int) -> io::Result<usize> {
    usize::try_from(result).map_err(|_| io::Error::last_os_error())
}

fn set_raw_option<T>(socket: BorrowedFd, level: c_int, name: c_int, value: &T) -> io::Result<()> {
    let (pointer, length) = (
        ptr::from_ref(value).cast(),
        size_of::<T>() as libc::socklen_t,
    );
    // SAFETY: `pointer` is valid for `length` bytes, and the kernel only reads it.
    check_result(unsafe { libc::setsockopt(socket.as_raw_fd(), level, name, pointer, length) })
        .map(drop)
}

pub fn set_option(socket: BorrowedFd, level: c_int, name: c_int, value: c_int) -> io::Result<()> {
    set_raw_option(socket, level, name, &value)
}

/// Makes `program` choose the socket of the `SO_REUSEPORT` group that receives each datagram.
pub fn attach_group_filter(socket: BorrowedFd, program: &mut [sock_filter]) -> io::Result<()> {
    let len = u16::try_from(program.len()).map_err(io::Error::other)?;
    let program = libc::sock_fprog {
        len,
        filter: program.as_mut_ptr(),
    };
    set_raw_option(
        socket,
        libc::SOL_SOCKET,
        libc::SO_ATTACH_REUSEPORT_CBPF,
        &program,
    )
}

#[repr(C)]
union RawAddress {
    v4: sockaddr_in,
    v6: sockaddr_in6,
}

/// What one `msghdr` points to.
struct Slot {
    address: RawAddress,
    data: iovec,
    /// Room for `in6_pktinfo`, a segment size, a timestamp and a drop count, aligned for `cmsghdr`.
    control: [u64; 16],
}

impl Slot {
    fn new(data: &mut [u8]) -> Self {
        Self {
            // SAFETY: all zeros is a valid socket address structure.
            address: unsafe { mem::zeroed() },
            data: iovec {
                iov_base: data.as_mut_ptr().cast(),
                iov_len: data.len(),
            },
            control: [0; 16],
        }
    }

    fn build_header(&mut self, control_length: usize) -> mmsghdr {
        // SAFETY: all zeros is a valid `mmsghdr`.
        let mut header: mmsghdr = unsafe { mem::zeroed() };
        header.msg_hdr.msg_name = (&raw mut self.address).cast();
        header.msg_hdr.msg_namelen = size_of::<RawAddress>() as _;
        header.msg_hdr.msg_iov = &raw mut self.data;
        header.msg_hdr.msg_iovlen = 1;
        header.msg_hdr.msg_control = self.control.as_mut_ptr().cast();
        header.msg_hdr.msg_controllen = control_length as _;
        header
    }

    /// Linux accepts an `AF_INET` destination on a dual-stack socket too.
    fn write_address(&mut self, address: SocketAddr) {
        match address {
            SocketAddr::V4(address) => {
                self.address.v4.sin_family = libc::AF_INET as _;
                self.address.v4.sin_port = address.port().to_be();
                self.address.v4.sin_addr.s_addr = address.ip().to_bits().to_be();
            }
            SocketAddr::V6(address) => {
                self.address.v6.sin6_family = libc::AF_INET6 as _;
                self.address.v6.sin6_port = address.port().to_be();
                self.address.v6.sin6_addr.s6_addr = address.ip().octets();
                self.address.v6.sin6_scope_id = address.scope_id();
            }
        }
    }

    fn read_address(&self) -> SocketAddr {
        // SAFETY: every byte of the union is initialized, and both variants hold only integers.
        let (v4, v6) = unsafe { (self.address.v4, self.address.v6) };
        let port = u16::from_be(v4.sin_port);
        if c_int::from(v4.sin_family) == libc::AF_INET {
            return (v4.sin_addr.s_addr.to_ne_bytes(), port).into();
        }
        match Ipv6Addr::from(v6.sin6_addr.s6_addr).to_canonical() {
            IpAddr::V4(ip) => (ip, port).into(),
            IpAddr::V6(ip) => SocketAddrV6::new(ip, port, 0, v6.sin6_scope_id).into(),
        }
    }

    /// Writes a control message at byte `offset` and returns the offset of the next.
    fn write_control<T>(&mut self, offset: usize, level: c_int, kind: c_int, value: T) -> usize {
        let length = size_of::<T>() as u32;
        // SAFETY: `offset` is 0 or a result of this function, so it is aligned, and the assertion
        // keeps the header and the value within `control`.
        unsafe {
            let end = offset + libc::CMSG_SPACE(length) as usize;
            assert!(end <= size_of_val(&self.control));
            let header = self
                .control
                .as_mut_ptr()
                .byte_add(offset)
                .cast::<libc::cmsghdr>();
            (*header).cmsg_len = libc::CMSG_LEN(length) as _;
            (*header).cmsg_level = level;
            (*header).cmsg_type = kind;
            libc::CMSG_DATA(header).cast::<T>().write_unaligned(value);
            end
        }
    }

    fn write_source(&mut self, source: IpAddr) -> usize {
        match source {
            IpAddr::V4(ip) => {
                let ip = libc::in_addr {
                    s_addr: ip.to_bits().to_be(),
                };
                let info = libc::in_pktinfo {
                    ipi_ifindex: 0,
                    ipi_spec_dst: ip,
                    ipi_addr: ip,
                };
                self.write_control(0, libc::SOL_IP, libc::IP_PKTINFO, info)
            }
            IpAddr::V6(ip) => {
                let ipi6_addr = libc::in6_addr {
                    s6_addr: ip.octets(),
                };
                let info = libc::in6_pktinfo {
                    ipi6_ifindex: 0,
                    ipi6_addr,
                };
                self.write_control(0, libc::SOL_IPV6, libc::IPV6_PKTINFO, info)
            }
        }
    }
}

/// Copies the destination address and the segment size into `message`, and returns its arrival.
///
/// # Safety
/// The kernel must have filled `header`, and its control buffer must still exist.
unsafe fn read_controls(header: &msghdr, message: &mut Message) -> Arrival {
    let mut arrival = Arrival::default();
    // SAFETY: the kernel wrote well-formed control messages whose data has the type that they name.
    unsafe {
        let mut control = libc::CMSG_FIRSTHDR(header);
        while !control.is_null() {
            let data = libc::CMSG_DATA(control);
            match ((*control).cmsg_level, (*control).cmsg_type) {
                (libc::SOL_UDP, libc::UDP_GRO) => {
                    message.segment_size = data.cast::<c_int>().read_unaligned() as usize;
                }
                (libc::SOL_IP, libc::IP_PKTINFO) => {
                    let ip = data.cast::<libc::in_pktinfo>().read_unaligned().ipi_addr;
                    message.addresses.local_ip = Some(ip.s_addr.to_ne_bytes().into());
                }
                (libc::SOL_IPV6, libc::IPV6_PKTINFO) => {
                    let ip = data.cast::<libc::in6_pktinfo>().read_unaligned().ipi6_addr;
                    message.addresses.local_ip = Some(IpAddr::from(ip.s6_addr).to_canonical());
                }
                (libc::SOL_SOCKET, libc::SCM_TIMESTAMPNS) => {
                    let time = data.cast::<libc::timespec>().read_unaligned();
                    let time = Duration::new(time.tv_sec as u64, time.tv_nsec as u32);
                    arrival.time = SystemTime::UNIX_EPOCH.checked_add(time);
                }
                (libc::SOL_SOCKET, libc::SO_RXQ_OVFL) => {
                    arrival.total_drop_count = Some(data.cast::<u32>().read_unaligned());
                }
                _ => {}
            }
            control = libc::CMSG_NXTHDR(header, control);
        }
    }
    arrival
}

/// Reused arguments of `recvmmsg` and `sendmmsg`.
#[derive(Default)]
pub struct Headers {
    slots: Vec<Slot>,
    headers: Vec<mmsghdr>,
}

// SAFETY: the pointers inside are rebuilt by each call and never used after it returns.
unsafe impl Send for Headers {}
// SAFETY: every method takes `&mut self`.
unsafe impl Sync for Headers {}

impl Headers {
    /// Fills the free slots of `batch`. `bound_ip` is the destination of messages that carry no packet information.
    pub fn receive_messages(
        &mut self,
        socket: BorrowedFd,
        bound_ip: Option<IpAddr>,
        batch: &mut ReceiveBatch,
    ) -> io::Result<usize> {
        let first_slot = batch.messages.len();
        self.slots.clear();
        self.slots.extend(
            batch
                .buffer
                .chunks_exact_mut(RECEIVE_SLOT_LENGTH)
                .take(batch.slot_count)
                .skip(first_slot)
                .map(Slot::new),
        );
        self.headers.clear();
        let headers = self
            .slots
            .iter_mut()
            .map(|slot| slot.build_header(size_of_val(&slot.control)));
        self.headers.extend(headers);
        let (pointer, capacity) = (self.headers.as_mut_ptr(), self.headers.len() as _);
        // SAFETY: each header points into its slot and into `batch`, which both outlive the call.
        let count = check_result(unsafe {
            libc::recvmmsg(socket.as_raw_fd(), pointer, capacity, 0, ptr::null_mut())
        })?;
        for (index, header) in self.headers[..count].iter().enumerate() {
            let mut message = Message {
                addresses: Addresses {
                    local_ip: bound_ip,
                    remote: self.slots[index].read_address(),
                },
                offset: (first_slot + index) * RECEIVE_SLOT_LENGTH,
                length: header.msg_len as usize,
                segment_size: header.msg_len as usize,
            };
            // SAFETY: `recvmmsg` has just filled the first `count` headers.
            batch.last_arrival = unsafe { read_controls(&header.msg_hdr, &mut message) };
            batch.messages.push(message);
        }
        Ok(count)
    }

    /// Sends the first messages of `batch` and returns how many. An error concerns the first one.
    pub fn send_messages(
        &mut self,
        socket: BorrowedFd,
        bound_ip: Option<IpAddr>,
        batch: &mut SendBatch,
    ) -> io::Result<usize> {
        self.slots.clear();
        let (mut rest, mut position) = (&mut batch.buffer[..], 0);
        for message in &batch.messages {
            let data;
            (data, rest) = rest[message.offset - position..].split_at_mut(message.length);
            position = message.offset + message.length;
            self.slots.push(Slot::new(data));
        }
        self.headers.clear();
        for (slot, message) in self.slots.iter_mut().zip(&batch.messages) {
            slot.write_address(message.addresses.remote);
            let source = message
                .addresses
                .local_ip
                .filter(|ip| Some(*ip) != bound_ip);
            let mut length = source.map_or(0, |ip| slot.write_source(ip));
            if message.is_segmented() {
                let size = message.segment_size as u16;
                length = slot.write_control(length, libc::SOL_UDP, libc::UDP_SEGMENT, size);
            }
            self.headers.push(slot.build_header(length));
        }
        let (pointer, count) = (self.headers.as_mut_ptr(), self.headers.len() as _);
        // SAFETY: each header points into its slot and into `batch`, which both outlive the call.
        check_result(unsafe { libc::sendmmsg(socket.as_raw_fd(), pointer, count, 0) })
    }
}

/// A type that keeps one descriptor open for its whole life.
///
/// # Safety
/// `as_raw_fd` must always return that descriptor.
pub unsafe trait DescriptorOwner: AsRawFd {}
// SAFETY: this is the type's contract.
unsafe impl DescriptorOwner for OwnedFd {}
// SAFETY: each back end owns its descriptor and never replaces it.
unsafe impl DescriptorOwner for Backend {}

/// Registers `owner` with the current runtime, for reading.
pub fn register_reader<T: DescriptorOwner>(owner: T) -> io::Result<AsyncFd<T>> {
    Ok(try_register_reader(owner)?)
}

/// Like [`register_reader`], but the error contains `owner`.
pub fn try_register_reader<T: DescriptorOwner>(
    owner: T,
) -> Result<AsyncFd<T>, AsyncFdRegisterError<T>> {
    // SAFETY: `DescriptorOwner` keeps the descriptor open, and no caller swaps the inner value.
    unsafe { AsyncFd::register_with_interest(owner, Interest::READABLE) }
}
