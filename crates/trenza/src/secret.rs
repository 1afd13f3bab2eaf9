//! The secret behind connection IDs, tokens and stateless resets, which must outlive a restart.

use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

use crate::EndpointError;

const FILE_NAME: &str = "endpoint-secret";
/// Precedes the secret's 32 bytes, and names the format's version.
const HEADER: &[u8] = b"trenza secret 1\n";

/// Reads the secret in `state_directory`, creating both if needed. Without a directory, or if its disk
/// has failed, the secret is random, and peers only take longer to notice the next restart.
pub(crate) fn load_secret(state_directory: Option<&Path>) -> Result<[u8; 32], EndpointError> {
    let Some(directory) = state_directory else {
        return Ok(rand::random());
    };
    let path = directory.join(FILE_NAME);
    let result = match read_secret(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => {
            create_secret(directory, &path).and_then(|()| read_secret(&path))
        }
        result => result,
    };
    result.or_else(|error| {
        // A kernel or a seccomp filter refuses a system call in this way. A file's mode gives EACCES.
        let lacks_call = matches!(error.raw_os_error(), Some(libc::ENOSYS | libc::EPERM));
        let is_empty = error.kind() == ErrorKind::UnexpectedEof;
        if !(is_disk_fault(&error) || lacks_call || is_empty) {
            return Err(EndpointError::from_file(&path, error));
        }
        tracing::warn!(?path, %error, "using a secret that ends with this process");
        Ok(rand::random())
    })
}

/// Whether `error` means a full, read-only or damaged disk, as opposed to a wrong path or permission.
#[doc(hidden)]
pub fn is_disk_fault(error: &io::Error) -> bool {
    use libc::{EBADMSG, EIO, EUCLEAN};
    matches!(error.raw_os_error(), Some(EBADMSG | EIO | EUCLEAN))
        || matches!(
            // `tempfile` keeps only the kind of an error.
            error.kind(),
            ErrorKind::QuotaExceeded | ErrorKind::ReadOnlyFilesystem | ErrorKind::StorageFull
        )
}

fn read_secret(path: &Path) -> io::Result<[u8; 32]> {
    let contents = fs::read(path)?;
    // A damaged disk leaves such a file, and no format version is empty or all zeros.
    if contents.iter().all(|byte| *byte == 0) {
        let message = "the file has lost its content; delete it to create a new secret";
        return Err(io::Error::new(ErrorKind::UnexpectedEof, message));
    }
    let secret = contents
        .strip_prefix(HEADER)
        .and_then(|secret| secret.try_into().ok());
    let message = "not a secret of format version 1; delete the file to create a new secret";
    secret.ok_or_else(|| io::Error::new(ErrorKind::InvalidData, message))
}

/// The file appears complete or not at all, and only its owner can read it.
fn create_secret(directory: &Path, path: &Path) -> io::Result<()> {
    let new_directory_count = directory
        .ancestors()
        .take_while(|path| !path.exists())
        .count();
    DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(directory)?;
    let mut file = tempfile::NamedTempFile::new_in(directory)?;
    file.write_all(&[HEADER, &rand::random::<[u8; 32]>()].concat())?;
    file.as_file().sync_all()?;
    match file.persist_noclobber(path) {
        Err(failure) if failure.error.kind() != ErrorKind::AlreadyExists => {
            return Err(failure.error);
        }
        // If another process was faster, its secret stays.
        _ => {}
    }
    let directory = directory.canonicalize()?;
    let mut changed = directory.ancestors().take(new_directory_count + 1);
    changed.try_for_each(|directory| File::open(directory)?.sync_all())
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    fn secret_is_private_and_stable() {
        let root = tempfile::tempdir().unwrap();
        let directory = root.path().join("nested/state");
        let secret = load_secret(Some(&directory)).unwrap();
        assert_eq!(load_secret(Some(&directory)).unwrap(), secret);
        assert_ne!(load_secret(Some(root.path())).unwrap(), secret);
        let mode = directory
            .join(FILE_NAME)
            .metadata()
            .unwrap()
            .permissions()
            .mode();
        assert_eq!(mode & 0o777, 0o600);
    }

    #[test]
    fn a_file_that_has_lost_its_content_gives_a_random_secret() {
        let directory = tempfile::tempdir().unwrap();
        for length in [0, 48] {
            fs::write(directory.path().join(FILE_NAME), vec![0; length]).unwrap();
            let load = || load_secret(Some(directory.path())).unwrap();
            assert_ne!(load(), load());
        }
    }

    #[test]
    fn unknown_format_is_reported_and_kept() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join(FILE_NAME);
        fs::write(&path, "trenza secret 2\n").unwrap();
        let message = load_secret(Some(directory.path())).unwrap_err().to_string();
        assert!(
            message.contains(FILE_NAME) && message.contains("version 1"),
            "{message}"
        );
        assert_eq!(fs::read(&path).unwrap(), b"trenza secret 2\n");
    }
}
