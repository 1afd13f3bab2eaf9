//! The `trenza` command.

#[global_allocator]
static ALLOCATOR: trenza_linux::allocator::Allocator = trenza_linux::allocator::Allocator;

fn main() -> std::process::ExitCode {
    trenza_cli::run_command_line()
}
