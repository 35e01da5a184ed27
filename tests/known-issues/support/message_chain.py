"""A C guest that forwards messages, at once or from a timer. Requires clang and lld."""

import json
import subprocess
from pathlib import Path
from typing import Any

from support.harness import Cluster, require

# Each output is "VERSION KIND COUNT". The first byte of an input selects the command.
SOURCE = r"""
#include <stdint.h>
#define IMPORT(name) __attribute__((import_module("tailfold"), import_name(name)))
#define EXPORT(name) __attribute__((export_name(name)))
IMPORT("read") void read_argument(void *pointer);
IMPORT("emit") void emit_record(const void *pointer, uint32_t length);
IMPORT("set_timer") void set_timer(int64_t timer_id, int64_t deadline_us);
IMPORT("send") void send_message(const char *app, uint32_t app_length, const char *key, uint32_t key_length,
                                 const char *data, uint32_t data_length);
static uint64_t count;
static char buffer[1024];

static char *append_integer(char *cursor, uint64_t value) {
    if (value >= 10) cursor = append_integer(cursor, value / 10);
    *cursor = '0' + value % 10;
    return cursor + 1;
}
static void emit_event(char kind) {
    char text[32] = {'0' + VERSION, ' ', kind, ' '};
    emit_record(text, append_integer(text + 4, ++count) - text);
}
static void send_command(const char *app, uint32_t app_length, char command) {
    char key[8] = {'k'};
    send_message(app, app_length, key, append_integer(key + 1, count % 12) - key, &command, 1);
}
EXPORT("apply") void apply(uint32_t length, int64_t offset, int64_t timestamp_us) {
    read_argument(buffer);
    switch (buffer[0]) {
    case 'o': send_command("merchant", 8, buffer[1]); break;         // Sends the command in the second byte.
    case 'p': send_command("partner", 7, buffer[1]); break;
    case 'f': send_command("fees", 4, 'w'); break;                   // Forwards one message at once.
    case 'd': set_timer(2 * offset + 1, timestamp_us + 500000); break;  // Forwards one message after 0.5 s.
    case 't': set_timer(2 * offset, timestamp_us + 1000000); break;  // Emits an output after 1 s.
    case 'w': for (volatile uint32_t index = 0; index < WORK_COUNT; index++) {} break;
    }
    emit_event('i');
}
EXPORT("handle_timer") void handle_timer(int64_t timer_id, int64_t offset, int64_t timestamp_us) {
    if (timer_id % 2) send_command("fees", 4, 'w');
    emit_event('t');
}
EXPORT("query") void query(uint32_t length) { emit_record(buffer, append_integer(buffer, count) - buffer); }
EXPORT("export_state") void export_state(void) { uint64_t state[2] = {count, VERSION}; emit_record(state, HAS_VERSION ? 16 : 8); }
EXPORT("import_state") void import_state(uint32_t length) {
    if (length > 8 && !HAS_VERSION) __builtin_trap();  // A module without the field refuses a state that has it.
    read_argument(buffer);
    __builtin_memcpy(&count, buffer, 8);
}
"""


def build_module(
    directory: Path, version: int, has_version: bool = False, work_count: int = 1_000_000
) -> Path:
    source_path, module_path = directory / "guest.c", directory / f"v{version}.wasm"
    source_path.write_text(SOURCE)
    subprocess.run(
        [
            "clang",
            "--target=wasm32",
            "-O2",
            "-nostdlib",
            "-mbulk-memory",
            f"-DVERSION={version}",
            f"-DWORK_COUNT={work_count}",
            f"-DHAS_VERSION={int(has_version)}",
            "-Wl,--no-entry,-zstack-size=8192",
            "-o",
            module_path,
            source_path,
        ],
        check=True,
    )
    return module_path


def request_lines(cluster: Cluster, method: str, path: str, body: bytes | None = None) -> list[Any]:
    status, response = cluster.request(method, path, body, timeout_s=60)
    require(status // 100 == 2, f"{method} {path} returned {status}: {response[:300]!r}")
    return [json.loads(line) for line in response.splitlines()]
