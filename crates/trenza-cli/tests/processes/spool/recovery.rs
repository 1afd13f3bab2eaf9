//! What earlier releases have left in a spool (docs/stored-formats.md).

use std::fs;
use std::process::Command;

use super::{create_spool_testbed, read_saved_files};
use crate::operations::*;

/// Builds every state in which a crash of c840116 can leave a file. Its predecessors have a subset.
/// Each file's content is the name under which it must be saved.
const LAYOUT_SCRIPT: &str = r#"
    removing=.trenza-removing
    mkdir -p $removing/.trenza-probe-0/.trenza-probe-1 $removing/.trenza-probe-2 .trenza-probe-3
    for path in waiting $removing/removed $removing/.trenza-probe-0/probed .trenza-probe-3/renamed \
        $removing/.trenza-probe-0/.trenza-probe-1/nested $removing/.trenza-probe-2/linked
    do printf %s "${path##*/}" > $path; done
    ln $removing/.trenza-probe-2/linked linked
    ln -s $removing/.trenza-probe-2/linked $removing/linked
    ln -s $removing/.trenza-probe-0/probed probed
    printf restored > trenza-restored-0123456789ab-restored
    printf twice > $removing/trenza-restored-0123456789ab-twice
    printf unfinished > .trenza-copy.tmp"#;

#[test]
fn every_file_of_an_interrupted_removal_is_saved_once_under_its_name() {
    for has_sync_command in [false, true] {
        let (mut testbed, spool) = create_spool_testbed();
        run_successfully(
            Command::new("sh")
                .args(["-ec", LAYOUT_SCRIPT])
                .current_dir(&spool),
        );
        if has_sync_command {
            run_successfully(&mut testbed.agents[0].create_command("sync-spool"));
        }
        testbed.start().unwrap();
        wait_until("an empty spool", || {
            let mut names = spool
                .read_dir()
                .unwrap()
                .flatten()
                .map(|entry| entry.file_name());
            names.all(|name| name == ".trenza-sent" || name == ".trenza-synced")
        });
        let names = [
            "linked", "nested", "probed", "removed", "renamed", "restored", "twice", "waiting",
        ];
        assert_eq!(read_saved_files(&testbed), names);
        for name in names {
            assert_eq!(
                fs::read_to_string(testbed.get_upload_path(0, name)).unwrap(),
                name
            );
        }
    }
}
