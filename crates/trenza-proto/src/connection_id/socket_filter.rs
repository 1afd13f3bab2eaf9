//! Steering as a classic BPF program, which needs no privileges. Its input is the UDP payload.

use super::LOCAL_ID_LENGTH;
use super::half_siphash::{MESSAGE_REGISTERS, RESULT_REGISTER, Step, visit_steps};
use crate::wire::LONG_HEADER_BIT;

/// One instruction, with the fields of `struct sock_filter` in `linux/filter.h`.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct FilterInstruction {
    /// The opcode.
    pub code: u16,
    /// Instructions to skip if a condition is true.
    pub jt: u8,
    /// Instructions to skip if it is false.
    pub jf: u8,
    /// The operand.
    pub k: u32,
}

// Opcodes from `linux/bpf_common.h`. A is the accumulator, X the index register, M the memory.
const LOAD_CONSTANT: u16 = 0x00;
const LOAD_BYTE: u16 = 0x30;
const LOAD_WORD_AT_X: u16 = 0x40;
const LOAD_BYTE_AT_X: u16 = 0x50;
const LOAD_MEMORY: u16 = 0x60;
const LOAD_X_CONSTANT: u16 = 0x01;
const LOAD_X_MEMORY: u16 = 0x61;
const STORE: u16 = 0x02;
const ADD_X: u16 = 0x0c;
const OR_X: u16 = 0x4c;
const XOR_X: u16 = 0xac;
const AND: u16 = 0x54;
const SHIFT_LEFT: u16 = 0x64;
const SHIFT_RIGHT: u16 = 0x74;
const MODULO: u16 = 0x94;
const XOR: u16 = 0xa4;
const JUMP_IF_EQUAL: u16 = 0x15;
const JUMP_IF_AT_LEAST: u16 = 0x35;
const JUMP_IF_SET: u16 = 0x45;
const COPY_A_TO_X: u16 = 0x07;
const COPY_X_TO_A: u16 = 0x87;
const RETURN_A: u16 = 0x16;

/// The memory word after the hash's registers.
const STEERING_BYTE: u32 = 6;

pub(super) fn compile_filter(initial_state: [u32; 4], worker_count: u16) -> Vec<FilterInstruction> {
    let mut program = Program(Vec::new());
    program.load_connection_id();
    for (register, value) in (0..).zip(initial_state) {
        program.append(&[(LOAD_CONSTANT, value), (STORE, register)]);
    }
    visit_steps(|step| program.compile_step(step));
    program.append(&[
        (LOAD_MEMORY, RESULT_REGISTER as u32),
        (LOAD_X_MEMORY, STEERING_BYTE),
        (ADD_X, 0),
        (AND, 0xff),
        (COPY_A_TO_X, 0),
        (LOAD_BYTE, 0),
    ]);
    let select_general = [
        (COPY_X_TO_A, 0),
        (MODULO, worker_count.into()),
        (RETURN_A, 0),
    ];
    program.skip_unless(JUMP_IF_SET, LONG_HEADER_BIT.into(), 3);
    program.append(&select_general);
    program.append(&[(COPY_X_TO_A, 0)]);
    program.skip_unless(JUMP_IF_AT_LEAST, 2 * u32::from(worker_count), 3);
    program.append(&select_general);
    program.append(&[(RETURN_A, 0)]);
    program.0
}

struct Program(Vec<FilterInstruction>);

impl Program {
    fn append(&mut self, operations: &[(u16, u32)]) {
        self.0
            .extend(operations.iter().map(|&(code, k)| FilterInstruction {
                code,
                jt: 0,
                jf: 0,
                k,
            }));
    }

    fn skip_unless(&mut self, code: u16, k: u32, skip_count: u8) {
        self.0.push(FilterInstruction {
            code,
            jt: 0,
            jf: skip_count,
            k,
        });
    }

    /// Stores the steering byte, or 0, and the two words to hash. X is the offset of the ID.
    fn load_connection_id(&mut self) {
        let id_length = LOCAL_ID_LENGTH as u32;
        self.append(&[
            (LOAD_CONSTANT, 0),
            (STORE, STEERING_BYTE),
            (LOAD_X_CONSTANT, 1),
            (LOAD_BYTE, 0),
        ]);
        self.skip_unless(JUMP_IF_SET, LONG_HEADER_BIT.into(), 3);
        self.append(&[(LOAD_X_CONSTANT, 6), (LOAD_BYTE, 5)]);
        self.skip_unless(JUMP_IF_EQUAL, id_length, 2);
        self.append(&[(LOAD_BYTE_AT_X, id_length - 1), (STORE, STEERING_BYTE)]);
        for (offset, register) in [0, 4].into_iter().zip(MESSAGE_REGISTERS) {
            self.append(&[(LOAD_WORD_AT_X, offset), (STORE, register as u32)]);
        }
    }

    fn compile_step(&mut self, step: Step) {
        let (Step::Add(target, _)
        | Step::Xor(target, _)
        | Step::XorConstant(target, _)
        | Step::RotateLeft(target, _)) = step;
        let load_target = (LOAD_MEMORY, target as u32);
        self.append(&[load_target]);
        match step {
            Step::Add(_, source) => self.append(&[(LOAD_X_MEMORY, source as u32), (ADD_X, 0)]),
            Step::Xor(_, source) => self.append(&[(LOAD_X_MEMORY, source as u32), (XOR_X, 0)]),
            Step::XorConstant(_, value) => self.append(&[(XOR, value)]),
            Step::RotateLeft(_, bits) => self.append(&[
                (SHIFT_LEFT, bits),
                (COPY_A_TO_X, 0),
                load_target,
                (SHIFT_RIGHT, 32 - bits),
                (OR_X, 0),
            ]),
        }
        self.append(&[(STORE, target as u32)]);
    }
}
