//! Lists the inputs that faulted, and redrives or dismisses them.

mod removed_timers;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Range,
};

use futures_util::{
    StreamExt, TryStreamExt,
    future::try_join_all,
    stream::{self, BoxStream},
};
use serde::Serialize;
pub use tailfold_protocol::metadata::RedriveSummary;
use tailfold_protocol::{
    AppId, Error, GroupId, InputOffset, OutputOffset,
    codec::encode_value,
    effect::{EncodedCause, InputCause, TimerId},
    fault::{FaultKind, FaultRange, TIMER_REJECTION_PREFIX, format_message_prefix},
    metadata::{Change, format_redrive_start, format_workloads},
    origin::{InputOrigin, MAX_ORIGINS_PER_READ, Redrive, RedriveCall},
    pause::Incident,
    records::{InputBatch, InputRecord, OutputBatch, OutputBody, OutputRecord},
    shard::{LogKind, OutputStart, ShardRequest, ShardResponse, WorkloadInfo, WorkloadQuery},
};

use self::removed_timers::RemovedTimers;
pub use self::removed_timers::{TimerChanges, TimerReplay};
use crate::Client;

const CONCURRENT_WORKLOAD_COUNT: usize = 256;
/// A redrive request is sent once it has this size, so one more record stays within its limit.
const REDRIVE_BATCH_BYTES: usize = 128 << 10;
/// Inputs that are further apart are read separately.
const MAX_INPUTS_PER_READ: u64 = 4096;

/// A rejected input or timer that needs an operator.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Fault {
    pub key: String,
    pub input_offset: InputOffset,
    /// Present for a timer, which preceded the input at `input_offset`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub timer_id: Option<TimerId>,
    pub kind: FaultKind,
    pub reason: String,
    /// False once the fault is redriven or dismissed.
    pub is_open: bool,
}

/// Selects open faults, and closed ones inside the audit horizon.
#[derive(Clone, Debug, Default)]
pub struct FaultSelection {
    /// `None` selects every workload.
    pub key: Option<String>,
    /// Reads whole output logs instead of the ranges with open faults. That also finds closed
    /// faults, those that were committed in format version 1, which kept no ranges, and the
    /// messages, timers and copies that were rejected under a deployment from before format version 3.
    pub scans_history: bool,
}

/// Returns whether `fault` is a handler's error under format version 2, which has removed its timer.
fn is_removed_timer(fault: &Fault) -> bool {
    fault.kind == FaultKind::Timer && FaultKind::from_reason(&fault.reason).is_none()
}

/// What a call does with the open faults.
#[derive(Clone, Copy)]
enum Closure<'a> {
    Dismissal,
    Redrive(Option<TimerReplay<'a>>),
}

/// Reads the faults of one workload in order.
struct FaultScanner {
    client: Client,
    info: WorkloadInfo,
    /// The inputs whose outputs remain to be read.
    ranges: VecDeque<Range<InputOffset>>,
    /// The first input inside the audit horizon, or that of `ranges` if it is later.
    first_offset: InputOffset,
    /// The next output, if the last read ended among the timers before the first of those inputs.
    next_output: Option<OutputOffset>,
    scans_history: bool,
    /// The number of faults in `info.open_faults` that have not been read.
    unread_count: u64,
    /// The number of faults that were read, and whose inputs were trimmed before their redrive.
    trimmed_count: u64,
    /// See [`RedriveCall::id`].
    call_id: Option<u64>,
    /// The faults outside `info.open_faults` that a later request dismisses, in ascending order.
    uncounted_offsets: Vec<InputOffset>,
    removed_timers: RemovedTimers,
    /// Whether no operator can have dismissed a fault of the workload, once the scan has needed that.
    is_undismissed: Option<bool>,
}

impl FaultScanner {
    async fn open(client: Client, info: WorkloadInfo, scans_history: bool) -> Result<Self, Error> {
        let mut ranges: VecDeque<_> =
            info.open_faults.iter().map(|range| range.start..range.end).collect();
        let from = ranges.front().filter(|_| !scans_history).map_or(0, |range| range.start.0);
        let first = InputOffset(
            client.find_first_unexpired(info.app, &info.key, LogKind::Inputs, from).await?,
        );
        if scans_history {
            let processed = info.position.next_input_offset;
            let end = ranges.back().map_or(processed, |last| last.end.max(processed));
            ranges.iter_mut().for_each(|range| range.end = range.end.min(first));
            ranges.push_back(first..end);
        }
        let unread_count = info.open_faults.iter().map(|range| range.fault_count).sum();
        let (first_offset, next_output) = (first, None);
        Ok(Self {
            client,
            info,
            ranges,
            first_offset,
            next_output,
            scans_history,
            unread_count,
            trimmed_count: 0,
            call_id: None,
            uncounted_offsets: Vec::new(),
            removed_timers: RemovedTimers::default(),
            is_undismissed: None,
        })
    }

    /// At the end of the scan, returns the number of open faults that could not be read, once.
    fn take_expired_count(&mut self) -> u64 {
        let first = self.info.open_faults.first();
        let has_expired = first.is_some_and(|range| range.start < self.first_offset);
        if has_expired { std::mem::take(&mut self.unread_count) } else { 0 }
    }

    /// Like [`Self::read_faults`], and ends with one entry for all open faults that could not be read.
    async fn read_listed_faults(&mut self) -> Result<Vec<Fault>, Error> {
        let faults = self.read_faults().await?;
        if !faults.is_empty() || self.take_expired_count() == 0 {
            return Ok(faults);
        }
        Ok(vec![Fault {
            key: self.info.key.clone(),
            input_offset: self.info.open_faults[0].start,
            timer_id: None,
            kind: FaultKind::Expired,
            reason: format!(
                "faults before input {} passed the audit horizon before format version 4; a \
                 redrive closes them without appending their inputs",
                self.first_offset
            ),
            is_open: true,
        }])
    }

    /// Returns the faults among `rejections`, which ascend.
    async fn select_faults(
        &mut self,
        rejections: &[(InputOffset, Option<TimerId>, &str)],
    ) -> Result<Vec<Fault>, Error> {
        let deliberate =
            rejections.iter().filter(|(.., reason)| FaultKind::from_reason(reason).is_none());
        let offsets: Vec<_> = deliberate.map(|(offset, ..)| *offset).collect();
        let mut prefixes = self.describe_caused_inputs(&offsets).await?;
        let open_offsets = self.select_uncounted_open(&offsets, &prefixes).await?;
        let find_fault = |&(input_offset, timer_id, reason): &(InputOffset, _, &str)| {
            let (kind, prefix) = match FaultKind::from_reason(reason) {
                Some(kind) => (kind, String::new()),
                None => prefixes.remove(&input_offset)?,
            };
            let is_open = self.is_open_in_ledger(input_offset)
                || (!prefix.is_empty() && open_offsets.contains(&input_offset));
            Some(Fault {
                key: self.info.key.clone(),
                input_offset,
                timer_id,
                kind,
                reason: prefix + reason,
                is_open,
            })
        };
        Ok(rejections.iter().filter_map(find_fault).collect())
    }

    /// Returns whether a redrive before format version 4 can close a fault at `offset`.
    fn is_open_in_ledger(&self, offset: InputOffset) -> bool {
        offset >= self.info.closed_fault_offset || self.info.untracked_fault_range.contains(&offset)
    }

    /// Returns the messages and timers at `offsets` that are open although `closed_fault_offset` has passed them.
    /// The shard has not counted their rejections, so only a scan of the history or a copy closes them.
    async fn select_uncounted_open(
        &mut self,
        offsets: &[InputOffset],
        prefixes: &BTreeMap<InputOffset, (FaultKind, String)>,
    ) -> Result<BTreeSet<InputOffset>, Error> {
        let WorkloadInfo { app, key, input_tail, .. } = &self.info;
        let passed = self.info.untracked_fault_range.start..self.info.closed_fault_offset;
        let is_candidate = |offset: &InputOffset| match prefixes.get(offset) {
            Some((FaultKind::Message, _)) if *offset < passed.start => true,
            Some((FaultKind::Message | FaultKind::Timer, _)) => passed.contains(offset),
            _ => false,
        };
        let mut messages: BTreeSet<_> = offsets.iter().copied().filter(is_candidate).collect();
        if let Some(&first) = messages.first() {
            for (_, origin) in self.client.read_origins(*app, key, first..*input_tail).await? {
                let InputOrigin::Redrive { original_offset } = origin;
                messages.remove(&original_offset);
            }
        }
        // A scan of release 0.2 or 0.3 passed the messages that it did not know, as a dismissal does.
        if messages.first().is_some_and(|first| *first < passed.start) {
            if self.is_undismissed.is_none() {
                self.is_undismissed = Some(self.has_no_dismissal().await?);
            }
            messages.retain(|offset| *offset >= passed.start || self.is_undismissed == Some(true));
        }
        Ok(messages)
    }

    /// Returns whether the administration log proves that no dismissal has covered the workload. Each one
    /// is recorded before it starts, and only a recovery of the metadata group removes records.
    async fn has_no_dismissal(&self) -> Result<bool, Error> {
        let map = self.client.fetch_cluster_map().await?;
        let application = map.applications.get(self.info.app.0 as usize);
        let Some(application) =
            application.filter(|_| !map.recoveries.contains_key(&GroupId::METADATA))
        else {
            return Ok(false);
        };
        let dismissals = [None, Some(self.info.key.as_str())]
            .map(|key| format_redrive_start(&format_workloads(&application.name, key), true));
        let mut from = 0;
        loop {
            let records = match self.client.read_admin_log(from, u32::MAX).await {
                Err(Error::PermissionDenied(_)) => return Ok(false),
                result => result?,
            };
            let Some(last) = records.last() else { return Ok(true) };
            if records.iter().any(|record| dismissals.contains(&record.description)) {
                return Ok(false);
            }
            from = last.offset + 1;
        }
    }

    /// Returns a kind and a prefix for the reason of each input at `offsets` whose rejection no
    /// producer receives, although its reason is the guest's own: a copy or, under a deployment
    /// from before format version 3, a message or a timer. Only a scan of the history finds those.
    async fn describe_caused_inputs(
        &mut self,
        mut offsets: &[InputOffset],
    ) -> Result<BTreeMap<InputOffset, (FaultKind, String)>, Error> {
        let (WorkloadInfo { app, key, .. }, mut prefixes) = (&self.info, BTreeMap::new());
        let Some((first, last)) = offsets.first().zip(offsets.last()) else { return Ok(prefixes) };
        for (offset, origin) in self.client.read_origins(*app, key, *first..*last + 1).await? {
            let InputOrigin::Redrive { original_offset } = origin;
            let prefix = format!("the redrive of input {original_offset} was rejected: ");
            prefixes.insert(offset, (FaultKind::Redrive, prefix));
        }
        while self.scans_history && !offsets.is_empty() {
            let inputs = self.read_near_inputs(offsets, |offset| *offset).await?;
            if inputs.is_empty() {
                break;
            }
            for input in inputs.iter() {
                let InputRecord { offset, cause, .. } = input?;
                offsets = &offsets[offsets.partition_point(|other| *other <= offset)..];
                let cause = cause.decode()?;
                if let Some(prefix) = cause.and_then(format_message_prefix) {
                    prefixes.insert(offset, (FaultKind::Message, prefix));
                } else if let Some(InputCause::Timer { timer_id, deadline, set_by }) = cause {
                    self.removed_timers.record_timer(offset, (timer_id, deadline, set_by));
                    let TimerId(id) = timer_id;
                    let prefix = format!("timer {id} was removed after {TIMER_REJECTION_PREFIX}");
                    prefixes.insert(offset, (FaultKind::Timer, prefix));
                }
            }
        }
        Ok(prefixes)
    }

    /// Reads the input of the first of `items`, which ascend, and those that are near it. Starts later
    /// if a trim has overtaken the scan, and returns none if it has removed all later inputs.
    async fn read_near_inputs<T>(
        &self,
        items: &[T],
        get_offset: impl Fn(&T) -> InputOffset,
    ) -> Result<InputBatch, Error> {
        let from = get_offset(&items[0]);
        let near_count =
            items.partition_point(|item| get_offset(item) < from + MAX_INPUTS_PER_READ);
        let limit = (get_offset(&items[near_count - 1]).0 - from.0 + 1) as u32;
        let build_query = |from| WorkloadQuery::FaultInputs { from: InputOffset(from), limit };
        expect_variant!(self.read_retained(from.0, build_query).await?, ShardResponse::Inputs)
    }

    async fn read_outputs(&self, from: OutputStart, limit: u32) -> Result<OutputBatch, Error> {
        let (client, WorkloadInfo { app, key, .. }) = (&self.client, &self.info);
        let response =
            client.read_workload(*app, key, WorkloadQuery::FaultOutputs { from, limit }).await?;
        expect_variant!(response, ShardResponse::Outputs)
    }

    /// Reads from `from`, or from the first later offset that no trim has removed. The horizon applies
    /// only at the start of a scan, because it moves.
    async fn read_retained(
        &self,
        mut from: u64,
        build_query: impl Fn(u64) -> WorkloadQuery,
    ) -> Result<ShardResponse, Error> {
        loop {
            match self.client.read_workload(self.info.app, &self.info.key, build_query(from)).await
            {
                Err(Error::Trimmed { first, .. }) if first > from => from = first,
                result => return result,
            }
        }
    }

    /// Returns all faults at the next few offsets, or none at the end.
    async fn read_faults(&mut self) -> Result<Vec<Fault>, Error> {
        let mut faults = Vec::new();
        while (faults.is_empty() || self.next_output.is_some())
            && let Some(range) = self.ranges.pop_front()
        {
            if range.is_empty() {
                continue;
            }
            let limit = u32::try_from(range.end.0 - range.start.0).unwrap_or(u32::MAX);
            let is_continued = self.next_output.is_some();
            let outputs = match self.next_output.take() {
                Some(from) => self.read_outputs(OutputStart::Output(from), u32::MAX).await?,
                None => self.read_outputs(OutputStart::Input(range.start), limit).await?,
            };
            let (mut next_offset, mut rejections) = (range.end, Vec::new());
            for output in outputs.iter() {
                let OutputRecord { offset, input_offset, timer_id, body, .. } = output?;
                if is_continued && input_offset > range.start {
                    (next_offset, self.next_output) = (input_offset, None);
                    break;
                }
                // A rejection is its input's only output, so the rest of a cut input can be left out.
                next_offset = input_offset + u64::from(timer_id.is_none());
                self.next_output =
                    (timer_id.is_some() && input_offset < range.end).then_some(offset + 1);
                if let OutputBody::Rejected { reason } = body
                    && input_offset < range.end
                {
                    rejections.push((input_offset, timer_id, reason));
                }
            }
            faults.extend(self.select_faults(&rejections).await?);
            self.ranges.push_front(next_offset..range.end);
        }
        let count = faults.iter().filter(|fault| self.is_counted(fault)).count();
        self.unread_count = self.unread_count.saturating_sub(count as u64);
        Ok(faults)
    }

    fn is_counted(&self, fault: &Fault) -> bool {
        fault.is_open && FaultRange::contains_offset(&self.info.open_faults, fault.input_offset)
    }

    /// Closes the workload's open faults in order.
    async fn close_faults(mut self, closure: Closure<'_>) -> Result<RedriveSummary, Error> {
        let (mut closed_count, mut waiting_count, mut has_open_fault) = (0, 0, false);
        // The faults from this offset stay open.
        let mut end = self.info.position.next_input_offset;
        while let faults = self.read_faults().await?
            && !faults.is_empty()
        {
            let mut open: Vec<_> = faults.into_iter().filter(|fault| fault.is_open).collect();
            has_open_fault |= !open.is_empty();
            if let Closure::Redrive(replay) = closure {
                end = self.prepare_redrive(&mut open, end, replay).await?;
            }
            waiting_count += open.extract_if(.., |fault| fault.input_offset >= end).count();
            closed_count += match closure {
                Closure::Dismissal => self.dismiss_inputs(&open).await?,
                Closure::Redrive(_) => self.redrive_inputs(&open).await?,
            };
        }
        if has_open_fault || !self.info.open_faults.is_empty() {
            self.send_redrive(self.build_redrive(end)).await?;
        }
        Ok(RedriveSummary {
            workload_count: (closed_count > 0).into(),
            input_count: closed_count as u64,
            expired_count: self.take_expired_count() + self.trimmed_count,
            waiting_count: waiting_count as u64,
        })
    }

    /// Returns the offset of the first of `faults` that cannot be redriven yet, or `end` if that is
    /// lower. Removes the timers that the guest has cancelled or replaced.
    async fn prepare_redrive(
        &mut self,
        faults: &mut Vec<Fault>,
        end: InputOffset,
        replay: Option<TimerReplay<'_>>,
    ) -> Result<InputOffset, Error> {
        let timers =
            faults.iter().filter(|fault| is_removed_timer(fault) && fault.input_offset < end);
        let offsets: Vec<_> = timers.map(|fault| fault.input_offset).collect();
        let Some(&first) = offsets.first() else { return Ok(end) };
        match replay {
            Some(replay) if self.restore_timers(&offsets, replay).await? => {
                faults.retain(|fault| {
                    !is_removed_timer(fault) || !self.removed_timers.is_changed(fault.input_offset)
                });
                Ok(end)
            }
            _ => Ok(first),
        }
    }

    async fn dismiss_inputs(&mut self, faults: &[Fault]) -> Result<usize, Error> {
        for fault in faults {
            if self.call_id.is_some() && !self.is_counted(fault) {
                self.uncounted_offsets.push(fault.input_offset);
            }
        }
        let dismissed_counts: Vec<_> = faults
            .chunk_by(|left, right| left.input_offset == right.input_offset)
            .filter(|faults| self.is_counted(&faults[0]))
            .map(|faults| (faults[0].input_offset, faults.len() as u64))
            .collect();
        for counts in dismissed_counts.chunks(REDRIVE_BATCH_BYTES / size_of::<(InputOffset, u64)>())
        {
            let redrive = self.build_redrive(counts[counts.len() - 1].0 + 1);
            self.send_redrive(Redrive { dismissed_counts: counts.to_vec(), ..redrive }).await?;
        }
        Ok(faults.len())
    }

    async fn redrive_inputs(&mut self, mut faults: &[Fault]) -> Result<usize, Error> {
        let mut copy_count = 0;
        while let Some(from) = faults.first().map(|fault| fault.input_offset) {
            let (mut batch, mut end) = (InputBatch::default(), from);
            let inputs = self.read_near_inputs(faults, |fault| fault.input_offset).await?;
            let first = inputs.iter().next().transpose()?.map(|input| input.offset);
            if first != Some(from) {
                let count = faults
                    .partition_point(|fault| first.is_none_or(|first| fault.input_offset < first));
                (self.trimmed_count, faults) =
                    (self.trimmed_count + count as u64, &faults[count..]);
                continue;
            }
            for input in inputs.iter() {
                let input = input?;
                let count = faults.partition_point(|fault| fault.input_offset <= input.offset);
                if count == 0
                    || faults[0].input_offset != input.offset
                    || batch.get_size_bytes() >= REDRIVE_BATCH_BYTES
                {
                    continue;
                }
                let timer_count = faults[..count].iter().filter_map(|fault| fault.timer_id).count();
                if timer_count > 0 {
                    let (faulted_at, fault_count) = (input.offset, timer_count as u64);
                    let cause =
                        encode_value(&InputCause::RedriveTimers { faulted_at, fault_count });
                    batch.push(&InputRecord { data: &[], cause: EncodedCause(&cause), ..input });
                }
                copy_count += timer_count;
                if is_removed_timer(&faults[count - 1]) {
                    // The shard has not counted its fault.
                    let cause =
                        InputCause::RedriveTimers { faulted_at: input.offset, fault_count: 0 };
                    batch
                        .push(&InputRecord { cause: EncodedCause(&encode_value(&cause)), ..input });
                    self.uncounted_offsets.push(input.offset);
                    copy_count += 1;
                } else if timer_count < count {
                    batch.push(&input);
                }
                (faults, end) = (&faults[count..], input.offset + 1);
            }
            assert!(!batch.is_empty(), "the read starts with the faulted input {from}");
            copy_count +=
                self.send_redrive(Redrive { inputs: batch, ..self.build_redrive(end) }).await?;
        }
        Ok(copy_count)
    }

    /// Returns the request that closes the faults below `end` and appends nothing.
    fn build_redrive(&self, end: InputOffset) -> Redrive {
        let (app, key, scans_history) = (self.info.app, self.info.key.clone(), self.scans_history);
        let (inputs, dismissed_counts) = Default::default();
        let undismissed_end = match self.is_undismissed {
            Some(true) => self.info.untracked_fault_range.start,
            _ => InputOffset(0),
        };
        Redrive {
            author: None,
            app,
            key,
            inputs,
            end,
            scans_history,
            dismissed_counts,
            call: None,
            undismissed_end,
        }
    }

    async fn send_redrive(&mut self, mut redrive: Redrive) -> Result<usize, Error> {
        let count = self.uncounted_offsets.partition_point(|offset| *offset < redrive.end);
        let uncounted_fault_count = self.uncounted_offsets.drain(..count).len() as u64;
        redrive.call = self.call_id.map(|id| RedriveCall { id, uncounted_fault_count });
        let shard = self.client.locate_shard(redrive.app, &redrive.key);
        let response = self.client.request_shard(shard, ShardRequest::Redrive(redrive));
        Ok(expect_variant!(response.await?, ShardResponse::Origins)?.len())
    }
}

fn add_counts(total: &mut RedriveSummary, part: RedriveSummary) {
    total.workload_count += part.workload_count;
    total.input_count += part.input_count;
    total.expired_count += part.expired_count;
    total.waiting_count += part.waiting_count;
}

impl Client {
    /// Streams the selected faults in batches, by key and then by offset.
    pub async fn list_faults(
        &self,
        app: AppId,
        selection: &FaultSelection,
    ) -> Result<BoxStream<'static, Result<Vec<Fault>, Error>>, Error> {
        let (client, scans_history) = (self.clone(), selection.scans_history);
        let start_scan = move |info| {
            let scanner = FaultScanner::open(client.clone(), info, scans_history);
            async move {
                let mut scanner = scanner.await?;
                let first = scanner.read_listed_faults().await?;
                let remaining = stream::try_unfold(scanner, |mut scanner| async move {
                    let faults = scanner.read_listed_faults().await?;
                    Ok((!faults.is_empty()).then_some((faults, scanner)))
                });
                Ok::<_, Error>(stream::iter([Ok(first)]).chain(remaining))
            }
        };
        let scans = stream::iter(self.select_workloads(app, selection).await?).map(start_scan);
        Ok(scans.buffered(CONCURRENT_WORKLOAD_COUNT).try_flatten().boxed())
    }

    /// Appends the input of each selected open fault again, in order. No input is appended twice,
    /// however many calls fail, repeat or overlap. A workload's faults wait from the first timer that
    /// failed under format version 2, which needs [`Self::redrive_faults_with`].
    pub async fn redrive_faults(
        &self,
        app_name: &str,
        selection: &FaultSelection,
        actor: Option<String>,
    ) -> Result<RedriveSummary, Error> {
        self.close_faults(app_name, selection, Closure::Redrive(None), actor).await
    }

    /// Like [`Self::redrive_faults`], and also fires the timers that failed under format version 2.
    /// `tailfold_audit::Auditor::redrive_faults` provides `replay`.
    pub async fn redrive_faults_with(
        &self,
        app_name: &str,
        selection: &FaultSelection,
        actor: Option<String>,
        replay: TimerReplay<'_>,
    ) -> Result<RedriveSummary, Error> {
        self.close_faults(app_name, selection, Closure::Redrive(Some(replay)), actor).await
    }

    /// Closes the selected open faults for good, without appending their inputs.
    pub async fn dismiss_faults(
        &self,
        app_name: &str,
        selection: &FaultSelection,
        actor: Option<String>,
    ) -> Result<RedriveSummary, Error> {
        self.close_faults(app_name, selection, Closure::Dismissal, actor).await
    }

    /// Returns the origin of each input in `range` that no producer appended.
    pub async fn read_origins(
        &self,
        app: AppId,
        key: &str,
        range: Range<InputOffset>,
    ) -> Result<BTreeMap<InputOffset, InputOrigin>, Error> {
        let mut origins = BTreeMap::new();
        let mut next = Some(range.start);
        while let Some(from) = next {
            let response =
                self.read_workload(app, key, WorkloadQuery::Origins { from, end: range.end });
            let page = expect_variant!(response.await?, ShardResponse::Origins)?;
            next = page.get(MAX_ORIGINS_PER_READ - 1).map(|(last, _)| *last + 1);
            origins.extend(page);
        }
        Ok(origins)
    }

    async fn close_faults(
        &self,
        app_name: &str,
        selection: &FaultSelection,
        closure: Closure<'_>,
        actor: Option<String>,
    ) -> Result<RedriveSummary, Error> {
        let is_dismissal = matches!(closure, Closure::Dismissal);
        let change = Change::RecordRedrive {
            app: app_name.to_owned(),
            key: selection.key.clone(),
            is_dismissal,
        };
        let map = self.apply_change(change, actor.clone()).await?;
        let app = map.find_application(app_name)?;
        // A retry continues an unfinished attempt. After a finished one, it would close later faults.
        let has_identity = self.idempotency_key.is_some();
        let build_completion = |summary| Change::CompleteRedrive {
            app: app_name.to_owned(),
            key: selection.key.clone(),
            is_dismissal,
            summary,
        };
        let (context, completion) =
            (self.begin_change(actor.clone()), build_completion(RedriveSummary::default()));
        // The selection precedes the check, so a delayed attempt closes no fault after the completion.
        let workloads = stream::iter(self.select_workloads(app, selection).await?);
        if has_identity
            && let Some(result) = self.fetch_change_result(&context, &completion).await?
        {
            return Ok(result.redrive_summary);
        }
        let call_id = has_identity.then(|| self.compute_change_id(&context, &completion) as u64);
        let close_workload = |info| async move {
            let scanner = FaultScanner::open(self.clone(), info, selection.scans_history).await?;
            FaultScanner { call_id, ..scanner }.close_faults(closure).await
        };
        let mut counts = workloads.map(close_workload).buffer_unordered(CONCURRENT_WORKLOAD_COUNT);
        let mut summary = RedriveSummary::default();
        while let Some(part) = counts.try_next().await? {
            add_counts(&mut summary, part);
        }
        if let Some(call_id) = call_id {
            // The shards' counts can have expired during a long attempt.
            let total = self.fetch_redrive_counts(app, selection, call_id).await?;
            summary.workload_count = summary.workload_count.max(total.workload_count);
            summary.input_count = summary.input_count.max(total.input_count);
            summary.expired_count = summary.expired_count.max(total.expired_count);
            self.apply_change(build_completion(summary), actor).await?;
        }
        Ok(summary)
    }

    /// Returns the faults that all attempts of a call have closed.
    async fn fetch_redrive_counts(
        &self,
        app: AppId,
        selection: &FaultSelection,
        call_id: u64,
    ) -> Result<RedriveSummary, Error> {
        let selected = selection.key.as_ref().map(|key| self.locate_shard(app, key));
        let responses = (self.shared.layout.list_shards())
            .filter(|shard| selected.is_none_or(|selected| selected == *shard))
            .map(|shard| {
                self.request_shard(shard, ShardRequest::GetRedriveCounts { app, call_id })
            });
        let mut total = RedriveSummary::default();
        for response in try_join_all(responses).await? {
            add_counts(&mut total, expect_variant!(response, ShardResponse::RedriveCounts)?);
        }
        Ok(total)
    }

    async fn select_workloads(
        &self,
        app: AppId,
        selection: &FaultSelection,
    ) -> Result<Vec<WorkloadInfo>, Error> {
        let mut workloads = match &selection.key {
            Some(key) => {
                let info = self.describe_workload(app, key).await?;
                vec![info.ok_or_else(|| Error::NotFound(format!("workload {key:?}")))?]
            }
            None if selection.scans_history => self.list_workloads(app, "").await?,
            None => self.list_incidents(app, Incident::Faulted).await?,
        };
        workloads.sort_by(|left, right| left.key.cmp(&right.key));
        Ok(workloads)
    }
}
