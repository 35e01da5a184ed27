//! The producers of each application in each shard.
//!
//! Applications share no session, batch or flush interval, so one whose appends wait or are refused
//! delays no other.

use std::collections::BTreeMap;

use tailfold_protocol::{
    AppId, Error, GroupId, MonotonicTime, RequestId, message::Response, wait::BatchWait,
};

use super::{
    CoreConfig, batch::ShardAppend, context::Context, producer::ShardProducer,
    send_interval::SendInterval,
};

struct ApplicationProducers {
    by_shard: BTreeMap<GroupId, ShardProducer>,
    send_interval: SendInterval,
}

pub(super) struct Producers {
    config: CoreConfig,
    /// The applications with unfinished appends.
    busy: BTreeMap<AppId, ApplicationProducers>,
    idle: BTreeMap<AppId, ApplicationProducers>,
}

impl Producers {
    pub(super) fn new(config: CoreConfig) -> Self {
        Self { config, busy: BTreeMap::new(), idle: BTreeMap::new() }
    }

    pub(super) fn is_idle(&self) -> bool {
        self.busy.is_empty()
    }

    /// Returns the wait of each producer's oldest append.
    pub(super) fn list_waits(&self, now: MonotonicTime) -> impl Iterator<Item = BatchWait> {
        let new_deadline = now + self.config.timeout;
        self.busy.iter().flat_map(move |(&app, producers)| {
            producers.by_shard.values().filter_map(move |producer| {
                let duration = new_deadline.duration_since(producer.get_deadline()?);
                Some(BatchWait { app, duration, error: producer.describe_last_error() })
            })
        })
    }

    pub(super) fn submit_append(
        &mut self,
        now: MonotonicTime,
        shard: GroupId,
        append: ShardAppend,
    ) {
        let (app, config) = (append.app, &self.config);
        let producers = self.busy.entry(app).or_insert_with(|| {
            self.idle.remove(&app).unwrap_or_else(|| ApplicationProducers {
                by_shard: BTreeMap::new(),
                send_interval: SendInterval::new(config.max_flush_interval),
            })
        });
        let create_producer = || ShardProducer::new(shard, config.stops_at_key_conflict);
        let producer = producers.by_shard.entry(shard).or_insert_with(create_producer);
        producer.submit_append(append, now + config.timeout);
    }

    pub(super) fn handle_response(
        &mut self,
        context: &mut Context<'_>,
        shard: GroupId,
        id: RequestId,
        result: Result<Response, Error>,
    ) {
        for ApplicationProducers { by_shard, send_interval } in self.busy.values_mut() {
            if let Some(producer) =
                by_shard.get_mut(&shard).filter(|producer| producer.has_request(id))
            {
                return producer.handle_response(context, send_interval, id, result);
            }
        }
    }

    pub(super) fn poll(&mut self, context: &mut Context<'_>) -> Option<MonotonicTime> {
        let deadlines = self.busy.values_mut().filter_map(
            |ApplicationProducers { by_shard, send_interval }| {
                let flush_time = send_interval.get_flush_time();
                by_shard
                    .values_mut()
                    .filter_map(|producer| producer.poll(context, flush_time, send_interval))
                    .min()
            },
        );
        let deadline = deadlines.min();
        self.idle.extend(self.busy.extract_if(.., |_, producers| {
            producers.by_shard.values().all(ShardProducer::is_idle)
        }));
        deadline
    }
}
