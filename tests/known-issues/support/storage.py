"""Shared code of the storage checks."""

import os
import subprocess
from pathlib import Path

from support.harness import Cluster


def build_storage_guest(
    cluster: Cluster, app: str, variant: int = 0, buffer_bytes: int = 2048
) -> Path:
    """Compile storage_guest.c, which needs clang and lld."""
    module_path = cluster.directory / f"{app}-{variant}.wasm"
    subprocess.run(
        [
            "clang",
            "--target=wasm32",
            "-O2",
            "-w",
            "-nostdlib",
            "-mbulk-memory",
            "-fno-strict-aliasing",
            "-o",
            module_path,
            f"-DVARIANT={variant}",
            f'-DAPP="{app}"',
            f"-DBUFFER_BYTES={buffer_bytes}",
            "-Wl,--no-entry,--export=__wasm_call_ctors,-zstack-size=8192",
            Path(__file__).parent / "storage_guest.c",
        ],
        check=True,
    )
    return module_path


def search_logs(cluster: Cluster, *patterns: str) -> list[str]:
    """Return the matching log lines. A panic includes its following line."""
    matches = []
    for directory, _, names in os.walk(cluster.directory):
        for path in [Path(directory, name) for name in names if name.endswith(".log")]:
            lines = path.read_text(errors="replace").splitlines()
            matches += [
                f"{path.parent.name}: "
                + " ".join(lines[index : index + 1 + ("panicked" in line)])[:420]
                for index, line in enumerate(lines)
                if any(pattern in line for pattern in patterns)
            ]
    return matches


def replace_variant(module: bytes, variant: int, new_variant: int) -> bytes:
    return module.replace(variant.to_bytes(4, "little"), new_variant.to_bytes(4, "little"))
