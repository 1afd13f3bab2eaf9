//! HalfSipHash-1-3 of two words, as a sequence of steps that Rust executes and that compiles to
//! classic BPF. It is the keyed hash that needs only 32-bit addition, rotation and exclusive or.

/// Registers 0 to 3 are the state; the message follows.
pub(super) const MESSAGE_REGISTERS: [usize; 2] = [4, 5];
/// Holds the hash after the last step.
pub(super) const RESULT_REGISTER: usize = 1;

/// An operation that changes the register named by its first field.
#[derive(Clone, Copy)]
pub(super) enum Step {
    Add(usize, usize),
    Xor(usize, usize),
    XorConstant(usize, u32),
    RotateLeft(usize, u32),
}

pub(super) fn build_initial_state([first, second]: [u32; 2]) -> [u32; 4] {
    [first, second, first ^ 0x6c79_6765, second ^ 0x7465_6462]
}

#[inline]
pub(super) fn compute_hash(key: [u32; 2], message: [u32; 2]) -> u32 {
    let [v0, v1, v2, v3] = build_initial_state(key);
    let mut registers = [v0, v1, v2, v3, message[0], message[1]];
    visit_steps(
        #[inline(always)]
        |step| match step {
            Step::Add(target, source) => {
                registers[target] = registers[target].wrapping_add(registers[source])
            }
            Step::Xor(target, source) => registers[target] ^= registers[source],
            Step::XorConstant(target, value) => registers[target] ^= value,
            Step::RotateLeft(target, bits) => {
                registers[target] = registers[target].rotate_left(bits)
            }
        },
    );
    registers[RESULT_REGISTER]
}

#[inline(always)]
pub(super) fn visit_steps(mut visit: impl FnMut(Step)) {
    const LENGTH_WORD: u32 = 8 << 24;
    for register in MESSAGE_REGISTERS {
        visit(Step::Xor(3, register));
        visit_round(&mut visit);
        visit(Step::Xor(0, register));
    }
    visit(Step::XorConstant(3, LENGTH_WORD));
    visit_round(&mut visit);
    visit(Step::XorConstant(0, LENGTH_WORD));
    visit(Step::XorConstant(2, 0xff));
    for _ in 0..3 {
        visit_round(&mut visit);
    }
    visit(Step::Xor(RESULT_REGISTER, 3));
}

#[inline(always)]
fn visit_round(visit: &mut impl FnMut(Step)) {
    mix_pair(visit, 0, 1, 5);
    visit(Step::RotateLeft(0, 16));
    mix_pair(visit, 2, 3, 8);
    mix_pair(visit, 0, 3, 7);
    mix_pair(visit, 2, 1, 13);
    visit(Step::RotateLeft(2, 16));
}

#[inline(always)]
fn mix_pair(visit: &mut impl FnMut(Step), sum: usize, rotated: usize, bits: u32) {
    visit(Step::Add(sum, rotated));
    visit(Step::RotateLeft(rotated, bits));
    visit(Step::Xor(rotated, sum));
}
