//! The `trenza` command.

#[global_allocator]
static ALLOCATOR: trenza_cli::allocator::Allocator = trenza_cli::allocator::Allocator;

fn main() -> std::process::ExitCode {
    trenza_cli::run_command_line()
}
