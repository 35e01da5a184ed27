//! Reads complete logs. Copies taken during the run supply the records that were trimmed since.

use std::{collections::HashMap, time::Duration};

use tailfold_client::Client;
use tailfold_protocol::{AppId, Error, InputOffset, OutputOffset};

use super::{
    event::{FinalLogs, Input, Output},
    native_clients::decode_records,
    recorder::Session,
};

const COPY_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct LogCopy {
    inputs: Vec<Input>,
    outputs: Vec<Output>,
}

#[derive(Clone, Copy)]
pub struct WorkloadReader<'a> {
    pub client: &'a Client,
    pub app: AppId,
    pub key: &'a str,
}

impl WorkloadReader<'_> {
    async fn read_inputs(self, from: usize) -> Result<Vec<Input>, Error> {
        let from = InputOffset(from as u64);
        decode_records(self.client.read_inputs(self.app, self.key, from, u32::MAX).await?.iter())
    }

    async fn read_outputs(self, from: usize) -> Result<Vec<Output>, Error> {
        let from = OutputOffset(from as u64);
        let page = self.client.read_outputs(self.app, self.key, from, u32::MAX, Duration::ZERO);
        decode_records(page.await?.iter())
    }

    /// Also returns whether every input was processed before the logs were read.
    pub async fn read_final_logs(self, copy: &LogCopy) -> Result<(FinalLogs, bool), Error> {
        let info = self.client.describe_workload(self.app, self.key).await?;
        let mut logs = FinalLogs::default();
        (logs.inputs, logs.trimmed_input_count) =
            read_log(&copy.inputs, async |from| self.read_inputs(from).await).await?;
        (logs.outputs, logs.trimmed_output_count) =
            read_log(&copy.outputs, async |from| self.read_outputs(from).await).await?;
        let processed_count = info.as_ref().map_or(0, |info| info.position.next_input_offset.0);
        if let Some(info) = info {
            (logs.initial_deployment, logs.boundaries) = (info.initial_deployment, info.boundaries);
        }
        let is_processed = processed_count == logs.inputs.len() as u64;
        Ok((logs, is_processed))
    }
}

/// Returns a whole log and the length of its trimmed prefix, which comes from `copy`.
async fn read_log<T: Clone>(
    copy: &[T],
    read_page: impl AsyncFn(usize) -> Result<Vec<T>, Error>,
) -> Result<(Vec<T>, usize), Error> {
    let (mut records, mut trimmed_count) = (Vec::new(), 0);
    loop {
        match read_page(records.len()).await {
            Ok(page) if page.is_empty() => return Ok((records, trimmed_count)),
            Ok(page) => records.extend(page),
            Err(Error::Trimmed { first, .. })
                if (records.len() + 1..=copy.len()).contains(&(first as usize)) =>
            {
                trimmed_count = first as usize;
                records.extend_from_slice(&copy[records.len()..trimmed_count]);
            }
            Err(error) => return Err(error),
        }
    }
}

/// Copies each workload's new records until the recorder stops, and returns the copies by key.
pub async fn copy_logs(session: Session, client: Client) -> HashMap<String, LogCopy> {
    let keys = session.shared.keys.iter();
    let mut copies: HashMap<_, _> = keys.map(|key| (key.clone(), LogCopy::default())).collect();
    while session.wait_for_turn(COPY_INTERVAL).await {
        // Sequential reads could each wait for a failover, and together outlast the horizon.
        let reads = copies.iter_mut().map(|(key, LogCopy { inputs, outputs })| {
            let reader = WorkloadReader { client: &client, app: session.shared.app, key };
            async move {
                inputs.extend(reader.read_inputs(inputs.len()).await.unwrap_or_default());
                outputs.extend(reader.read_outputs(outputs.len()).await.unwrap_or_default());
            }
        });
        futures_util::future::join_all(reads).await;
    }
    copies
}
