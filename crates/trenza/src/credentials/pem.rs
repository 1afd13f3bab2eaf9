//! Reads PEM files, and refuses what the parser would silently skip.

use std::io::{self, Read};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use rustls::pki_types::pem::PemObject;

use crate::EndpointError;

pub(super) const REVOCATION_LIST_LABEL: &str = "X509 CRL";
pub(super) const PRIVATE_KEY_LABEL: &str = "PRIVATE KEY";
/// Every certificate, key and revocation list in DER format has this byte, and text does not.
const DER_OBJECT_IDENTIFIER_TAG: u8 = 0x06;
/// Longer than any number in explanatory text, and shorter than a full line (RFC 7468 section 2).
const MIN_BASE64_RUN: usize = 60;

pub(super) fn read_sections<T: PemObject>(
    path: &Path,
    label: &str,
) -> Result<Vec<T>, EndpointError> {
    parse_file(path, std::fs::read(path), label)
}

/// As [`read_sections`], for a [file of the state directory](read_state_file).
pub(super) fn read_state_sections<T: PemObject>(
    path: &Path,
    label: &str,
) -> Result<Vec<T>, EndpointError> {
    parse_file(path, read_state_file(path), label)
}

/// It follows no link: root runs commands that read the directory, whose owner could place one.
pub(super) fn read_state_file(path: &Path) -> io::Result<Vec<u8>> {
    let (mut options, mut contents) = (std::fs::File::options(), Vec::new());
    options
        .read(true)
        .custom_flags(libc::O_NOFOLLOW | libc::O_NONBLOCK);
    options.open(path)?.read_to_end(&mut contents)?;
    Ok(contents)
}

/// `contents` is the result of reading the file at `path`.
pub(super) fn parse_file<T: PemObject>(
    path: &Path,
    contents: io::Result<Vec<u8>>,
    label: &str,
) -> Result<Vec<T>, EndpointError> {
    contents
        .and_then(|contents| parse_sections(&contents, label).map_err(io::Error::other))
        .map_err(|error| EndpointError::from_file(path, error))
}

fn parse_sections<T: PemObject>(contents: &[u8], label: &str) -> Result<Vec<T>, String> {
    if contents.contains(&DER_OBJECT_IDENTIFIER_TAG) {
        return Err(format!(
            "binary data where a {label} in PEM format is expected"
        ));
    }
    // The parser ignores a section that does not start a line, as when it is indented, or follows
    // a byte order mark or a file without a final newline.
    let text = String::from_utf8_lossy(contents)
        .replace('\u{feff}', "\n")
        .replace("-----BEGIN", "\n-----BEGIN");
    if text.contains("-\0") {
        return Err(format!(
            "UTF-16 text where a {label} in ASCII or UTF-8 is expected"
        ));
    }
    // The markers of RFC 7468 section 11 and RFC 1421 section 4.6.1.1.
    let is_encrypted = ["BEGIN ENCRYPTED PRIVATE KEY", "4,ENCRYPTED"]
        .iter()
        .any(|marker| text.contains(marker));
    if label == PRIVATE_KEY_LABEL && is_encrypted && T::from_pem_slice(text.as_bytes()).is_err() {
        return Err("the key is encrypted; remove its passphrase with `openssl pkey`".into());
    }
    // The parser's message may quote a line of the file, which may be key material.
    let sections = (T::pem_slice_iter(text.as_bytes()).collect::<Result<Vec<_>, _>>())
        .map_err(|_| format!("malformed PEM where a {label} is expected"))?;
    if sections.is_empty() {
        return Err(format!("no {label} section in PEM format"));
    }
    // Unlike a skipped certificate, a skipped list causes no visible failure.
    if label == REVOCATION_LIST_LABEL && has_skipped_content(&text) {
        return Err(format!(
            "base64 data that does not follow -----BEGIN {label}-----"
        ));
    }
    Ok(sections)
}

/// Whether any base64 data is outside of the sections of lists, certificates and keys.
fn has_skipped_content(text: &str) -> bool {
    let mut is_in_section = false;
    text.split(['\r', '\n']).any(|line| {
        let label = (line.trim_end().strip_prefix("-----BEGIN "))
            .and_then(|rest| rest.strip_suffix("-----"));
        is_in_section = match label {
            Some(label) => {
                matches!(label, REVOCATION_LIST_LABEL | "CERTIFICATE") || label.ends_with(" KEY")
            }
            None => is_in_section && !line.contains("-----END"),
        };
        let is_separator =
            |character: char| !character.is_ascii_alphanumeric() && !"+/".contains(character);
        !is_in_section
            && line
                .split(is_separator)
                .any(|run| run.len() >= MIN_BASE64_RUN)
    })
}
