//! Changes the credential files of a testbed.

use std::fs;
use std::process::Command;

use trenza_testbed::{Node, Testbed};

use crate::operations::*;

pub fn run_cert(testbed: &Testbed, arguments: &str) {
    run_successfully(&mut create_cert_command(testbed, arguments));
}

/// The concatenation of the files at `paths` in the testbed's directory.
pub fn read_files(testbed: &Testbed, paths: &[&str]) -> String {
    let read = |path: &&str| fs::read_to_string(testbed.directory().join(path)).unwrap();
    paths.iter().map(read).collect()
}

pub fn replace_file(testbed: &Testbed, path: &str, text: &str) {
    let staged = testbed.directory().join("staged");
    fs::write(&staged, text).unwrap();
    fs::rename(staged, testbed.directory().join(path)).unwrap();
}

/// Copies the certificate and the key `from` over those of `to`. Both are paths without an extension.
pub fn copy_pair(testbed: &Testbed, from: &str, to: &str) {
    for extension in ["key", "pem"] {
        let text = read_files(testbed, &[&format!("{from}.{extension}")]);
        replace_file(testbed, &format!("{to}.{extension}"), &text);
    }
}

#[track_caller]
pub fn wait_for_log(node: &Node, expected: &str) {
    wait_until(expected, || node.read_log().contains(expected));
}

/// Runs `openssl` in `directory` of the testbed.
pub fn run_openssl(testbed: &Testbed, directory: &str, arguments: &str) {
    let mut command = Command::new("openssl");
    command.current_dir(testbed.directory().join(directory));
    run_successfully(command.args(arguments.split_whitespace()));
}

/// Creates `NAME.pem` and `NAME.key` in `directory`, with `options` for `openssl req`.
pub fn create_openssl_pair(testbed: &Testbed, directory: &str, name: &str, options: &str) {
    let key = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes";
    let arguments =
        format!("req -x509 -config /dev/null {key} -keyout {name}.key -out {name}.pem {options}");
    run_openssl(testbed, directory, &arguments);
}

/// Creates `ca.pem`, `ca.key` and an empty `ca.crl` in `directory`, with further `options` for `openssl req`.
pub fn create_openssl_authority(testbed: &Testbed, directory: &str, options: &str) {
    fs::create_dir_all(testbed.directory().join(directory)).unwrap();
    let config = "[ca]\ndefault_ca=own\n[own]\ndatabase=index\ncrlnumber=number\ndefault_md=sha256\n\
                  crl_extensions=list\n[list]\nauthorityKeyIdentifier=keyid:always\n";
    for (name, text) in [("openssl.cnf", config), ("index", ""), ("number", "01\n")] {
        replace_file(testbed, &format!("{directory}/{name}"), text);
    }
    let extensions = "-addext basicConstraints=CA:TRUE -addext subjectKeyIdentifier=hash";
    create_openssl_pair(testbed, directory, "ca", &format!("{options} {extensions}"));
    run_openssl_authority(testbed, directory, "-gencrl -crldays 1 -out ca.crl");
}

pub fn run_openssl_authority(testbed: &Testbed, directory: &str, options: &str) {
    let arguments = format!("ca -config openssl.cnf -cert ca.pem -keyfile ca.key {options}");
    run_openssl(testbed, directory, &arguments);
}

pub fn build_vehicle_files(testbed: &Testbed) -> trenza::CredentialFiles {
    let pki = testbed.directory().join("pki");
    trenza::CredentialFiles {
        ca: pki.join("ca.pem"),
        certificate: pki.join("ambulance-001.pem"),
        private_key: pki.join("ambulance-001.key"),
        revocation_list: Some(pki.join("ca.crl")),
    }
}
