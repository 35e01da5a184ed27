//! Seeded Poisson inputs for keys with Zipf demands and unequal costs.

use std::ops::Range;

pub const KEY_COUNT: usize = 40_000;
/// On an agent of speed 1.
const MEAN_INPUT_US: f64 = 500.0;
const MAX_KEY_CORES: f64 = 0.4;
/// What an agent spends on one input besides the guest call.
pub const INPUT_OVERHEAD_US: f64 = 45.0;

pub struct Random(pub u64);

impl Random {
    pub fn draw_value(&mut self, range: Range<f64>) -> f64 {
        self.0 += 1;
        let fraction =
            (xxhash_rust::xxh3::xxh3_64(&self.0.to_le_bytes()) >> 11) as f64 / 2f64.powi(53);
        range.start + fraction * (range.end - range.start)
    }

    pub fn draw_index(&mut self, length: usize) -> usize {
        self.draw_value(0.0..length as f64) as usize
    }
}

pub struct Traffic {
    random: Random,
    /// By key, on an agent of speed 1.
    pub input_us: Vec<f64>,
    /// By key, including the overhead.
    pub demand_cores: Vec<f64>,
    /// By key: the inputs per millisecond of all keys up to it.
    cumulative_rates: Vec<f64>,
    /// Multiplies every rate.
    pub rate_factor: f64,
    /// The expected number of inputs until the next one.
    next_gap: f64,
}

impl Traffic {
    pub fn new(seed: u64, total_cores: f64) -> Self {
        let list_demands =
            |scale: f64| (1..=KEY_COUNT).map(move |rank| MAX_KEY_CORES.min(scale / rank as f64));
        let scale = (0..40).fold(total_cores / 10.0, |scale, _| {
            scale * total_cores / list_demands(scale).sum::<f64>()
        });
        let mut traffic = Self {
            random: Random(seed << 40),
            input_us: vec![0.0; KEY_COUNT],
            demand_cores: list_demands(scale).collect(),
            cumulative_rates: Vec::new(),
            rate_factor: 1.0,
            next_gap: 0.0,
        };
        traffic.shuffle_keys();
        traffic
    }

    /// Gives every key another rank and another cost.
    pub fn shuffle_keys(&mut self) {
        for key in 0..KEY_COUNT {
            self.demand_cores.swap(key, self.random.draw_index(key + 1));
            self.input_us[key] = MEAN_INPUT_US * self.random.draw_value(0.5..1.5);
        }
        self.update_rates();
    }

    /// Call it after a change of `demand_cores`.
    pub fn update_rates(&mut self) {
        let mut total = 0.0;
        let add_rate = |(cores, input_us): (&f64, &f64)| {
            total += cores * 1e3 / (input_us + INPUT_OVERHEAD_US);
            total
        };
        self.cumulative_rates =
            self.demand_cores.iter().zip(&self.input_us).map(add_rate).collect();
    }

    /// Returns the key of each input of the next millisecond.
    pub fn draw_keys(&mut self) -> Vec<usize> {
        let (total_rate, mut keys) = (self.cumulative_rates[KEY_COUNT - 1], Vec::new());
        self.next_gap -= total_rate * self.rate_factor;
        while self.next_gap < 0.0 {
            self.next_gap -= (1.0 - self.random.draw_value(0.0..1.0)).ln();
            let value = self.random.draw_value(0.0..total_rate);
            keys.push(self.cumulative_rates.partition_point(|rate| *rate <= value));
        }
        keys
    }
}
