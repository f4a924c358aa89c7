#!/bin/bash
# Deploys four sites of network namespaces by the manual's commands, which it reads from its pages.
# It then adds a spare, and checks that no private key is on two machines. It needs root, iproute2 and MinIO.
#
#   test/manual/machines.sh PROGRAM EMPTY-FOLDER [COMMAND...]
#
# Each machine has its own /etc, /var/lib and /usr/local/bin. No systemd runs there, so a stand-in for systemctl
# starts the unit's command as the unit's user. COMMAND, if given, runs at the end on the operator's machine.
set -euo pipefail
if [ -z "${INSIDE:-}" ]; then INSIDE=1 exec unshare --net --pid --fork --mount-proc --kill-child "$0" "$@"; fi
program=$(realpath "$1") work=$(realpath "$2") source=$(realpath "$(dirname "$0")/../..")
shift 2
export PATH=/usr/local/bin:$PATH:/usr/sbin ARCHIVE='s3://vouchers/archive?endpoint=http://10.0.0.1:9000&region=us-east-1'
export AWS_ACCESS_KEY_ID=rehearsal AWS_SECRET_ACCESS_KEY=rehearsal
declare -A holder

# commands PAGE HEADING N prints the Nth block of commands under a heading of a page in docs/.
commands() {
	awk -v heading="## $2" -v n="$3" '/^## / {here = $0 == heading} here && /```sh/ {taking = ++seen == n; next} /```/ {taking = 0} taking' "$source/docs/$1" | grep .
}

# on MACHINE runs the commands of its input there, in the unpacked release.
on() { nsenter -t "${holder[$1]}" --net --mount env -C "$work/$1/home" HOST="$1" bash -euc "$(cat)"; }

# boot MACHINE [ADDRESS] makes a machine with the program installed. One with no address shares the outer network.
boot() {
	local root=$work/$1
	mkdir -p "$root"/{home,bin,lib,etc/sysusers.d,etc/systemd/system}
	cp -r "$source/deploy" "$root/home"
	echo 'root:x:0:0::/root:/bin/bash' >"$root/etc/passwd" && echo 'root:x:0:' >"$root/etc/group"
	ln "$work/keelstone" "$work/sudo" "$work/systemctl" "$root/bin"
	unshare --mount ${2:+--net} sh -ec "mount --bind $root/lib /var/lib; mount --bind $root/bin /usr/local/bin; mount --bind $root/etc /etc; touch $root/up; exec sleep infinity" &
	holder[$1]=$!
	until [ -e "$root/up" ]; do sleep 0.01; done
	if [ -n "${2:-}" ]; then
		ip link add "v$2" type veth peer name eth0 netns "${holder[$1]}" && ip link set "v$2" master switch up
		on "$1" <<<"ip link set lo up && ip address add $2/16 dev eth0 && ip link set eth0 up"
	fi
}

prepare() {
	boot "$1" "$1"
	commands tasks/deploy.md Steps 1 | on "$1" 2>/dev/null
	commands tasks/deploy.md Steps 2 | SITE=$2 ROLES=$3 on "$1" 2>/dev/null
}

start() {
	cp "$work/operator/home/net/invitation.json" "$work/$1/home"
	env | grep -E '^AWS_(ACCESS_KEY_ID|SECRET_ACCESS_KEY)=' >"$work/$1/home/archive.env"
	commands tasks/deploy.md Steps 4 | on "$1"
}

install "$program" "$work/keelstone"
install /dev/stdin "$work/sudo" <<<$'#!/bin/sh\nexec "$@"'
install /dev/stdin "$work/systemctl" <<'END'
#!/bin/bash
setting() { sed -n "s/^$1=-\?//p" "/etc/systemd/system/$unit.service"; }
unit=${*: -1} && umask "$(setting UMask)" && user=$(setting User)
env -i -C / $(cat "$(setting EnvironmentFile)") /usr/bin/setpriv --reuid "$user" --regid "$user" --clear-groups $(setting ExecStart) >journal 2>&1 </dev/null &
END
ip link set lo up && ip link add switch type bridge && ip address add 10.0.0.1/16 dev switch && ip link set switch up
mkdir -p "$work/s3/vouchers"
HOME=$work MINIO_UPDATE=off MINIO_BROWSER=off MINIO_ROOT_USER=rehearsal MINIO_ROOT_PASSWORD=rehearsal minio server --address 10.0.0.1:9000 "$work/s3" >"$work/minio.log" 2>&1 &
boot operator

machines=()
for site in 1 2 3 4; do
	machines+=("10.0.$site.1" "10.0.$site.2")
	prepare "10.0.$site.1" "site$site" aggregator,gateway
	prepare "10.0.$site.2" "site$site" certifier
	if ((site < 4)); then machines+=("10.0.$site.3") && prepare "10.0.$site.3" "site$site" certifier; fi
done
until curl -sf http://10.0.0.1:9000/minio/health/ready; do sleep 0.2; done
cat "$work"/10.*/home/line.txt >"$work/operator/home/machines.txt"
commands tasks/deploy.md Steps 3 | on operator
for machine in "${machines[@]}"; do start "$machine"; done
commands tasks/deploy.md Steps 5 | on operator | tee "$work/said"
KEELSTONE_TOKEN=$(grep ^kst_ "$work/said") && export KEELSTONE_TOKEN

prepare 10.0.4.9 site4 aggregator && start 10.0.4.9
cp "$work/10.0.4.9/home/line.txt" "$work/operator/home"
commands tasks/add-a-machine.md Steps 1 | on operator
holds=$(echo "$work"/10.*/lib/keelstone/aggregator-0-1) && holds=${holds#"$work"/}
commands reference/machines.md "Working on a node" 1 | on "${holds%%/*}"
on operator <<<'keelstone bench --network net/network.json --rate 50 --duration 5s'

# A machine gives its gateways its own TLS key, so each machine's keys are taken as a set.
keys=$(for root in "$work"/10.* "$work/operator"; do find "$root" -name '*.key' -exec sha256sum {} + | cut -c1-64 | sort -u; done)
[ -z "$(sort <<<"$keys" | uniq -d)" ] || { echo "a private key is on two machines" && exit 1; }
echo "$(wc -l <<<"$keys") private keys, and none is on two machines. The operator has:" $(cd "$work/operator/home" && find . -name '*.key')
if (($#)); then on operator <<<"$*"; fi
