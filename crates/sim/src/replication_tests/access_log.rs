//! The access log across crashes.

use tailfold_protocol::{
    Timestamp,
    access_log::{Access, AccessRequest, AccessTarget},
};

use super::*;
use crate::authors::select_author;

impl Simulation {
    fn record_export(&mut self, key: &str) -> Result<Access, Violation> {
        let target = AccessTarget::new("export", Some("app"), Some(key));
        let access = Access::new_read(select_author(key), target);
        let request = AccessRequest::Record(vec![(access.clone(), 1)]);
        self.require_response(SHARD, Request::AccessLog(request)).map(|_| access)
    }

    fn list_accesses(&mut self) -> Result<Vec<Access>, Violation> {
        let request = Request::AccessLog(AccessRequest::Read { from: Timestamp(0) });
        let Response::AccessLog(page) = self.require_response(SHARD, request)? else {
            panic!("the response has another type");
        };
        Ok(page.entries.into_iter().map(|(access, _)| access).collect())
    }
}

#[test]
fn an_answered_read_survives_the_crash_of_every_replica() {
    run_scenario(3, 3, |simulation, nodes| {
        let mut expected = Vec::new();
        for index in 0..4 {
            expected.push(simulation.record_export(&format!("key-{index}"))?);
            nodes.iter().for_each(|node| simulation.world.kill_process(*node));
            nodes.iter().try_for_each(|node| simulation.start_node(*node))?;
        }
        expected.sort();
        assert_eq!(simulation.list_accesses()?, expected);
        Ok(())
    });
}
