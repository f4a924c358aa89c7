#!/usr/bin/env bash
# Stores a small network as a released program leaves it, for upgrade_test.go.
# Run it once for each release, and add the archive and its port to that test:
#
#   store.sh PROGRAM BASE_PORT release-N.tar.bz2
set -euo pipefail
program=$(realpath "$1") port=$2 archive=$(realpath "$3")
work=$(mktemp -d)
cd "$work"
mkdir proofs backups

keelstone() { "$program" "$@"; }
hash() { printf %s "$1" | sha256sum | cut -c 1-64; }

# spend PERIOD binds each "source PERIOD-N" to "payload PERIOD-N", and keeps the proofs.
spend() {
	for n in 1 2 3 4; do
		keelstone spend --network net/network.json --key owner.key --timeout 1m \
			--source "$(hash "source $1-$n")" --payload "$(hash "payload $1-$n")" --out "proofs/spent-$1-$n.json"
	done
}

owner=$(keelstone keygen --out owner.key --json | jq -r .public_key)
imported=$owner,$(hash imported),$(hash 'payload imported')
printf 'owner,source,payload\n%s\n' "$imported" >list.csv
keelstone init --dir net --base-port "$port" --round 250ms --import list.csv --expect-states 1 --expect-spend "$imported" --archive archive
"$program" up --dir net >up.log &
up=$!
trap 'kill $up 2>/dev/null || true; wait; rm -rf "$work"' EXIT
until grep -q ^ready up.log; do kill -0 $up && sleep 0.2; done

spend first
keelstone spend --network net/network.json --key owner.key --source "$(hash imported)" --payload "$(hash 'payload imported')" --out proofs/spent-imported.json
keelstone lookup --network net/network.json --state-id "$(hash nothing)" --out proofs/unspent.json
keelstone token add --dir net shop --json | jq -r .token >token
KEELSTONE_TOKEN=$(cat token)
export KEELSTONE_TOKEN
sleep 2 # for the gateway to read the token

keelstone split --dir net --shard 0
spend split
key=$(keelstone keygen --out node.key --json | jq -r .public_key)
keelstone certifier approve --seat 3 --public-key "$key" net/certifier-[012456]
keelstone certifier replace --dir net --seat 3 --public-key "$key"
mv node.key net/certifier-3/
keelstone move --dir net --node aggregator-0-2
spend replaced
round=$(keelstone status --network net/network.json --json | jq .round)
keelstone consistency --network net/network.json --from 1 --to "$round" --out proofs/consistency.json
keelstone backup net/aggregator-0-1 --out backups/running-aggregator-0-1
spend last

# The roster names the archive by its full path, which the test will not have.
round=$(keelstone status --network net/network.json --json | jq .round)
until keelstone status --network net/network.json --json | jq -e ".archive | .state == \"current\" and .round >= $round"; do sleep 1; done
keelstone archive stop --dir net

kill $up
wait $up
for node in aggregator-1-1 certifier-1 gateway-0 operator; do
	keelstone backup "net/$node" --with-keys --out "backups/stopped-$node"
done
rm -r net/retired net/*/log
# Like files compress best side by side.
find archive net proofs backups owner.key token -type f -printf '%f %p\n' | sort | cut -d ' ' -f 2 | tar cjf "$archive" -T -
