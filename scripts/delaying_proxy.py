"""An HTTP proxy that makes a local object store behave like a distant one, and counts its reads."""

import asyncio
import multiprocessing
import random
import re
import socket
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from urllib.parse import urlsplit

PROCESS_COUNT = 4
CHUNK_BYTES = 1 << 20
SEGMENT_READ = re.compile(rb"GET \S+\.segment .*?\r\nrange: bytes=(\d+)-(\d+)", re.I | re.S)
THROTTLED_RESPONSE = b"HTTP/1.1 503 Slow Down\r\nContent-Length: 0\r\n\r\n"


class DelayingProxy:
    """Its settings and counters are shared with its processes. Only reads of segments count."""

    def __init__(self, target_url: str) -> None:
        self.target = urlsplit(target_url)
        self.listener = socket.create_server(("127.0.0.1", 0), backlog=1024)
        self.url = f"http://127.0.0.1:{self.listener.getsockname()[1]}"
        self.delay_s = multiprocessing.Value("d", 0.0)
        self.throttled_fraction = multiprocessing.Value("d", 0.0)
        self.counters = multiprocessing.Array("q", 2)

    def take_counts(self) -> tuple[int, int]:
        """Returns the requests and their bytes since the last call, without throttled ones."""
        with self.counters.get_lock():
            counts = self.counters[0], self.counters[1]
            self.counters[0] = self.counters[1] = 0
        return counts

    async def admit_request(self, header: bytes) -> bool:
        """Delays a GET request, and returns false if it is throttled."""
        await asyncio.sleep(self.delay_s.value)
        if random.random() < self.throttled_fraction.value:
            return False
        if match := SEGMENT_READ.match(header):
            with self.counters.get_lock():
                self.counters[0] += 1
                self.counters[1] += int(match[2]) + 1 - int(match[1])
        return True

    async def serve_connection(
        self, client_reader: asyncio.StreamReader, client: asyncio.StreamWriter
    ) -> None:
        store_reader, store = await asyncio.open_connection(
            self.target.hostname, self.target.port, limit=CHUNK_BYTES
        )

        async def copy_stream(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            with suppress(ConnectionError):
                while chunk := await reader.read(CHUNK_BYTES):
                    is_request = writer is store and chunk.startswith(b"GET /")
                    if is_request and not await self.admit_request(chunk):
                        client.write(THROTTLED_RESPONSE)
                        continue
                    writer.write(chunk)
                    await writer.drain()
            writer.close()

        await asyncio.gather(copy_stream(client_reader, store), copy_stream(store_reader, client))

    def serve_forever(self) -> None:
        async def run_server() -> None:
            server = await asyncio.start_server(
                self.serve_connection, sock=self.listener, backlog=1024
            )
            await server.serve_forever()

        asyncio.run(run_server())


@contextmanager
def run_proxy(target_url: str) -> Iterator[DelayingProxy]:
    proxy, context = DelayingProxy(target_url), multiprocessing.get_context("fork")
    processes = [context.Process(target=proxy.serve_forever) for _ in range(PROCESS_COUNT)]
    for process in processes:
        process.start()
    try:
        yield proxy
    finally:
        for process in processes:
            process.terminate()
