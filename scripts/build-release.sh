#!/usr/bin/env bash
# Builds dist/tailfold-VERSION-TARGET.tar.gz and its checksum, and prints the archive's path.
set -euo pipefail

cd "$(dirname "$0")/.."
cargo build --release --locked
binary="${CARGO_TARGET_DIR:-target}/release/tailfold"
name="tailfold-$("$binary" --version | cut -d ' ' -f 2)-$(rustc --print host-tuple)"

staging_directory="$(mktemp -d)"
trap 'rm -rf "$staging_directory"' EXIT
root="$staging_directory/$name"
mkdir -p "$root/completions" dist
install --strip "$binary" "$root/tailfold"
git ls-files -z LICENSE README.md docs examples/modules/'*.wasm' examples/prometheus packaging |
    xargs -0 cp --parents --target-directory "$root"
for shell in bash fish zsh; do
    "$binary" completions "$shell" > "$root/completions/tailfold.$shell"
done
cargo tree --locked --edges normal --prefix none --format '{p}: {l} {r}' |
    sed -e '/^tailfold/d' -e 's/ (\*)$//' | sort -u > "$root/THIRD-PARTY-LICENSES.txt"

tar --create --gzip --file "dist/$name.tar.gz" --directory "$staging_directory" --sort name \
    --owner 0 --group 0 --mtime "@$(git log -1 --format=%ct)" "$name"
(cd dist && sha256sum "$name.tar.gz" > "$name.tar.gz.sha256")
echo "$PWD/dist/$name.tar.gz"
