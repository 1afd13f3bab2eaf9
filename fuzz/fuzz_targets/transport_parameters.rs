//! Parameters that decode must survive a round trip.

#![no_main]

use trenza_proto::Side;
use trenza_proto::wire::TransportParameters;

libfuzzer_sys::fuzz_target!(|encoding: &[u8]| {
    for sender in [Side::Client, Side::Server] {
        if let Ok(mut parameters) = TransportParameters::decode(encoding, sender) {
            parameters.preferred_address_id = None;
            assert_eq!(
                TransportParameters::decode(&parameters.encode(), sender),
                Ok(parameters)
            );
        }
    }
});
