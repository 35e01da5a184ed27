//! An agent's work for one shard: it routes the leader's messages to the slots.

mod feed;
mod queues;
mod reports;
mod table;

use std::collections::BTreeMap;

use tailfold_protocol::{
    AppId, ConnectionId, DeploymentId, Digest, Error, MonotonicTime, RequestId, Term,
    WorkloadIndex,
    agent::{AgentMessage, Notice},
    machine::{JobClass, Network},
    message::Response,
    step::Position,
    table::TableQuery,
    time::select_earliest,
};

use self::{feed::handle_feed, queues::Queues, table::Slots};
use crate::{
    application_table::ApplicationTable,
    fetcher::{Fetcher, Resource},
    guest_pool::FlowKey,
    host::{Host, JobResult},
    load::ShardLoad,
    port::Port,
    preloader::Preloader,
    refold::{RefoldVerdict, advance_refold},
    scope::{Catalog, Scope, Usage},
    slot::Queue,
    tables::ShardTables,
    uploader::Uploader,
};

/// The parameters that every handler needs.
pub struct Environment<'a> {
    pub now: MonotonicTime,
    pub host: &'a mut Host,
    pub network: &'a mut dyn Network,
}

pub struct Shard {
    pub term: Term,
    override_count: u32,
    /// Whether `port.main` is open. Without a leader, no workload is assigned.
    pub has_leader: bool,
    pub port: Port,
    slots: Slots,
    queues: Queues,
    fetcher: Fetcher,
    uploader: Uploader,
    usage: ApplicationTable<Usage>,
    shard_load: ShardLoad,
    catalog: Catalog,
    preloader: Preloader,
    /// The latest programs of the applications before this one were found loaded.
    first_unloaded_app: AppId,
    tables: ShardTables,
}

impl Shard {
    pub fn new(term: Term, override_count: u32, port: Port) -> Self {
        let (slots, queues, fetcher, uploader, usage, catalog) = Default::default();
        Self {
            term,
            override_count,
            has_leader: true,
            port,
            slots,
            queues,
            fetcher,
            uploader,
            usage,
            shard_load: ShardLoad::default(),
            catalog,
            preloader: Preloader::default(),
            first_unloaded_app: AppId(0),
            tables: ShardTables::default(),
        }
    }

    fn enter_scope<'a>(
        &'a mut self,
        environment: &'a mut Environment<'_>,
    ) -> (Scope<'a>, &'a mut Slots, &'a mut Queues) {
        let Self {
            port, slots, queues, fetcher, uploader, usage, shard_load, catalog, tables, ..
        } = self;
        let (now, host, network) =
            (environment.now, &mut *environment.host, &mut *environment.network);
        (
            Scope {
                now,
                host,
                network,
                port,
                fetcher,
                uploader,
                usage,
                shard_load,
                catalog,
                tables,
            },
            slots,
            queues,
        )
    }

    /// Closes the connections and ends every assignment.
    pub fn detach_leader(&mut self, environment: &mut Environment<'_>) {
        if std::mem::take(&mut self.has_leader) {
            let (mut scope, slots, _) = self.enter_scope(environment);
            scope.network.close(scope.port.main);
            scope.port.close_bulk(scope.now, scope.network);
            scope.fetcher.reset_requests(None);
            scope.uploader.restart_uploads();
            scope.host.cancel_refolds(scope.port.shard);
            slots.iter_mut().for_each(|slot| slot.detach_leader(&mut scope));
            self.preloader.remove_upcoming_deployments(&mut self.catalog);
            self.first_unloaded_app = AppId(0);
            self.tables.detach_leader();
        }
    }

    /// Discards every instance if the shard was rewound, because it can have folded lost inputs.
    pub fn set_override_count(&mut self, environment: &mut Environment<'_>, override_count: u32) {
        if std::mem::replace(&mut self.override_count, override_count) != override_count {
            let (mut scope, slots, _) = self.enter_scope(environment);
            slots.iter_mut().for_each(|slot| slot.evict(&mut scope));
        }
    }

    /// Closes the bulk connection, and repeats what was outstanding on it.
    pub fn reset_bulk(&mut self, environment: &mut Environment<'_>) {
        self.port.close_bulk(environment.now, environment.network);
        self.uploader.restart_uploads();
        for index in self.fetcher.reset_requests(Some(self.port.main)) {
            self.slots
                .find_slot(index)
                .into_iter()
                .for_each(|slot| self.queues.mark_runnable(slot));
        }
    }

    pub fn handle_message(
        &mut self,
        environment: &mut Environment<'_>,
        connection: ConnectionId,
        message: AgentMessage,
    ) {
        let is_main = connection == self.port.main;
        let (mut scope, slots, queues) = self.enter_scope(environment);
        match message {
            AgentMessage::Feed(batch) if is_main => {
                if let Err(error) = handle_feed(&mut scope, slots, queues, &batch) {
                    tracing::error!(shard = %scope.port.shard, %error, "closing the leader's connection");
                    self.detach_leader(environment);
                }
            }
            AgentMessage::Deployments(deployments) if is_main => {
                for (app, deployment) in deployments {
                    let (id, key) = (deployment.id, deployment.compute_program_key());
                    self.catalog.insert((app, id), (deployment, key));
                    self.preloader.add_deployment(app, id);
                    self.first_unloaded_app = self.first_unloaded_app.min(app);
                }
                environment.host.is_eviction_due = true;
            }
            AgentMessage::UpcomingDeployment { app, deployment } if is_main => {
                let (id, key) = (deployment.id, deployment.compute_program_key());
                self.catalog.insert((app, id), (*deployment, key));
                self.preloader.add_upcoming_deployment(app, id);
                self.first_unloaded_app = self.first_unloaded_app.min(app);
            }
            AgentMessage::InstalledTables { app, tables } if is_main => {
                scope.handle_installed_tables(app, *tables);
                queues.cancel_retry_delay();
            }
            AgentMessage::UpcomingTables { app, record, is_awaited } if is_main => {
                scope.handle_upcoming_tables(app, *record, is_awaited)
            }
            AgentMessage::DeltasEnabled if is_main => scope.port.are_deltas_enabled = true,
            AgentMessage::UploadGrant { app } if is_main => scope.uploader.record_grant(app),
            AgentMessage::ReportInterval(interval) if is_main => {
                scope.port.pacing.interval = interval
            }
            AgentMessage::History { workload, result } => {
                if let Some(request) = scope.fetcher.take_restore_request(connection, workload)
                    && let Some(slot) = slots.find_slot(workload)
                {
                    slot.handle_history(&mut scope, &request, result);
                    queues.mark_runnable(slot);
                }
            }
            _ => {}
        }
    }

    /// Handles a response on the bulk connection.
    pub fn handle_response(
        &mut self,
        environment: &mut Environment<'_>,
        id: RequestId,
        result: Result<Response, Error>,
    ) {
        if environment.host.refolder.is_own_request(id) {
            return environment.host.handle_refold_response(environment.now, id, result);
        }
        let (mut scope, slots, queues) = self.enter_scope(environment);
        if let Some((subject, sent_at)) = scope.fetcher.take_table_request(id) {
            let duration = scope.now.duration_since(sent_at);
            let result = result.and_then(|response| match response {
                Response::Shard(response) => {
                    scope.handle_table_response(subject, response, duration)
                }
                _ => Err(Error::InvalidRequest("expected the response of a shard".into())),
            });
            match result {
                Ok(()) if subject.1 == TableQuery::Installed => queues.cancel_retry_delay(),
                Ok(()) => {}
                // A waiting workload or the next tick repeats the request.
                Err(error) => {
                    tracing::debug!(shard = %scope.port.shard, ?subject, %error, "cannot read a table")
                }
            }
            return;
        }
        let Some(response) =
            scope.fetcher.handle_response(scope.now, (scope.host, scope.catalog), id, result)
        else {
            return;
        };
        match response {
            (Resource::Module { app, deployment }, Ok(module)) => {
                let class = match self.preloader.is_upcoming(app, deployment) {
                    true => JobClass::LongGuest,
                    false => JobClass::Foreground,
                };
                if let Some((deployment, _)) = self.catalog.get(&(app, deployment)) {
                    environment.host.compile_module(deployment.clone(), module, class);
                }
            }
            (resource @ Resource::Module { .. }, Err(error)) => {
                tracing::debug!(shard = %scope.port.shard, ?resource, %error, "cannot read a module");
                scope.fetcher.request_resource(resource);
                self.reset_bulk(environment);
            }
            (Resource::Table { .. }, _) => {}
            (Resource::Chunk { workload, offset, .. }, result) => {
                if let Some(slot) = slots.find_slot(workload)
                    && slot.handle_chunk(&mut scope, offset, result)
                {
                    queues.mark_runnable(slot);
                }
            }
        }
    }

    pub fn handle_job_result(
        &mut self,
        environment: &mut Environment<'_>,
        workload: WorkloadIndex,
        result: JobResult,
    ) {
        let (mut scope, slots, queues) = self.enter_scope(environment);
        if let Some(slot) = slots.find_slot(workload) {
            slot.handle_job_result(&mut scope, result);
            queues.mark_runnable(slot);
        }
    }

    pub fn handle_compilation(&mut self) {
        self.queues.cancel_retry_delay();
    }

    pub fn handle_table_insertion(&mut self) {
        self.queues.cancel_retry_delay();
        self.tables.is_prefetch_due = true;
    }

    /// Sends the steps, does queued work, and returns when more is due.
    pub fn poll(
        &mut self,
        environment: &mut Environment<'_>,
        budget_ns: u64,
    ) -> Option<MonotonicTime> {
        if !self.has_leader {
            return None;
        }
        self.preloader.request_next_module(&self.catalog, environment.host, &mut self.fetcher);
        let modules = (&self.catalog, &*environment.host);
        self.preloader.load_upcoming_modules(modules, &mut self.fetcher, &mut self.port);
        let (mut scope, slots, queues) = self.enter_scope(environment);
        if let Some((workload, verdict)) = scope.host.take_refold_verdict(scope.port.shard) {
            if let RefoldVerdict::Mismatch(reason) = &verdict {
                tracing::error!(shard = %scope.port.shard, %workload, "the state is wrong: {reason}");
                scope.port.push_notice(Notice::WrongState(workload));
            }
            if let Some(slot) = slots.find_slot(workload) {
                slot.handle_refold_verdict(&mut scope, &verdict);
                queues.mark_runnable(slot);
            }
        }
        queues.flush_dirty_slots(&mut scope, slots);
        let run_deadline = queues.run_slots(&mut scope, slots, budget_ns);
        let run_deadline = select_earliest(run_deadline, advance_refold(&mut scope));
        scope.prefetch_tables();
        let Scope { now, host, catalog, network, port, fetcher, uploader, .. } = scope;
        let report_deadline =
            port.poll_report(now, network, host.guest_pool.count_runnable_jobs() > 0);
        fetcher.send_requests(now, (host, catalog), port, network);
        let is_urgent = host.replay_budget.is_debt_excessive();
        let upload_deadline = uploader.send_parts(now, port, network, is_urgent);
        let deadlines = [report_deadline, upload_deadline, port.get_redial_deadline(now)];
        deadlines.into_iter().fold(run_deadline, select_earliest)
    }

    /// Runs a workload that the guest pool has granted a thread for `flow`.
    pub fn handle_grant(
        &mut self,
        environment: &mut Environment<'_>,
        workload: WorkloadIndex,
        flow: FlowKey,
    ) {
        let (mut scope, slots, queues) = self.enter_scope(environment);
        if let Some(slot) = slots.find_slot(workload) {
            slot.flags.remove(Queue::Thread(flow.tier), flow.priority);
            queues.run_slot(&mut scope, slot);
        }
    }

    pub fn has_skipped_work(&self) -> bool {
        self.has_leader && self.queues.has_skipped_work
    }

    pub fn count_lagging(&mut self, counts: &mut BTreeMap<AppId, usize>) {
        if self.has_leader {
            self.queues.count_lagging(&mut self.slots, counts);
        }
    }

    /// Renews the lease, and resets transfers that have stopped.
    pub fn handle_tick(&mut self, environment: &mut Environment<'_>) {
        let now = environment.now;
        (self.port.is_report_due, self.tables.is_prefetch_due) = (true, true);
        if self.uploader.has_timed_out(now)
            || self.port.bulk.is_some_and(|bulk| self.fetcher.has_timed_out(now, bulk))
        {
            self.reset_bulk(environment);
        }
    }

    /// Frees empty queues and an unused bulk connection.
    pub fn release_resources(&mut self, host: &Host, network: &mut dyn Network) {
        self.queues.remove_empty_queues();
        self.port.requested_assignments.clear();
        if self.fetcher.is_idle()
            && self.uploader.is_idle()
            && !host.refolder.is_using_shard(self.port.shard)
        {
            self.port.close_idle_bulk(network);
        }
    }

    /// Sweeps about `remaining_count` further slots, and subtracts their number. Returns whether
    /// the sweep has passed the last slot.
    pub fn sweep_slots(
        &mut self,
        environment: &mut Environment<'_>,
        victim: Option<AppId>,
        remaining_count: &mut usize,
    ) -> bool {
        let (mut scope, slots, queues) = self.enter_scope(environment);
        while *remaining_count > 0 {
            let has_page = slots.sweep_page(|slot| {
                *remaining_count = remaining_count.saturating_sub(1);
                let had_instance = slot.get_instance().is_some();
                let is_kept = slot.sweep(&mut scope, victim);
                if is_kept && had_instance && slot.get_instance().is_none() && !slot.is_idle() {
                    queues.mark_runnable(slot);
                }
                is_kept
            });
            if !has_page {
                return true;
            }
        }
        false
    }

    /// Returns whether `host` has the program of each application's latest deployment.
    pub fn has_loaded_latest_programs(&mut self, host: &Host) -> bool {
        for (&(app, id), (_, key)) in
            self.catalog.range((self.first_unloaded_app, DeploymentId(0))..)
        {
            self.first_unloaded_app = app;
            if !self.catalog.contains_key(&(app, id + 1)) && !host.has_loaded_module(key) {
                return false;
            }
        }
        true
    }

    /// Lists the program keys of each application's two latest deployments.
    pub fn list_recent_programs(&self) -> impl Iterator<Item = &Digest> {
        let recent = self
            .catalog
            .iter()
            .filter(|((app, id), _)| !self.catalog.contains_key(&(*app, *id + 2)));
        recent.map(|(_, (_, key))| key)
    }

    pub fn inspect_instance(&mut self, workload: WorkloadIndex) -> Option<(Position, Digest)> {
        self.slots.find_slot(workload)?.inspect_instance()
    }
}
