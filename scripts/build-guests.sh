#!/usr/bin/env bash
# Rebuilds the modules in examples/modules and the sandbox's test fixtures. With --check, lints
# their wasm32 build, fails if they differ from their source, and tests a project from `tailfold new`.
#
# The pinned compilers are installed once with micromamba, under TAILFOLD_GUEST_TOOLCHAIN.
set -euo pipefail

case "${1:-}" in
    "" | --check | --print-toolchain) ;;
    *) echo "usage: $0 [--check | --print-toolchain]" >&2 && exit 2 ;;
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
if [[ "${1:-}" == --print-toolchain ]]; then
    echo "$toolchain" && exit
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
        --package tailfold-ledger --package tailfold-fraud-scorer --package tailfold-marketplace \
        --target wasm32-unknown-unknown --target-dir "$build_directory" -- --deny warnings
fi
# Takes the names of the module and of its package, and options for cargo.
compile_rust() {
    RUSTC="$toolchain/bin/rustc" CARGO_ENCODED_RUSTFLAGS="$rust_flags" "$toolchain/bin/cargo" rustc \
        --locked --quiet --package "tailfold-$2" --lib --crate-type cdylib --profile guest \
        --target wasm32-unknown-unknown --target-dir "$build_directory" "${@:3}"
    install -m 644 "$build_directory/wasm32-unknown-unknown/guest/tailfold_${2//-/_}.wasm" \
        "$output_directory/$1.wasm"
}
for name in ledger fraud-scorer marketplace test-guest; do
    compile_rust "$name" "$name"
done
compile_rust forest-scorer fraud-scorer --features forest

# PATH excludes wasm-opt, which clang runs if it finds one.
compile_c() {
    PATH="$toolchain/bin" clang --no-default-config --target=wasm32 -O2 -nostdlib -ffreestanding \
        -fno-ident -mbulk-memory -Wl,--no-entry -o "$output_directory/$1.wasm" "${@:2}"
}
compile_c counter -Wl,--strip-all examples/counter/counter.c
constructor=crates/runtime/tests/fixtures/constructor.c
compile_c constructor-command "$constructor"
compile_c constructor-stripped -Wl,--strip-all "$constructor"
compile_c constructor-reactor -DREACTOR "$constructor"
compile_c constructor-exported -Wl,--export=__wasm_call_ctors "$constructor"
compile_c constructor-absent -Wl,--strip-all crates/runtime/tests/fixtures/constructor-absent.c

for module in "$output_directory"/*.wasm; do
    committed="examples/modules/$(basename "$module")"
    case "$(basename "$module")" in
        test-* | constructor-*) committed="crates/runtime/tests/fixtures/$(basename "$module")" ;;
    esac
    if [[ "${1:-}" != --check ]]; then
        install -m 644 "$module" "$committed"
    elif ! cmp --silent "$module" "$committed"; then
        echo "$committed differs from its source; run scripts/build-guests.sh" >&2
        exit 1
    fi
done

if [[ "${1:-}" == --check ]]; then
    PATH="$toolchain/bin:$PATH" scripts/test-new-project.sh
fi
