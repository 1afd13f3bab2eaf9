//! The XDP program, assembled at start for the server's addresses, so that no compiler is needed.

use std::io;
use std::net::IpAddr;
use std::os::fd::{AsFd, AsRawFd, RawFd};

use aya::Ebpf;
use aya::maps::{Map, MapData, XskMap};
use aya::programs::{Xdp, XdpMode};
use aya_obj::generated::bpf_map_type;
use object::write::{Object, Symbol, SymbolSection};
use object::{
    Architecture, BinaryFormat, Endianness, SectionKind, SymbolFlags, SymbolKind, SymbolScope,
};

use super::frame::{FieldTest, MAX_HEADER_LENGTH, list_field_tests};
use super::queue::{MAX_FRAME_LENGTH, Queue};

const PROGRAM_NAME: &str = "trenza";

// Opcodes from RFC 9669.
const LOAD_HALF_WORD: u8 = 0x69;
const LOAD_WORD: u8 = 0x61;
const LOAD_WIDE_CONSTANT: u8 = 0x18;
const MOVE_CONSTANT: u8 = 0xb7;
const MOVE_REGISTER: u8 = 0xbf;
const ADD_CONSTANT: u8 = 0x07;
const AND_CONSTANT: u8 = 0x57;
const JUMP_IF_NOT_CONSTANT: u8 = 0x55;
const JUMP_IF_ABOVE: u8 = 0x2d;
const JUMP_IF_NOT_ABOVE: u8 = 0xbd;
const CALL: u8 = 0x85;
const EXIT: u8 = 0x95;

// From `linux/bpf.h`.
const PSEUDO_MAP_FD: u8 = 1;
const HELPER_REDIRECT_MAP: i32 = 51;
const XDP_PASS: i32 = 2;
/// The offsets of `data`, `data_end` and `rx_queue_index` in `struct xdp_md`.
const CONTEXT_FIELDS: [i16; 3] = [0, 4, 16];

/// The opcode, destination register, source register, offset and constant.
type Instruction = (u8, u8, u8, i16, i32);

/// Dropping it detaches the program, as does the end of the process.
pub struct Program {
    _object: Ebpf,
    _sockets: XskMap<MapData>,
}

/// Joins the messages of `error` and its sources, the last of which has the `errno`.
pub fn describe_error<E: std::error::Error>(action: &str) -> impl FnOnce(E) -> io::Error {
    move |error| {
        let causes = std::iter::successors(error.source(), |cause| cause.source());
        let text = causes.fold(error.to_string(), |text, cause| format!("{text}: {cause}"));
        io::Error::other(format!("cannot {action}: {text}"))
    }
}

impl Program {
    /// Redirects the UDP datagrams for `ips` and `port` to `queues`, and passes everything else.
    pub fn attach(
        interface_index: u32,
        ips: &[IpAddr],
        port: u16,
        queues: &[Queue],
    ) -> io::Result<Self> {
        let (map_type, count) = (
            bpf_map_type::BPF_MAP_TYPE_XSKMAP as u32,
            queues.len() as u32,
        );
        let definition = aya_obj::Map::new_from_params(map_type, 4, 4, count, 0);
        let map = MapData::create(definition, PROGRAM_NAME, None)
            .map_err(describe_error("create a BPF map"))?;
        let file = build_elf_file(&assemble_program(ips, port, map.fd().as_fd().as_raw_fd()));
        let mut sockets = XskMap::try_from(Map::XskMap(map)).expect("the map has this type");
        for (index, queue) in (0..).zip(queues) {
            sockets
                .set(index, queue.as_fd(), 0)
                .map_err(describe_error("register an AF_XDP socket"))?;
        }
        let mut object = Ebpf::load(&file).map_err(describe_error("parse the XDP program"))?;
        let program = object
            .program_mut(PROGRAM_NAME)
            .and_then(|program| program.try_into().ok());
        let program: &mut Xdp = program.expect("the file holds this XDP program");
        program
            .load()
            .map_err(describe_error("load the XDP program"))?;
        // Generic mode runs after GRO, which joins datagrams, and saves little.
        program
            .attach_to_if_index(interface_index, XdpMode::Driver)
            .map_err(describe_error("attach an XDP program in driver mode"))?;
        Ok(Self {
            _object: object,
            _sockets: sockets,
        })
    }
}

/// Register 1 is the context, 2 the start of the frame, 3 its end, and 4 is scratch space.
fn assemble_program(ips: &[IpAddr], port: u16, map: RawFd) -> Vec<Instruction> {
    let [data, data_end, queue_index] = CONTEXT_FIELDS;
    let pass = [(MOVE_CONSTANT, 0, 0, 0, XDP_PASS), (EXIT, 0, 0, 0, 0)];
    let redirect = [
        (LOAD_WORD, 2, 1, queue_index, 0),
        (LOAD_WIDE_CONSTANT, 1, PSEUDO_MAP_FD, 0, map),
        (0, 0, 0, 0, 0),
        // The action for a queue without a socket.
        (MOVE_CONSTANT, 3, 0, 0, XDP_PASS),
        (CALL, 0, 0, 0, HELPER_REDIRECT_MAP),
        (EXIT, 0, 0, 0, 0),
    ];
    let mut program = vec![(LOAD_WORD, 2, 1, data, 0), (LOAD_WORD, 3, 1, data_end, 0)];
    for (length, jump) in [
        (MAX_HEADER_LENGTH, JUMP_IF_NOT_ABOVE),
        (MAX_FRAME_LENGTH + 1, JUMP_IF_ABOVE),
    ] {
        program.extend([
            (MOVE_REGISTER, 4, 2, 0, 0),
            (ADD_CONSTANT, 4, 0, 0, length as i32),
            (jump, 4, 3, pass.len() as i16, 0),
        ]);
        program.extend(pass);
    }
    for ip in ips {
        // Built from its end, so that each failed test can jump over the rest.
        let mut block = redirect.to_vec();
        for FieldTest {
            offset,
            mask,
            expected,
        } in list_field_tests(*ip, port).into_iter().rev()
        {
            let test = [
                (LOAD_HALF_WORD, 4, 2, offset as i16, 0),
                (AND_CONSTANT, 4, 0, 0, mask.to_be().into()),
                (
                    JUMP_IF_NOT_CONSTANT,
                    4,
                    0,
                    block.len() as i16,
                    expected.to_be().into(),
                ),
            ];
            block.splice(..0, test);
        }
        program.extend(block);
    }
    program.extend(pass);
    program
}

fn build_elf_file(program: &[Instruction]) -> Vec<u8> {
    let mut code = Vec::new();
    for &(opcode, destination, source, offset, constant) in program {
        let registers = match Endianness::default() {
            Endianness::Little => source << 4 | destination,
            Endianness::Big => destination << 4 | source,
        };
        code.extend([opcode, registers]);
        code.extend(offset.to_ne_bytes());
        code.extend(constant.to_ne_bytes());
    }
    let mut file = Object::new(BinaryFormat::Elf, Architecture::Bpf, Endianness::default());
    let section = file.add_section(Vec::new(), b"xdp".to_vec(), SectionKind::Text);
    let value = file.append_section_data(section, &code, 8);
    file.add_symbol(Symbol {
        name: PROGRAM_NAME.into(),
        value,
        size: code.len() as u64,
        kind: SymbolKind::Text,
        scope: SymbolScope::Dynamic,
        weak: false,
        section: SymbolSection::Section(section),
        flags: SymbolFlags::None,
    });
    file.write().expect("the file has one valid section")
}
