# The metrics exporter

## Problem

Every role exports Prometheus metrics, and one machine runs up to 1,000 mostly idle agents. The exporter must
cost nothing while idle, and its memory must not depend on whether anyone scrapes it.

## Options

| Option | Result |
|---|---|
| `metrics-exporter-prometheus` 0.19 | It stores each histogram sample until a timer or a scrape drains it. Ten million samples without upkeep took the process from 2 MB to 173 MB, at 48 to 58 ns per sample (three runs). Avoiding that needs a timer in every process |
| The `prometheus` crate behind a small recorder for the `metrics` facade | Fixed buckets of atomics and no timer. Chosen |

An idle agent's exporter thread was not scheduled once in 5 s (`/proc/PID/task/TID/schedstat`). With mimalloc, the
whole idle agent had 2.3 MB of anonymous memory and the idle gateway 4.4 MB (`tailfold dev --agents 8`, release
build, no application).

Wrong guess: I expected the first exporter's clock calibration to slow the start of 1,000 processes. It took 0.9
to 1.1 ms. The version was the real trap: it depends on `metrics` 0.25 while the workspace uses 0.24, and two
versions of the facade have separate recorders, so it would have compiled and exported nothing. `deny.toml` now
bans a second version.

## Cluster counters come from the shards

Counting inputs in each log node would count each one three times, or restart at every leader change. The
gateway instead reads each shard's replicated counters when it is scraped. They are exact and survive restarts,
the data path gains no atomic operation, and `status`, the console and Prometheus cannot disagree. The price is
that these series disappear when no gateway runs, so one alert covers that.

## What the tests found

- A test checks that every series in the example alert rules exists on a healthy cluster. Three did not: counters
  of rare events were registered at their first increment. Prometheus sees no increase in a series that starts
  at 1, so the first corrupt file would not have raised its alert. They now start at zero.
- The first readiness probe listed the deployments of application 0. A new cluster has none, so no gateway ever
  became ready. It now asks for shard status.

A stall was first measured against the shard's committed time. Reading the code showed that this time stands still
when all agents are down and no input arrives, which is exactly when an operator asks. It now uses the clocks of
the majority.
