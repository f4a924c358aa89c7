#!/usr/bin/env bash
# Plays the cases of an on-sale side by side on 32 idle cores, and prints each figure beside its mark.
#
#	benchmarks/on-sale.sh surges|crowds FOLDER [flags for benchmarks/run]
#
# The servers get few cores, so that bench can offer several times their capacity. A call or a phone costs bench
# more than it does a gateway, so in those cases the gateway shares the servers' core.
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

# lane NAME SERVERS GATEWAY BENCH RATE DURATION ARGUMENTS... has a loopback of its own, as some cases slow theirs.
lane() {
	local name=$1 servers=$2 gateway=$3 bench=$4 rate=$5 duration=$6
	shift 6
	taskset -c "$bench" unshare -rn sh -c 'ip link set lo up && exec "$@"' sh \
		"$out/run" -keelstone "$out/keelstone" -up '--leaves 100000 --gateways 1' -seconds -rate "$rate" -duration "$duration" \
		-server-cores "$servers" -gateway-cores "$gateway" -load-cores "$bench" "${flags[@]}" "$@" >"$out/$name.txt" 2>&1 &
}

case $pass in
surges)
	lane streams 0 1 2-4 8000 1m -cases '^sale-streams' overload
	lane 10x 5 6 7-13 8000 1m -cases '^sale-10x' overload
	lane calls 14 "" 15-22 8000 1m -cases '^sale-calls' overload
	lane datagrams 23 "" 24-31 16000 1m -cases '^sale-datagrams' overload
	;;
crowds)
	lane on-sale 0 "" 1-7 16000 30s on-sale
	lane narrow 8 "" 9-16 16000 30s on-sale-narrow
	lane outage 17 18 19-20 8000 1m -cases '^outage-of-10s' overload
	lane shard 21-23 24 25-26 16000 1m -cases '^outage-of-a-shard' overload
	lane floods 27 28 29-31 8000 1m -cases '^flood-' overload
	;;
*)
	echo "the pass is surges or crowds" >&2
	exit 2
	;;
esac
wait
grep -hE '^(capacity|run:|  (met|MISSED|VOID))' "$out"/*.txt
