//! The decoder, on arbitrary bytes in arbitrary pieces.

use proptest::prelude::*;
use trenza_proto::resumable::{Decoder, Frame};

/// The frames up to the first error, each with the payload that follows it.
fn decode_pieces(bytes: &[u8], piece_length: usize) -> Vec<(Frame, Vec<u8>)> {
    let (mut decoder, mut frames) = (Decoder::default(), Vec::<(Frame, Vec<u8>)>::new());
    for mut piece in bytes.chunks(piece_length) {
        while !piece.is_empty() {
            if let Some((_, payload)) = frames.last_mut() {
                payload.extend(decoder.take_payload(&mut piece));
            }
            match decoder.take_frame(&mut piece) {
                Ok(frame) => frames.extend(frame.map(|frame| (frame, Vec::new()))),
                Err(_) => return frames,
            }
        }
    }
    frames
}

proptest! {
    #[test]
    fn frames_survive_splitting_and_encoding(
        bytes in prop::collection::vec(prop_oneof![4 => 0..3u8, 2 => 0..0x13u8, 1 => any::<u8>()], 0..200),
        piece_length in 1..20usize,
    ) {
        let frames = decode_pieces(&bytes, usize::MAX);
        prop_assert_eq!(&decode_pieces(&bytes, piece_length), &frames);
        let mut encoded = Vec::new();
        for (frame, payload) in &frames {
            frame.encode(&mut encoded);
            encoded.extend(payload);
        }
        prop_assert_eq!(decode_pieces(&encoded, piece_length), frames);
    }
}
