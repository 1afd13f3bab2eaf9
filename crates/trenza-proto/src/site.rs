//! The name of a group of nodes that may fail together.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

/// A data centre or another failure domain. Servers with equal names are in one site.
#[derive(Clone, Debug, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub struct Site(Arc<str>);

/// A text that cannot name a [`Site`].
#[derive(Clone, Debug, Eq, PartialEq, thiserror::Error)]
#[error(
    "site {0:?} must have 1 to {max} bytes, and only letters, digits, '-', '_' and '.'",
    max = Site::MAX_LENGTH
)]
pub struct InvalidSite(String);

impl Site {
    /// In bytes. Every handshake carries the name.
    pub const MAX_LENGTH: usize = 63;

    /// The name.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl FromStr for Site {
    type Err = InvalidSite;

    fn from_str(name: &str) -> Result<Self, InvalidSite> {
        let is_allowed = |character: char| character.is_alphanumeric() || "-_.".contains(character);
        match (1..=Self::MAX_LENGTH).contains(&name.len()) && name.chars().all(is_allowed) {
            true => Ok(Self(name.into())),
            false => Err(InvalidSite(name.to_owned())),
        }
    }
}

impl fmt::Display for Site {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&self.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_are_single_words_of_limited_length() {
        for name in ["east", "eu-west_1.a", "Málaga", &"a".repeat(63)] {
            assert_eq!(name.parse::<Site>().unwrap().as_str(), name);
        }
        for name in ["", "a b", "a\n", "<b>", &"a".repeat(64)] {
            assert_eq!(name.parse::<Site>(), Err(InvalidSite(name.into())));
        }
    }
}
