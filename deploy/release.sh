#!/usr/bin/env bash
# Builds the release archives and their checksums. It needs Go, git and GNU tar.
#
#   deploy/release.sh [VERSION]
#
# VERSION defaults to what `git describe` says. OUT is the folder to write (dist),
# and PLATFORMS a shorter list to build. One commit and one version of Go always
# give the same bytes.
set -euo pipefail
cd "$(dirname "$0")/.."

version=${1:-$(git describe --tags --always --dirty)}
out=${OUT:-dist}
platforms=${PLATFORMS:-linux/amd64 linux/arm64 darwin/amd64 darwin/arm64}

if [[ ! $version =~ ^[0-9A-Za-z][0-9A-Za-z.+-]*$ ]]; then
	echo "release.sh: a version has only letters, digits, dots, + and -, such as v1.2.0" >&2
	exit 2
fi
tar=$(command -v gtar || command -v tar)
if [[ $("$tar" --version) != *GNU* ]]; then
	echo "release.sh: install GNU tar, as tar or gtar" >&2
	exit 1
fi
sum=(sha256sum)
command -v sha256sum >/dev/null || sum=(shasum -a 256)

work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
mkdir -p "$out"
archives=()
for platform in $platforms; do
	name=keelstone-$version-${platform/\//-}
	echo "building $name"
	mkdir "$work/$name"
	CGO_ENABLED=0 GOOS=${platform%/*} GOARCH=${platform#*/} GOFLAGS='' go build -trimpath -buildvcs=true -o "$work/$name/keelstone" \
		-ldflags "-s -w -X keelstone.example/keelstone/internal/sys/release.version=$version" ./cmd/keelstone
	git ls-files -z README.md CHANGELOG.md docs deploy ':!deploy/release.sh' ':!deploy/pages' ':!deploy/Dockerfile*' |
		"$tar" -c --null -T - | "$tar" -x -C "$work/$name"
	go run ./deploy/pages "$work/$name"
	"$tar" -c -C "$work" --sort=name --owner=0 --group=0 --numeric-owner --mode=u=rwX,go=rX \
		--mtime="@$(git log -1 --format=%ct)" "$name" | gzip -9n >"$out/$name.tar.gz"
	archives+=("$name.tar.gz")
done
cd "$out"
# Each program's own line is for `keelstone upgrade stage`.
{ "${sum[@]}" "${archives[@]}" && (cd "$work" && "${sum[@]}" -- */keelstone); } | tee "keelstone-$version.sha256"
