//! The pseudorandom content of a flow, computed at any offset without state.

const WORD: usize = 8;

const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;

fn compute_product(seed: u64, index: u64) -> u64 {
    seed.wrapping_add(index).wrapping_mul(MULTIPLIER)
}

/// A word from the result of [`compute_product`]. Both steps are bijections, so no
/// word repeats within a flow.
fn compute_word(product: u64) -> [u8; WORD] {
    (product ^ (product >> 29)).to_le_bytes()
}

/// Fills `buffer` with the content from `offset`.
pub fn fill_content(seed: u64, offset: u64, buffer: &mut [u8]) {
    let skip = offset as usize % WORD;
    let (head, rest) = buffer.split_at_mut(((WORD - skip) % WORD).min(buffer.len()));
    head.copy_from_slice(
        &compute_word(compute_product(seed, offset / WORD as u64))[skip..skip + head.len()],
    );
    // Additions vectorize on every processor, and 64-bit multiplications do not.
    let mut product = compute_product(seed, offset.div_ceil(WORD as u64));
    let (words, tail) = rest.as_chunks_mut();
    for word in words {
        *word = compute_word(product);
        product = product.wrapping_add(MULTIPLIER);
    }
    tail.copy_from_slice(&compute_word(product)[..tail.len()]);
}

/// The offset of the first byte of `data` that differs from the content at `offset`.
pub fn find_mismatch(seed: u64, offset: u64, data: &[u8]) -> Option<u64> {
    let find_bytewise = |offset: u64, data: &[u8]| {
        let is_wrong = |&(offset, byte): &(u64, &u8)| {
            *byte
                != compute_word(compute_product(seed, offset / WORD as u64))[offset as usize % WORD]
        };
        Some((offset..).zip(data).find(is_wrong)?.0)
    };
    let (head, rest) = data.split_at((offset.wrapping_neg() as usize % WORD).min(data.len()));
    let (words, tail) = rest.as_chunks();
    let (mut product, mut difference) = (compute_product(seed, offset.div_ceil(WORD as u64)), 0);
    for word in words {
        difference |= u64::from_le_bytes(*word) ^ u64::from_le_bytes(compute_word(product));
        product = product.wrapping_add(MULTIPLIER);
    }
    if difference != 0 {
        return find_bytewise(offset, data);
    }
    find_bytewise(offset, head)
        .or_else(|| find_bytewise(offset + (data.len() - tail.len()) as u64, tail))
}
