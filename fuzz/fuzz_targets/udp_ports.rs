//! No content of the file `udp-ports` makes its parser panic, or holds a port for over an hour.

#![no_main]

use trenza_forward::relay::udp::ports::parse_records;

const NOW_S: u64 = 1000;
const TABLE_LINE: &str =
    r#"{"source_address":"127.0.0.1","service_port":53,"table_id":7,"boot_id":"first"}"#;

/// Valid keys around the values in `line` reach deeper than the raw input.
fn format_port_line(line: &str) -> Option<String> {
    let (port, rest) = line.split_once(' ')?;
    let (time_s, owner) = rest.split_once(' ')?;
    Some(format!(
        "\n{{\"source\":\"127.0.0.1:{port}\",\"service_port\":53,\"free_time_s\":{time_s},\"owner\":{owner}}}"
    ))
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let mut framed = TABLE_LINE.to_owned();
    framed.extend((String::from_utf8_lossy(input).lines()).filter_map(format_port_line));
    for content in [input, framed.as_bytes()] {
        for boot_id in ["first", "second"] {
            for pool in parse_records(content, boot_id, NOW_S).values() {
                assert!((pool.entries.values()).all(|entry| entry.is_free(NOW_S + 3601)));
            }
        }
    }
});
