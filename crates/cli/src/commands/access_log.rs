//! `tailfold access-log`: prints who read what, and whose requests were refused.

use tailfold_gateway::access_log::AccessLogEntry;

use crate::{
    connection::ClusterArguments,
    output::{OutputArguments, escape_controls},
    time::TimezoneArguments,
};

#[derive(clap::Args)]
pub struct Arguments {
    /// Omit the entries whose last request is earlier
    #[arg(long, value_name = "TIME")]
    from: Option<String>,
    /// Omit the entries whose first request is later
    #[arg(long, value_name = "TIME")]
    to: Option<String>,
    #[command(flatten)]
    timezone: TimezoneArguments,
    #[command(flatten)]
    output: OutputArguments,
    #[command(flatten)]
    cluster: ClusterArguments,
}

fn format_entry(entry: &AccessLogEntry) -> String {
    let AccessLogEntry { first_time, last_time, outcome, operation, request_count, .. } = entry;
    let [token, app, key] = [&entry.token, &entry.app, &entry.key].map(|text| text.as_deref());
    let (token, app, key) = (token.unwrap_or("(unknown)"), app.unwrap_or("*"), key.unwrap_or("*"));
    let repetitions = match request_count {
        1 => String::new(),
        count => format!("  {count} requests until {last_time}"),
    };
    escape_controls(&format!(
        "{first_time}  {token}  {outcome}  {operation}  {app}/{key}{repetitions}"
    ))
    .into_owned()
}

pub async fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { from, to, timezone, output, cluster } = arguments;
    let from = from.map(|time| timezone.parse_start_time(&time)).transpose()?;
    let to = to.map(|time| timezone.parse_time(&time)).transpose()?;
    for entry in cluster.connect_client().await?.read_access_log(from, to).await? {
        output.print_result(&AccessLogEntry::from(entry), format_entry)?;
    }
    Ok(())
}
