//! The `trenza` command without the backend's subcommands, which fits a router's flash.

#[global_allocator]
static ALLOCATOR: trenza_linux::allocator::Allocator = trenza_linux::allocator::Allocator;

fn main() -> std::process::ExitCode {
    trenza_cli::run_vehicle_command_line()
}
