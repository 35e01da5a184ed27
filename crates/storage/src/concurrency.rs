//! Keeps many blocking requests in flight, on threads that end with the call.

use std::sync::mpsc::sync_channel;

/// Calls `fetch` for up to `thread_count` items at once, and passes the results to `visit` in the
/// order of `items`. At most `thread_count` results wait in memory. An error of `visit` ends the call
/// once the running fetches have returned. A `thread_count` of 1 starts no thread.
pub fn visit_concurrently<T: Sync, U: Send, E>(
    thread_count: usize,
    items: &[T],
    fetch: impl Fn(&T) -> U + Sync,
    visit: impl FnMut(&T, U) -> Result<(), E>,
) -> Result<(), E> {
    run_threads(thread_count, 0, items, fetch, visit)
}

/// Like [`visit_concurrently`], for small results. No thread waits for a slower one.
pub fn map_concurrently<T: Sync, U: Send, E: Send>(
    thread_count: usize,
    items: &[T],
    map: impl Fn(&T) -> Result<U, E> + Sync,
) -> Result<Vec<U>, E> {
    let mut values = Vec::with_capacity(items.len());
    let queue_length = items.len().div_ceil(thread_count.max(1));
    let collect = |_: &T, result: Result<U, E>| result.map(|value| values.push(value));
    run_threads(thread_count, queue_length, items, map, collect).map(|()| values)
}

/// Thread N fetches every item whose index is N modulo `thread_count`, and queues up to `queue_length`
/// results.
fn run_threads<T: Sync, U: Send, E>(
    thread_count: usize,
    queue_length: usize,
    items: &[T],
    fetch: impl Fn(&T) -> U + Sync,
    mut visit: impl FnMut(&T, U) -> Result<(), E>,
) -> Result<(), E> {
    let (thread_count, fetch) = (thread_count.min(items.len()), &fetch);
    if thread_count <= 1 {
        return items.iter().try_for_each(|item| visit(item, fetch(item)));
    }
    std::thread::scope(|scope| {
        let start_thread = |first_index: usize| {
            let (sender, receiver) = sync_channel(queue_length);
            let mut own_items = items[first_index..].iter().step_by(thread_count);
            scope.spawn(move || own_items.all(|item| sender.send(fetch(item)).is_ok()));
            receiver
        };
        let receivers: Vec<_> = (0..thread_count).map(start_thread).collect();
        items.iter().zip(receivers.iter().cycle()).try_for_each(|(item, receiver)| {
            visit(item, receiver.recv().expect("`fetch` does not panic"))
        })
    })
}

#[cfg(test)]
mod tests {
    use std::sync::{
        Barrier,
        atomic::{AtomicUsize, Ordering},
    };

    use super::*;

    #[test]
    fn fetches_at_once_and_returns_in_order() {
        let (items, barrier) = (Vec::from_iter(0..12), Barrier::new(4));
        let map = |item: &i32| {
            barrier.wait();
            Ok::<_, ()>(*item)
        };
        assert_eq!(map_concurrently(4, &items, map).unwrap(), items);
    }

    #[test]
    fn an_error_stops_the_fetches_within_one_window() {
        let (items, fetch_count) = (Vec::from_iter(0..100), AtomicUsize::new(0));
        let fetch = |_: &i32| fetch_count.fetch_add(1, Ordering::Relaxed);
        let visit = |item: &i32, _| if *item == 10 { Err(*item) } else { Ok(()) };
        assert_eq!(visit_concurrently(4, &items, fetch, visit), Err(10));
        assert_eq!(fetch_count.into_inner(), 11 + 4);
    }
}
