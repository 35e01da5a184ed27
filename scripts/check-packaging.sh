#!/usr/bin/env bash
# Validates the Dockerfile, the Helm chart, the alert rules and the dashboard's queries, and runs the
# chart's init script. It needs micromamba and Node.js, and no container engine.
set -euo pipefail
cd "$(dirname "$0")/.."

prefix=$(realpath -m "${CARGO_TARGET_DIR:-target}/packaging-tools")
if [[ ! -x $prefix/venv/bin/kubernetes-validate ]]; then
    micromamba create --quiet --yes --prefix "$prefix" --channel conda-forge \
        kubernetes-helm >/dev/null
    python3 -m venv "$prefix/venv"
    "$prefix/venv/bin/pip" install --quiet kubernetes-validate promql-parser
fi
PATH=$prefix/bin:$prefix/venv/bin:$PATH

npx --yes dockerfile-utils@0.16 lint Dockerfile
for bootstrap in true false; do
    helm lint --quiet --strict --set "bootstrap=$bootstrap" packaging/helm/tailfold
    helm template --set "bootstrap=$bootstrap" packaging/helm/tailfold >"$prefix/manifests.yaml"
    kubernetes-validate --quiet --strict "$prefix/manifests.yaml"
done

[[ -n "${TAILFOLD_BINARY:-}" ]] || cargo build --locked --quiet
work=$(mktemp --directory)
trap 'rm -r "$work"' EXIT
"${TAILFOLD_BINARY:-$prefix/../debug/tailfold}" init "$work/prod" \
    --log=tf-log-{0..4}.tf-log --gateway=tf-gateway-{0..1}.tf-gateway >/dev/null
for role in log gateway; do
    (cd "$work/prod/nodes" && tar -c "$role"-*) >"$work/nodes.tar"
    init_script=$(helm template tf --set bootstrap=true packaging/helm/tailfold | python3 -c '
import sys, yaml
for manifest in yaml.safe_load_all(sys.stdin):
    if (manifest["kind"], manifest["metadata"]["name"]) == ("StatefulSet", sys.argv[1]):
        print(manifest["spec"]["template"]["spec"]["initContainers"][0]["command"][-1])
' "tf-$role")
    for source in "$work/prod/nodes/$role"-*; do
        pod=tf-${source##*/}
        mkdir "$work/$pod"
        (cd "$work/$pod" && HOSTNAME=$pod sh -ec "${init_script//\/secret/$work}")
        cmp "$source/cluster-map.json" "$work/$pod/cluster-map.json"
    done
done

python3 - <<'PYTHON'
import json, promql_parser, yaml
for panel in json.load(open("packaging/grafana/tailfold.json"))["panels"]:
    for target in panel["targets"]:
        promql_parser.parse(target["expr"].replace("$__rate_interval", "1m"))
for group in yaml.safe_load(open("examples/prometheus/alerts.yml"))["groups"]:
    for rule in group["rules"]:
        promql_parser.parse(rule["expr"])
PYTHON
