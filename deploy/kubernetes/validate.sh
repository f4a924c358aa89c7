#!/usr/bin/env bash
# Has a real API server admit the manifests of a network, with strict field checks and
# the restricted pod security standard. The server is its own, on loopback, and runs no pod.
#
#   validate.sh KEELSTONE      with etcd, kube-apiserver, kubectl, openssl and jq on PATH
set -euo pipefail
keelstone=$(realpath "$1") manifests=$(realpath "$(dirname "$0")/manifests.sh")
prune=$(dirname "$manifests")/prune.yaml work=$(mktemp -d)
cd "$work"
trap 'kill -9 $(jobs -p) 2>/dev/null; wait 2>/dev/null; rm -rf "$work"' EXIT

for node in certifier-{0..6} checker-{0..6}-0 aggregator-{0,1}-{0..2} gateway-0; do echo "$node.keelstone.svc $node"; done >hosts.txt
"$keelstone" init --dir net --hosts hosts.txt --archive none --shards 2 --checkers 1 --admin-on all >/dev/null
"$keelstone" token add --dir net wallet >/dev/null
"$manifests" example.org/keelstone:v1 net/*.svc/*/ >all.yaml

port=$((20000 + RANDOM % 9000)) token=$(openssl rand -hex 16)
openssl genrsa -out accounts.key 2048 2>/dev/null
echo "$token,admin,1,system:masters" >tokens.csv
etcd --listen-client-urls unix://etcd:0 --advertise-client-urls unix://etcd:0 --listen-peer-urls unix://peers:0 >etcd.log 2>&1 &
kube-apiserver --etcd-servers unix://etcd:0 --bind-address 127.0.0.1 --advertise-address 127.0.0.1 --secure-port $port \
	--endpoint-reconciler-type none --cert-dir certs --token-auth-file tokens.csv --service-cluster-ip-range 10.0.0.0/24 \
	--service-account-issuer test --service-account-key-file accounts.key --service-account-signing-key-file accounts.key >api.log 2>&1 &

kube() {
	kubectl --kubeconfig /dev/null --cache-dir cache --server "https://127.0.0.1:$port" --certificate-authority certs/apiserver.crt \
		--token "$token" --namespace keelstone "$@"
}
until kube get --raw /readyz >/dev/null 2>&1; do
	((SECONDS < 120)) || { tail etcd.log api.log && exit 1; }
	sleep 0.5
done
kube create namespace keelstone
kube label namespace keelstone pod-security.kubernetes.io/warn=restricted
# As in an upgrade. A StatefulSet's volumes cannot change, and these were smaller.
DISK=2Gi "$manifests" example.org/keelstone:v0 net/*.svc/*/ | kube apply --server-side -f - >/dev/null
kube delete statefulsets --all >/dev/null
kube apply --server-side --validate=strict --warnings-as-errors -f all.yaml >/dev/null
[[ $(kube get statefulsets -o name | wc -l) == 21 ]]

# A drain takes one of all the seats' nodes at a time, and a pause that makes pods unready exempts none.
seats=$(kube get pdb certifier -o json | jq -r '.spec.selector.matchLabels | to_entries[] | "\(.key)=\(.value)"')
[[ $(kube get statefulsets -o json | jq --arg seats "$seats" '[.items[].spec.template.metadata.labels | to_entries[] | select("\(.key)=\(.value)" == $seats)] | length') == 14 ]]
[[ $(kube get pdb -o json | jq -c '[.items[].spec.unhealthyPodEvictionPolicy] | unique') == '["IfHealthyBudget"]' ]]

# The hourly prune's arguments, as the server holds them, must prune an archive.
sed "s|\$IMAGE|example.org/keelstone:v1|" "$prune" | kube apply --server-side --validate=strict --warnings-as-errors -f - >/dev/null
"$keelstone" init --dir archived --archive "$work/archive" >/dev/null
kube get cronjob prune -o json | jq -r '.spec.jobTemplate.spec.template.spec.containers[0].args[]' |
	sed "s|^/network/|archived/|; s|^\$(ARCHIVE)\$|archive|" | xargs "$keelstone" >/dev/null
[[ -f archive/pruned.json ]]

# A secret, as the server holds it, must be a whole folder.
mkdir folder
kube get secret aggregator-1-2 -o json | jq -r '.data | to_entries[] | "\(.key) \(.value)"' |
	while read -r name data; do base64 -d <<<"$data" >"folder/$name"; done
"$keelstone" check folder
