"""An in-memory S3 server on loopback that can withhold its responses to selected requests."""

import hashlib
import os
import re
import threading
import time
from collections.abc import Callable
from email.message import Message
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl

from support.harness import BASE_PORT

ARCHIVE_URL, ENDPOINT_PORT = "s3://bucket/prefix", BASE_PORT + 19
ARCHIVE_OPTIONS = [
    "--archive-url",
    ARCHIVE_URL,
    "--archive-endpoint",
    f"http://127.0.0.1:{ENDPOINT_PORT}",
]
Response = tuple[int, bytes, dict[str, str]]  # (status, body, headers)


class RequestHandler(BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True
    server: "S3Mock"

    def log_message(self, *_: object) -> None:
        pass

    def handle_request(self) -> None:
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if self.server.is_blocked(self.command, self.path):
            self.server.blocked_count += 1
            while self.server.is_blocked(self.command, self.path):
                time.sleep(0.05)
            self.close_connection = True
            return
        with self.server.lock:
            status, content, headers = self.server.build_response(
                self.command, self.path, self.headers, body
            )
        self.send_response(status)
        for name, value in {
            "Content-Length": str(len(content)),
            "Last-Modified": self.date_time_string(),
            **headers,
        }.items():
            self.send_header(name, value)
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(content)

    do_GET = do_PUT = do_HEAD = do_DELETE = do_POST = handle_request  # noqa: N815


class S3Mock(ThreadingHTTPServer):
    """Replaces this process's AWS_* variables with mock credentials. A request for which
    `is_blocked` holds has no effect."""

    request_queue_size = 512

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", ENDPOINT_PORT), RequestHandler)
        self.objects: dict[str, bytes] = {}
        self.uploads: list[dict[int, bytes]] = []
        self.is_blocked: Callable[[str, str], bool] = lambda method, path: False
        self.blocked_count, self.lock = 0, threading.Lock()
        for name in [
            name
            for name in os.environ
            if name.startswith("AWS_") and not name.startswith("AWS_LC_")
        ]:
            del os.environ[name]
        os.environ.update(
            AWS_ACCESS_KEY_ID="mock",
            AWS_SECRET_ACCESS_KEY="mock",
            AWS_REGION="us-east-1",
            AWS_EC2_METADATA_DISABLED="true",
            NO_PROXY="127.0.0.1",
            no_proxy="127.0.0.1",
        )
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def __exit__(self, *_: object) -> None:
        self.shutdown()
        self.server_close()

    def handle_error(self, *_: object) -> None:
        """Ignore the connection errors that killed nodes cause."""

    def compute_etag(self, path: str) -> str:
        return f'"{hashlib.md5(self.objects.get(path, b"")).hexdigest()}"'

    def build_response(self, method: str, target: str, headers: Message, body: bytes) -> Response:
        path, _, query_text = target.partition("?")
        query, etag = dict(parse_qsl(query_text, keep_blank_values=True)), self.compute_etag(path)
        if method == "POST" and "uploads" in query:
            self.uploads.append({})
            return (
                200,
                b"<InitiateMultipartUploadResult><UploadId>%d</UploadId></InitiateMultipartUploadResult>"
                % (len(self.uploads) - 1),
                {},
            )
        if "uploadId" in query:
            parts = self.uploads[int(query["uploadId"])]
            if method == "PUT":
                parts[int(query["partNumber"])] = body
            if method != "POST":
                return 200, b"", {"ETag": '"part"'}
            self.objects[path] = b"".join(parts[index] for index in sorted(parts))
            return (
                200,
                f"<CompleteMultipartUploadResult><ETag>{self.compute_etag(path)}</ETag></CompleteMultipartUploadResult>".encode(),
                {},
            )
        if method == "PUT":
            if (headers.get("If-None-Match") and path in self.objects) or headers.get(
                "If-Match", etag
            ) != etag:
                return 412, b"<Error><Code>PreconditionFailed</Code></Error>", {}
            self.objects[path] = body
            return 200, b"", {"ETag": self.compute_etag(path)}
        if method == "DELETE":
            self.objects.pop(path, None)
            return 204, b"", {}
        if (content := self.objects.get(path)) is None:
            return 404, b"<Error><Code>NoSuchKey</Code></Error>", {}
        if match := re.match(r"bytes=(\d*)-(\d*)", headers.get("Range", "")):
            start = int(match[1]) if match[1] else max(0, len(content) - int(match[2]))
            end = min(int(match[2]) + 1, len(content)) if match[1] and match[2] else len(content)
            return (
                206,
                content[start:end],
                {"ETag": etag, "Content-Range": f"bytes {start}-{end - 1}/{len(content)}"},
            )
        return 200, content, {"ETag": etag}
