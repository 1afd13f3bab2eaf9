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
    assert!(output_unit == "spool-mount" || content.starts_with("[Service]\nReadWritePaths=\n"));
    let settings = (content.lines()).filter(|line| {
        ["ReadWritePaths=\"", "Protect", "After="]
            .iter()
            .any(|key| line.starts_with(key))
    });
    settings.collect::<Vec<_>>().join(" ")
}

#[test]
fn a_drop_in_makes_only_its_path_or_the_mount_point_of_its_disk_writable() {
    for (paths, expected_settings) in [
        ("\n#ReadWritePaths=/data/uploads", ""),
        ("/opt/qlog", r#"ReadWritePaths="-/opt/qlog""#),
        ("/local/qlog", r#"ReadWritePaths="-/local""#),
        ("/srv/qlog", r#"ReadWritePaths="-/srv""#),
        (
            " -/a/b \\\n  \"/c d/e\"\nUser=/f\n",
            r#"ReadWritePaths="-/a/b" ReadWritePaths="-/c d/e""#,
        ),
        ("/run/link", r#"ReadWritePaths="-/archive/uploads""#),
        ("%S/qlog", r#"ReadWritePaths="-%S/qlog""#),
        ("\"/data", ""),
    ] {
        let (drop_in, fstab_line) = (
            format!("ReadWritePaths={paths}"),
            "/mnt/disk /srv none bind",
        );
        let settings = generate_unit_settings("gateway", &drop_in, fstab_line, "gateway");
        assert_eq!(settings, expected_settings, "{drop_in}");
    }
}

#[test]
fn the_agent_and_the_spool_unit_can_write_only_to_the_spool() {
    for (path, expected_settings) in [
        ("/opt/spool", r#"ReadWritePaths="-/opt/spool""#),
        ("/local/spool", r#"ReadWritePaths="-/local""#),
        (
            "/home/disk/spool",
            r#"ReadWritePaths="-/home/disk" ProtectHome=read-only"#,
        ),
        ("/var/lib/trenza-agent/spool", ""),
    ] {
        let (config, fstab_line) = (
            format!("spool_directory = {path:?}"),
            "/dev/sdc /home/disk/ ext4 nofail",
        );
        for unit in ["agent", "spool"] {
            assert_eq!(
                run_generator("agent", "", fstab_line, &config, unit),
                expected_settings
            );
        }
    }
}

/// Returns the drop-in for `role` after `script`, which runs with empty `/etc/trenza` and `/var`.
fn generate_drop_in(namespace_option: &str, role: &str, script: &str) -> String {
    let script = format!(
        r#"mount -t tmpfs tmpfs /etc; mount -t tmpfs tmpfs /var; mkdir /etc/trenza; cd /var
        {script}; "$0" output; cat output/trenza-{role}.service.d/zz-writable-paths.conf"#
    );
    let mut command = Command::new("unshare");
    command.args([namespace_option, "sh", "-ec", &script]);
    run_successfully(command.arg(format!("{PACKAGING_DIRECTORY}/trenza-generator")))
}

#[test]
fn each_unit_can_write_to_its_configured_directories() {
    for role in ["agent", "connector", "gateway"] {
        for (path, expected_count) in [("/opt/state", 2), (&format!("/var/lib/trenza-{role}"), 1)] {
            let script = format!(
                r#"printf 'state_directory = "{path}"\nqlog_directory = "/opt/qlog"' > /etc/trenza/{role}.toml"#
            );
            let drop_in = generate_drop_in("-Urm", role, &script);
            let count = drop_in.matches("ReadWritePaths=\"-/opt/").count();
            assert_eq!(count, expected_count, "{drop_in}");
            assert!(!drop_in.contains("-/var/lib"), "{drop_in}");
        }
    }
}

#[test]
fn a_unit_does_not_depend_on_its_state_disk_or_on_a_path_that_fails() {
    let script = "mkdir -p /etc/systemd/system lib/trenza-gateway
        echo Where=/var/lib/trenza-gateway > /etc/systemd/system/state.mount";
    let drop_in = generate_drop_in("-Urm", "gateway", script);
    assert!(
        drop_in.contains("\nStateDirectory=\n") && !drop_in.contains("-/var/lib"),
        "{drop_in}"
    );
    let script = "mkdir -p lib/trenza-agent; mount -t tmpfs tmpfs lib/trenza-agent";
    for role in ["agent", "spool"] {
        let drop_in = generate_drop_in("-Urm", role, script);
        let expected = "\nStateDirectory=\nReadWritePaths=\"-/var/lib/trenza-agent\"\n";
        assert!(drop_in.contains(expected), "{drop_in}");
        assert!(!generate_drop_in("-Urm", role, "true").contains("StateDirectory"));
    }
    // Like a disk that has failed, this gives another error than ENOENT.
    let script =
        r#"touch file; echo 'spool_directory = "/var/file/spool"' > /etc/trenza/agent.toml"#;
    let drop_in = generate_drop_in("-Urm", "agent", script);
    assert!(!drop_in.contains("/var/file"), "{drop_in}");
}

#[test]
fn a_spool_in_a_temporary_directory_is_not_hidden() {
    for (path, is_shared) in [("/var/tmp/spool", true), ("/var/spool/tmp", false)] {
        let script = format!("echo 'spool_directory = {path:?}' > /etc/trenza/agent.toml");
        let drop_in = generate_drop_in("-Urm", "agent", &script);
        assert_eq!(drop_in.contains("PrivateTmp=no"), is_shared, "{drop_in}");
    }
}

/// At boot, the generator runs before the mounts.
#[test]
fn a_start_reloads_the_units_if_the_generator_has_missed_a_mount_or_a_tunnel() {
    for (change, expected_output) in [
        ("true", ""),
        ("mount -t tmpfs tmpfs /var/card", "daemon-reload"),
        ("echo [tunnel] >> /etc/trenza/agent.toml", "daemon-reload"),
    ] {
        let script = format!(
            r#"for path in /etc /run /var; do mount -t tmpfs tmpfs $path; done
            mkdir /etc/trenza /var/card; ln -s /bin/echo /var/systemctl
            echo 'spool_directory = "/var/card/spool"' > /etc/trenza/agent.toml
            "$0" /run/systemd/generator; cd /run/systemd/generator
            grep -q 'Wants=trenza-connector-block' trenza-connector.service.d/*
            {change}; PATH=/var:$PATH "$0" --prepare agent"#
        );
        let mut command = Command::new("unshare");
        command.args(["-Urm", "sh", "-ec", &script]);
        command.arg(format!("{PACKAGING_DIRECTORY}/trenza-generator"));
        assert_eq!(run_successfully(&mut command).trim(), expected_output);
    }
}

#[test]
#[ignore = "needs root"]
fn the_generator_follows_no_link_of_another_user_to_a_directory_of_root() {
    let injection = "home/a\"\nExecStartPre=+/bin/false\n#";
    for (target, is_followed) in [("home/own", true), ("system", false), (injection, false)] {
        let script = format!(
            r#"mkdir -p home system '{target}'; ln -s '/var/{target}' home/spool; chown -hR 1000 home
            echo 'spool_directory = "/var/home/spool"' > /etc/trenza/agent.toml"#
        );
        let drop_in = generate_drop_in("-m", "agent", &script);
        assert_eq!(drop_in.contains("\"-/var/"), is_followed, "{drop_in}");
        assert!(!drop_in.contains("ExecStartPre"), "{drop_in}");
    }
}

/// Returns what is writable below a read-only `/var` once the gateway's unit has allowed the store
/// `/var/data/uploads`. `mount_point` has a file system of its own.
fn list_writable_paths(mount_point: &str) -> String {
    let script = r#"mount -t tmpfs tmpfs /etc && mkdir /etc/trenza &&
        echo 'upload_store = "/var/data/uploads"' > /etc/trenza/gateway.toml &&
        mount -t tmpfs tmpfs /var && mkdir -p $1 && mount -t tmpfs tmpfs $1 &&
        mkdir -p /var/data/uploads /var/data/other &&
        for path in $1 /var; do mount -no remount,bind,ro $path $path; done &&
        "$0" --allow gateway upload_store && find /var -writable | sort | xargs"#;
    let mut command = Command::new("unshare");
    command.args(["-Urm", "sh", "-c", script]);
    command.arg(format!("{PACKAGING_DIRECTORY}/trenza-generator"));
    run_successfully(command.arg(mount_point)).trim().to_owned()
}

#[test]
fn the_gateway_can_write_only_to_its_store() {
    for mount_point in ["/var/data/uploads", "/var/data/other"] {
        assert_eq!(list_writable_paths(mount_point), "/var/data/uploads");
    }
}

/// An open bug: a bind mount of only the store would keep its disk in use after a replacement.
#[test]
#[should_panic(expected = "writable: /var/data /var/data/other /var/data/uploads")]
fn known_issue_a_store_below_a_mount_point_makes_no_other_directory_writable() {
    let paths = list_writable_paths("/var/data");
    assert!(paths == "/var/data/uploads", "writable: {paths}");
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
        ("\u{feff}spool_directory = \"/var/spool/uploads\"", true),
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

#[test]
fn a_state_disk_that_mounts_late_restarts_the_unit() {
    for (mount_point, state_directory) in [
        ("/var/lib/trenza-agent", "/var/lib/trenza-agent"),
        ("/var/data", "/var/data"),
        ("/var/data", "/var/data/trenza"),
    ] {
        let script = r#"for path in /etc /run /var; do mount -t tmpfs tmpfs $path; done
        state=$1; mkdir -p $state /etc/trenza; echo "/dev/sdb $state ext4 nofail" > /etc/fstab
        echo "state_directory = '$2'" > /etc/trenza/agent.toml
        ln -s /bin/echo /var/systemctl; ln -s /bin/echo /var/systemd-run; PATH=/var:$PATH
        "$0" /run/systemd/generator
        arguments=$("$0" --prepare agent | grep -o -- '--wait-for-state.*')
        "$0" $arguments & sleep 1; echo mounting; mount -t tmpfs tmpfs $state; wait"#;
        let mut command = Command::new("unshare");
        command.args(["-Urm", "sh", "-ec", script]);
        command.arg(format!("{PACKAGING_DIRECTORY}/trenza-generator"));
        command.args([mount_point, state_directory]);
        let expected = "mounting\n--no-block try-restart trenza-agent.service";
        assert_eq!(run_successfully(&mut command).trim(), expected);
    }
}

#[test]
fn the_bare_mount_point_of_a_configured_state_directory_is_read_only() {
    for role in ["agent", "connector", "gateway"] {
        let generate = |qlog_directory: &str, command: &str| {
            let script = format!(
                r#"mkdir -p disks/data; echo '/dev/sdb /var/disks/data ext4 nofail' > /etc/fstab; {command}
                printf 'state_directory = "/var/disks/data/state"\nqlog_directory = "{qlog_directory}"' > /etc/trenza/{role}.toml"#
            );
            let drop_in = generate_drop_in("-Urm", role, &script);
            let settings = drop_in.lines().filter(|line| line.contains("/var/disks"));
            Vec::from_iter(settings).join(" ")
        };
        assert_eq!(generate("/var/disks/data/qlog", "true"), "");
        assert_eq!(
            generate("/var/disks", "true"),
            r#"ReadOnlyPaths="-/var/disks/data" ReadWritePaths="-/var/disks""#
        );
        assert_eq!(
            generate("/opt/qlog", "mount -t tmpfs tmpfs disks/data"),
            r#"ReadWritePaths="-/var/disks/data""#
        );
    }
}
