//! `tailfold completions`: prints a shell completion script.

use clap::CommandFactory;

#[derive(clap::Args)]
#[command(after_help = "Example: source <(tailfold completions bash)")]
pub struct Arguments {
    shell: clap_complete::Shell,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    // `generate` panics on a write error, such as a closed pipe.
    let mut script = Vec::new();
    let mut command = crate::CommandLine::command();
    clap_complete::generate(arguments.shell, &mut command, "tailfold", &mut script);
    crate::output::write_stdout(&script)
}
