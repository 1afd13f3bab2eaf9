//! `trenza status`.

use std::io::Write;

use anyhow::Result;
use trenza_wire::control_socket::fetch_status;

use super::text;
use crate::config::{AnyConfig, ConfigArgument};

/// The command line of `status`.
#[derive(clap::Args)]
pub struct StatusArguments {
    #[command(flatten)]
    file: ConfigArgument,
    /// Print JSON.
    #[arg(long)]
    json: bool,
}

pub async fn run(arguments: &StatusArguments) -> Result<()> {
    let config = AnyConfig::load(&arguments.file.config)?;
    let status = fetch_status(config.get_state_directory()).await?;
    let report = match arguments.json {
        true => serde_json::to_string_pretty(&status)?,
        false => text::format_status(&status),
    };
    Ok(writeln!(std::io::stdout(), "{report}")?)
}
