//! A gateway, connector or agent process with its files.

use std::io::Write;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};

use anyhow::{Context, Result, bail, ensure};
use rustix::process::{self, Pid, Signal};
use toml::{Table, Value, toml};

use super::wait_for;

/// A child process that is killed on drop, or by a watchdog shell when this process ends in any way.
#[derive(Debug)]
pub struct Process(pub Child, Child);

impl Process {
    /// Spawns `command` in its own process group, so that Ctrl-C reaches only the parent.
    pub fn spawn(command: &mut Command) -> Result<Self> {
        Self::spawn_with_stdin(command, Stdio::null())
    }

    /// Like [`spawn`](Self::spawn), with `stdin` as the standard input.
    pub fn spawn_with_stdin(command: &mut Command, stdin: Stdio) -> Result<Self> {
        // A parent death signal would need `pre_exec`, and so a `fork`. That stops this process's
        // emulated links while it copies the page tables (journal/unstable-tests.md).
        let mut watchdog = Command::new("sh")
            .args(["-c", r#"read pid && ! read _ && kill -KILL "$pid""#])
            .process_group(0)
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .spawn()
            .context("cannot run sh")?;
        let child = command.process_group(0).stdin(stdin).spawn();
        let child = child
            .inspect_err(|_| drop(watchdog.wait()))
            .with_context(|| format!("cannot run {command:?}"))?;
        let process = Self(child, watchdog);
        let mut input = process.1.stdin.as_ref().expect("stdin is piped");
        writeln!(input, "{}", process.0.id())?;
        Ok(process)
    }

    /// Sends `signal` to the process, unless its exit has been collected.
    pub fn send_signal(&self, signal: Signal) -> Result<()> {
        ensure!(self.1.stdin.is_some(), "the process has exited");
        Ok(process::kill_process(Pid::from_child(&self.0), signal)?)
    }

    /// Waits for the process to exit.
    pub fn wait_for_exit(&mut self) -> Result<ExitStatus> {
        wait_for("a process to exit", || self.poll_exit())
    }

    /// The exit status, if the process has exited. Its ID may then be reused, so the watchdog ends.
    pub fn poll_exit(&mut self) -> Result<Option<ExitStatus>> {
        let status = self.0.try_wait()?;
        if status.is_some() {
            self.1.kill()?;
            // This also closes the watchdog's standard input.
            self.1.wait()?;
        }
        Ok(status)
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        for child in [&mut self.1, &mut self.0] {
            // Both fail only if the process no longer exists.
            let _ = child.kill();
            let _ = child.wait();
        }
    }
}

/// A gateway, connector or agent, which can be stopped and started again.
#[derive(Debug)]
pub struct Node {
    /// The stem of its file names; for an agent, also the vehicle's name.
    pub name: String,
    /// The process, unless the node is stopped.
    pub process: Option<Process>,
    program: PathBuf,
    role: &'static str,
    config: Table,
    config_path: PathBuf,
}

impl Node {
    /// A stopped node for the subcommand `role`, with certificates from `directory`/pki.
    pub fn new(
        program: &Path,
        directory: &Path,
        role: &'static str,
        name: String,
        certificate_name: &str,
    ) -> Self {
        let config = toml! {
            state_directory = (format!("{name}.state"))

            [tls]
            ca = "pki/ca.pem"
            certificate = (format!("pki/{certificate_name}.pem"))
            private_key = (format!("pki/{certificate_name}.key"))
        };
        Self {
            config_path: directory.join(format!("{name}.toml")),
            name,
            process: None,
            program: program.to_owned(),
            role,
            config,
        }
    }

    /// Updates the configuration file: arrays of tables and tables grow, other values are replaced.
    pub fn merge_config(&mut self, changes: Table) -> Result<()> {
        for (key, change) in changes {
            match (self.config.get_mut(&key), change) {
                (Some(Value::Table(table)), Value::Table(change)) => table.extend(change),
                (Some(Value::Array(array)), Value::Array(change))
                    if array.iter().all(Value::is_table) =>
                {
                    array.extend(change)
                }
                (_, change) => drop(self.config.insert(key, change)),
            }
        }
        Ok(fs_err::write(&self.config_path, self.config.to_string())?)
    }

    /// Removes `key` from the configuration file.
    pub fn remove_config_key(&mut self, key: &str) -> Result<()> {
        self.config.remove(key);
        self.merge_config(Table::new())
    }

    /// The configuration file.
    pub fn config_path(&self) -> &Path {
        &self.config_path
    }

    /// The node's `state_directory`.
    pub fn state_directory(&self) -> PathBuf {
        self.config_path.with_extension("state")
    }

    /// `trenza SUBCOMMAND --config FILE` with this node's configuration.
    pub fn create_command(&self, subcommand: &str) -> Command {
        let mut command = Command::new(&self.program);
        command
            .args([subcommand, "--config"])
            .arg(&self.config_path);
        command
    }

    /// Spawns `command` with its output appended to the node's log.
    pub fn spawn_logged(&self, command: &mut Command) -> Result<Process> {
        let path = self.config_path.with_extension("log");
        let log = std::fs::File::options()
            .create(true)
            .append(true)
            .open(path)?;
        Process::spawn(command.stdout(log.try_clone()?).stderr(log))
    }

    /// Starts the process, after killing any earlier one, and waits until it reports its status.
    pub fn start(&mut self) -> Result<()> {
        self.kill();
        self.process = Some(self.spawn_logged(&mut self.create_command(self.role))?);
        wait_for(&format!("{} to start", self.name), || {
            self.ensure_running()?;
            let output = self.create_command("status").output()?;
            Ok(output.status.success().then_some(()))
        })
    }

    /// Ends the process with SIGKILL.
    pub fn kill(&mut self) {
        self.process = None;
    }

    /// Sends `signal` to the process.
    pub fn send_signal(&self, signal: Signal) -> Result<()> {
        let process = self.process.as_ref();
        process.context("the node is stopped")?.send_signal(signal)
    }

    /// Fails, with the log, if the process has exited by itself.
    pub fn ensure_running(&mut self) -> Result<()> {
        let process = self.process.as_mut().context("the node is stopped")?;
        if let Some(status) = process.poll_exit()? {
            bail!("{} ended with {status}:\n{}", self.name, self.read_log());
        }
        Ok(())
    }

    /// The output of all the node's processes so far.
    pub fn read_log(&self) -> String {
        std::fs::read_to_string(self.config_path.with_extension("log")).unwrap_or_default()
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("--- log of {} ---\n{}", self.name, self.read_log());
            if let Ok(status) = self.create_command("status").output() {
                eprintln!("{}", String::from_utf8_lossy(&status.stdout));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn exited_process_has_no_watchdog_and_gets_no_signal() {
        let mut process = Process::spawn(&mut Command::new("true")).unwrap();
        wait_for("the exit", || process.poll_exit()).unwrap();
        assert!(process.1.try_wait().unwrap().is_some());
        let error = process.send_signal(Signal::CONT).unwrap_err();
        assert_eq!(error.to_string(), "the process has exited");
    }
}
