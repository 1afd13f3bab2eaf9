mod frames;
mod headers;
mod parameters;

use proptest::collection::vec;
use proptest::prelude::*;

use super::*;

/// Values of every encoded length.
fn generate_varint() -> impl Strategy<Value = u64> {
    (0..=MAX_VARINT, 0..62u32).prop_map(|(value, shift)| value >> shift)
}

fn generate_id(min_length: usize) -> impl Strategy<Value = ConnectionId> {
    vec(any::<u8>(), min_length..=20).prop_map(|bytes| ConnectionId::new(&bytes).unwrap())
}

fn write_bytes(capacity: usize, write: impl FnOnce(&mut Writer<'_>)) -> Vec<u8> {
    let mut buffer = vec![0xee; capacity];
    let mut writer = Writer::new(&mut buffer);
    write(&mut writer);
    let length = writer.position();
    buffer.truncate(length);
    buffer
}

fn encode_varints(values: &[u64]) -> Vec<u8> {
    write_bytes(8 * values.len(), |writer| {
        values.iter().for_each(|value| writer.put_varint(*value))
    })
}

#[test]
fn varints_match_rfc9000_appendix_a1() {
    for (encoding, value) in [
        ("c2197c5eff14e88c", 151_288_809_941_952_652),
        ("9d7f3e7d", 494_878_333),
        ("7bbd", 15_293),
        ("25", 37),
    ] {
        let encoding = hex::decode(encoding).unwrap();
        assert_eq!(Reader::new(&encoding).read_varint(), Some(value));
        assert_eq!(encode_varints(&[value]), encoding);
    }
    assert_eq!(Reader::new(&[0x40, 0x25]).read_varint(), Some(37));
}

proptest! {
    #[test]
    fn varints_round_trip(value in generate_varint()) {
        let encoding = encode_varints(&[value]);
        prop_assert_eq!(encoding.len(), varint_length(value));
        prop_assert_eq!(Reader::new(&encoding).read_varint(), Some(value));
        prop_assert_eq!(Reader::new(&encoding[..encoding.len() - 1]).read_varint(), None);
    }
}
