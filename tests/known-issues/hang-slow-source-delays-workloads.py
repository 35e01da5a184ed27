"""In a restored cluster whose source is available, each of 20,000 workloads processes a new input within 15 s. Each
request to the source takes 0.1 s during the start, and 1 s afterward. Control: the requests have no delay."""

import os
import time

from support.backup import NodeCluster
from support.harness import Result, make_keys, poll_until, run_check
from support.s3_mock import ARCHIVE_OPTIONS, ARCHIVE_URL, S3Mock

SEGMENT_COUNT = 6


def set_request_delay(s3: S3Mock, delay_s: float) -> None:
    def delay_request(_method: str, _path: str) -> bool:
        time.sleep(delay_s)
        return False

    s3.is_blocked = delay_request


def check_resumption(is_control: bool) -> Result:
    keys, options = make_keys(20_000), f"{' '.join(ARCHIVE_OPTIONS)} --lanes 4"
    with S3Mock() as s3:
        with NodeCluster(f"{options} --restore-window 8s") as source:
            source.create_with_probe()
            for _ in range(SEGMENT_COUNT):
                source.append_records("probe", [(key, b"\x01" + os.urandom(60)) for key in keys])
                time.sleep(2.5)  # A checkpoint seals a segment every 2 s.
            source.read_command_output("backup", "wait")
        with NodeCluster(f"{options} --restore-from {ARCHIVE_URL} --resume") as restored:
            restored.run_init()
            set_request_delay(s3, 0 if is_control else 0.1)
            restored.start_nodes()
            set_request_delay(s3, 0 if is_control else 1)
            restored.append_records("probe", [(key, b"\x01new") for key in keys])
            has_resumed = poll_until(
                lambda: restored.get_status()["totals"]["waiting_input_count"] == 0, 15, 0.5
            )
            return (
                has_resumed,
                f"has_resumed={has_resumed} remote_file_count={restored.get_status()['remote_file_count']}",
            )


run_check(check_resumption)
