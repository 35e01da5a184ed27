#!/usr/bin/env bash
# Checks the licences and sources of all dependencies. With
# --advisories, also checks RustSec's advisories, whose database is downloaded from GitHub.
#
# cargo-deny is installed once with micromamba, under TAILFOLD_CHECK_TOOLS.
set -euo pipefail

case "${1:-}" in
    "") checks=(licenses bans sources) ;;
    --advisories) checks=(licenses bans sources advisories) ;;
    *) echo "usage: $0 [--advisories]" >&2 && exit 2 ;;
esac

cd "$(dirname "$0")/.."
tools="${TAILFOLD_CHECK_TOOLS:-${XDG_CACHE_HOME:-$HOME/.cache}/tailfold/check-tools}"
if [[ ! -x "$tools/bin/cargo-deny" ]]; then
    micromamba create --yes --quiet --prefix "$tools" --channel conda-forge cargo-deny=0.19 >&2
fi
"$tools/bin/cargo-deny" --locked --workspace check "${checks[@]}"
