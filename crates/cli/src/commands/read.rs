//! `tailfold read`

use std::time::Duration;

use anyhow::bail;
use tailfold_client::Client;
use tailfold_protocol::{
    AppId, Error, InputOffset, OutputOffset,
    shard::{ShardResponse, WorkloadQuery},
};

use crate::{
    connection::ClusterArguments,
    progress::create_count_bar,
    record_printer::{PrinterArguments, RecordPrinter},
    time::TimezoneArguments,
};

#[derive(clap::Args)]
pub struct Arguments {
    app: String,
    key: String,
    /// Read the inputs instead of the outputs
    #[arg(long)]
    inputs: bool,
    /// The first offset, or the time of the first input [default: the oldest retained record]
    #[arg(long, value_name = "OFFSET|TIME")]
    from: Option<String>,
    #[command(flatten)]
    timezone: TimezoneArguments,
    /// Stop after this many records
    #[arg(long, value_name = "N")]
    limit: Option<u64>,
    /// Keep running, and print each output as it commits
    #[arg(long, short, conflicts_with = "inputs")]
    follow: bool,
    #[command(flatten)]
    printer: PrinterArguments,
    #[command(flatten)]
    cluster: ClusterArguments,
}

/// The input log or the output log of one workload.
struct LogReader<'a> {
    client: &'a Client,
    app: AppId,
    arguments: &'a Arguments,
}

pub async fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let client = arguments.cluster.connect_client().await?;
    let app = client.find_application(&arguments.app).await?;
    let reader = LogReader { client: &client, app, arguments: &arguments };
    let workload = client.describe_workload(app, &arguments.key).await?;
    let tail = workload.map_or(0, |info| {
        if arguments.inputs { info.input_tail.0 } else { info.position.output_tail.0 }
    });
    let start = reader.find_start(tail).await?;
    let end = start.saturating_add(arguments.limit.unwrap_or(u64::MAX)).min(if arguments.follow {
        u64::MAX
    } else {
        tail
    });
    let progress = RecordPrinter::is_redirected().then(|| {
        create_count_bar("Reading", (!arguments.follow).then(|| end.saturating_sub(start)))
    });
    let mut printer = arguments.printer.create_printer();
    let request_page = |from: u64| (from < end).then(|| reader.request_page(from, end - from));
    let (mut offset, mut next_page) = (start, request_page(start));
    while let Some(page) = next_page {
        let page = page.await?;
        offset += match &page {
            ShardResponse::Inputs(inputs) => inputs.iter().count(),
            ShardResponse::Outputs(outputs) => outputs.iter().count(),
            _ => bail!("the log node did not answer with records"),
        } as u64;
        // The log node reads the next page while this one is printed.
        next_page = request_page(offset);
        match page {
            ShardResponse::Inputs(inputs) => inputs
                .iter()
                .try_for_each(|input| input.map(|input| printer.write_input(&input)))?,
            ShardResponse::Outputs(outputs) => outputs
                .iter()
                .try_for_each(|output| output.map(|output| printer.write_output(&output)))?,
            _ => {}
        }
        printer.flush_lines()?;
        if let Some(progress) = &progress {
            progress.set_position(offset - start);
        }
    }
    Ok(())
}

impl LogReader<'_> {
    /// Sends the request at once. At the tail of the outputs, the answer waits for a new one.
    fn request_page(
        &self,
        from: u64,
        limit: u64,
    ) -> impl Future<Output = Result<ShardResponse, Error>> + use<> {
        let limit = limit.try_into().unwrap_or(u32::MAX);
        self.send_query(match self.arguments.inputs {
            true => WorkloadQuery::Inputs { from: InputOffset(from), limit },
            false => WorkloadQuery::Outputs {
                from: OutputOffset(from),
                limit,
                wait: Duration::from_secs(10),
            },
        })
    }

    fn send_query(
        &self,
        query: WorkloadQuery,
    ) -> impl Future<Output = Result<ShardResponse, Error>> + use<> {
        self.client.read_workload(self.app, &self.arguments.key, query)
    }

    async fn find_start(&self, tail: u64) -> anyhow::Result<u64> {
        let Some(text) = &self.arguments.from else {
            return match tail {
                0 => Ok(0),
                _ => match self.request_page(0, 1).await {
                    Err(Error::Trimmed { first, .. }) => Ok(first),
                    result => Ok(result.map(|_| 0)?),
                },
            };
        };
        if let Ok(offset) = text.parse() {
            return Ok(offset);
        }
        // The inputs stamped before the time are those stamped at or before the microsecond before it.
        let time =
            self.arguments.timezone.parse_time(text)?.saturating_sub(Duration::from_micros(1));
        let ShardResponse::Offset(from) =
            self.send_query(WorkloadQuery::OffsetAtTime { time: Some(time) }).await?
        else {
            bail!("the log node did not answer with an offset");
        };
        if self.arguments.inputs {
            return Ok(from.0);
        }
        let ShardResponse::Outputs(outputs) =
            self.send_query(WorkloadQuery::OutputsOfInputs { from, limit: 1 }).await?
        else {
            bail!("the log node did not answer with outputs");
        };
        Ok(outputs.iter().next().transpose()?.map_or(tail, |output| output.offset.0))
    }
}
