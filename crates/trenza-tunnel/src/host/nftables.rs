//! Reads and replaces a tunnel's nftables table through nfnetlink. The constants are those of Linux's
//! include/uapi/linux/netfilter/nf_tables.h.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::io;
use std::net::IpAddr;
use std::os::fd::AsFd;

use netlink_packet_core::{
    DefaultNla, Emitable, NLM_F_ACK, NLM_F_APPEND, NLM_F_CREATE, NLM_F_DUMP, NLM_F_REQUEST,
    NetlinkMessage, NetlinkPayload, Nla,
};
use netlink_packet_netfilter::nftables::{
    self, Bitwise, ChainAttribute, ChainMessage, Cmp, DataAttribute, ExpressionAttribute,
    Expressions, Hook, HookNumber, Immediate, InetHookNumber, ListAttribute, Meta, MetaKey,
    NfTablesMessage, Operator, Payload, Register, RuleAttribute, RuleMessage, TableAttribute,
    TableMessage, VerdictAttribute,
};
use netlink_packet_netfilter::none::ControlMessage;
use netlink_packet_netfilter::{
    NetfilterHeader, NetfilterMessage, NetfilterMessageInner, NetfilterProtoFamily,
};
use netlink_sys::Socket;
use netlink_sys::protocols::NETLINK_NETFILTER;
use rustix::net::sockopt::{set_socket_send_buffer_size, set_socket_send_buffer_size_force};
use tokio::net::unix::pipe;

use super::firewall::{Chain, Condition, FirewallRule, Verdict};

/// Before other programs' filters and source translation.
const HOOK_PRIORITY: i32 = -50;
const NFTA_COUNTER_PACKETS: u16 = 2;
/// libnftnl's type of a rule's comment, which `nft list` shows.
const USER_DATA_COMMENT: u8 = 0;

/// What the kernel has in the table.
pub struct TableState {
    /// The [`compute_comment`] of each rule.
    comments: Vec<Vec<u8>>,
    pub drop_count: u64,
}

impl TableState {
    pub fn has_rules(&self, rules: &[FirewallRule]) -> bool {
        let expected = compute_comment(rules);
        self.comments.len() == rules.len() && self.comments.iter().all(|each| *each == expected)
    }
}

pub fn read_table(interface: &str) -> io::Result<TableState> {
    let attributes = vec![RuleAttribute::Table(build_table_name(interface))];
    let request = NfTablesMessage::GetRule(RuleMessage { attributes });
    let mut state = TableState {
        comments: Vec::new(),
        drop_count: 0,
    };
    for reply in send_request(&encode_message(request, NLM_F_DUMP))? {
        let NetfilterMessageInner::NfTables(NfTablesMessage::NewRule(rule)) = reply.inner else {
            continue;
        };
        let mut comment = Vec::new();
        for attribute in rule.attributes {
            match attribute {
                RuleAttribute::UserData(bytes) => comment = bytes,
                RuleAttribute::Expressions(list) => {
                    state.drop_count += list.iter().filter_map(read_packet_count).sum::<u64>()
                }
                _ => {}
            }
        }
        state.comments.push(comment);
    }
    Ok(state)
}

/// Replaces the table in one transaction. Without `rules`, it only deletes the table.
pub fn write_table(interface: &str, rules: &[FirewallRule]) -> io::Result<()> {
    let name = build_table_name(interface);
    let table = TableMessage {
        attributes: vec![TableAttribute::Name(name.clone())],
    };
    // The deletion of a missing table would abort the transaction.
    let mut messages = vec![
        NfTablesMessage::NewTable(table.clone()),
        NfTablesMessage::DeleteTable(table.clone()),
    ];
    if !rules.is_empty() {
        messages.push(NfTablesMessage::NewTable(table));
        let chains = [
            Chain::Postrouting,
            Chain::Forward,
            Chain::Outside,
            Chain::Discard,
        ];
        messages.extend(chains.map(|chain| encode_chain(&name, chain)));
    }
    let comment = compute_comment(rules);
    messages.extend(rules.iter().map(|rule| encode_rule(&name, rule, &comment)));
    let (last_index, mut batch) = (messages.len() - 1, Vec::new());
    batch.extend(encode_message(ControlMessage::BatchBegin, 0));
    for (index, message) in messages.into_iter().enumerate() {
        let mut flags = if index == last_index { NLM_F_ACK } else { 0 };
        if !matches!(message, NfTablesMessage::DeleteTable(_)) {
            flags |= NLM_F_CREATE | NLM_F_APPEND;
        }
        batch.extend(encode_message(message, flags));
    }
    batch.extend(encode_message(ControlMessage::BatchEnd, 0));
    send_request(&batch).map(drop)
}

/// The kernel's notifications about any program's tables.
pub struct TableChanges(pipe::Receiver);

impl TableChanges {
    /// Needs a tokio runtime.
    pub fn subscribe() -> io::Result<Self> {
        let mut socket = Socket::new(NETLINK_NETFILTER)?;
        socket.bind_auto()?;
        socket.add_membership(libc::NFNLGRP_NFTABLES as u32)?;
        socket.set_non_blocking(true)?;
        // This is tokio's safe wrapper for any readable descriptor.
        pipe::Receiver::from_owned_fd_unchecked(socket.as_fd().try_clone_to_owned()?).map(Self)
    }

    /// Waits for a notification, and discards those that have arrived with it.
    pub async fn wait(&self) -> io::Result<()> {
        self.0.readable().await?;
        // An overflow is reported once, and is a notification too.
        while !(self.0.try_read(&mut [0]))
            .is_err_and(|error| error.raw_os_error() != Some(libc::ENOBUFS))
        {}
        Ok(())
    }
}

fn build_table_name(interface: &str) -> String {
    format!("trenza-filter-{interface}")
}

/// Identifies a set of rules, since the kernel does not return their expressions as it has got them.
fn compute_comment(rules: &[FirewallRule]) -> Vec<u8> {
    let hash = BuildHasherDefault::<DefaultHasher>::default().hash_one(rules);
    let text = format!("{hash:016x}\0");
    [&[USER_DATA_COMMENT, text.len() as u8], text.as_bytes()].concat()
}

/// Returns the replies before the first acknowledgment, error or end of a dump.
fn send_request(request: &[u8]) -> io::Result<Vec<NetfilterMessage>> {
    let socket = Socket::new(NETLINK_NETFILTER)?;
    // A transaction must fit the send buffer. Only a privilege outside any user namespace lifts `wmem_max`.
    set_socket_send_buffer_size_force(&socket, request.len())
        .or_else(|_| set_socket_send_buffer_size(&socket, request.len()))?;
    // The kernel has queued each reply when the preceding call returns, so a missing one is an error.
    socket.set_non_blocking(true)?;
    socket.send(request, 0)?;
    let mut replies = Vec::new();
    loop {
        let (datagram, _) = socket.recv_from_full()?;
        let mut rest = &datagram[..];
        while !rest.is_empty() {
            let reply = NetlinkMessage::deserialize(rest).map_err(io::Error::other)?;
            let length = (reply.header.length as usize).next_multiple_of(4);
            rest = rest.get(length..).unwrap_or_default();
            match reply.payload {
                NetlinkPayload::InnerMessage(message) => replies.push(message),
                NetlinkPayload::Error(error) if error.code.is_some() => return Err(error.into()),
                _ => return Ok(replies),
            }
        }
    }
}

fn encode_message(inner: impl Into<NetfilterMessageInner>, flags: u16) -> Vec<u8> {
    let subsystem = libc::NFNL_SUBSYS_NFTABLES as u16;
    let header = NetfilterHeader::new(NetfilterProtoFamily::Inet, 0, subsystem);
    let mut message = NetlinkMessage::from(NetfilterMessage::new(header, inner));
    message.header.flags = NLM_F_REQUEST | flags;
    message.finalize();
    let mut bytes = vec![0; Emitable::buffer_len(&message)];
    message.serialize(&mut bytes);
    bytes
}

fn format_chain(chain: Chain) -> String {
    format!("{chain:?}").to_lowercase()
}

fn encode_chain(table: &str, chain: Chain) -> NfTablesMessage {
    let mut attributes = vec![
        ChainAttribute::Table(table.into()),
        ChainAttribute::Name(format_chain(chain)),
    ];
    let hook = match chain {
        Chain::Postrouting => Some(InetHookNumber::PostRouting),
        Chain::Forward => Some(InetHookNumber::Forward),
        Chain::Outside | Chain::Discard => None,
    };
    if let Some(hook) = hook {
        let priority = Hook::Priority(HOOK_PRIORITY.cast_unsigned());
        attributes.extend([
            ChainAttribute::Hook(vec![Hook::Number(HookNumber::Inet(hook)), priority]),
            ChainAttribute::Type("filter".into()),
        ]);
    }
    NfTablesMessage::NewChain(ChainMessage { attributes })
}

fn encode_rule(table: &str, rule: &FirewallRule, comment: &[u8]) -> NfTablesMessage {
    let mut expressions = Vec::from_iter(rule.conditions.iter().flat_map(encode_condition));
    let encode_code = |code: i32| VerdictAttribute::Code(nftables::Verdict::Other(code as u32));
    let verdict = match rule.verdict {
        Verdict::Accept => vec![encode_code(libc::NF_ACCEPT)],
        Verdict::Goto(chain) => vec![
            encode_code(libc::NFT_GOTO),
            VerdictAttribute::Chain(format_chain(chain)),
        ],
        Verdict::CountAndDrop => {
            expressions.push(Expressions::Other {
                expression_type: "counter".into(),
                attributes: vec![DefaultNla::new(NFTA_COUNTER_PACKETS, vec![0; 8])],
            });
            vec![encode_code(libc::NF_DROP)]
        }
    };
    expressions.push(Expressions::Immediate(vec![
        Immediate::DestinationRegister(Register::Verdict),
        Immediate::Data(DataAttribute::Verdict(verdict)),
    ]));
    let attributes = vec![
        RuleAttribute::Table(table.into()),
        RuleAttribute::Chain(format_chain(rule.chain)),
        RuleAttribute::Expressions(expressions.into_iter().map(Into::into).collect()),
        RuleAttribute::UserData(comment.to_vec()),
    ];
    NfTablesMessage::NewRule(RuleMessage { attributes })
}

fn encode_condition(condition: &Condition) -> Vec<Expressions> {
    let match_name = |key, name: &String| {
        let mut bytes = name.as_bytes().to_vec();
        bytes.resize(libc::IFNAMSIZ, 0);
        match_meta(key, &bytes)
    };
    let match_transport = |offset, bytes: &[u8]| {
        let load = load_payload(libc::NFT_PAYLOAD_TRANSPORT_HEADER, offset, bytes.len());
        vec![load, compare_register(Operator::Equal, bytes)]
    };
    match condition {
        Condition::InputInterface(name) => match_name(MetaKey::Iifname, name),
        Condition::OutputInterface(name) => match_name(MetaKey::Oifname, name),
        Condition::OutputIsTunnel => match_meta(MetaKey::Oiftype, &libc::ARPHRD_NONE.to_ne_bytes()),
        Condition::Protocol(number) => match_meta(MetaKey::L4Proto, &[*number]),
        Condition::Mark(mark) => match_meta(MetaKey::Mark, &mark.to_ne_bytes()),
        Condition::Owner(Some(id)) => match_meta(MetaKey::SocketUserId, &id.to_ne_bytes()),
        // Loading the user fails for a packet without a socket. No user has the greatest ID.
        Condition::Owner(None) => vec![
            load_meta(MetaKey::SocketUserId),
            compare_register(Operator::NotEqual, &u32::MAX.to_ne_bytes()),
        ],
        Condition::SourcePort(port) => match_transport(0, &port.to_be_bytes()),
        Condition::DestinationPort(port) => match_transport(2, &port.to_be_bytes()),
        Condition::IcmpType(kind) => match_transport(0, &[*kind]),
        Condition::Destination(network) => {
            let (family, offset) = match network.addr() {
                IpAddr::V4(_) => (libc::NFPROTO_IPV4, 16),
                IpAddr::V6(_) => (libc::NFPROTO_IPV6, 24),
            };
            let [address, mask] = [network.network(), network.netmask()].map(|ip| match ip {
                IpAddr::V4(ip) => ip.octets().to_vec(),
                IpAddr::V6(ip) => ip.octets().to_vec(),
            });
            let mut expressions = match_meta(MetaKey::Nfproto, &[family as u8]);
            expressions.extend([
                load_payload(libc::NFT_PAYLOAD_NETWORK_HEADER, offset, mask.len()),
                Expressions::Bitwise(vec![
                    Bitwise::SourceRegister(Register::Reg1),
                    Bitwise::DestinationRegister(Register::Reg1),
                    Bitwise::Length(mask.len() as u32),
                    Bitwise::Xor(DataAttribute::Value(vec![0; mask.len()])),
                    Bitwise::Mask(DataAttribute::Value(mask)),
                ]),
                compare_register(Operator::Equal, &address),
            ]);
            expressions
        }
    }
}

fn match_meta(key: MetaKey, value: &[u8]) -> Vec<Expressions> {
    vec![load_meta(key), compare_register(Operator::Equal, value)]
}

fn load_meta(key: MetaKey) -> Expressions {
    Expressions::Meta(vec![
        Meta::Key(key),
        Meta::DestinationRegister(Register::Reg1),
    ])
}

fn load_payload(base: i32, offset: u32, length: usize) -> Expressions {
    Expressions::Payload(vec![
        Payload::DestinationRegister(Register::Reg1),
        Payload::Base(base as u32),
        Payload::Offset(offset),
        Payload::Len(length as u32),
    ])
}

fn compare_register(operator: Operator, value: &[u8]) -> Expressions {
    Expressions::Cmp(vec![
        Cmp::SourceRegister(Register::Reg1),
        Cmp::Op(operator),
        Cmp::Data(DataAttribute::Value(value.to_vec())),
    ])
}

/// The value of `expression`, if it is a counter.
fn read_packet_count(expression: &ListAttribute<ExpressionAttribute>) -> Option<u64> {
    let ListAttribute::Element(attributes) = expression else {
        return None;
    };
    let values = attributes.iter().find_map(|attribute| match attribute {
        ExpressionAttribute::Data(Expressions::Other {
            expression_type,
            attributes,
        }) if expression_type == "counter" => Some(attributes),
        _ => None,
    })?;
    let is_count =
        |value: &&DefaultNla| (value.kind(), value.value_len()) == (NFTA_COUNTER_PACKETS, 8);
    let mut bytes = [0; 8];
    values.iter().find(is_count)?.emit_value(&mut bytes);
    Some(u64::from_be_bytes(bytes))
}
