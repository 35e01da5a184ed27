#!/usr/bin/env python3
"""Runs the mixed profile with an archive on tmpfs, and prints its latency, CPU and bytes as JSON.

Other options go to `tailfold bench`. The uploads are the sizes of all objects that appear in the
archive, so they omit replacements of the small indexes.
"""

import argparse
import json
import statistics
import subprocess
import tempfile
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path


def record_object_sizes(archive: Path, sizes: dict[Path, int]) -> None:
    for path in archive.rglob("*"):
        if path not in sizes and "#" not in path.name and path.is_file():
            with suppress(FileNotFoundError):
                sizes[path] = path.stat().st_size


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--binary", default="target/release/tailfold")
    arguments, options = parser.parse_known_args()
    sizes: dict[Path, int] = {}
    with tempfile.TemporaryDirectory(dir="/dev/shm") as archive, tempfile.TemporaryFile() as output:
        command = [arguments.binary, "bench", "--json", "--profile", "mixed", *options]
        command += ["--archive-url", f"file://{archive}"]
        with subprocess.Popen(command, stdout=output) as process:
            while process.poll() is None:
                time.sleep(2)
                record_object_sizes(Path(archive), sizes)
        output.seek(0)
        report = json.load(output)
    uploads: Counter[str] = Counter()
    for path, size_bytes in sizes.items():
        kind = "entries" if path.parent.name == "batches" else "files"
        uploads[kind] += size_bytes
    names = ["latency_ms", "cpu_s_per_million", "written_bytes_per_input", "max_stall_ms"]
    result = {name: report[name] for name in names}
    result["uploaded_bytes_per_input"] = {
        kind: round(size_bytes / report["input_count"]) for kind, size_bytes in uploads.items()
    }
    result["median_second_p99_ms"] = statistics.median(
        second["p99_ms"] for second in report["timeline"]
    )
    result["servers"] = report["servers"]
    print(json.dumps(result))
    raise SystemExit(process.returncode)


if __name__ == "__main__":
    main()
