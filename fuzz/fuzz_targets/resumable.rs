//! An end of a resumable stream must neither panic nor spin, whatever its attachments deliver.

#![no_main]

use std::sync::Arc;
use std::time::Duration;

use trenza_proto::Instant;
use trenza_proto::resumable::{
    Decoder, Frame, HopStatus, PipeError, Pipes, RouteId, Routes, Stream,
};

/// The bytes that wait in each of two pipes.
struct Inputs<'a>([&'a [u8]; 2]);

impl Pipes<usize> for Inputs<'_> {
    fn read(&mut self, pipe: &mut usize, buffer: &mut [u8]) -> Result<usize, PipeError> {
        Ok(std::io::Read::read(&mut self.0[*pipe], buffer).unwrap())
    }

    fn write(&mut self, _: &mut usize, data: &[u8]) -> Result<usize, PipeError> {
        Ok(data.len())
    }

    fn close(&mut self, _: usize) {}

    fn get_hop_status(&mut self, _: &usize) -> Option<HopStatus> {
        None
    }

    fn open(&mut self, route: RouteId) -> Option<usize> {
        Some(route.0 as usize)
    }
}

// The input is an ATTACH frame, and then steps: a byte of actions, a length, and that many bytes.
libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let (mut input, mut now, mut inputs) = (input, Instant::ZERO, Inputs([&[]; 2]));
    let Ok(Some(Frame::Attach(attach))) = Decoder::default().take_frame(&mut input) else {
        return;
    };
    let mut stream = Stream::accept(now, &attach, Arc::default());
    if attach.sequence % 2 == 0 {
        (0..2).for_each(|pipe| stream.attach(now, &mut inputs, &attach, pipe));
    } else {
        let (prefix, budget) = Default::default();
        stream = Stream::open(now, attach.id, attach.kind, attach.hedging, prefix, budget);
        let [primary, standby] = [0, 1].map(|index| Some(RouteId(index)));
        stream.set_routes(Routes { primary, standby });
    }
    while let Some(&[actions, length]) = input.split_off(..2)
        && let Some(bytes) = input.split_off(..usize::from(length))
    {
        now = now + Duration::from_millis(1 << (actions >> 4));
        inputs.0[usize::from(actions & 1)] = bytes;
        stream.receive(now, &mut inputs, &mut [0; 100]);
        match actions >> 1 & 7 {
            0 => _ = stream.write(now, &[0; 40]),
            1 => _ = stream.send_datagram(now, &[0; 40]),
            2 => _ = stream.read(&mut [0; 40]),
            3 => _ = stream.read_datagram(),
            4 => _ = stream.finish(),
            5 => stream.skip_confirmed(),
            _ => {}
        }
        assert!(stream.transmit(now, &mut inputs) > now);
    }
});
