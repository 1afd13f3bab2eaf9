//! The names under which producers write files that they will rename or remove.

use std::ffi::OsStr;

use anyhow::{Result, anyhow, bail, ensure};
use serde::Deserialize;

use super::restored_name::get_original_name;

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

/// The character classes of POSIX that have a plain range, in lower case.
const CHARACTER_CLASSES: [(&str, &str); 8] = [
    ("[:alnum:]", "a-z0-9"),
    ("[:alpha:]", "a-z"),
    ("[:blank:]", " \t"),
    ("[:digit:]", "0-9"),
    ("[:lower:]", "a-z"),
    ("[:space:]", " \t-\r"),
    ("[:upper:]", "a-z"),
    ("[:xdigit:]", "a-f0-9"),
];
/// The most patterns that the braces of one may expand to.
const MAX_ALTERNATIVE_COUNT: usize = 1024;

/// A shell pattern for a whole file name, in any letter case.
#[derive(Clone, Debug, Deserialize, PartialEq)]
#[serde(try_from = "String")]
pub struct NamePattern(Vec<glob::Pattern>);

impl TryFrom<String> for NamePattern {
    type Error = anyhow::Error;

    fn try_from(text: String) -> Result<Self> {
        ensure!(
            !text.is_empty() && !text.contains('/'),
            "pattern {text:?} matches no file name, because it is empty or contains '/'"
        );
        let patterns = compile_pattern(&text.to_lowercase());
        (patterns.map(Self)).map_err(|error| anyhow!("pattern {text:?} is invalid: {error}"))
    }
}

/// Translates the shell's syntax that the glob crate would take for literal characters.
fn compile_pattern(text: &str) -> Result<Vec<glob::Pattern>> {
    ensure!(
        !text.contains('\\'),
        "write a special character in brackets, as in \"[*]\", and not after '\\'"
    );
    let mut text = text.replace("[^", "[!");
    for (class, range) in CHARACTER_CLASSES {
        text = text.replace(class, range);
    }
    let class = text
        .split_once("[:")
        .and_then(|(_, rest)| rest.split_once(":]"));
    if let Some((class, _)) = class {
        bail!("the character class [:{class}:] is not supported");
    }
    let (mut pending, mut patterns) = (vec![text], Vec::new());
    while let Some(text) = pending.pop() {
        match split_at_braces(&text) {
            Some((head, list, tail)) => {
                ensure!(
                    list.contains(','),
                    "write {{{list}}} as a range in brackets, or as a list"
                );
                pending.extend(list.split(',').map(|item| format!("{head}{item}{tail}")));
            }
            None => patterns.push(glob::Pattern::new(&text).map_err(|error| anyhow!(error.msg))?),
        }
        ensure!(
            pending.len() + patterns.len() <= MAX_ALTERNATIVE_COUNT,
            "it has more than {MAX_ALTERNATIVE_COUNT} alternatives"
        );
    }
    Ok(patterns)
}

/// Returns the text before, in and after the innermost braces that a shell would expand.
fn split_at_braces(text: &str) -> Option<(&str, &str, &str)> {
    text.rmatch_indices('{').find_map(|(index, _)| {
        let (list, tail) = text[index + 1..].split_once('}')?;
        (list.contains(',') || list.contains("..")).then_some((&text[..index], list, tail))
    })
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
        let name = get_original_name(&name.to_string_lossy()).to_lowercase();
        (self.0.iter().flat_map(|pattern| &pattern.0)).any(|pattern| pattern.matches(&name))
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
    fn character_classes_and_braces_match_as_in_a_shell() {
        for (pattern, temporary, finished) in [
            ("*.seg[[:digit:]]", "a.seg1", "a.segx"),
            ("*.[[:upper:]_]", "a.B", "a.1"),
            ("*.open_[^0-9]", "a.open_a", "a.open_1"),
            ("*.{rec,raw{,2}}", "a.raw2", "a.raw3"),
            ("{*}.dat", "{a}.dat", "a.dat"),
        ] {
            let names = TemporaryNames::new(&[pattern.to_owned().try_into().unwrap()]);
            assert!(names.contains(temporary.as_ref()), "{pattern}");
            assert!(!names.contains(finished.as_ref()), "{pattern}");
        }
    }

    #[test]
    fn patterns_that_cannot_match_are_refused() {
        for text in ["", "directory/*", "[a", "[[:punct:]]", "*.{0..9}", "a\\*"] {
            let error = NamePattern::try_from(text.to_owned()).unwrap_err();
            assert!(error.to_string().contains(&format!("{text:?}")), "{error}");
        }
    }
}
