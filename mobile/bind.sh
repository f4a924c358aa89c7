#!/usr/bin/env bash
# Checks that gobind binds all of this package for Java and Objective-C. With a JDK and a C compiler,
# it then pays through the Java binding on a local network. That is a desktop's JVM, and no phone.
set -euo pipefail
root=$(cd "$(dirname "$0")/.." && pwd)
work=$(mktemp -d)
trap 'kill ${network:-} 2>/dev/null || true; wait; rm -rf "$work"' EXIT
cd "$work"

# A module of its own keeps gomobile out of the product's dependencies.
cat >go.mod <<END
module bind
go 1.26.0
require keelstone.example/keelstone v0.0.0
require golang.org/x/mobile v0.0.0-20261011034528-197770444867
replace keelstone.example/keelstone => "$root"
END
export GOFLAGS=-mod=mod
go run golang.org/x/mobile/cmd/gobind -outdir out keelstone.example/keelstone/mobile
if grep -rn '// skipped' out; then
	exit 1
fi
echo "gobind skipped nothing"
if ! type javac cc >/dev/null 2>&1; then
	echo "SKIPPED the run in Java: install a JDK and a C compiler"
	exit
fi

# Of Android, the binding uses only the log and one class.
mkdir -p lib/android
echo '#define __android_log_print(...) 0' >lib/android/log.h
echo 'package android.content; public class Context {}' >Context.java
for file in out/src/gobind/*; do
	name=${file##*/}
	[[ $name == *darwin* ]] || sed 's/_android\.h/_jvm.h/; s/ -llog//; s/ -Werror//' "$file" >"lib/${name/_android/_jvm}"
done
jdk=$(dirname "$(dirname "$(readlink -f "$(command -v javac)")")")
CGO_ENABLED=1 CGO_CFLAGS="-w -D__GOBIND_ANDROID__ -I$jdk/include -I$jdk/include/linux" go build -buildmode c-shared -o libgojni.so ./lib
javac -nowarn -d classes Context.java out/java/*/*.java "$root/mobile/testdata/Buy.java"

go build -o keelstone keelstone.example/keelstone/cmd/keelstone
./keelstone init --dir net --replicas 1 --archive none >/dev/null
./keelstone up --dir net >up.log 2>&1 &
network=$!
"$jdk/bin/java" -Djava.library.path=. -cp classes Buy net/network.json wallets
