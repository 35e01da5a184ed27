#!/usr/bin/env python3
"""Installs the chart with the commands of docs/containers.md, and restarts every pod under load.

etcd, the API server and the controllers are real. This script replaces the scheduler, the kubelet
and kube-proxy: each pod is a network namespace with a new address, and each container a process 1
of an unprivileged user with a read-only root. Host names resolve only to cluster IPs.

scripts/check-packaging.sh runs it as root in private network, mount and PID namespaces.
"""

import base64
import itertools
import json
import os
import re
import secrets
import shlex
import shutil
import signal
import ssl
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from threading import Event
from typing import Any

Manifest = dict[str, Any]

REPOSITORY = Path(__file__).resolve().parents[1]
BINARY = Path(os.environ["TAILFOLD_BINARY"]).resolve()
HOST_IP = "10.244.0.1"
USER_ID = 10001
TIMEOUT_S = 150
# Readiness probes run this many times as often as the chart asks.
PROBE_SPEEDUP = 10
HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def run_shell(script: str, stdin: str = "") -> str:
    command = ["bash", "-euo", "pipefail", "-c", script]
    return subprocess.check_output(command, input=stdin, text=True, timeout=TIMEOUT_S)


def wait_until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + TIMEOUT_S
    while not condition():
        assert time.monotonic() < deadline, f"the condition is still false after {TIMEOUT_S} s"
        time.sleep(0.2)


def fetch_text(url: str) -> str | None:
    try:
        with HTTP.open(url, timeout=5) as response:
            return str(response.read().decode())
    except OSError:
        return None


def start_control_plane() -> None:
    token = secrets.token_hex()
    run_shell(f"""
        ip link set lo up
        ip address add {HOST_IP}/32 dev lo
        echo 1 >/proc/sys/net/ipv4/ip_forward
        mount -t tmpfs tmpfs /run
        echo 127.0.0.1 localhost >hosts
        mount --bind hosts /etc/hosts
        openssl genrsa -out account.key 2048 2>/dev/null
        echo {token},admin,admin,system:masters >tokens.csv
        kubectl config set-cluster test --server https://127.0.0.1:6443 --insecure-skip-tls-verify
        kubectl config set-credentials test --token {token}
        kubectl config set-context test --cluster test --user test
        kubectl config use-context test
        etcd --unsafe-no-fsync &>etcd.log &
        kube-apiserver --bind-address 127.0.0.1 --advertise-address {HOST_IP} --cert-dir . \
            --etcd-servers http://127.0.0.1:2379 --service-cluster-ip-range 10.96.0.0/16 \
            --token-auth-file tokens.csv --service-account-issuer test \
            --service-account-key-file account.key --service-account-signing-key-file account.key \
            &>apiserver.log &
        until kubectl get namespace default &>/dev/null; do sleep 0.5; done
        kubectl label namespace default pod-security.kubernetes.io/enforce=restricted
        kube-controller-manager --kubeconfig "$KUBECONFIG" --leader-elect=false --secure-port 0 \
            --controllers statefulset,deployment,replicaset,serviceaccount,disruption \
            &>controllers.log &
    """)


class Pod:
    def __init__(self, manifest: Manifest, index: int, cluster_ips: list[str]) -> None:
        self.metadata, self.spec = manifest["metadata"], manifest["spec"]
        self.name, self.role = self.metadata["name"], self.spec["containers"][0]["name"]
        self.ip, self.link = f"10.244.1.{index}", f"pod{index}"
        self.directory = Path(self.link).resolve()
        self.success_count, self.probed_at = 0, 0.0
        self.is_ready = self.is_stopping = False
        binding = {"kind": "Binding", "metadata": {"name": self.name}, "target": {"name": "node"}}
        path = f"/api/v1/namespaces/default/pods/{self.name}/binding"
        run_shell(f"kubectl create --raw {path} -f -", json.dumps({"apiVersion": "v1"} | binding))
        run_shell(f"""
            ip netns add {self.link}
            ip link add {self.link} up type veth peer name eth0 netns {self.link}
            ip -n {self.link} link set lo up
            ip -n {self.link} link set eth0 up
            for address in {self.ip} {" ".join(cluster_ips)}; do
                ip -n {self.link} address add $address/32 dev eth0
                ip route replace $address/32 dev {self.link}
            done
            ip -n {self.link} route add default via {HOST_IP} dev eth0 onlink src {self.ip}
            mkdir -p {self.link}/root/{{usr,etc,proc,dev,tmp,image}}
            ln -s usr/bin usr/lib usr/lib64 {self.link}/root
            touch {self.link}/root/image/tailfold
            cp hosts {self.link}/root/etc
        """)
        self.volumes = {
            volume["name"]: self.create_volume(volume) for volume in self.spec["volumes"]
        }
        for container in self.spec.get("initContainers", []):
            assert self.start_container(container).wait(TIMEOUT_S) == 0, self.name
        self.process = self.start_container(self.spec["containers"][0])

    def create_volume(self, volume: Manifest) -> Path:
        claim = volume.get("persistentVolumeClaim")
        path = Path(claim["claimName"]).resolve() if claim else self.directory / volume["name"]
        path.mkdir(exist_ok=True)
        if "secret" in volume:
            secret = run_shell(f"kubectl get secret {volume['secret']['secretName']} -o json")
            for name, content in json.loads(secret)["data"].items():
                (path / name).write_bytes(base64.b64decode(content))
        else:
            os.chown(path, 0, self.spec["securityContext"]["fsGroup"])
            path.chmod(0o2775)
        return path

    def start_container(self, container: Manifest) -> subprocess.Popen[bytes]:
        fields = {"status.podIP": self.ip, "status.hostIP": HOST_IP}
        environment = {"PATH": "/image:/usr/bin", "HOME": "/", "HOSTNAME": self.name}
        for variable in container.get("env", []):
            environment[variable["name"]] = fields[variable["valueFrom"]["fieldRef"]["fieldPath"]]
        arguments = [
            re.sub(r"\$\((\w+)\)", lambda match: environment[match[1]], argument)
            for argument in container.get("command", ["tailfold"]) + container.get("args", [])
        ]
        mounts = "\n".join(
            f"mount --mkdir --bind {self.volumes[mount['name']]} .{mount['mountPath']}"
            for mount in container["volumeMounts"]
        )
        assignments = shlex.join(f"{name}={value}" for name, value in environment.items())
        script = f"""
            cd {self.directory}/root
            mount --bind -o ro /usr usr
            mount --bind -o ro {BINARY} image/tailfold
            mount --rbind /dev dev
            mount -t tmpfs tmpfs dev/shm
            mount -t proc proc proc
            {mounts}
            exec env -i {assignments} unshare --root . --wd {container.get("workingDir", "/")} \
                --setgid {USER_ID} --setuid {USER_ID} {shlex.join(arguments)}
        """
        isolation = f"nsenter --net=/run/netns/{self.link} unshare --mount --pid --fork".split()
        with open(f"{self.name}.log", "a") as log:
            return subprocess.Popen([*isolation, "sh", "-ec", script], stderr=log)

    def probe_readiness(self) -> None:
        container = self.spec["containers"][0]
        probe, now = container["readinessProbe"], time.monotonic()
        if now < self.probed_at + probe["periodSeconds"] / PROBE_SPEEDUP:
            return
        ports = {port["name"]: port["containerPort"] for port in container["ports"]}
        url = f"http://{self.ip}:{ports[probe['httpGet']['port']]}{probe['httpGet']['path']}"
        self.success_count, self.probed_at = self.success_count + 1 if fetch_text(url) else 0, now
        if self.success_count >= probe["successThreshold"]:
            self.is_ready = True
            time_text = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
            condition = {"type": "Ready", "status": "True", "lastTransitionTime": time_text}
            patch = json.dumps({"status": {"phase": "Running", "conditions": [condition]}})
            run_shell(f"kubectl patch pod {self.name} --subresource status -p '{patch}'")

    def stop_container(self) -> None:
        self.is_stopping = True
        os.kill(int(run_shell(f"pgrep --parent {self.process.pid}")), signal.SIGTERM)

    def delete_pod(self) -> None:
        assert self.is_stopping, f"{self.name} has exited"
        assert self.process.returncode == 0, f"{self.name}: {self.process.returncode}"
        run_shell(f"ip link delete {self.link}; kubectl delete pod {self.name} --force 2>&1")


class Kubelet:
    def __init__(self) -> None:
        self.pods: dict[str, Pod] = {}
        self.indexes = itertools.count(1)

    def reconcile_pods(self) -> None:
        items = json.loads(run_shell("kubectl get pods,services -o json"))["items"]
        services = [item for item in items if item["spec"].get("clusterIP", "None") != "None"]
        hosts = (f"{item['spec']['clusterIP']} {item['metadata']['name']}\n" for item in services)
        with open("hosts", "r+") as file:
            file.write("127.0.0.1 localhost\n" + "".join(hosts))
        for manifest in (item for item in items if item["kind"] == "Pod"):
            metadata = manifest["metadata"]
            pod = self.pods.get(metadata["uid"])
            if pod is None:
                cluster_ips = [
                    service["spec"]["clusterIP"]
                    for service in services
                    if service["spec"].get("selector", {"": ""}).items()
                    <= metadata["labels"].items()
                ]
                self.pods[metadata["uid"]] = Pod(manifest, next(self.indexes), cluster_ips)
            elif pod.process.poll() is not None:
                self.pods.pop(metadata["uid"]).delete_pod()
            elif "deletionTimestamp" in metadata and not pod.is_stopping:
                self.check_disruption(pod)
                pod.stop_container()
            elif not pod.is_ready:
                pod.probe_readiness()

    def check_disruption(self, pod: Pod) -> None:
        if pod.role != "agent":
            replica_count = {"log": 5, "gateway": 2}[pod.role]
            siblings = [other for other in self.pods.values() if other.role == pod.role]
            ready_count = sum(other.is_ready and not other.is_stopping for other in siblings)
            assert ready_count == replica_count, f"{pod.name} stops while a sibling is not ready"

    def run_commands(self, script: str) -> None:
        """Runs the pods until `script` has succeeded."""
        with ThreadPoolExecutor(1) as executor:
            result = executor.submit(run_shell, script)
            while not result.done():
                self.reconcile_pods()
                time.sleep(0.2)
            result.result()


def append_records(stop: Event) -> int:
    """Appends through the gateways' host names, and returns the number of records."""
    token = run_shell("tailfold token create load --role producer --cluster prod").strip()
    context = ssl.create_default_context(cafile="prod/nodes/gateway-0/trusted-cas.pem")
    opener = urllib.request.build_opener(
        urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
    )
    longest_wait_s = 0.0
    for index in itertools.count():
        headers = {"Authorization": f"Bearer {token}", "Idempotency-Key": str(index)}
        started_at = time.monotonic()
        for gateway in itertools.cycle(["tf-gateway-0", "tf-gateway-1"]):
            url = f"https://{gateway}:7400/v1/apps/counter/workloads/k{index % 100}/inputs"
            try:
                opener.open(urllib.request.Request(url, b"1", headers), timeout=5).close()
                break
            except OSError:
                if time.monotonic() > started_at + TIMEOUT_S:
                    raise
        longest_wait_s = max(longest_wait_s, time.monotonic() - started_at)
        if stop.wait(0.02):
            break
    print(f"The longest of {index + 1} appends took {longest_wait_s:.2f} s.")
    return index + 1


def test_chart() -> None:
    Path("packaging").symlink_to(REPOSITORY / "packaging")
    Path("bin").mkdir()
    Path("bin/tailfold").symlink_to(BINARY)
    os.environ["PATH"] = f"{Path.cwd()}/bin:{os.environ['PATH']}"
    os.environ["KUBECONFIG"] = f"{Path.cwd()}/kubeconfig"
    start_control_plane()
    manual = (REPOSITORY / "docs/containers.md").read_text()
    [installation] = re.findall(r"```sh\n(tailfold init .*?)```", manual, re.DOTALL)
    kubelet, stop = Kubelet(), Event()
    chart = "packaging/helm/tailfold"
    kubelet.run_commands(installation.replace(chart, f"{chart} --set log.walStorage=8Gi"))
    kubelet.run_commands(f"""
        tailfold deploy counter {REPOSITORY}/examples/modules/counter.wasm --cluster prod
        kubectl rollout restart statefulset/tf-gateway deployment/tf-agent
    """)
    with ThreadPoolExecutor(1) as executor:
        load = executor.submit(append_records, stop)
        try:
            kubelet.run_commands("""
                for name in statefulset/tf-log statefulset/tf-gateway deployment/tf-agent; do
                    kubectl rollout status $name
                done
                until tailfold status --check --nodes-only --cluster prod; do sleep 1; done
            """)
        finally:
            stop.set()
        record_count = load.result()

    def count_processed_inputs() -> int:
        workloads = json.loads(run_shell("tailfold status counter --json --cluster prod"))
        return sum(workload["next_input_offset"] for workload in workloads)

    wait_until(lambda: count_processed_inputs() == record_count)
    assert next(kubelet.indexes) > 2 * (5 + 2 + 6), "some pod was not replaced"
    for pod in (pod for pod in kubelet.pods.values() if not pod.is_stopping):
        port = pod.metadata["annotations"]["prometheus.io/port"]
        assert "tailfold_" in (fetch_text(f"http://{pod.ip}:{port}/metrics") or ""), pod.name
    wal_claims = {path.parts[0] for path in Path().glob("*-tf-log-*/**/*.wal")}
    assert wal_claims == {f"wal-tf-log-{index}" for index in range(5)}, wal_claims
    assert list(Path().glob("pod*/tmp/tailfold-compiled-*/*.cwasm")), "no module was cached"


if __name__ == "__main__":
    assert os.getpid() == 1, "run scripts/check-packaging.sh, which creates the namespaces"
    os.chdir(tempfile.mkdtemp())
    try:
        test_chart()
    except BaseException:
        print(run_shell("tail --lines 8 *.log"), file=sys.stderr)
        raise
    finally:
        shutil.rmtree(Path.cwd(), ignore_errors=True)
