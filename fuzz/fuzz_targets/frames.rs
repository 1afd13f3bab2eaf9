//! Every frame that decodes must encode to bytes that decode to the same frame.

#![no_main]

use trenza_proto::wire::{Frame, Frames, Writer};

fn check_encoding(expected: &Frame<'_>, buffer: &mut [u8]) {
    let mut writer = Writer::new(buffer);
    assert!(writer.put_frame(expected));
    let length = writer.position();
    assert!(Frames::new(&buffer[..length]).eq([Ok(*expected)]));
}

libfuzzer_sys::fuzz_target!(|payload: &[u8]| {
    // An encoding may add a Length field.
    let mut buffer = vec![0; payload.len() + 8];
    for frame in Frames::new(payload).flatten() {
        check_encoding(&frame, &mut buffer);
        if let Frame::Ack(ack) = frame {
            let mut writer = Writer::new(&mut buffer);
            assert!(writer.put_ack(ack.path, ack.delay, ack.ranges()));
            let length = writer.position();
            let decoded = Frames::new(&buffer[..length]).next();
            assert!(
                matches!(decoded, Some(Ok(Frame::Ack(copy))) if copy.ranges().eq(ack.ranges()))
            );
        }
    }
});
