//! Work that goes on by itself.

use futures::FutureExt;
use tokio_util::task::AbortOnDropHandle;

use crate::PastError;

/// Spawns `work`, so that its download goes on while the caller is busy with an earlier slice. The
/// server would cut off one that is left unread.
pub fn in_a_task<T: Send + 'static>(
    work: impl Future<Output = Result<T, PastError>> + Send + 'static,
) -> impl Future<Output = Result<T, PastError>> {
    AbortOnDropHandle::new(tokio::spawn(work))
        .map(|ended| ended.map_err(|stop| PastError::Unavailable(stop.to_string()))?)
}
