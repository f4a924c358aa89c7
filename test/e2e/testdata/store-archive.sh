#!/usr/bin/env bash
# Stores an archive that is old enough for a released program to have packed its first rounds, for upgrade_test.go.
# A whole network of that age would take ten times the room. It runs for some minutes.
#
#   store-archive.sh PROGRAM release-N-packed.tar.bz2
set -euo pipefail
program=$(realpath "$1") archive=$(realpath "$2")
work=$(mktemp -d)
cd "$work"

keelstone() { "$program" "$@"; }
hash() { printf %s "$1" | sha256sum | cut -c 1-64; }

keelstone keygen --out owner.key
keelstone init --dir net --round 50ms --replicas 1 --archive archive
"$program" up --dir net >up.log &
up=$!
trap 'kill $up 2>/dev/null || true; wait; rm -rf "$work"' EXIT
until grep -q ^ready up.log; do kill -0 $up && sleep 0.2; done

for n in 1 2 3 4; do
	keelstone spend --network net/network.json --key owner.key --timeout 1m --source "$(hash "source $n")" --payload "$(hash "payload $n")"
done
until find archive/rounds -name pack.zip | grep -q .; do sleep 1; done
sleep 2 # for the other folders of those rounds
kill $up
wait $up
cp net/network.json .
find archive network.json -type f -printf '%f %p\n' | sort | cut -d ' ' -f 2 | tar cjf "$archive" -T -
