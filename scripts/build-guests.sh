#!/usr/bin/env bash
# Rebuilds the modules in examples/modules. With --check, lints their wasm32 build and fails if
# they differ from their source.
#
# The pinned compilers are installed once with micromamba, under TAILFOLD_GUEST_TOOLCHAIN.
set -euo pipefail

case "${1:-}" in
    "" | --check) ;;
    *) echo "usage: $0 [--check]" >&2 && exit 2 ;;
esac

rust_version=1.96.0
llvm_version=20.1.8
cd "$(dirname "$0")/.."
default_toolchain="${XDG_CACHE_HOME:-$HOME/.cache}/tailfold/guest-rust-$rust_version-llvm-$llvm_version"
toolchain="${TAILFOLD_GUEST_TOOLCHAIN:-$default_toolchain}"
if [[ ! -x "$toolchain/bin/rustc" || ! -x "$toolchain/bin/clang" ]]; then
    micromamba create --yes --quiet --prefix "$toolchain" --channel conda-forge \
        "rust=$rust_version" "rust-std-wasm32-unknown-unknown=$rust_version" \
        "clang=$llvm_version" "lld=$llvm_version" >&2
fi

build_directory="$PWD/target/guests"
output_directory="$build_directory/modules"
mkdir -p "$output_directory"

# Panic messages contain source paths, so each registry directory is mapped to a fixed name.
# A 64 KiB stack keeps snapshot scans short.
"$toolchain/bin/cargo" fetch --locked --quiet --target wasm32-unknown-unknown
rust_flags=$'-Clink-arg=-zstack-size=65536\x1f'"--remap-path-prefix=$toolchain=/toolchain"
for registry in "${CARGO_HOME:-$HOME/.cargo}"/registry/src/*; do
    rust_flags+=$'\x1f'"--remap-path-prefix=$registry=/registry"
done
if [[ "${1:-}" == --check ]]; then
    # A native build omits the SDK's ABI module.
    PATH="$toolchain/bin:$PATH" "$toolchain/bin/cargo-clippy" clippy --locked --quiet \
        --package tailfold-ledger --package tailfold-fraud-scorer \
        --target wasm32-unknown-unknown --target-dir "$build_directory" -- --deny warnings
fi
for name in ledger fraud-scorer; do
    RUSTC="$toolchain/bin/rustc" CARGO_ENCODED_RUSTFLAGS="$rust_flags" "$toolchain/bin/cargo" rustc \
        --locked --quiet --package "tailfold-$name" --lib --crate-type cdylib --profile guest \
        --target wasm32-unknown-unknown --target-dir "$build_directory"
    install -m 644 "$build_directory/wasm32-unknown-unknown/guest/tailfold_${name//-/_}.wasm" \
        "$output_directory/$name.wasm"
done

# PATH excludes wasm-opt, which clang runs if it finds one.
PATH="$toolchain/bin" clang --no-default-config --target=wasm32 -O2 -nostdlib -ffreestanding \
    -mbulk-memory -Wl,--no-entry,--strip-all -o "$output_directory/counter.wasm" examples/counter/counter.c

for module in "$output_directory"/*.wasm; do
    committed="examples/modules/$(basename "$module")"
    if [[ "${1:-}" != --check ]]; then
        install -m 644 "$module" "$committed"
    elif ! cmp --silent "$module" "$committed"; then
        echo "$committed differs from its source; run scripts/build-guests.sh" >&2
        exit 1
    fi
done
