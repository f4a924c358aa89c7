#!/usr/bin/env bash
# Prints the Kubernetes manifests of node folders, keys included. It needs jq and gzip.
#
#   manifests.sh IMAGE FOLDER... | kubectl apply --server-side -n NAMESPACE -f -
#
# MEMORY (8Gi), CPU (2) and DISK (200Gi for a replica, 2Gi for a gateway, 100Gi otherwise) size the nodes.
# docs/tasks/kubernetes.md says how to make the folders.
set -euo pipefail
here=$(dirname "$0")

fail() {
	echo "manifests.sh: $*" >&2
	exit 1
}

setting() { jq -r ".$1 // empty" "$folder/config.json"; }
port() { setting "$1" | sed 's/.*://'; }

files=(config.json node.key network.json roster.json chain.json operator.json genesis.json genesis.share tls.crt tls.key tokens.json checkers.json cold-start.json moves.json admitted.json attest.key)
max_secret=$((1 << 20)) # of all its files together

# A gateway reads tokens.json compressed too. A small one stays as it is, to be read with kubectl.
contents() {
	if [[ $1 == tokens.json ]] && (($(wc -c <"$folder/$1") > max_secret / 2)); then
		gzip -9n <"$folder/$1"
	else
		cat "$folder/$1"
	fi
}

check() {
	[[ -f $folder/config.json && -f $folder/node.key ]] || fail "$folder is not a node's folder with its key"
	[[ $(setting admin_listen) == :* && $(setting listen) == :* ]] ||
		fail "$folder listens only on some addresses: make it with init --hosts FILE --archive PLACE --admin-on all"
	local name size total=0 most=0 largest
	for name in "${files[@]}"; do
		[[ -f $folder/$name ]] || continue
		size=$(contents "$name" | wc -c)
		total=$((total + size))
		((size <= most)) || most=$size largest=$name
	done
	((total <= max_secret)) ||
		fail "$folder/$largest is too large for a secret: put the whole folder on the node's volume, as docs/tasks/kubernetes.md says"
}

secret() {
	printf 'apiVersion: v1\nkind: Secret\nmetadata:\n  name: %s\ndata:\n' "$node"
	for name in "${files[@]}"; do
		if [[ -f $folder/$name ]]; then
			printf '  %s: %s\n' "$name" "$(contents "$name" | base64 | tr -d '\n')"
		fi
	done
	echo ---
}

fill() {
	sed -e '/^#/d' -e "s|\$NODE|$node|g; s|\$GROUP|$group|g; s|\$BUDGET|$budget|g; s|\$ROLE|${node%%-*}|g; s|\$IMAGE|$image|g" \
		-e "s|\$MEMORY|${MEMORY:-8Gi}|g; s|\$CPU|${CPU:-2}|g; s|\$DISK|${DISK:-$disk}|g" \
		-e "s|\$PEER_PORT|$(port listen)|g; s|\$ADMIN_PORT|$(port admin_listen)|g; s|\$CLIENT_PORT|$(port client_listen)|g" "$here/$1"
	echo ---
}

(($# >= 2)) || fail "give an image and at least one node's folder"
image=$1
shift
for folder; do check; done
for folder; do
	node=$(setting name)
	group=${node%-*} disk=2Gi
	budget=${group/#checker-*/certifier} # a seat stops without its checkers
	[[ $node != aggregator-* ]] || disk=200Gi
	[[ $node != certifier-* && $node != checker-* ]] || disk=100Gi
	secret
	fill node.yaml
	[[ $node != gateway-* ]] || fill gateway.yaml
done
