//! Positions that a leader reports for all idle subscriptions of a connection.

use super::*;

const STREAM_COUNT: u64 = 4000;

/// Returns a receiver of each chunk's stream and `next_sequence`.
fn open_streams(model: &mut Model) -> Receiver<(u64, u64)> {
    let (sender, receiver) = mpsc::channel();
    for id in 0..STREAM_COUNT {
        let sender = sender.clone();
        let subscription = ShardSubscription {
            shard: SHARD,
            app: AppId(0),
            key_prefix: String::new(),
            includes_imported: false,
            start: SubscriptionStart::Earliest,
            credit_bytes: 1,
            sink: Box::new(move |chunk| sender.send((id, chunk.unwrap().next_sequence.0)).unwrap()),
        };
        model.core.subscribe(SubscriptionId(id), subscription);
    }
    model.run_for(SHORT_TIME);
    assert_eq!(receiver.try_iter().count() as u64, STREAM_COUNT);
    receiver
}

fn list_last_sequences(chunks: &Receiver<(u64, u64)>) -> Vec<u64> {
    let mut sequences = vec![0; STREAM_COUNT as usize];
    chunks.try_iter().for_each(|(id, sequence)| sequences[id as usize] = sequence);
    sequences
}

#[test]
fn a_position_reaches_every_sink_in_bounded_slices() {
    let mut model = Model::new();
    let chunks = open_streams(&mut model);
    model.send_idle_position(7, 0, &[]);
    model.run_for(Duration::from_millis(1));
    assert_eq!(chunks.try_iter().count(), 64);
    model.run_for(Duration::from_secs(2));
    assert_eq!(chunks.try_iter().filter(|(_, sequence)| *sequence == 7).count(), 4000 - 64);
}

#[test]
fn each_stream_resumes_from_the_last_position_that_covered_it() {
    let mut model = Model::new();
    let chunks = open_streams(&mut model);
    model.send_idle_position(7, 1, &[3000]);
    model.send_idle_position(9, 1, &[3000, 3001]);
    model.run_for(Duration::from_millis(1));
    model.elect_leader(1, true);
    model.run_for(SHORT_TIME);
    let mut expected = vec![9; STREAM_COUNT as usize];
    (expected[0], expected[3000], expected[3001]) = (0, 0, 7);
    assert_eq!(model.subscribe_request_count as u64, 2 * STREAM_COUNT);
    assert_eq!(list_last_sequences(&chunks), expected);
}
