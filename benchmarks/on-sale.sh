#!/usr/bin/env bash
# Plays the cases of an on-sale side by side on 32 idle cores, and prints each figure beside its mark.
#
#	benchmarks/on-sale.sh surges|crowds FOLDER [flags for benchmarks/run]
#
# Each case has a core for the shard and its certifiers, one for the gateway, and the rest of its range for bench.
# It first measures its own capacity. A pass takes about five minutes, and leaves each case's seconds in FOLDER.
set -euo pipefail
pass=${1:?name surges or crowds}
out=$(realpath -m "${2:?name a folder for the results}")
shift 2
flags=("$@")
cd "$(dirname "$0")/.."
mkdir -p "$out"
go build -tags faults -o "$out/keelstone" ./cmd/keelstone
go build -o "$out/run" ./benchmarks/run

# lane NAME FIRST LAST RATE DURATION ARGUMENTS... has a loopback of its own, as some cases slow theirs.
lane() {
	local name=$1 first=$2 last=$3 rate=$4 duration=$5
	shift 5
	taskset -c "$((first + 2))-$last" unshare -rn sh -c 'ip link set lo up && exec "$@"' sh \
		"$out/run" -keelstone "$out/keelstone" -up '--leaves 100000 --gateways 1' -seconds -rate "$rate" -duration "$duration" \
		-server-cores "$first" -gateway-cores "$((first + 1))" -load-cores "$((first + 2))-$last" "${flags[@]}" "$@" >"$out/$name.txt" 2>&1 &
}

case $pass in
surges)
	lane streams 0 3 12000 1m -cases '^sale-streams' overload
	lane 10x 4 9 12000 1m -cases '^sale-10x' overload
	lane calls 10 20 20000 1m -cases '^sale-calls' overload
	lane datagrams 21 31 35000 1m -cases '^sale-datagrams' overload
	;;
crowds)
	lane on-sale 0 8 35000 30s on-sale
	lane narrow 9 19 35000 30s on-sale-narrow
	lane outage 20 23 12000 1m -cases '^outage-of-10s' overload
	lane shard 24 27 12000 1m -cases '^outage-of-a-shard' overload
	lane floods 28 31 12000 1m -cases '^flood-' overload
	;;
*)
	echo "the pass is surges or crowds" >&2
	exit 2
	;;
esac
wait
grep -hE '^(capacity|run:|  (met|MISSED|VOID))' "$out"/*.txt
