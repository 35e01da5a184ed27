#!/usr/bin/env bash
# Runs the `sh` blocks of docs/tutorial.md. A comment is text that the preceding command must print.
# TAILFOLD_BINARY defaults to the debug build.
set -euo pipefail
cd "$(dirname "$0")/.."

toolchain=$(scripts/build-guests.sh --print-toolchain)
PATH=$(dirname "${TAILFOLD_BINARY:-$PWD/target/debug/tailfold}"):$toolchain/bin:$PATH
commands=$(awk '
    /^```/ { is_in_block = $0 == "```sh"; next }
    is_in_block && /^# / { printf " | grep --fixed-strings \047%s\047", substr($0, 3); next }
    is_in_block { printf "\n%s", $0 }
' docs/tutorial.md)
unset CARGO_TARGET_DIR TAILFOLD_CLUSTER

# The commands run without a network, so this downloads the dependencies of a new project.
directory=$(mktemp --directory)
trap 'rm -r "$directory"' EXIT
tailfold new "$directory/accounts" >/dev/null
cargo fetch --quiet --manifest-path "$directory/accounts/Cargo.toml"
CARGO_NET_OFFLINE=true scripts/isolate timeout 10m bash -euxo pipefail -c "cd \$TMPDIR ${commands:?}"
