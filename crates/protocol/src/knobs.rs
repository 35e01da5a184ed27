//! Temporary switches for experiments, which a thread reads from the file `$TAILFOLD_KNOBS`.

use std::sync::{
    Once,
    atomic::{AtomicU32, Ordering},
};

static VALUES: [AtomicU32; 32] = [const { AtomicU32::new(u32::MAX) }; 32];

/// Returns `default` unless the file has a word `index=value`.
#[allow(clippy::disallowed_methods)]
pub fn read_knob(index: usize, default: f32) -> f32 {
    static START: Once = Once::new();
    START.call_once(|| {
        let Ok(path) = std::env::var("TAILFOLD_KNOBS") else { return };
        std::thread::spawn(move || {
            loop {
                let mut values = [u32::MAX; 32];
                for word in std::fs::read_to_string(&path).unwrap_or_default().split_whitespace() {
                    let (index, value) = word.split_once('=').unwrap();
                    values[index.parse::<usize>().unwrap()] =
                        value.parse::<f32>().unwrap().to_bits();
                }
                VALUES
                    .iter()
                    .zip(values)
                    .for_each(|(cell, bits)| cell.store(bits, Ordering::Relaxed));
                std::thread::sleep(std::time::Duration::from_millis(500));
            }
        });
    });
    match VALUES[index].load(Ordering::Relaxed) {
        u32::MAX => default,
        bits => f32::from_bits(bits),
    }
}
