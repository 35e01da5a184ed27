//! The outputs of one input, which can commit after those of the timers that precede it.

use tailfold_protocol::{
    InputOffset, OutputOffset, OutputSequence, WorkloadIndex,
    effect::TimerId,
    records::{OutputBody, OutputRecord},
    version::FormatVersion,
};
use tailfold_storage::{Query, ReadResult};

use crate::{model::create_checkpoint, replica::Replica};

#[test]
fn finds_the_outputs_of_an_input_wherever_a_seal_divides_its_timers() {
    let workload = WorkloadIndex(0);
    // The input offset and the timer id of each output.
    let sources = [(0, None), (1, Some(7)), (1, Some(8)), (1, None), (1, None), (2, Some(9))];
    let outputs =
        Vec::from_iter((0..).zip(sources).map(|(offset, (input_offset, timer_id))| OutputRecord {
            is_imported: false,
            offset: OutputOffset(offset),
            input_offset: InputOffset(input_offset),
            timer_id: timer_id.map(TimerId),
            chain_check: None,
            body: OutputBody::Data(b"output"),
        }));
    // Outputs 3 and 4 are in one step.
    for last_sealed_offset in [0, 1, 2, 4, 5] {
        let mut replica = Replica::new(None);
        replica.store.activate_version(FormatVersion::V3);
        for output in &outputs {
            replica.store.append_output(workload, OutputSequence(output.offset.0), Some(1), output);
            if output.offset.0 == last_sealed_offset {
                replica.store.seal(create_checkpoint(1));
            }
        }
        for is_flushed in [false, true] {
            for (offset, expected) in [(0, &outputs[..1]), (1, &outputs[3..5]), (2, &[])] {
                let query = Query::OutputsOfInput { workload, offset: InputOffset(offset) };
                let Ok(ReadResult::Outputs(batch)) = replica.read(query) else {
                    panic!("{query:?}")
                };
                assert_eq!(
                    Vec::from_iter(batch.iter().flatten()),
                    expected,
                    "last_sealed_offset={last_sealed_offset}, is_flushed={is_flushed}"
                );
            }
            replica.run_until_idle();
        }
    }
}
