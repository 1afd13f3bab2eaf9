//! The work that a forged packet causes must not depend on its Key Phase bit (RFC 9001 section 9.5).

use std::cell::Cell;

use rustls::Error;
use rustls::quic::Tag;

use super::*;
use crate::tls::tests::Cluster;
use crate::wire::{ConnectionId, write_short_header};

thread_local! {
    static DECRYPTION_COUNT: Cell<u32> = const { Cell::new(0) };
}

/// Counts each decryption, and fails it.
struct CountingKey;

impl PacketKey for CountingKey {
    fn encrypt_in_place(&self, _: u64, _: &[u8], _: &mut [u8]) -> Result<Tag, Error> {
        Err(Error::EncryptError)
    }

    fn decrypt_in_place<'a>(&self, _: u64, _: &[u8], _: &'a mut [u8]) -> Result<&'a [u8], Error> {
        DECRYPTION_COUNT.set(DECRYPTION_COUNT.get() + 1);
        Err(Error::DecryptError)
    }

    fn decrypt_in_place_for_path<'a>(
        &self,
        _: u32,
        number: u64,
        header: &[u8],
        payload: &'a mut [u8],
    ) -> Result<&'a [u8], Error> {
        self.decrypt_in_place(number, header, payload)
    }

    fn tag_len(&self) -> usize {
        16
    }

    fn confidentiality_limit(&self) -> u64 {
        u64::MAX
    }

    fn integrity_limit(&self) -> u64 {
        u64::MAX
    }
}

#[test]
fn forged_packet_costs_one_decryption_with_a_key_that_already_exists() {
    for has_updated in [false, true] {
        let [mut client, mut server] = Cluster::new().connect().unwrap().keys;
        if has_updated {
            server.request_update();
        }
        server
            .maintain(Instant::ZERO, Duration::from_millis(100))
            .unwrap();
        assert_eq!(server.previous.is_some(), has_updated);
        // A key that is derived on receipt is not replaced, and so counts nothing.
        server.current.remote = Box::new(CountingKey);
        if let Some(previous) = &mut server.previous {
            previous.key = Box::new(CountingKey);
        }
        if let Some(next) = &mut server.next {
            next.remote = Box::new(CountingKey);
        }
        let had_next = server.next.is_some();
        for key_phase in [false, true] {
            let mut packet = [1; 32];
            let layout = write_short_header(&mut packet, &ConnectionId::EMPTY, key_phase, 7, 4);
            client.seal(&mut packet, layout, PathId(0), 7);
            let result = server.open(Instant::ZERO, &mut packet, 1, PathId(0), 0);
            assert_eq!(result.err(), Some(OpenError::Undecryptable));
            assert_eq!(DECRYPTION_COUNT.take(), 1, "key_phase = {key_phase}");
            assert_eq!(server.next.is_some(), had_next);
        }
    }
}
