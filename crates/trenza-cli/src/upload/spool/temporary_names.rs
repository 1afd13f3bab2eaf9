//! The names under which producers write files that they will rename or remove.

use std::ffi::OsStr;

use anyhow::{Result, anyhow, ensure};
use serde::Deserialize;

/// Listed in docs/uploads.md.
const DEFAULT_PATTERNS: [&str; 27] = [
    ".*",
    "*.tmp",
    "*.tmp[-_0-9]*",
    "*.tmp.[0-9]*",
    "*.temp",
    "*.part",
    "*.partial",
    "*.incomplete",
    "*.inprogress",
    "*.in-progress",
    "*.writing",
    "*.uploading",
    // File transfer programs and browsers.
    "*.filepart",
    "*.download",
    "*.crdownload",
    "*.opdownload",
    "*.crswap",
    "*._copying_",
    "*.!??",
    "*.!sync",
    "*.gstmp",
    // Editors and office programs.
    "*.sw[opx]",
    "*.kate-swp",
    "*.$$$",
    "*~",
    "~$*",
    "#*#",
];

/// A shell pattern for a whole file name, in any letter case.
#[derive(Clone, Debug, Deserialize, PartialEq)]
#[serde(try_from = "String")]
pub struct NamePattern(glob::Pattern);

impl TryFrom<String> for NamePattern {
    type Error = anyhow::Error;

    fn try_from(text: String) -> Result<Self> {
        ensure!(
            !text.is_empty() && !text.contains('/'),
            "pattern {text:?} matches no file name, because it is empty or contains '/'"
        );
        let pattern = glob::Pattern::new(&text.to_lowercase());
        (pattern.map(Self)).map_err(|error| anyhow!("pattern {text:?} is invalid: {}", error.msg))
    }
}

/// The default patterns and those of `spool_ignore_patterns`.
pub struct TemporaryNames(Vec<NamePattern>);

impl TemporaryNames {
    pub fn new(configured_patterns: &[NamePattern]) -> Self {
        // The default names of mktemp(1) and of Python's tempfile module.
        let random_names = [("tmp.", 10), ("tmp", 8)]
            .map(|(prefix, length)| format!("{prefix}{}", "[a-z0-9_]".repeat(length)));
        let defaults = (DEFAULT_PATTERNS.map(String::from).into_iter())
            .chain(random_names)
            .map(|text| text.try_into().expect("the default patterns are valid"));
        Self(defaults.chain(configured_patterns.to_vec()).collect())
    }

    pub fn contains(&self, name: &OsStr) -> bool {
        let name = name.to_string_lossy().to_lowercase();
        self.0.iter().any(|pattern| pattern.0.matches(&name))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn patterns_match_whole_names_in_any_letter_case() {
        let names = TemporaryNames::new(&["É-*.Rec".to_owned().try_into().unwrap()]);
        let temporary = ".a C.TMP a.Part a.tmp.812 a.tmp-x a.mp4.crdownload a.FILEPART a.txt~ \
                         ~$a.docx #a# a.!qB tmp.Xy3kPq9ZbA tmpa_3k9xyz é-1.rec";
        for name in temporary.split(' ') {
            assert!(names.contains(name.as_ref()), "{name}");
        }
        let finished =
            "tmp a.tmpl a.part1.rar department a~1.dcm #1.txt tmp.report.pdf a.swf a.rec";
        for name in finished.split(' ') {
            assert!(!names.contains(name.as_ref()), "{name}");
        }
    }

    #[test]
    fn patterns_that_cannot_match_are_refused() {
        for text in ["", "directory/*", "[a"] {
            let error = NamePattern::try_from(text.to_owned()).unwrap_err();
            assert!(error.to_string().contains(&format!("{text:?}")), "{error}");
        }
    }
}
