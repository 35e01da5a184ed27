"""The archive's URL suffices for a restore without s3:ListBucket, also after a trial restore has
backed up to that URL and its prefix was deleted. `init` must succeed, or at least name the
remaining cluster. Control: a missing object gets 404, as with s3:ListBucket."""

from email.message import Message

from support.backup import NodeCluster
from support.harness import Result, run_check
from support.s3_mock import ARCHIVE_OPTIONS, ARCHIVE_URL, Response, S3Mock


class UnlistableS3(S3Mock):
    def build_response(self, method: str, target: str, headers: Message, body: bytes) -> Response:
        response = super().build_response(method, target, headers, body)
        return (
            (403, b"<Error><Code>AccessDenied</Code></Error>", {})
            if response[0] == 404
            else response
        )


def check_restore_after_trial(is_control: bool) -> Result:
    archive_options = " ".join(ARCHIVE_OPTIONS)
    restore_options = f"{archive_options} --restore-from {ARCHIVE_URL}"
    with S3Mock() if is_control else UnlistableS3() as s3:
        with NodeCluster(f"{archive_options} --shards 2") as source:
            source.create_with_probe()
            source.read_command_output("backup", "wait")
            with NodeCluster(restore_options, port_offset=10) as trial:
                trial.run_init()
                trial.start_nodes()
                trial.read_command_output("backup", "wait")
            with s3.lock:
                s3.objects = {
                    name: data
                    for name, data in s3.objects.items()
                    if f"/{trial.cluster_id}/" not in name
                }
            source.read_command_output("backup", "verify")
        with NodeCluster(restore_options) as restored:
            error = restored.try_init()
    return error is None or source.cluster_id in error, f"init: {(error or 'succeeded')[:200]}"


run_check(check_restore_after_trial)
