//! Connects the `metrics` facade to a Prometheus registry.
//!
//! Every series is a fixed set of atomics, so memory is constant and an idle process does no
//! periodic work. See journal/metrics-exporter.md.

use std::{
    collections::HashMap,
    sync::{Arc, LazyLock, Mutex, PoisonError},
};

use metrics::{Counter, Gauge, Histogram, Key, KeyName, Metadata, SharedString, Unit};
use prometheus::{HistogramOpts, Opts, Registry, TextEncoder, core::Collector};

const BUCKETS_SECONDS: [f64; 16] = [
    0.0001, 0.00025, 0.0005, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 2.5,
    5.0, 15.0,
];

pub(crate) static RECORDER: LazyLock<Recorder> = LazyLock::new(Recorder::default);

#[derive(Default)]
pub(crate) struct Recorder {
    registry: Registry,
    counters: Mutex<HashMap<Key, Counter>>,
    gauges: Mutex<HashMap<Key, Gauge>>,
    histograms: Mutex<HashMap<Key, Histogram>>,
}

impl Recorder {
    /// Returns every series in the Prometheus text format.
    pub(crate) fn render_text(&self) -> String {
        let families = self.registry.gather();
        TextEncoder::new().encode_to_string(&families).expect("gathered families are not empty")
    }

    /// Returns the sum of a gauge over all its labels, or `None` if it was never set.
    pub(crate) fn sum_gauge(&self, name: &str) -> Option<f64> {
        let family = self.registry.gather().into_iter().find(|family| family.name() == name)?;
        Some(family.get_metric().iter().map(|series| series.get_gauge().get_value()).sum())
    }

    /// Returns the handle of `key`, which is `None` if the registry refuses its name or labels.
    fn get_or_register<Handle: Clone, Series: Collector + Clone + 'static>(
        &self,
        handles: &Mutex<HashMap<Key, Handle>>,
        key: &Key,
        create_series: impl FnOnce(Opts) -> prometheus::Result<Series>,
        create_handle: impl FnOnce(Option<Arc<Adapter<Series>>>) -> Handle,
    ) -> Handle {
        let mut handles = handles.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(handle) = handles.get(key) {
            return handle.clone();
        }
        let labels = key.labels().map(|label| (label.key().to_owned(), label.value().to_owned()));
        let options =
            Opts::new(key.name(), key.name().replace('_', " ")).const_labels(labels.collect());
        let series = create_series(options)
            .and_then(|series| self.registry.register(Box::new(series.clone())).map(|()| series))
            .inspect_err(|error| tracing::warn!(%key, %error, "cannot register the metric"));
        let handle = create_handle(series.ok().map(|series| Arc::new(Adapter(series))));
        handles.insert(key.clone(), handle.clone());
        handle
    }
}

impl metrics::Recorder for Recorder {
    fn describe_counter(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}

    fn describe_gauge(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}

    fn describe_histogram(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}

    fn register_counter(&self, key: &Key, _: &Metadata<'_>) -> Counter {
        self.get_or_register(&self.counters, key, prometheus::IntCounter::with_opts, |series| {
            series.map_or_else(Counter::noop, Counter::from_arc)
        })
    }

    fn register_gauge(&self, key: &Key, _: &Metadata<'_>) -> Gauge {
        self.get_or_register(&self.gauges, key, prometheus::Gauge::with_opts, |series| {
            series.map_or_else(Gauge::noop, Gauge::from_arc)
        })
    }

    fn register_histogram(&self, key: &Key, _: &Metadata<'_>) -> Histogram {
        let create_series = |options| {
            prometheus::Histogram::with_opts(
                HistogramOpts::from(options).buckets(BUCKETS_SECONDS.into()),
            )
        };
        self.get_or_register(&self.histograms, key, create_series, |series| {
            series.map_or_else(Histogram::noop, Histogram::from_arc)
        })
    }
}

struct Adapter<Series>(Series);

impl metrics::CounterFn for Adapter<prometheus::IntCounter> {
    fn increment(&self, value: u64) {
        self.0.inc_by(value);
    }

    fn absolute(&self, value: u64) {
        self.0.inc_by(value.saturating_sub(self.0.get()));
    }
}

impl metrics::GaugeFn for Adapter<prometheus::Gauge> {
    fn increment(&self, value: f64) {
        self.0.add(value);
    }

    fn decrement(&self, value: f64) {
        self.0.sub(value);
    }

    fn set(&self, value: f64) {
        self.0.set(value);
    }
}

impl metrics::HistogramFn for Adapter<prometheus::Histogram> {
    fn record(&self, value: f64) {
        self.0.observe(value);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn renders_series_from_the_facade() {
        let recorder = Recorder::default();
        metrics::with_local_recorder(&recorder, || {
            metrics::counter!("requests_total", "status" => "200").increment(2);
            metrics::counter!("requests_total", "status" => "200").increment(3);
            metrics::gauge!("replicas", "lane" => "0").set(1.0);
            metrics::gauge!("replicas", "lane" => "1").set(2.0);
            metrics::histogram!("sync_seconds").record(0.002);
        });
        let text = recorder.render_text();
        for expected_line in [
            r#"requests_total{status="200"} 5"#,
            r#"sync_seconds_bucket{le="0.001"} 0"#,
            r#"sync_seconds_bucket{le="0.0025"} 1"#,
        ] {
            assert!(text.lines().any(|line| line == expected_line), "{text}");
        }
        assert_eq!(recorder.sum_gauge("replicas"), Some(3.0));
    }
}
