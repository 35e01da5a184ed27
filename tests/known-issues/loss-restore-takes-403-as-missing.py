"""A restore has every record that the backup holds or fails, also if S3 refuses some requests.

The source answers 403 for a missing object, as without s3:ListBucket. During `init`, it also
answers 403 for the batches of every group that follow the last `backup wait`, as it can while a new
IAM policy propagates. Control: it refuses none.
"""

import time
from email.message import Message

from support.harness import Cluster, Result, make_keys, run_check
from support.s3_mock import ARCHIVE_OPTIONS, ARCHIVE_URL, Response, S3Mock


class RefusingS3Mock(S3Mock):
    refused_paths: frozenset[str] = frozenset()

    def build_response(self, method: str, target: str, headers: Message, body: bytes) -> Response:
        if target in self.refused_paths:
            return 403, b"<Error><Code>Injected</Code></Error>", {}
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
        with archive.lock:
            confirmed_paths = set(archive.objects)
        cluster.append_many(keys)
        time.sleep(10)
        cluster.delete_cluster()
        if not is_control:
            archive.refused_paths = frozenset(
                path for path in archive.objects.keys() - confirmed_paths if "/batches/" in path
            )
        result = cluster.init_cluster("--restore-from", ARCHIVE_URL, *ARCHIVE_OPTIONS, "--resume")
        archive.refused_paths = frozenset()
        if result.returncode != 0:
            return True, f"init exited {result.returncode}: {result.stderr[-200:]}"
        cluster.start()
        restored_count = sum(len(cluster.read_log(key, "inputs")) for key in keys)
    return restored_count == 2 * len(
        keys
    ), f"init exited 0, and restored {restored_count} of {2 * len(keys)} acknowledged records"


run_check(check_restore, attempt_count=3)
