#!/usr/bin/env bash
# Builds a project from `tailfold new` with a regular expression, and runs it with the default limits.
# An integer overflow must reject its input.
# Needs Rust with the wasm32 target. TAILFOLD_BINARY defaults to the debug build.
set -euo pipefail
cd "$(dirname "$0")/.."

tailfold=${TAILFOLD_BINARY:-$PWD/target/debug/tailfold}
export CARGO_TARGET_DIR=$PWD/target/guests
directory=$(mktemp --directory)
trap 'rm -r "$directory"' EXIT
"$tailfold" new "$directory/accounts" >/dev/null
cd "$directory/accounts"

# The SDK's native build has other dependencies.
cargo check --quiet
cargo add --quiet regex@1
check='assert!(regex::Regex::new(r"(?i)^[\\w.+-]{1,64}@\\w+\\.\\w{2,}$")?.is_match("a@example.com"));'
sed --in-place "/let transfer: Transfer/a $check let _fee = transfer.amount * 290;" src/lib.rs
cargo build --quiet --release --target wasm32-unknown-unknown
output=$("$tailfold" run "$CARGO_TARGET_DIR/wasm32-unknown-unknown/release/accounts.wasm" inputs.jsonl)
grep --quiet '"balance":75' <<<"$output" || { echo "unexpected outputs: $output" >&2 && exit 1; }

echo '{"amount": 9223372036854775807}' >>inputs.jsonl
output=$("$tailfold" run "$CARGO_TARGET_DIR/wasm32-unknown-unknown/release/accounts.wasm" inputs.jsonl 2>&1 || true)
grep --quiet 'attempt to multiply with overflow' <<<"$output" || { echo "no overflow in: $output" >&2 && exit 1; }
