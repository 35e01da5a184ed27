//! Structured logs on stderr.

use std::io::{self, IsTerminal};

use tracing::Level;
use tracing_subscriber::{filter::Targets, fmt, prelude::*};

#[derive(clap::Args)]
#[command(next_help_heading = "Logging")]
pub struct LoggingArguments {
    /// Log levels, such as `debug` or `info,tailfold_log=debug` [default: info for nodes, else warn]
    #[arg(long, global = true, env = "TAILFOLD_LOG", value_name = "FILTER")]
    log_filter: Option<Targets>,
    /// The format of log lines
    #[arg(
        long,
        global = true,
        env = "TAILFOLD_LOG_FORMAT",
        value_name = "FORMAT",
        default_value = "text"
    )]
    log_format: LogFormat,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum LogFormat {
    Text,
    Json,
}

impl LoggingArguments {
    pub fn install_subscriber(self, is_node: bool) {
        let level = if is_node { Level::INFO } else { Level::WARN };
        let default_filter =
            || Targets::new().with_default(Level::WARN).with_target("tailfold", level);
        let registry =
            tracing_subscriber::registry().with(self.log_filter.unwrap_or_else(default_filter));
        // A log file on a full disk must not stop the node.
        let layer = fmt::layer().with_writer(io::stderr).log_internal_errors(false);
        match self.log_format {
            LogFormat::Text => registry.with(layer.with_ansi(io::stderr().is_terminal())).init(),
            LogFormat::Json => registry.with(layer.json().flatten_event(true)).init(),
        }
    }
}
