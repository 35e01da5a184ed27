"""After `backup wait`, a restore has every acknowledged record or fails, also if S3 refuses a
few requests.

The source answers 403 for a missing object, as without s3:ListBucket. It also answers 403 to the
first four requests for the last batch of one shard, as it can while a new IAM policy propagates.
Control: those requests get 503.
"""

import time
from email.message import Message

from support.harness import Cluster, Result, make_keys, run_check
from support.s3_mock import ARCHIVE_OPTIONS, ARCHIVE_URL, Response, S3Mock


class RefusingS3Mock(S3Mock):
    refused_path, remaining_refusal_count, refusal_status = "", 4, 403

    def build_response(self, method: str, target: str, headers: Message, body: bytes) -> Response:
        if target == self.refused_path and self.remaining_refusal_count > 0:
            self.remaining_refusal_count -= 1
            return self.refusal_status, b"<Error><Code>Injected</Code></Error>", {}
        response = super().build_response(method, target, headers, body)
        return (
            (403, b"<Error><Code>AccessDenied</Code></Error>", {})
            if response[0] == 404
            else response
        )


def check_restore(is_control: bool) -> Result:
    keys = make_keys(24)
    with (
        RefusingS3Mock() as archive,
        Cluster(f"--shards 4 --agents 1 {' '.join(ARCHIVE_OPTIONS)}") as cluster,
    ):
        cluster.append_many(keys)
        cluster.read_command_output("backup", "wait")
        time.sleep(1)
        cluster.append_many(keys)
        cluster.read_command_output("backup", "wait")
        cluster.delete_cluster()
        archive.refused_path = max(
            path for path in archive.objects if "/backup/shard-0/batches/" in path
        )
        archive.refusal_status = 503 if is_control else 403
        result = cluster.init_cluster("--restore-from", ARCHIVE_URL, *ARCHIVE_OPTIONS, "--resume")
        archive.remaining_refusal_count = 0
        if result.returncode != 0:
            return True, f"init exited {result.returncode}: {result.stderr[-200:]}"
        cluster.start()
        restored_count = sum(len(cluster.read_log(key, "inputs")) for key in keys)
    return restored_count == 2 * len(
        keys
    ), f"init exited 0, and restored {restored_count} of {2 * len(keys)} acknowledged records"


run_check(check_restore, attempt_count=10)
