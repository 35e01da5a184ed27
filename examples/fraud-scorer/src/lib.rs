//! Scores one merchant's card payments for fraud.
//!
//! The features are the card's velocity over three windows, a change of country, and the amount's
//! distance from the merchant's moving average. Windows use log timestamps, so a replay computes the
//! same scores. [`ForestScorer`] scores them with a trained model, and also reads a blocklist and exchange
//! rates. [`FraudScorer`] needs no tables: its score is a logistic function with fixed weights.
//!
//! # Invariants
//!
//! - The state holds at most [`MAX_CARDS`] cards, each with at most [`MAX_CARD_HISTORY`] payments.

mod forest;

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use tailfold_guest::{Input, Outputs, Rejection, Workload, export_workload};

pub use crate::forest::ForestScorer;

pub const MAX_CARDS: usize = 256;
pub const MAX_CARD_HISTORY: usize = 16;
const MAX_FIELD_BYTES: usize = 64;
const MINUTE_US: i64 = 60_000_000;
const HOUR_US: i64 = 60 * MINUTE_US;
const DAY_US: i64 = 24 * HOUR_US;
/// The weight of one payment in the moving average and variance.
const SMOOTHING_FACTOR: f64 = 0.05;
/// Prevents a run of equal amounts from making every other amount an outlier.
const MIN_VARIANCE: f64 = 0.25;
const REVIEW_THRESHOLD: f64 = 0.5;
const DECLINE_THRESHOLD: f64 = 0.9;

/// An input: `{"card": "tok_1", "amount": 2500, "country": "DE"}`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CardPayment {
    pub card: String,
    pub amount: u32,
    #[serde(default)]
    pub country: String,
}

impl CardPayment {
    fn check_lengths(&self) -> Result<(), Rejection> {
        if self.card.len().max(self.country.len()) > MAX_FIELD_BYTES {
            return Err(Rejection::new(format!(
                "card and country must each have at most {MAX_FIELD_BYTES} bytes"
            )));
        }
        Ok(())
    }
}

/// The counts are the card's earlier payments in each window.
#[derive(Clone, Copy)]
struct Features {
    minute_count: u32,
    hour_count: u32,
    day_count: u32,
    has_changed_country: bool,
    /// The standard score of the amount's logarithm, or 0 below the average.
    amount_score: f64,
    amount: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Decision {
    Approve,
    Review,
    Decline,
}

/// An output. The counts are the card's earlier payments in each window.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Assessment {
    pub decision: Decision,
    /// From 0 to 1, rounded to four decimals.
    pub score: f64,
    pub minute_count: u32,
    pub hour_count: u32,
    pub day_count: u32,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct CardHistory {
    country: String,
    /// Oldest first.
    timestamps_us: VecDeque<i64>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FraudScorer {
    payment_count: u64,
    flagged_count: u64,
    /// The moving average and variance of `ln(1 + amount)`.
    mean_log_amount: f64,
    log_amount_variance: f64,
    cards: BTreeMap<String, CardHistory>,
}

impl FraudScorer {
    /// Returns the standard score of `amount`, then adds it to the moving statistics.
    fn record_amount(&mut self, amount: u32) -> f64 {
        let log_amount = f64::from(amount).ln_1p();
        if self.payment_count == 0 {
            self.mean_log_amount = log_amount;
        }
        let deviation = log_amount - self.mean_log_amount;
        let standard_score = deviation / self.log_amount_variance.max(MIN_VARIANCE).sqrt();
        self.mean_log_amount += SMOOTHING_FACTOR * deviation;
        self.log_amount_variance = (1.0 - SMOOTHING_FACTOR)
            * (self.log_amount_variance + SMOOTHING_FACTOR * deviation * deviation);
        standard_score
    }

    /// Removes the least recently used half of the cards, which amortizes the scan.
    fn evict_cards(&mut self) {
        let get_last_use = |card: &CardHistory| card.timestamps_us.back().copied();
        let mut last_uses: Vec<_> = self.cards.values().map(get_last_use).collect();
        let median = *last_uses.select_nth_unstable(MAX_CARDS / 2).1;
        self.cards.retain(|_, card| get_last_use(card) > median);
    }

    /// Returns the features of `payment`, then adds it to its card's history.
    fn record_payment(&mut self, payment: CardPayment, timestamp_us: i64) -> Features {
        let amount_score = self.record_amount(payment.amount).max(0.0);
        if self.cards.len() >= MAX_CARDS && !self.cards.contains_key(&payment.card) {
            self.evict_cards();
        }
        let card = self.cards.entry(payment.card).or_default();
        let [minute_count, hour_count, day_count] = [MINUTE_US, HOUR_US, DAY_US].map(|window_us| {
            let is_in_window = |earlier_us: &&i64| timestamp_us - **earlier_us < window_us;
            card.timestamps_us.iter().filter(is_in_window).count() as u32
        });
        let has_changed_country = hour_count > 0 && card.country != payment.country;
        if card.timestamps_us.len() >= MAX_CARD_HISTORY {
            card.timestamps_us.pop_front();
        }
        card.timestamps_us.push_back(timestamp_us);
        card.country = payment.country;
        let amount = payment.amount;
        Features { minute_count, hour_count, day_count, has_changed_country, amount_score, amount }
    }

    fn assess_payment(&mut self, payment: CardPayment, timestamp_us: i64) -> Assessment {
        let features = self.record_payment(payment, timestamp_us);
        let log_odds = -4.0
            + 0.8 * f64::from(features.minute_count)
            + 0.2 * f64::from(features.hour_count)
            + 0.05 * f64::from(features.day_count)
            + 0.6 * features.amount_score
            + 2.5 * f64::from(features.has_changed_country);
        self.record_score(features, log_odds)
    }

    fn record_score(&mut self, features: Features, log_odds: f64) -> Assessment {
        let Features { minute_count, hour_count, day_count, .. } = features;
        let score = (10_000.0 / (1.0 + (-log_odds).exp())).round() / 10_000.0;
        let decision = match score {
            DECLINE_THRESHOLD.. => Decision::Decline,
            REVIEW_THRESHOLD.. => Decision::Review,
            _ => Decision::Approve,
        };
        self.payment_count += 1;
        self.flagged_count += u64::from(decision != Decision::Approve);
        Assessment { decision, score, minute_count, hour_count, day_count }
    }
}

impl Workload for FraudScorer {
    fn apply(&mut self, input: Input<'_>, outputs: &mut Outputs) -> Result<(), Rejection> {
        let payment: CardPayment = input.parse_json()?;
        payment.check_lengths()?;
        outputs.emit_json(&self.assess_payment(payment, input.timestamp_us))
    }
}

#[cfg(feature = "forest")]
export_workload!(ForestScorer);
#[cfg(not(feature = "forest"))]
export_workload!(FraudScorer);

#[cfg(test)]
mod tests {
    use super::*;

    fn assess(scorer: &mut FraudScorer, card: &str, amount: u32, timestamp_us: i64) -> Assessment {
        let payment = CardPayment { card: card.into(), amount, country: "DE".into() };
        scorer.assess_payment(payment, timestamp_us)
    }

    #[test]
    fn declines_a_burst_and_approves_after_the_windows_pass() {
        let mut scorer = FraudScorer::default();
        let decisions: Vec<_> =
            (0..8).map(|index| assess(&mut scorer, "a", 1000, index).decision).collect();
        assert_eq!(decisions[0], Decision::Approve);
        assert_eq!(decisions[4], Decision::Review);
        assert_eq!(decisions[7], Decision::Decline);
        let later = assess(&mut scorer, "a", 1000, 2 * HOUR_US);
        assert_eq!((later.minute_count, later.hour_count, later.day_count), (0, 0, 8));
        assert_eq!(later.decision, Decision::Approve);
    }

    #[test]
    fn flags_an_outlying_amount() {
        let mut scorer = FraudScorer::default();
        assert_eq!(assess(&mut scorer, "a", 1000, 0).decision, Decision::Approve);
        assert_eq!(assess(&mut scorer, "b", 900_000, 1).decision, Decision::Decline);
    }

    #[test]
    fn bounds_the_card_count() {
        let mut scorer = FraudScorer::default();
        for index in 0..10 * MAX_CARDS {
            assess(&mut scorer, &index.to_string(), 1000, index as i64 / 100);
            assert!(scorer.cards.len() <= MAX_CARDS);
        }
    }
}
