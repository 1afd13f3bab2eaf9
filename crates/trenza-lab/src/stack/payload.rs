//! Pseudorandom content that is cheap enough to verify at tens of Gbit/s.

/// The 8 bytes at word `index`. Sequential words need only operations that vectorize.
fn derive_word(key: u64, index: u64) -> [u8; 8] {
    let value = key.wrapping_add(index.wrapping_mul(0x9e37_79b9_7f4a_7c15));
    (value ^ (value >> 29)).to_le_bytes()
}

/// Fills `buffer` with the start of the content that `key` selects.
pub fn fill_payload(key: u64, buffer: &mut [u8]) {
    let (words, tail) = buffer.as_chunks_mut();
    for (index, word) in words.iter_mut().enumerate() {
        *word = derive_word(key, index as u64);
    }
    tail.copy_from_slice(&derive_word(key, words.len() as u64)[..tail.len()]);
}

/// Whether `bytes` is the content that `key` selects, from `offset` on.
pub fn verify_payload(key: u64, offset: u64, bytes: &[u8]) -> bool {
    let head_length = (offset.wrapping_neg() % 8) as usize;
    let (head, rest) = bytes.split_at(head_length.min(bytes.len()));
    let (words, tail) = rest.as_chunks();
    let first_index = offset.div_ceil(8);
    let mut difference = 0;
    for (index, word) in words.iter().enumerate() {
        difference |= u64::from_le_bytes(*word)
            ^ u64::from_le_bytes(derive_word(key, first_index + index as u64));
    }
    difference == 0
        && derive_word(key, offset / 8)[(offset % 8) as usize..].starts_with(head)
        && derive_word(key, first_index + words.len() as u64).starts_with(tail)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_range_verifies_and_every_altered_byte_fails() {
        let mut content = [0; 37];
        fill_payload(5, &mut content);
        for (start, end) in itertools::iproduct!(0..37, 0..=37).filter(|(start, end)| start <= end)
        {
            assert!(verify_payload(5, start as u64, &content[start..end]));
            for index in start..end {
                let mut altered = content;
                altered[index] ^= 0x10;
                assert!(!verify_payload(5, start as u64, &altered[start..end]));
            }
        }
    }
}
