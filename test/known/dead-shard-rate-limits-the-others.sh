#!/bin/bash
# One terminal, with a default token, sends 37 spends a second.
# Shard 1 of 3 is killed. Spends of shards 0 and 2 should go on. CONTROL=1 kills nothing.
: "${KEELSTONE:?}" "${BASE_PORT:?}"
top=$(mktemp -d) || exit 2; pids=()
trap 'exec 2>/dev/null; kill -9 "${pids[@]}"; wait; rm -rf "$top"' EXIT
export GOMAXPROCS=3; net=$top/net; declare -A pid
"$KEELSTONE" init --dir "$net" --shards "${SHARDS:-3}" --gateways "${GATEWAYS:-3}" --base-port "$BASE_PORT" >/dev/null || exit 2
token=$("$KEELSTONE" token add --dir "$net" till --json $TOKEN_FLAGS | python3 -c 'import json,sys; print(json.load(sys.stdin)["token"])') || exit 2
for d in "$net"/{certifier,aggregator,gateway}-*; do "$KEELSTONE" node "$d" >/dev/null 2>&1 & pids+=($!); pid[${d##*/}]=$!; done
ready() { "$KEELSTONE" status --network "$net/network.json" --json 2>/dev/null | python3 -c 'import json,sys; s=json.load(sys.stdin); sys.exit(not(s.get("nodes") and all(n["ready"] for n in s["nodes"])))' 2>/dev/null; }
for i in $(seq 120); do ready && break; sleep .5; done; ready || { echo "could not run: never ready"; exit 2; }
[ "$CONTROL" = 1 ] || { kill -9 "${pid[aggregator-1-0]}" "${pid[aggregator-1-1]}" "${pid[aggregator-1-2]}"; wait "${pid[aggregator-1-0]}" "${pid[aggregator-1-1]}" "${pid[aggregator-1-2]}"; } 2>/dev/null
sleep 5
"$KEELSTONE" bench --network "$net/network.json" --token "$token" --connections 1 --rate "${RATE:-37}" --reads recent=0,unspent=0,old=0 --duration 40s --json >"$top/report" 2>"$top/err"
python3 - "$top/report" <<'P'
import json, sys
try: r = json.load(open(sys.argv[1])); shards = r["shards"]
except Exception as e: print("could not run:", e); sys.exit(2)
for s in shards: print({k: s.get(k) for k in ("shard", "offered", "certified", "refused", "unknown", "p50_ms")})
print("refusals", r.get("refusals"))
sound = [s for s in shards if s["shard"] != 1]
lost, sent = sum(s["refused"] + s["unknown"] for s in sound), sum(s["offered"] for s in sound)
bug = lost > sent / 50
print(("BUG" if bug else "OK") + f": {lost} of {sent} spends of the sound shards failed"); sys.exit(int(bug))
P
