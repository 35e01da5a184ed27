//! Lets an entry's inputs and their steps share one commit.
//!
//! A loaded leader appends an entry to its log in memory and sends the inputs to the agents. Its lane
//! neither writes nor replicates until they answer. The steps then form a second entry, and both go
//! in one WAL frame and one message to each follower. Steps that are late go with the next interval's
//! inputs. journal/shared-commits.md has the measurements.

use tailfold_dispatch::Dispatcher;
use tailfold_protocol::MonotonicTime;
use tailfold_service::Context;

#[derive(Default)]
pub(crate) struct StepWait {
    /// The next multiple of the proposal interval, while the leader waits.
    deadline: Option<MonotonicTime>,
}

impl StepWait {
    /// Follows the dispatch of an entry's inputs.
    pub fn start_wait(&mut self, context: &mut Context<'_>, dispatcher: &Dispatcher) {
        let (now, interval) = (context.now.monotonic, context.consensus.get_proposal_interval());
        if dispatcher.expects_answer(now, interval) {
            self.deadline = Some(now.get_next_multiple(interval));
            context.consensus.delay_replication();
        }
    }

    /// Returns whether the wait has just ended, so that the queued steps are due.
    pub fn poll(&mut self, context: &mut Context<'_>, dispatcher: &Dispatcher) -> bool {
        let Some(deadline) = self.deadline else { return false };
        let (now, interval) = (context.now.monotonic, context.consensus.get_proposal_interval());
        if now < deadline && dispatcher.expects_answer(now, interval) {
            context.consensus.delay_replication();
        } else {
            self.deadline = None;
        }
        self.deadline.is_none()
    }
}
