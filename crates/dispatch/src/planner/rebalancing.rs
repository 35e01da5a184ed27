//! Moves buckets from busy and unfit agents to those with room.

use std::{collections::BTreeMap, time::Duration};

use tailfold_protocol::{MonotonicTime, agent::LOAD_SMOOTHING_TIME};

use super::{
    AgentIndex, Application, Fitness, Fleet, PLANNING_INTERVAL, Planner,
    agent_estimate::AgentEstimate, buckets::Bucket,
};

/// Below these levels an agent's queue is short, and a move gains nothing. A move of a cheap application
/// also costs frames.
const MIN_EXPENSIVE_SOURCE_LEVEL: f32 = 0.5;
const MIN_CHEAP_SOURCE_LEVEL: f32 = 0.75;
/// Levels count as unequal from half of the mean room, within these bounds. The lower one is their noise.
const MIN_LEVEL_GAP: f32 = 0.06;
const MAX_LEVEL_GAP: f32 = 0.2;
/// A bucket moves only if it asks for more CPU time in this many seconds than its move takes.
const PAYBACK_S: f32 = 4.0;
/// The same on an agent with this queue, whose inputs stay late until something moves.
const LATE_PAYBACK_S: f32 = 20.0;
const LATE_QUEUE_DELAY: Duration = Duration::from_millis(200);
/// The time over which the restores of returning buckets count.
const RETURN_HORIZON_S: f32 = 10.0;
/// What each move costs besides, if the shard's agents did nothing but restore.
const FULL_RECOVERY_SURCHARGE_S: f32 = 0.2;
const WORKLOAD_MOVE_S: f32 = 0.001;
const MOVED_BYTES_PER_S: f32 = 400e6;
/// A state also crosses its leader's link, which every commit of that node shares. That counts like this much
/// CPU time, unless the bucket moves to its standby.
const LINK_PRICE_S_PER_BYTE: f32 = 0.05 / 1e6;
/// A longer restore runs at a low priority, so it takes little from the new agent's inputs. It gets about
/// [`RESTORE_CPU_SHARE`], and the agent receives no second one meanwhile.
const LONG_MOVE_S: f32 = 0.04;
/// A bucket stays this long after a move, so that a wrong estimate cannot pass it around.
const MIN_STAY: Duration = Duration::from_millis(500);
const MAX_MOVE_CORES: f32 = 0.1;
const RESTORE_CPU_SHARE: f32 = 0.3;
/// A bucket above this level would overload another agent as well, so its neighbors move instead. It
/// leaves only for an agent with this many times the capacity.
const DOMINANT_LEVEL: f32 = 0.7;
const DOMINANT_CAPACITY_FACTOR: f32 = 1.25;
/// CPU time does not show a slow core, so a bucket that overloads an agent alone also tries others. The
/// time between its trials starts at this value, and grows by the factor.
const MIN_TRIAL_INTERVAL: Duration = Duration::from_millis(125);
const TRIAL_INTERVAL_FACTOR: u32 = 16;
/// A move fills its target up to this level, because moves between full agents only add work. A bucket
/// above [`LARGE_LEVEL`] fits nowhere in a busy fleet, so it may displace smaller ones.
const MAX_TARGET_LEVEL: f32 = 0.92;
const LARGE_LEVEL: f32 = 0.2;
/// Bounds what one overloaded agent adds to a mean.
const MAX_COUNTED_LEVEL: f32 = 1.5;
/// The room of a full agent when buckets have to go somewhere.
const MIN_FORCED_ROOM: f32 = 0.02;

/// A seeded sequence, so that a simulation is reproducible.
pub(super) struct Random {
    seed: u64,
    draw_count: u64,
}

impl Random {
    pub fn new(seed: u64) -> Self {
        Self { seed, draw_count: 0 }
    }

    /// Returns a value from 0 up to but excluding 1.
    fn draw_fraction(&mut self) -> f32 {
        self.draw_count += 1;
        let hash = xxhash_rust::xxh3::xxh3_64_with_seed(&self.draw_count.to_le_bytes(), self.seed);
        (hash >> 40) as f32 / (1 << 24) as f32
    }

    /// Draws one of `targets` with a probability in proportion to its weight.
    pub fn draw_target<'a>(
        &mut self,
        targets: &'a mut [Target],
        get_weight: impl Fn(&Target) -> f32,
    ) -> Option<&'a mut Target> {
        let mut remainder = targets.iter().map(&get_weight).sum::<f32>() * self.draw_fraction();
        targets.iter_mut().find(|target| {
            let weight = get_weight(target);
            remainder -= weight;
            weight > 0.0 && remainder <= 0.0
        })
    }

    /// Like [`Self::draw_target`], but returns the standby of `candidate` if that has any weight.
    fn select_target<'a>(
        &mut self,
        targets: &'a mut [Target],
        candidate: &Candidate,
        get_weight: impl Fn(&Target) -> f32,
    ) -> Option<&'a mut Target> {
        let is_standby =
            |target: &Target| Some(target.agent) == candidate.standby && get_weight(target) > 0.0;
        match targets.iter().position(is_standby) {
            Some(index) => Some(&mut targets[index]),
            None => self.draw_target(targets, get_weight),
        }
    }
}

/// An agent that can take buckets, during one plan.
pub(super) struct Target {
    pub agent: AgentIndex,
    pub capacity_cores: f32,
    pub level: f32,
    /// The higher of `level` and the level over seconds.
    pub lasting_level: f32,
    pub free_bytes: f32,
    pub shard_count: f32,
    restored_at: MonotonicTime,
}

impl Target {
    pub fn has_room_for(&self, candidate: &Candidate) -> bool {
        self.level + candidate.cores / self.capacity_cores < MAX_TARGET_LEVEL
            && candidate.size_bytes <= self.free_bytes
    }

    /// Expects `candidate` with `cores` from this leader, and as much from some of the `leader_count` leaders that
    /// move work for the same reason. A single large bucket has no such counterparts.
    pub fn add_bucket(
        &mut self,
        fleet: &mut Fleet,
        candidate: &Candidate,
        cores: f32,
        leader_count: f32,
    ) {
        self.free_bytes -= candidate.size_bytes;
        let other_count = (leader_count.min(self.shard_count) - 1.0) / 2.0;
        let cores = cores + other_count * cores.min(MIN_LEVEL_GAP / 2.0);
        self.level += cores / self.capacity_cores;
        self.lasting_level += cores / self.capacity_cores;
        fleet.add_demand(self.agent, cores);
    }
}

/// A bucket that can move.
pub(super) struct Candidate {
    app_index: usize,
    bucket_index: usize,
    pub cores: f32,
    /// At least 1.
    pub size_bytes: f32,
    move_s: f32,
    /// That a workload has an input within [`RETURN_HORIZON_S`]. It moves at its next one.
    move_probability: f32,
    /// What the move adds to the new agent at first.
    move_cores: f32,
    /// Needs no restore.
    standby: Option<AgentIndex>,
}

fn sort_by_gain(candidates: &mut [Candidate]) {
    let get_gain = |candidate: &Candidate| candidate.cores / candidate.move_s;
    candidates.sort_by(|first, second| get_gain(second).total_cmp(&get_gain(first)));
}

pub(super) fn compute_mean_level(targets: &[Target]) -> f32 {
    let cores = targets.iter().map(|item| item.level.min(MAX_COUNTED_LEVEL) * item.capacity_cores);
    let capacity_cores: f32 = targets.iter().map(|target| target.capacity_cores).sum();
    if targets.is_empty() { 0.0 } else { cores.sum::<f32>() / capacity_cores }
}

impl Fleet {
    fn add_demand(&mut self, agent: AgentIndex, cores: f32) {
        self.estimates.get_mut(&agent).into_iter().for_each(|estimate| estimate.add_demand(cores));
    }

    /// Returns whether `owner` can take `candidate` back now, and if so expects its demand and its restore.
    fn admit_return(
        &mut self,
        now: MonotonicTime,
        owner: AgentIndex,
        candidate: &Candidate,
    ) -> bool {
        let is_ready = self.fitnesses.get(&owner) == Some(&Fitness::Ready);
        let Some(estimate) = self.estimates.get_mut(&owner) else {
            // Only an agent of release 0.4 reports its utilization without a load.
            return is_ready && self.utilizations.contains_key(&owner);
        };
        let is_admitted = is_ready
            && estimate.restored_at < now + PLANNING_INTERVAL
            && estimate.get_recent_level() < MAX_TARGET_LEVEL;
        if is_admitted {
            estimate.add_demand(candidate.cores);
            // The agent's other leaders return their buckets at the same time.
            let restore_s =
                candidate.move_s * candidate.move_probability * estimate.get_shard_count();
            estimate.add_restore(now, restore_s / RESTORE_CPU_SHARE);
        }
        is_admitted
    }

    /// Lists the ready agents with free memory. Without `is_urgent`, only lasting room counts.
    pub fn list_targets(&self, is_urgent: bool) -> Vec<Target> {
        (self.estimates.iter())
            .filter(|(agent, estimate)| {
                self.fitnesses.get(agent) == Some(&Fitness::Ready)
                    && estimate.get_free_bytes() >= 0.0
            })
            .map(|(agent, estimate)| {
                let level = estimate.get_recent_level() + estimate.get_queue_level();
                let lasting_level = level.max(estimate.get_settled_level());
                Target {
                    agent: *agent,
                    capacity_cores: estimate.get_capacity_cores(),
                    level: if is_urgent { level } else { lasting_level },
                    lasting_level,
                    free_bytes: estimate.get_free_bytes(),
                    shard_count: estimate.get_shard_count(),
                    restored_at: estimate.restored_at,
                }
            })
            .collect()
    }
}

impl Application {
    fn list_candidates(
        &self,
        app_index: usize,
        is_included: impl Fn(&Bucket) -> bool,
    ) -> impl Iterator<Item = (&Bucket, Candidate)> {
        let input_ns = self.cost.get_mean_ns(1).unwrap_or(0.0);
        let buckets = self.table.iter().flat_map(|table| {
            table.buckets.iter().enumerate().map(move |(index, bucket)| (table, index, bucket))
        });
        buckets.filter(move |(_, _, bucket)| is_included(bucket)).map(
            move |(table, index, bucket)| {
                let size_bytes = match bucket.workload_bytes {
                    0 => self.workload_bytes,
                    size_bytes => size_bytes as f32,
                };
                let move_s =
                    (WORKLOAD_MOVE_S + size_bytes / MOVED_BYTES_PER_S) * table.workloads_per_bucket;
                let rate = table.demand.estimate_rate(index);
                let cores = rate * table.demand.estimate_input_s(index, input_ns);
                let workload_rate = rate / table.workloads_per_bucket;
                let move_probability = (workload_rate * RETURN_HORIZON_S).min(1.0);
                let move_rate = workload_rate.min(1.0 / LOAD_SMOOTHING_TIME.as_secs_f32());
                let move_cores = (move_s * move_rate).min(MAX_MOVE_CORES);
                let bucket_index = index;
                (
                    bucket,
                    Candidate {
                        app_index,
                        bucket_index,
                        cores,
                        size_bytes: (size_bytes * table.workloads_per_bucket).max(1.0),
                        move_s,
                        move_probability,
                        move_cores,
                        standby: bucket.standby,
                    },
                )
            },
        )
    }
}

/// An agent that is too busy.
struct Source {
    level: f32,
    is_urgent: bool,
    candidates: Vec<Candidate>,
}

impl Planner {
    pub(super) fn get_bucket_mut(&mut self, candidate: &Candidate) -> &mut Bucket {
        let table = self.applications[candidate.app_index].table.as_mut();
        &mut table.expect("a candidate is a bucket of a table").buckets[candidate.bucket_index]
    }

    /// Lists the buckets that `is_included` accepts, with the highest demand first.
    pub(super) fn list_buckets(&self, is_included: impl Fn(&Bucket) -> bool) -> Vec<Candidate> {
        let applications = self.list_planned();
        let mut candidates: Vec<_> = applications
            .flat_map(|(index, application)| application.list_candidates(index, &is_included))
            .map(|(_, candidate)| candidate)
            .collect();
        candidates.sort_by(|first, second| second.cores.total_cmp(&first.cores));
        candidates
    }

    /// Returns the demand of the buckets that each included agent runs.
    pub(super) fn estimate_used_cores(
        &self,
        is_included: impl Fn(AgentIndex) -> bool,
    ) -> BTreeMap<AgentIndex, f32> {
        let agents = Vec::from_iter(self.used_agents.iter().copied().filter(|x| is_included(*x)));
        let mut cores = BTreeMap::new();
        if agents.is_empty() {
            return cores;
        }
        let is_included = |bucket: &Bucket| agents.binary_search(&bucket.get_agent()).is_ok();
        for (index, application) in self.list_planned() {
            for (bucket, candidate) in application.list_candidates(index, is_included) {
                *cores.entry(bucket.get_agent()).or_default() += candidate.cores;
            }
        }
        cores
    }

    /// Gives each of `candidates` to one of `targets`, however full they are. Returns whether any moved.
    fn distribute_buckets(
        &mut self,
        candidates: Vec<Candidate>,
        mut targets: Vec<Target>,
        assign_agent: impl Fn(&mut Bucket, AgentIndex),
    ) -> bool {
        for candidate in &candidates {
            // Squaring the room keeps a hot bucket off an agent that it would overload.
            let get_weight = |target: &Target| {
                let room = 1.0 - target.level - candidate.cores / target.capacity_cores / 2.0;
                room.max(MIN_FORCED_ROOM).powi(2) * target.capacity_cores
            };
            let Some(target) = self.random.select_target(&mut targets, candidate, get_weight)
            else {
                continue;
            };
            target.add_bucket(&mut self.fleet, candidate, candidate.cores, f32::MAX);
            assign_agent(self.get_bucket_mut(candidate), target.agent);
        }
        !candidates.is_empty() && !targets.is_empty()
    }

    /// Gives all buckets that `agent` runs to `targets`.
    pub(super) fn evacuate_agent(&mut self, agent: AgentIndex, targets: Vec<Target>) -> bool {
        let candidates = self.list_buckets(|bucket| bucket.get_agent() == agent);
        self.distribute_buckets(candidates, targets, Bucket::set_agent)
    }

    /// Returns buckets to owners that are fit again. An owner that was only suspected has its instances.
    /// Any other restores them at its pace, the most demand for the cost first. Returns whether any moved.
    pub(super) fn end_substitutions(
        &mut self,
        now: MonotonicTime,
        previous_fitnesses: &BTreeMap<AgentIndex, Fitness>,
        is_round: bool,
    ) -> bool {
        if !self.has_substitutes {
            return false;
        }
        let mut candidates = self.list_buckets(|bucket| bucket.substitute.is_some());
        sort_by_gain(&mut candidates);
        let (mut has_changes, can_restore) = (false, is_round && !self.has_waiting_restores);
        for candidate in candidates {
            let (bucket, fleet) = (*self.get_bucket_mut(&candidate), &mut self.fleet);
            let owner = bucket.owner;
            let new_owner = if !fleet.is_home(owner) && !fleet.fitnesses.contains_key(&owner) {
                // The shard does not dial this owner again.
                bucket.get_agent()
            } else if fleet.is_fit(owner)
                && previous_fitnesses.get(&owner) == Some(&Fitness::Suspected)
            {
                fleet.add_demand(owner, candidate.cores);
                owner
            } else if can_restore && fleet.admit_return(now, owner, &candidate) {
                owner
            } else {
                continue;
            };
            let bucket = self.get_bucket_mut(&candidate);
            (bucket.owner, bucket.substitute, has_changes) = (new_owner, None, true);
        }
        has_changes
    }

    /// Gives the buckets of unfit agents substitutes. Returns whether it found any.
    pub(super) fn replace_unfit_agents(&mut self) -> bool {
        if self.used_agents.iter().all(|agent| self.fleet.is_fit(*agent)) {
            return false;
        }
        let is_left_to_standby = |bucket: &Bucket| {
            // A new leader can still be waiting for that agent's first report.
            bucket.standby.is_some_and(|agent| {
                self.fleet.is_fit(agent) && !self.fleet.estimates.contains_key(&agent)
            })
        };
        let candidates = self.list_buckets(|bucket| {
            !self.fleet.is_fit(bucket.get_agent()) && !is_left_to_standby(bucket)
        });
        let mut targets = self.fleet.list_targets(true);
        self.retain_usable_targets(&mut targets);
        let assign_agent = |bucket: &mut Bucket, agent| {
            bucket.substitute = Some(agent).filter(|agent| *agent != bucket.owner)
        };
        self.distribute_buckets(candidates, targets, assign_agent)
    }

    /// Lists the overloaded agents, and with `is_round` those that have been busier than another.
    fn list_sources(&self, is_round: bool) -> BTreeMap<AgentIndex, Source> {
        let mut targets = self.fleet.list_targets(false);
        self.retain_usable_targets(&mut targets);
        let lowest_level = targets.iter().map(|target| target.level).fold(f32::MAX, f32::min);
        let min_level = lowest_level + compute_level_gap(compute_mean_level(&targets));
        let estimates = self.fleet.estimates.iter();
        estimates
            .filter(|(agent, _)| self.fleet.is_fit(**agent) && self.used_agents.contains(agent))
            .filter_map(|(agent, estimate)| {
                let is_urgent = estimate.is_overloaded();
                let level = match is_urgent {
                    true => estimate.get_demand_level().max(1.0) + estimate.get_queue_level(),
                    false => estimate.get_demand_level().min(estimate.get_settled_level()),
                };
                (is_urgent || (is_round && level > min_level.max(MIN_EXPENSIVE_SOURCE_LEVEL)))
                    .then_some((*agent, Source { level, is_urgent, candidates: Vec::new() }))
            })
            .collect()
    }

    /// Moves enough from each busy agent to bring it to the mean level. Returns whether a bucket moved.
    pub(super) fn relieve_agents(&mut self, now: MonotonicTime, is_round: bool) -> bool {
        let mut sources = self.list_sources(is_round);
        if sources.is_empty() {
            return false;
        }
        for (index, application) in self.list_planned() {
            if application.table.as_ref().is_none_or(|table| table.demand.is_idle()) {
                continue;
            }
            let is_source = |agent: &&AgentIndex| {
                application.is_expensive()
                    || self.fleet.estimates[agent].get_settled_level() > MIN_CHEAP_SOURCE_LEVEL
            };
            let agents: Vec<_> = sources.keys().filter(is_source).copied().collect();
            let is_included =
                |bucket: &Bucket| agents.contains(&bucket.get_agent()) && bucket.moved_at <= now;
            for (bucket, candidate) in application.list_candidates(index, is_included) {
                let source = sources.get_mut(&bucket.get_agent()).expect("`agents` are sources");
                source.candidates.extend((candidate.cores > 0.0).then_some(candidate));
            }
        }
        let mut sources = Vec::from_iter(sources);
        sources.sort_by(|(_, first), (_, second)| second.level.total_cmp(&first.level));
        let results =
            sources.into_iter().map(|(agent, source)| self.relieve_agent(now, agent, source));
        results.fold(false, |has_moves, has_moved| has_moves | has_moved)
    }

    fn relieve_agent(&mut self, now: MonotonicTime, agent: AgentIndex, source: Source) -> bool {
        let Source { level, is_urgent, mut candidates } = source;
        let estimate = self.fleet.estimates.get_mut(&agent).expect("a source has an estimate");
        let capacity_cores = estimate.get_capacity_cores();
        let is_late = estimate.get_queue_delay() >= LATE_QUEUE_DELAY;
        let payback_s = if is_late { LATE_PAYBACK_S } else { PAYBACK_S };
        let own_cores: f32 = candidates.iter().map(|candidate| candidate.cores).sum();
        let leader_count = (estimate.get_recent_level() * capacity_cores / own_cores)
            .min(estimate.get_shard_count())
            .max(1.0);
        if is_urgent {
            estimate.record_relief(now);
        }
        let mut targets = self.fleet.list_targets(is_urgent);
        self.retain_usable_targets(&mut targets);
        let mean_level = compute_mean_level(&targets);
        let gap = compute_level_gap(mean_level);
        targets.retain(|target| target.agent != agent);
        // The agent's other leaders move the same fraction of their buckets.
        let excess_cores = own_cores * (level - mean_level) / level;
        let mut remaining_cores = excess_cores;
        // Restores that already take much time show that moves cost more than their estimate.
        let recovery_levels = self.fleet.estimates.values().map(AgentEstimate::get_recovery_level);
        let recovery_level = recovery_levels.sum::<f32>() / self.fleet.estimates.len() as f32;
        let surcharge_s = recovery_level * FULL_RECOVERY_SURCHARGE_S;
        let repays_restore = |candidate: &Candidate| {
            let link_s = candidate.size_bytes * LINK_PRICE_S_PER_BYTE;
            candidate.cores * payback_s > candidate.move_s + link_s + surcharge_s
        };
        candidates.retain(|candidate| {
            repays_restore(candidate)
                || (candidate.standby.is_some()
                    && candidate.cores * payback_s > WORKLOAD_MOVE_S + surcharge_s)
        });
        sort_by_gain(&mut candidates);

        let mut moved_cores = 0.0;
        let mut move_bucket = |planner: &mut Self, candidate: &Candidate| {
            let source_level = level - moved_cores / capacity_cores;
            let is_large = candidate.cores / capacity_cores > LARGE_LEVEL && is_urgent;
            let is_dominant = candidate.cores / capacity_cores > DOMINANT_LEVEL;
            let Bucket { moved_at, trial_count, .. } = *planner.get_bucket_mut(candidate);
            let trial_interval = MIN_TRIAL_INTERVAL
                .saturating_mul(TRIAL_INTERVAL_FACTOR.saturating_pow(trial_count.into()));
            let is_trial = is_urgent
                && candidate.cores / capacity_cores > MAX_TARGET_LEVEL
                && now.duration_since(moved_at) >= trial_interval;
            let min_capacity_factor =
                if is_trial { MAX_TARGET_LEVEL } else { DOMINANT_CAPACITY_FACTOR };
            let get_weight = |target: &Target| {
                let new_level =
                    target.level + (candidate.cores + candidate.move_cores) / target.capacity_cores;
                let is_better = (is_trial || new_level < source_level - gap / 2.0)
                    && (if is_large { target.level } else { new_level }) < MAX_TARGET_LEVEL
                    && candidate.size_bytes <= target.free_bytes
                    && (Some(target.agent) == candidate.standby
                        || (repays_restore(candidate)
                            && (candidate.move_s < LONG_MOVE_S || target.restored_at <= now)))
                    && (!is_dominant
                        || target.capacity_cores > capacity_cores * min_capacity_factor);
                let room = (mean_level - target.level).max(0.0);
                if is_better { room * target.capacity_cores } else { 0.0 }
            };
            let Some(target) = planner.random.select_target(&mut targets, candidate, get_weight)
            else {
                return 0.0;
            };
            target.add_bucket(
                &mut planner.fleet,
                candidate,
                candidate.cores + candidate.move_cores,
                leader_count,
            );
            let bucket = planner.get_bucket_mut(candidate);
            bucket.moved_at = now + MIN_STAY;
            bucket.trial_count = if is_dominant { trial_count + u8::from(is_trial) } else { 0 };
            if candidate.move_s >= LONG_MOVE_S && Some(target.agent) != candidate.standby {
                let estimate = planner.fleet.estimates.get_mut(&target.agent);
                let estimate = estimate.expect("a target has an estimate");
                estimate.add_restore(now, candidate.move_s / RESTORE_CPU_SHARE);
                target.restored_at = estimate.restored_at;
                planner.get_bucket_mut(candidate).moved_at = target.restored_at + MIN_STAY;
            }
            planner.get_bucket_mut(candidate).set_agent(target.agent);
            moved_cores += candidate.cores;
            candidate.cores
        };
        let mut smallest_skipped: Option<&Candidate> = None;
        for candidate in &candidates {
            if candidate.cores <= remaining_cores
                || candidate.cores / capacity_cores > DOMINANT_LEVEL
            {
                remaining_cores -= move_bucket(self, candidate);
            } else if smallest_skipped.is_none_or(|other| candidate.cores < other.cores) {
                smallest_skipped = Some(candidate);
            }
        }
        // Random rounding moves the right amount on average over the agent's leaders.
        if let Some(candidate) = smallest_skipped
            && self.random.draw_fraction() * candidate.cores < remaining_cores
        {
            move_bucket(self, candidate);
        }
        let other_cores = (leader_count - 1.0) * moved_cores.min(excess_cores);
        self.fleet.add_demand(agent, -(moved_cores + other_cores.max(0.0) / 2.0));
        moved_cores > 0.0
    }
}

fn compute_level_gap(mean_level: f32) -> f32 {
    ((1.0 - mean_level) / 2.0).clamp(MIN_LEVEL_GAP, MAX_LEVEL_GAP)
}
