//! Producers can give a spool's entries any name. An accepted name has one spelling, and a name that
//! is derived from a valid one is still one path segment.

#![no_main]

use trenza_upload::parsers::{SentName, get_original_name, insert_name_tag, validate_file};

libfuzzer_sys::fuzz_target!(|text: &str| {
    // A valid beginning reaches deeper than the raw input.
    let sha256 = "ab".repeat(32);
    let stem = format!("{sha256}.marked.020202020202");
    for prefix in ["", &sha256, &stem, "trenza-restored-"] {
        let path = format!("{prefix}{text}");
        if let Some(name) = SentName::from_path(&path) {
            assert_eq!(name.to_path(), path);
        }
        let original_name = get_original_name(&path);
        assert!(path.ends_with(original_name));
        assert_eq!(original_name.is_empty(), path.is_empty());
    }
    if validate_file(text, 0).is_ok() {
        let name = SentName {
            sha256: [1; _],
            complete_cycle: Some([2; _]),
            nonce: [3; _],
            original_name: text.into(),
        };
        assert_eq!(SentName::from_path(&name.to_path()), Some(name));
        let tagged_name = insert_name_tag(text, "0123456789ab");
        assert!(tagged_name != text || text.contains("0123456789ab"));
        validate_file(&tagged_name, 0).unwrap();
    }
});
