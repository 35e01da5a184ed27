//! `tailfold admin-log`: prints the log of administrative actions.

use tailfold_gateway::administration::AdminLogEntry;

use crate::{
    connection::ClusterArguments,
    output::{OutputArguments, escape_controls},
};

#[derive(clap::Args)]
pub struct Arguments {
    /// The first offset
    #[arg(long, value_name = "OFFSET", default_value_t = 0)]
    from: u64,
    #[command(flatten)]
    output: OutputArguments,
    #[command(flatten)]
    cluster: ClusterArguments,
}

pub async fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let client = arguments.cluster.connect_client().await?;
    let mut from = arguments.from;
    loop {
        let records = client.read_admin_log(from, u32::MAX).await?;
        let Some(last) = records.last() else { return Ok(()) };
        from = last.offset + 1;
        for entry in records.into_iter().map(AdminLogEntry::from) {
            arguments.output.print_result(
                &entry,
                |AdminLogEntry { offset, timestamp, actor, description }| {
                    escape_controls(&format!("{offset}  {timestamp}  {actor}  {description}"))
                        .into_owned()
                },
            )?;
        }
    }
}
