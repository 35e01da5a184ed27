#!/usr/bin/env bash
# Validates the Dockerfile, the Helm chart, the alert rules and the dashboard's queries, and installs
# the chart. It needs root, micromamba and Node.js, and no container engine.
set -euo pipefail
cd "$(dirname "$0")/.."

prefix=$(realpath -m "${CARGO_TARGET_DIR:-target}/packaging-tools")
if [[ ! -x $prefix/bin/kube-apiserver || ! -x $prefix/venv/bin/kubernetes-validate ]]; then
    rm -rf "$prefix"
    micromamba create --quiet --yes --prefix "$prefix" --channel conda-forge \
        etcd kubernetes-client kubernetes-helm kubernetes-server >/dev/null
    python3 -m venv "$prefix/venv"
    "$prefix/venv/bin/pip" install --quiet kubernetes-validate promql-parser
fi
if ! command -v ip >/dev/null || ! command -v pgrep >/dev/null; then
    apt-get --quiet=2 update
    DEBIAN_FRONTEND=noninteractive apt-get --quiet=2 --option DPkg::Lock::Timeout=300 install \
        --no-install-recommends iproute2 procps >/dev/null
fi
PATH=$prefix/bin:$prefix/venv/bin:$PATH

npx --yes dockerfile-utils@0.16 lint Dockerfile
for bootstrap in true false; do
    helm lint --quiet --strict --set "bootstrap=$bootstrap,podMonitor.enabled=true" packaging/helm/tailfold
    helm template --set "bootstrap=$bootstrap,log.walStorage=8Gi" packaging/helm/tailfold \
        >"$prefix/manifests.yaml"
    kubernetes-validate --quiet --strict "$prefix/manifests.yaml"
done

[[ -n "${TAILFOLD_BINARY:-}" ]] || cargo build --locked --quiet
export TAILFOLD_BINARY=${TAILFOLD_BINARY:-$prefix/../debug/tailfold}
scripts/isolate unshare --net --mount-proc --pid --fork --kill-child python3 scripts/test-helm-chart.py

python3 - <<'PYTHON'
import json, promql_parser, yaml
for panel in json.load(open("packaging/grafana/tailfold.json"))["panels"]:
    for target in panel["targets"]:
        promql_parser.parse(target["expr"].replace("$__rate_interval", "1m"))
for group in yaml.safe_load(open("examples/prometheus/alerts.yml"))["groups"]:
    for rule in group["rules"]:
        promql_parser.parse(rule["expr"])
PYTHON
