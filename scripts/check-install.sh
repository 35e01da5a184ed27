#!/usr/bin/env bash
# Runs `tailfold demo` outside the checkout, from the release archive and from `cargo install --git`
# of the current commit. With an argument, checks only that method.
set -euo pipefail

method="${1:-both}"
[[ "$method" =~ ^(archive|cargo|both)$ ]] || { echo "usage: $0 [archive|cargo]" >&2 && exit 2; }

repository="$(cd "$(dirname "$0")/.." && pwd)"
test_directory="$(mktemp -d)"
trap 'rm -rf "$test_directory"' EXIT

if [[ "$method" != cargo ]]; then
    archive="$("$repository/scripts/build-release.sh")"
    tar --extract --file "$archive" --directory "$test_directory" --strip-components 1
    (cd "$test_directory" && ./tailfold demo)
fi

if [[ "$method" != archive ]]; then
    # In the checkout's target directory, cargo would reuse the working tree's build.
    cargo install --locked --git "file://$repository" --rev "$(git -C "$repository" rev-parse HEAD)" \
        --root "$test_directory" --target-dir "$test_directory/target" tailfold
    (cd "$test_directory" && bin/tailfold demo)
fi
