"""Shared code of the checks of the agent, the guest runtime and the audit."""

import json
import re
import subprocess
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any

from support.harness import Cluster, require, wait_until

EPOCH = datetime(1970, 1, 1, tzinfo=UTC)
C_PRELUDE = r"""
typedef unsigned char u8; typedef unsigned u32; typedef unsigned long long u64; typedef long long i64;
#define IMPORT(name) __attribute__((import_module("tailfold"), import_name(#name)))
#define EXPORT(name) __attribute__((export_name(#name)))
IMPORT(read) void read_argument(void *pointer);
IMPORT(emit) void emit_record(const void *pointer, u32 length);
IMPORT(set_timer) void set_timer(u64 timer_id, i64 deadline_us);
IMPORT(cancel_timer) void cancel_timer(u64 timer_id);
IMPORT(send) void send_message(const void *, u32, const void *, u32, const void *, u32);
static inline u64 parse_number(const char **cursor, const char *end) {
  u64 value = 0;
  while (*cursor < end && (**cursor < '0' || **cursor > '9')) ++*cursor;
  while (*cursor < end && **cursor >= '0' && **cursor <= '9') value = value * 10 + (*(*cursor)++ - '0');
  return value;
}
static inline void emit_number(u64 value) {
  char digits[20]; u32 start = 20;
  do digits[--start] = '0' + value % 10; while (value /= 10);
  emit_record(digits + start, 20 - start);
}
"""


def build_c_guest(directory: Path, name: str, sources: str | list[str], *options: str) -> Path:
    """Compile each of `sources` after C_PRELUDE as one translation unit, and link them in order."""
    source_paths = []
    for index, source in enumerate([sources] if isinstance(sources, str) else sources):
        source_paths.append(directory / f"{name}-{index}.c")
        source_paths[-1].write_text(C_PRELUDE + source)
    module_path = directory / f"{name}.wasm"
    subprocess.run(
        [
            "clang",
            "--target=wasm32",
            "-O2",
            "-nostdlib",
            "-mbulk-memory",
            "-Wl,--no-entry",
            *options,
            "-o",
            module_path,
            *source_paths,
        ],
        check=True,
    )
    return module_path


def format_time(time_us: int) -> str:
    return (EPOCH + timedelta(microseconds=time_us)).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def fetch_json(cluster: Cluster, path: str, timeout_s: float = 30) -> Any:
    status, body = cluster.request("GET", path, timeout_s=timeout_s)
    if status == 0:  # The gateway closes an idle connection.
        status, body = cluster.request("GET", path, timeout_s=timeout_s)
    require(status == 200, f"GET {path} returned {status}: {body[:200]!r}")
    return json.loads(body)


def append_input(cluster: Cluster, app: str, key: str, data: str | bytes, wait_s: int = 30) -> Any:
    """Append one input and return its receipt. Unless `wait_s` is 0, the input must be processed
    within it."""
    path = f"/v1/apps/{app}/workloads/{key}/inputs" + (f"?wait={wait_s}s" if wait_s else "")
    status, body = cluster.request(
        "POST", path, data.encode() if isinstance(data, str) else data, timeout_s=wait_s + 35
    )
    require(status == 200, f"POST {path} returned {status}: {body[:200]!r}")
    return json.loads(body)


def wait_for_inputs(
    cluster: Cluster, app: str, keys: list[str], input_count: int, timeout_s: float
) -> None:
    for key in keys:
        wait_until(
            lambda: (
                fetch_json(cluster, f"/v1/apps/{app}/workloads/{key}")["next_input_offset"]  # noqa: B023
                >= input_count
            ),
            timeout_s,
            f"{app}/{key} to process {input_count} inputs",
        )


def add_node_settings(cluster: Cluster, settings_by_role: dict[str, str]) -> None:
    """Append TOML text to the node.toml of each node with a role in `settings_by_role`, and
    restart the cluster."""
    cluster.kill_all()
    for node_id, node in cluster.nodes.items():
        with (cluster.directory / "cluster" / "nodes" / node_id / "node.toml").open(
            "a"
        ) as config_file:
            config_file.write(f"\n{settings_by_role.get(node['role'], '')}\n")
    cluster.start()


def read_memory_mib(pid: int, field: str = "VmHWM") -> int:
    match = re.search(rf"{field}:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())
    return int(match[1]) // 1024 if match else 0
