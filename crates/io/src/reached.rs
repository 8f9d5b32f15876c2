//! Named points in the code, for the simulator.

/// Names a rare branch, or a step that a fault could cut short.
///
/// The simulator aims faults at these points, and reports those that it never reached. Anywhere
/// else one is a log line at the `trace` level. Write the name as `area: what happened`.
#[macro_export]
macro_rules! reached {
    ($name:literal) => {
        $crate::tracing::trace!(target: "reached", $name)
    };
}
