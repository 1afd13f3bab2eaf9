//! The path of a retained file, which holds all that a later process needs to know of it
//! (docs/stored-formats.md). One rename therefore both moves and records the file.

use hex::FromHex;

use crate::name::MAX_NAME_LENGTH;
use crate::spool::power_cycle::CycleTag;

/// Replaces the [`CycleTag`] of a file that was saved as possibly truncated.
const MARKED_TAG: &str = "marked";

#[derive(Clone, Debug, PartialEq)]
pub struct SentName {
    /// The hash in the file's receipt.
    pub sha256: [u8; 32],
    /// The power cycle in which the file was saved as complete, if it was.
    pub complete_cycle: Option<CycleTag>,
    /// Random, so that no rename replaces another retained file.
    pub nonce: [u8; 6],
    pub original_name: Box<str>,
}

impl SentName {
    /// `<stem>-<original name>`, or `<stem>/<original name>` if that is too long for one name.
    pub fn to_path(&self) -> String {
        let cycle = self.complete_cycle.map_or(MARKED_TAG.into(), hex::encode);
        let (sha256, nonce) = (hex::encode(self.sha256), hex::encode(self.nonce));
        let (stem, name) = (format!("{sha256}.{cycle}.{nonce}"), &self.original_name);
        match stem.len() + name.len() < MAX_NAME_LENGTH {
            true => format!("{stem}-{name}"),
            false => format!("{stem}/{name}"),
        }
    }

    /// Accepts exactly the results of [`Self::to_path`].
    pub fn from_path(path: &str) -> Option<Self> {
        let (stem, original_name) = path.split_once(['-', '/'])?;
        let (sha256, rest) = stem.split_once('.')?;
        let (cycle, nonce) = rest.split_once('.')?;
        let name = Self {
            sha256: FromHex::from_hex(sha256).ok()?,
            complete_cycle: FromHex::from_hex(cycle).ok(),
            nonce: FromHex::from_hex(nonce).ok()?,
            original_name: original_name.into(),
        };
        (!original_name.is_empty() && name.to_path() == path).then_some(name)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_path_has_valid_components_and_round_trips(
            (sha256, complete_cycle, nonce) in any::<([u8; 32], Option<CycleTag>, [u8; 6])>(),
            original_name in "[a.é-]{1,127}|[a.-]{150,255}",
        ) {
            let original_name = original_name.into();
            let name = SentName { sha256, complete_cycle, nonce, original_name };
            let path = name.to_path();
            prop_assert!(path.split('/').all(|component| component.len() <= MAX_NAME_LENGTH));
            prop_assert_eq!(SentName::from_path(&path), Some(name));
        }
    }

    #[test]
    fn only_the_stored_format_is_accepted() {
        let sha256 = "ab".repeat(32);
        let parse_suffix = |suffix| SentName::from_path(&format!("{sha256}{suffix}"));
        let name = parse_suffix(".0101010101010101.020202020202-a-b.txt").unwrap();
        assert_eq!(name.complete_cycle, Some([1; 8]));
        assert_eq!(&*name.original_name, "a-b.txt");
        assert!(parse_suffix(".marked.020202020202-a").is_some());
        for suffix in [
            "",
            "-a",
            ".other.020202020202-a",
            ".marked.02-a",
            ".marked.020202020202-",
        ] {
            assert_eq!(parse_suffix(suffix), None, "{suffix}");
        }
    }
}
