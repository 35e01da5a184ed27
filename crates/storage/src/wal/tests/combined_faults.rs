//! Crashes in a row, while the disk fills, writes fail, and files are rewritten, recycled and erased.

use tailfold_protocol::machine::Job;

use super::*;

type Groups = [ExpectedGroup; 3];

/// One process on the disk.
struct Process<'a> {
    random: &'a mut Xoshiro256PlusPlus,
    disk: &'a MemoryFileSystem,
    harness: Harness,
    /// The expected content after each ticket, from 0.
    states: Vec<Groups>,
    jobs: Vec<Job>,
}

fn open_wal(disk: &MemoryFileSystem, seed: u64) -> Result<(Harness, Recovery), WalError> {
    let config = WalConfig {
        reserve_file_size_bytes: [0, 64 << 10][seed as usize % 2],
        max_pending_frame_count: [2, 2, 4][seed as usize % 3],
        ..Harness::create_config(Path::new(DIRECTORY))
    };
    Harness::open_with_config(config, Arc::new(disk.clone()))
}

impl Process<'_> {
    fn submit_batch(&mut self, max_size_exponent: u32) {
        let mut groups = self.states[self.states.len() - 1].clone();
        let records = if self.random.random_bool(0.2) {
            let rewrite_entries = |(expected, group): (&ExpectedGroup, u32)| Record::Entries {
                group: GroupId(group),
                entries: expected.entries.clone(),
            };
            groups.iter().zip(0..).map(rewrite_entries).collect()
        } else {
            generate_batch(self.random, &mut groups, max_size_exponent)
        };
        self.harness.writer.submit(records);
        self.states.push(groups);
    }

    /// Releases the acknowledged entries of one group that no batch in flight replaces.
    fn release_entries(&mut self) {
        let group = self.random.random_range(0..3);
        let states = &mut self.states[self.harness.get_durable_ticket() as usize..];
        let count_common_entries = |state: &Groups| {
            let pairs = state[group].entries.iter().zip(&states[0][group].entries);
            pairs.take_while(|(entry, acknowledged)| entry == acknowledged).count()
        };
        let count = states.iter().map(count_common_entries).min().unwrap();
        for state in &mut *states {
            state[group].entries.drain(..count);
            state[group].released_index += count as u64;
        }
        self.harness.wal.release(GroupId(group as u32), LogIndex(states[0][group].released_index));
    }

    /// Returns whether the WAL has not failed.
    fn run_random_job(&mut self) -> bool {
        let harness = &mut self.harness;
        harness.now = harness.now + Duration::from_millis(self.random.random_range(0..60));
        let is_running = harness.writer.poll(harness.now).is_ok();
        self.jobs.extend(std::iter::from_fn(|| Some(harness.executor.take_job()?.1)));
        if !self.jobs.is_empty() && self.random.random_bool(0.8) {
            self.jobs.swap_remove(self.random.random_range(0..self.jobs.len()))();
        }
        is_running
    }

    /// Returns the content after the last acknowledged batch, and after each later one.
    fn run_until_crash(mut self) -> Vec<Groups> {
        let (disk, max_size_exponent) = (self.disk, [6, 11, 14][self.random.random_range(0..3)]);
        self.harness.executor.set_yielding(true);
        self.harness.wal.set_audit_horizon(Duration::from_secs(self.random.random_range(1..20)));
        let max_operation_count = [4, 80][self.random.random_range(0..2)];
        disk.halt_after(self.random.random_range(0..max_operation_count));
        for _ in 0..600 {
            match self.random.random_range(0..400) {
                0 => disk.fail_next_write(),
                1 => disk.fail_next_sync(),
                2..6 => disk.set_capacity_bytes(Some(disk.get_used_bytes())),
                6..9 => disk.set_writable_bytes(Some(self.random.random_range(0..20) * 512)),
                9..12 => disk.set_capacity_bytes(None),
                12..30 => disk.set_writable_bytes(None),
                30..130 => self.release_entries(),
                130..230 => self.submit_batch(max_size_exponent),
                230..260 => self.harness.wal.allow_concurrent_writes(),
                _ => {}
            }
            if !self.run_random_job() || disk.is_halted() {
                break;
            }
        }
        // Each other write in flight completes or is torn.
        for job in self.jobs {
            disk.resume();
            disk.halt_after(self.random.random_range(0..2));
            job();
        }
        while self.harness.executor.take_job().is_some() {}
        self.states.split_off(self.harness.get_durable_ticket() as usize)
    }
}

proptest! {
    #![proptest_config(ProptestConfig {
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    #[test]
    fn recovers_every_acknowledged_batch_after_combined_faults(seed: u64) {
        let random = &mut Xoshiro256PlusPlus::seed_from_u64(seed);
        let disk = &MemoryFileSystem::new();
        let crash_process = |random: &mut Xoshiro256PlusPlus| match random.random() {
            true => disk.lose_power(random.random()),
            false => disk.resume(),
        };
        // A disk that is full before the first start has no WAL.
        drop(open_wal(disk, seed).unwrap());
        let mut candidates = vec![Groups::default()];
        for _ in 0..20 {
            for _ in 0..random.random_range(0..3) {
                disk.halt_after(random.random_range(0..4));
                let result = open_wal(disk, seed);
                assert!(matches!(result, Ok(_) | Err(WalError::Io { .. })));
                crash_process(random);
            }
            disk.set_writable_bytes(None);
            let (harness, recovery) = open_wal(disk, seed).unwrap();
            let groups = candidates.into_iter().rfind(|groups| matches_recovery(groups, &recovery))
                .expect("recovery returns the acknowledged batches and a prefix of the others");
            let process = Process { random, disk, harness, states: vec![groups], jobs: Vec::new() };
            candidates = process.run_until_crash();
            crash_process(random);
        }
    }
}
