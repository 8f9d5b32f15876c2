//! Work that only computes, shared among the cores.

use std::sync::Mutex;
use std::thread;

pub(crate) fn cores() -> usize {
    thread::available_parallelism().map_or(1, usize::from)
}

/// Keeps the order of `items`. After a failure, no more are begun. Blocks.
pub fn try_map_on_every_core<I, T: Send, E: Send>(
    items: impl ExactSizeIterator<Item = I> + Send,
    task: impl Fn(I) -> Result<T, E> + Sync,
) -> Result<Vec<T>, E> {
    let threads = cores().min(items.len());
    let items = Mutex::new(Some(items.enumerate()));
    let items = || items.lock().expect("no task runs under the lock");
    let work = || {
        let next = || items().as_mut()?.next();
        let done = std::iter::from_fn(next).map(|(place, item)| Ok((place, task(item)?)));
        done.collect::<Result<Vec<_>, E>>().inspect_err(|_| *items() = None)
    };
    let shares = thread::scope(|scope| {
        let threads = Vec::from_iter((0..threads).map(|_| scope.spawn(work)));
        threads
            .into_iter()
            .map(|it| it.join().expect("no task panics"))
            .collect::<Result<Vec<_>, E>>()
    });
    let mut done = Vec::from_iter(shares?.into_iter().flatten());
    done.sort_by_key(|(place, _)| *place);
    Ok(done.into_iter().map(|(_, output)| output).collect())
}
