#!/usr/bin/env bash
# Plays the cases of an on-sale side by side on 32 idle cores, and prints each figure beside its mark.
#
#	benchmarks/on-sale.sh streams|singles|crowds FOLDER [flags for benchmarks/run]
#
# The servers get few cores, so that bench can offer several times their capacity. A call or a phone costs bench
# more than it does a gateway, and a fifth of the refused ask again each second. So in those cases all the
# servers share one core, and bench gets fifteen. A case in which it still falls behind is marked VOID.
#
# Each case first finds its capacity: the highest rate that is carried for a minute.
# A pass takes about ten minutes, and leaves each case's seconds in FOLDER.
set -euo pipefail
pass=${1:?name streams, singles or crowds}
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
streams)
	lane streams 0 1 2-5 8000 1m -cases '^sale-streams' overload
	lane 10x 6 7 8-16 8000 1m -cases '^sale-10x' overload
	lane outage 17 18 19-20 8000 1m -cases '^outage-of-10s' overload
	lane shard 21-23 24 25-26 16000 1m -cases '^outage-of-a-shard' overload
	lane floods 27 28 29-31 8000 1m -cases '^flood-' overload
	;;
singles)
	lane calls 0 "" 1-15 8000 1m -cases '^sale-calls' overload
	lane datagrams 16 "" 17-31 16000 1m -cases '^sale-datagrams' overload
	;;
crowds)
	lane on-sale 0 "" 1-15 16000 1m on-sale
	lane narrow 16 "" 17-31 16000 1m on-sale-narrow
	;;
*)
	echo "the pass is streams, singles or crowds" >&2
	exit 2
	;;
esac
wait
grep -hE '^(capacity|run:|  (met|MISSED|VOID))' "$out"/*.txt
