//! No control stream makes the decoder panic, and its messages survive another encoding.

#![no_main]

use trenza_wire::control::{Decoder, Message};

/// Returns the messages before the first error.
fn decode_stream(bytes: &[u8], chunk_length: usize) -> Vec<Message> {
    let (mut decoder, mut messages) = (Decoder::default(), Vec::new());
    for chunk in bytes.chunks(chunk_length) {
        decoder.push_bytes(chunk);
        loop {
            match decoder.decode_message() {
                Ok(Some(message)) => messages.push(message),
                Ok(None) => break,
                Err(_) => return messages,
            }
        }
    }
    messages
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    // A valid hello and a valid prefix for each line reach deeper than the raw input.
    let capabilities = Default::default();
    let mut framed = Message::Hello { capabilities }.encode();
    for line in input.split(|byte| *byte == b'\n') {
        framed.extend((line.len() as u32).to_be_bytes());
        framed.extend(line);
    }
    for bytes in [input, &framed] {
        let messages = decode_stream(bytes, usize::MAX);
        assert_eq!(decode_stream(bytes, 3), messages);
        let encoded = Vec::from_iter(messages.iter().flat_map(Message::encode));
        assert_eq!(decode_stream(&encoded, usize::MAX), messages);
    }
});
