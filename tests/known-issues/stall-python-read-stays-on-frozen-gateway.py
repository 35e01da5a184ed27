"""Python `get_state` with timeout_s=30 through a round-robin TCP load balancer. Two of its three
gateways freeze, and the balancer removes them after 15 s. The read succeeds through the third.
Control: one gateway freezes."""

import itertools
import signal
import socket
import threading
import time
from contextlib import suppress

from support.harness import BASE_PORT, Result, run_check
from support.installed import InstalledCluster
from tailfold import Client, TailfoldError


def copy_bytes(source: socket.socket, destination: socket.socket) -> None:
    with suppress(OSError):
        while data := source.recv(65536):
            destination.sendall(data)
        destination.shutdown(socket.SHUT_WR)


def check_read(is_control: bool) -> Result:
    with InstalledCluster(gateway_count=3, options="--shards 1 --lanes 1") as cluster:
        cluster.start_cluster()
        cluster.append_inputs(["merchant"])
        gateway_ids = cluster.list_nodes("gateway")
        frozen_ids = gateway_ids[: 1 if is_control else 2]
        listener = socket.create_server(("127.0.0.1", BASE_PORT + 19))
        cluster.signal_nodes(signal.SIGSTOP, *frozen_ids)
        start_time = time.monotonic()

        def run_balancer() -> None:
            for gateway_id in itertools.cycle(gateway_ids):
                if gateway_id in frozen_ids and time.monotonic() - start_time > 15:
                    continue
                client, _ = listener.accept()
                server = socket.create_connection(("127.0.0.1", cluster.ports[gateway_id]))
                for pair in ((client, server), (server, client)):
                    threading.Thread(target=copy_bytes, args=pair, daemon=True).start()

        threading.Thread(target=run_balancer, daemon=True).start()
        try:
            Client(f"http://127.0.0.1:{BASE_PORT + 19}", cluster.token, timeout_s=30).get_state(
                "probe", "merchant"
            )
        except TailfoldError as error:
            return False, f"failed after {time.monotonic() - start_time:.0f} s: {error}"
        return True, f"returned after {time.monotonic() - start_time:.0f} s"


run_check(check_read)
