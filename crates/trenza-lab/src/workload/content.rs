//! The pseudorandom content of a flow, computed at any offset without state.

const WORD: usize = 8;

const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;

/// A word from the product of `seed + index` and [`MULTIPLIER`]. Both steps are bijections, so no
/// word repeats within a flow.
fn compute_word(product: u64) -> [u8; WORD] {
    (product ^ (product >> 29)).to_le_bytes()
}

/// Fills `buffer` with the content from `offset`.
pub fn fill_content(seed: u64, offset: u64, buffer: &mut [u8]) {
    let skip = offset as usize % WORD;
    let (head, rest) = buffer.split_at_mut(((WORD - skip) % WORD).min(buffer.len()));
    let multiply = |index: u64| seed.wrapping_add(index).wrapping_mul(MULTIPLIER);
    head.copy_from_slice(&compute_word(multiply(offset / WORD as u64))[skip..skip + head.len()]);
    // Additions vectorize on every processor, and 64-bit multiplications do not.
    let mut product = multiply(offset.div_ceil(WORD as u64));
    let (words, tail) = rest.as_chunks_mut();
    for word in words {
        *word = compute_word(product);
        product = product.wrapping_add(MULTIPLIER);
    }
    tail.copy_from_slice(&compute_word(product)[..tail.len()]);
}

/// The offset of the first byte of `data` that differs from the content at `offset`.
pub fn find_mismatch(seed: u64, offset: u64, data: &[u8]) -> Option<u64> {
    let mut expected = [0; 512];
    let offsets = (offset..).step_by(expected.len());
    data.chunks(expected.len())
        .zip(offsets)
        .find_map(|(chunk, offset)| {
            let expected = &mut expected[..chunk.len()];
            fill_content(seed, offset, expected);
            if chunk == expected {
                return None;
            }
            let index = chunk
                .iter()
                .zip(expected)
                .position(|(actual, expected)| actual != expected)?;
            Some(offset + index as u64)
        })
}
