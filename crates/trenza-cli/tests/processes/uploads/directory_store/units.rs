//! The paths that the packaged units may write to (journal/units-and-absent-disks.md).

use std::fs;
use std::process::Command;

use crate::operations::*;

const PACKAGING_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/packaging");

/// With these settings, systemd makes a unit depend on the disk of its store or spool.
#[test]
fn the_units_have_no_dependency_on_a_disk() {
    for name in ["agent", "gateway", "spool"] {
        let unit = fs::read_to_string(format!("{PACKAGING_DIRECTORY}/trenza-{name}.service"));
        let unit = unit.unwrap();
        for line in unit.lines() {
            let is_dependency = match line.split_once('=').unwrap_or_default() {
                ("RequiresMountsFor", _) => true,
                ("ReadWritePaths", path) => !["-/srv", "-/var/spool"].contains(&path),
                ("After" | "Wants" | "Requires", units) => units.contains("mount"),
                _ => false,
            };
            assert!(!is_dependency, "trenza-{name}.service: {line}");
        }
        assert!(unit.contains("\nProtectSystem=strict\n"));
    }
}

/// Returns the settings that the generator adds to the gateway's unit for `drop_in`.
fn generate_settings(drop_in: &str) -> String {
    generate_unit_settings("gateway", drop_in, "", "gateway")
}

/// Returns the settings for `output_unit` if `input_unit` has `drop_in` and fstab has `fstab_line`.
fn generate_unit_settings(
    input_unit: &str,
    drop_in: &str,
    fstab_line: &str,
    output_unit: &str,
) -> String {
    run_generator(input_unit, drop_in, fstab_line, "", output_unit)
}

/// Like [`generate_unit_settings`], with `agent_config` as the content of `agent.toml`.
fn run_generator(
    input_unit: &str,
    drop_in: &str,
    fstab_line: &str,
    agent_config: &str,
    output_unit: &str,
) -> String {
    let directory = tempfile::tempdir().unwrap();
    fs::write(directory.path().join("override.conf"), drop_in).unwrap();
    let script = r#"mount -t tmpfs tmpfs /run && mount -t tmpfs tmpfs /etc &&
        printf '%s\n' 'nas:/ /remote nfs' '/dev/sdb /local ext4' "$2" > /etc/fstab &&
        mkdir /etc/trenza && printf %s "$3" > /etc/trenza/agent.toml &&
        ln -s /archive/uploads /run/link && mkdir -p /run/systemd/system/trenza-$1.service.d &&
        cp override.conf /run/systemd/system/trenza-$1.service.d && "$0" ."#;
    let mut command = Command::new("unshare");
    command.args(["-Urm", "sh", "-c", script]);
    command.arg(format!("{PACKAGING_DIRECTORY}/trenza-generator"));
    command.args([input_unit, fstab_line, agent_config]);
    run_successfully(command.current_dir(&directory));
    let path = format!("trenza-{output_unit}.service.d/zz-writable-paths.conf");
    let content = fs::read_to_string(directory.path().join(path)).unwrap_or_default();
    let settings = content.lines().filter(|line| line.contains('='));
    settings.collect::<Vec<_>>().join(" ")
}

#[test]
fn a_writable_path_is_widened_so_that_it_is_no_bind_mount_of_a_disk() {
    let fallback = "ProtectSystem=full ReadWritePaths=/";
    for (drop_in, expected_settings) in [
        ("#ReadWritePaths=/data/uploads\nReadWritePaths=\n", ""),
        ("ReadWritePaths=/etc/trenza/qlog", ""),
        (
            "ReadWritePaths=/local/uploads",
            r#"ReadWritePaths="-/local""#,
        ),
        ("ReadWritePaths=/remote/uploads", fallback),
        (
            " ReadWritePaths = -/a/b \\\n  \"/c d/e\"\nUser=/f\n",
            r#"ReadWritePaths="-/a" ReadWritePaths="-/c d""#,
        ),
        (
            "ReadWritePaths=/run/link",
            r#"ReadWritePaths="-/archive" ReadWritePaths="-/run""#,
        ),
        ("ReadWritePaths=%S/uploads", fallback),
        ("ReadWritePaths=\"/data", fallback),
    ] {
        assert_eq!(generate_settings(drop_in), expected_settings, "{drop_in}");
    }
}

#[test]
fn a_path_below_a_system_directory_is_widened_too() {
    for (path, expected_settings) in [
        ("/usr/local/data", r#"ReadWritePaths="-/usr""#),
        ("/home/data", r#"ProtectHome=no ReadWritePaths="-/home""#),
        ("/etc/trenza/data", r#"ReadWritePaths="-/etc""#),
    ] {
        let drop_in = format!("ReadWritePaths={path}/uploads");
        let fstab_line = format!("/dev/sdc {path} ext4 nofail");
        let settings = generate_unit_settings("gateway", &drop_in, &fstab_line, "gateway");
        assert_eq!(settings, expected_settings);
    }
}

#[test]
fn a_system_directory_stays_writable_beside_a_network_mount() {
    let drop_in = "ReadWritePaths=/usr/local/data/uploads";
    assert_eq!(
        generate_unit_settings("gateway", drop_in, "nas:/ /srv nfs", "gateway"),
        r#"ProtectSystem=no ReadWritePaths="-/usr" ReadWritePaths=/"#
    );
}

/// At boot, the generator runs before a separate `/var` is mounted, so it misses a link there.
#[test]
fn the_spool_unit_runs_the_generator_again_only_for_a_linked_spool() {
    let unit = fs::read_to_string(format!("{PACKAGING_DIRECTORY}/trenza-spool.service")).unwrap();
    let mut lines = unit.lines();
    let unit_command = lines.find_map(|line| line.strip_prefix("ExecStartPre=-+/bin/sh "));
    for (setup_command, expected_output) in [("mkdir", ""), ("ln -s /absent", "daemon-reload")] {
        let script = format!(
            "mount -t tmpfs tmpfs /var && mkdir /var/spool && {setup_command} /var/spool/trenza &&
            ln -s /bin/echo /var/systemctl && PATH=/var:$PATH sh {}",
            unit_command.expect("trenza-spool.service has no shell command")
        );
        let output = run_successfully(Command::new("unshare").args(["-Urm", "sh", "-c", &script]));
        assert_eq!(output.trim(), expected_output);
    }
}

#[test]
fn the_spool_unit_can_write_where_the_agent_can() {
    let fallback = "ProtectSystem=full ReadWritePaths=/";
    for (drop_in, expected_settings) in [
        ("Nice=1", ""),
        ("ReadWritePaths=/local/spool", r#"ReadWritePaths="-/local""#),
        ("ProtectSystem=no", fallback),
    ] {
        let settings = generate_unit_settings("agent", drop_in, "", "spool");
        assert_eq!(settings, expected_settings, "{drop_in}");
    }
}

#[test]
fn a_disk_that_may_bring_a_linked_spool_late_leaves_its_target_writable() {
    for (options, expected_settings) in [
        ("defaults", ""),
        ("nofail", "ProtectSystem=full ReadWritePaths=/"),
    ] {
        let fstab_line = format!("/dev/sdc /var/spool ext4 {options}");
        let settings = generate_unit_settings("agent", "", &fstab_line, "agent");
        assert_eq!(settings, expected_settings);
    }
}

/// An open bug: the sandbox is wider than the store, because systemd would pin the disk of a narrower one.
#[test]
#[should_panic(expected = "the whole file system is writable")]
fn known_issue_a_network_store_makes_no_other_directory_writable() {
    let settings = generate_settings("ReadWritePaths=/remote/uploads");
    assert!(
        !settings.ends_with("ReadWritePaths=/"),
        "the whole file system is writable"
    );
}

#[test]
fn the_disk_of_a_spool_is_unmounted_after_the_last_sync() {
    for (path, expected_settings) in [
        ("/data/spool", "After=data-spool.mount After=data.mount"),
        (
            "/run/link",
            "After=archive-uploads.mount After=archive.mount After=run-link.mount After=run.mount",
        ),
    ] {
        let drop_in = format!("ReadWritePaths={path}");
        assert_eq!(
            generate_unit_settings("agent", &drop_in, "", "spool-mount"),
            expected_settings
        );
    }
}

#[test]
fn the_disk_of_a_spool_without_a_drop_in_is_unmounted_after_the_last_sync() {
    for (config, is_ordered) in [
        ("spool_directory = \"/var/spool/uploads\"\n", true),
        (
            " 'spool_directory'='/var/spool/uploads/outbox/' # \"a\"",
            true,
        ),
        ("spool_directory = \"../../var/spool/uploads\"\r\n", true),
        ("# spool_directory = \"/var/spool/uploads\"", false),
    ] {
        let settings = run_generator("agent", "", "", config, "spool-mount");
        assert_eq!(
            settings.contains("After=var-spool-uploads.mount"),
            is_ordered,
            "{config}"
        );
    }
}
