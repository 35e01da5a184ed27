//! Progress bars on stderr. They are hidden when stderr is not a terminal and cleared on drop.

use std::time::Duration;

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

/// Counts items, such as inputs. `total` can also be set later with `set_length`.
pub fn create_count_bar(message: &str, total: Option<u64>) -> ProgressBar {
    let template = match total {
        Some(_) => "{msg} {wide_bar} {human_pos}/{human_len} ({eta} left)",
        None => "{spinner} {msg} {human_pos} ({elapsed})",
    };
    create_bar(message, total, template)
}

pub fn create_byte_bar(message: &str, total_bytes: Option<u64>) -> ProgressBar {
    let template = match total_bytes {
        Some(_) => "{msg} {wide_bar} {bytes}/{total_bytes} ({bytes_per_sec}, {eta} left)",
        None => "{spinner} {msg} {bytes} ({bytes_per_sec})",
    };
    create_bar(message, total_bytes, template)
}

pub fn create_spinner(message: &str) -> ProgressBar {
    create_bar(message, None, "{spinner} {msg} ({elapsed})")
}

fn create_bar(message: &str, total: Option<u64>, template: &str) -> ProgressBar {
    let style = ProgressStyle::with_template(template).expect("the templates are valid");
    let bar = total.map_or_else(ProgressBar::no_length, ProgressBar::new).with_style(style);
    let bar = bar.with_message(message.to_owned()).with_finish(ProgressFinish::AndClear);
    if !bar.is_hidden() {
        bar.enable_steady_tick(Duration::from_millis(100));
    }
    bar
}
