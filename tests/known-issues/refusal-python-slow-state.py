"""Python `get_state` returns a state whose response takes 14 s, given `timeout_s=30`. A proxy
delays each response, as a long replay does. Control: the delay is 1 s."""

import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from support.harness import BASE_PORT, Cluster, Result, run_check
from tailfold import Client, TailfoldError


def check_slow_state(is_control: bool) -> Result:
    class DelayingHandler(BaseHTTPRequestHandler):
        def send_delayed_response(self) -> None:
            status, body = cluster.request("GET", self.path, timeout_s=30)
            time.sleep(1 if is_control else 14)
            self.send_response(status)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        do_GET = send_delayed_response  # noqa: N815

    with Cluster("--shards 1 --lanes 1 --agents 1") as cluster:
        cluster.measure_round_trip("merchant")
        proxy = ThreadingHTTPServer(("127.0.0.1", BASE_PORT + 19), DelayingHandler)
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        try:
            Client(f"http://127.0.0.1:{proxy.server_port}", cluster.token, timeout_s=30).get_state(
                "probe", "merchant"
            )
        except TailfoldError as error:
            return False, str(error)
        return True, "get_state returned the state"


run_check(check_slow_state)
