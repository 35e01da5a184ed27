//! A scorer that reads three shared tables: `blocklist`, `rates` and `model`.
//!
//! The model is a forest that `train.py` trains with LightGBM. Its numbers are little-endian:
//!
//! | Part | Fields |
//! |---|---|
//! | Header | The feature count (u32), the tree count (u32), and the offset of each root (u32) |
//! | Split | The feature's index (u32), the threshold (f32), and the offsets of the children for `<=` and `>` (u32) |
//! | Leaf | [`LEAF`] (u32), 4 unused bytes, and the tree's log-odds (f64) |

use serde::{Deserialize, Serialize};
use tailfold_guest::{Input, Outputs, RawTable, Rejection, Workload};

use crate::{Assessment, CardPayment, Features, FraudScorer};

const LEAF: u32 = u32::MAX;
const FEATURE_COUNT: usize = 6;

/// An input: `{"card": "tok_1", "amount": 2500, "currency": "USD", "country": "US"}`. The amount is in
/// hundredths of the currency, which is EUR by default.
#[derive(Deserialize)]
struct ForeignPayment {
    card: String,
    amount: u32,
    currency: Option<String>,
    #[serde(default)]
    country: String,
}

#[derive(Deserialize)]
struct Rate {
    euros_per_unit: f64,
}

#[derive(Deserialize)]
struct BlockedCard {
    reason: String,
}

/// An output.
#[derive(Serialize)]
struct Verdict {
    #[serde(flatten)]
    assessment: Assessment,
    #[serde(skip_serializing_if = "Option::is_none")]
    blocked: Option<String>,
}

impl Features {
    fn to_vector(self) -> [f32; FEATURE_COUNT] {
        [
            self.minute_count as f32,
            self.hour_count as f32,
            self.day_count as f32,
            self.has_changed_country.into(),
            self.amount_score as f32,
            self.amount as f32,
        ]
    }
}

fn compute_log_odds(model: RawTable<'_>, features: &[f32; FEATURE_COUNT]) -> f64 {
    assert!(model.read_u32(0) as usize == FEATURE_COUNT, "the model has another feature count");
    let score_tree = |tree_index: u32| {
        let mut node = model.read_u32(8 + 4 * tree_index);
        loop {
            let [feature, threshold, left, right] = model.read_u32_array(node);
            if feature == LEAF {
                return model.read_f64(node + 8);
            }
            node =
                if features[feature as usize] > f32::from_bits(threshold) { right } else { left };
        }
    };
    (0..model.read_u32(4)).map(score_tree).sum()
}

/// Has the state of a [`FraudScorer`], so a deployment can replace one with the other.
#[derive(Default, Serialize, Deserialize)]
#[serde(transparent)]
pub struct ForestScorer(FraudScorer);

impl Workload for ForestScorer {
    fn apply(&mut self, input: Input<'_>, outputs: &mut Outputs) -> Result<(), Rejection> {
        let ForeignPayment { card, amount, currency, country } = input.parse_json()?;
        let rate: Rate = (outputs.lookup_json("rates", currency.as_deref().unwrap_or("EUR")))
            .ok_or_else(|| Rejection::new("the currency has no exchange rate"))?;
        let blocked = outputs.lookup_json("blocklist", &card).map(|BlockedCard { reason }| reason);
        let amount = (f64::from(amount) * rate.euros_per_unit).round() as u32;
        let payment = CardPayment { card, amount, country };
        payment.check_lengths()?;
        let features = self.0.record_payment(payment, input.timestamp_us);
        let log_odds = match blocked {
            Some(_) => f64::INFINITY,
            None => compute_log_odds(outputs.open_raw_table("model"), &features.to_vector()),
        };
        outputs.emit_json(&Verdict { assessment: self.0.record_score(features, log_odds), blocked })
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    fn create_outputs() -> Outputs {
        let mut outputs = Outputs::default();
        let tables = &mut outputs.test_host.tables;
        tables.load_file("blocklist", "tables/blocklist.csv", Some("card")).unwrap();
        tables.load_file("rates", "tables/rates.csv", Some("currency")).unwrap();
        tables.load_file("model", "tables/model.bin", None).unwrap();
        outputs
    }

    fn apply_payment(
        scorer: &mut ForestScorer,
        outputs: &mut Outputs,
        payment: Value,
    ) -> Result<Value, Rejection> {
        let data = payment.to_string();
        scorer.apply(Input { data: data.as_bytes(), offset: 0, timestamp_us: 0 }, outputs)?;
        Ok(serde_json::from_slice(outputs.iter().last().unwrap())?)
    }

    #[test]
    fn has_the_scores_of_lightgbm() {
        #[derive(Deserialize)]
        struct Case {
            features: [f32; FEATURE_COUNT],
            score: f64,
        }
        let mut outputs = create_outputs();
        for line in include_str!("../scores.jsonl").lines() {
            let Case { features, score } = serde_json::from_str(line).unwrap();
            let log_odds = compute_log_odds(outputs.open_raw_table("model"), &features);
            assert!((1.0 / (1.0 + (-log_odds).exp()) - score).abs() < 1e-12, "{line}");
        }
    }

    #[test]
    fn declines_a_blocked_card_and_converts_the_amount() {
        let (mut scorer, mut outputs) = (ForestScorer::default(), create_outputs());
        let mut apply = |card: &str, amount: u32, currency: &str| {
            apply_payment(
                &mut scorer,
                &mut outputs,
                json!({"card": card, "amount": amount, "currency": currency}),
            )
        };
        let blocked = apply("tok_eve", 2400, "EUR").unwrap();
        assert_eq!([&blocked["decision"], &blocked["blocked"]], ["decline", "reported stolen"]);
        assert_eq!(apply("tok_anna", 20_000, "BRL").unwrap()["decision"], "approve");
        assert_eq!(apply("tok_ben", 20_000, "GBP").unwrap()["decision"], "decline");
        assert_eq!(
            apply("tok_ben", 1, "CHF"),
            Err(Rejection::new("the currency has no exchange rate"))
        );
    }
}
