//! The progress bar.

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

use super::Loading;

/// A bar that clears itself when dropped. Without a `total` it only shows signs of life.
pub fn bar(loading: &Loading, stage: &'static str, total: Option<u64>) -> ProgressBar {
    if !loading.show_progress {
        return ProgressBar::hidden();
    }
    let (bar, template) = match total {
        Some(total) => (ProgressBar::new(total), "{prefix} [{bar:40}] {percent:>3}%, {eta} left"),
        None => (ProgressBar::no_length(), "{prefix} {spinner} {decimal_bytes}"),
    };
    let style = ProgressStyle::with_template(template).expect("the templates are fixed");
    bar.with_style(style.progress_chars("=> "))
        .with_prefix(stage)
        .with_finish(ProgressFinish::AndClear)
}
