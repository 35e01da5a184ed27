#!/usr/bin/env bash
# Measures `tailfold backtest` on the histories of two benchmarks: its rate, its use of the cores, and its
# effect on the p99 of a live load. With the argument `archive`, also reads the ledgers from an archive.
set -euo pipefail

binary=${TAILFOLD_BINARY:-target/release/tailfold}
ledger_rate=${LEDGER_RATE:-1000000}
live_rate=${LIVE_RATE:-100000}
ledger=examples/modules/ledger.wasm
directory=$(mktemp -d)
export TAILFOLD_LOG=error
trap 'jobs -p | xargs -r kill; wait; rm -rf "$directory"' EXIT

# Records a history with the given options of `bench`, and starts its cluster again.
start_cluster() {
    export TAILFOLD_CLUSTER=$directory/$1
    env -u TAILFOLD_CLUSTER "$binary" bench --warmup 0s --data-dir "$TAILFOLD_CLUSTER" "${@:2}" &>"$directory/log" ||
        { tail -n 5 "$directory/log" && exit 1; }
    "$binary" dev --data-dir "$TAILFOLD_CLUSTER" &>/dev/null &
    cluster_pid=$!
    until "$binary" status --check &>/dev/null; do sleep 0.2; done
    end_time=$(date -u +%FT%TZ)
}

stop_cluster() {
    kill "$cluster_pid"
    wait "$cluster_pid" || true
}

time_backtest() {
    TIMEFORMAT="$1: %R s, %P%% CPU"
    { time "$binary" backtest "${@:2}" --to "$end_time" >/dev/null; } 2>&1 | grep -v progress | cut -c 1-90
}

measure_p99() {
    "$binary" bench --cluster "$TAILFOLD_CLUSTER" --rate "$live_rate" --workloads 1000 --warmup 1s --duration 5s --json \
        2>/dev/null | tail -n 1 | jq .latency_ms.p99
}

# The operand of `i64.const 290` becomes 190.
python3 -c 'import sys; sys.stdout.buffer.write(sys.stdin.buffer.read().replace(b"\x42\xa2\x02", b"\x42\xbe\x01"))' \
    <"$ledger" >"$directory/wrong.wasm"
start_cluster ledger --rate "$ledger_rate" --duration 20s --agents 8 \
    --tuning store.merge_fan_in=4 --tuning store.final_segment_size_bytes=32000000
time_backtest "same ledger" bench-ledger "$ledger"
time_backtest "wrong fee" bench-ledger "$directory/wrong.wasm"
alone_p99=$(measure_p99)
while [[ ! -e $directory/stop ]]; do time_backtest loop bench-ledger "$ledger"; done >/dev/null &
loop_pid=$!
echo "live p99: $alone_p99 ms alone, $(measure_p99) ms beside backtests"
touch "$directory/stop"
wait "$loop_pid"
stop_cluster

# The module of `bench --guest scorer` without constants, with another version.
cat >"$directory/scorer.wat" <<EOF
(module $(cat crates/bench/src/guests/scorer/{common,array}.wat)
  (memory (export "memory") 1) (global \$state i32 (i32.const 4096)) (global \$version i32 (i32.const 9)))
EOF
start_cluster scorer --guest scorer --work-us 400 --constant-size 0 --state-size 100KB --workloads 4000 \
    --max-key-cores 0.1 --agents 8 --rate $(($(nproc) * 1250)) --duration 8s
time_backtest scorers bench-scorer "$directory/scorer.wat"
stop_cluster

if [[ ${1:-} == archive ]]; then
    unset TAILFOLD_CLUSTER
    scripts/with-minio scripts/measure-archive.py "$directory/ledger" --binary "$binary" --cases backtest
fi
