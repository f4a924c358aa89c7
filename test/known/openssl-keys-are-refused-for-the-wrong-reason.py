"""Sound Ed25519 and P-256 keys, in the files that OpenSSL writes, are refused by
`keelstone spend`, `maker mint` and the TypeScript SDK with a message that is false or does not name the cause.
A form is right if it is taken, or if its refusal says what is wrong with it.
CONTROL=1 converts each to the form that `keelstone keygen` writes."""

import json
import os
import re
import subprocess

from harness.clients import CONTROL, Net, cli, node, random_hash, run, say, tmp

APP = r"""
import * as k from "@keelstone/sdk"; import fs from "node:fs";
const [sec1, point] = process.argv.slice(2), attempt = async (f) => { try { await f(); return ""; } catch (e) { return e.message; } };
console.log(JSON.stringify([await attempt(() => k.P256OwnerKey.fromPem(fs.readFileSync(sec1, "utf8"))), await attempt(() => k.p256Owner(fs.readFileSync(point)))]));
"""


def openssl(line):
    subprocess.run("openssl " + line, shell=True, cwd=tmp(""), check=True, capture_output=True)


def test():
    for line in (
        "genpkey -algorithm ed25519 -out plain",
        "req -x509 -key plain -subj /CN=owner -out cert",
        "pkcs12 -export -inkey plain -in cert -passout pass: -out store",
        "pkcs12 -in store -passin pass: -nodes -out a",
        "ecparam -genkey -name prime256v1 -out b",
        "pkey -in plain -aes256 -passout pass:abcd -out c",
        "pkey -in b -pubout -outform DER -out d",
    ):
        openssl(line)
    if CONTROL:
        for name in "abc":
            openssl(f"pkey -in {name} -passin pass:abcd -out converted")
            os.rename(tmp("converted"), tmp(name))
        point = open(tmp("d"), "rb").read()[-65:]
        open(tmp("d"), "wb").write(point)
    net = Net("--replicas", 1).up()
    wrong = []

    def judge(case, error, cause):
        say(f"{case}: {error or 'taken'}")
        if error and not re.search(cause, error, re.I):
            wrong.append(case)

    def spend(name):
        return cli(
            "spend", "--network", net.file, "--key", tmp(name), "--source", random_hash(), "--payload", random_hash()
        )[1].get("error")

    certificate, sec1 = "certificate|first block|several|more than one", r"SEC ?1|EC P(RIVATE|ARAM)|openssl|convert"
    judge("spend, PKCS #8 after its certificate (openssl pkcs12 -nodes)", spend("a"), certificate)
    judge(
        "maker mint, the same file",
        cli("maker", "mint", "--network", net.file, "--key", tmp("a"), "phone")[1].get("error"),
        certificate,
    )
    judge("spend, P-256 from openssl ecparam -genkey", spend("b"), sec1)
    judge("spend, a key with a passphrase", spend("c"), "encrypt|passphrase|password")
    errors = json.loads(node("app.mjs", APP, tmp("b"), tmp("d")).communicate(timeout=60)[0])
    judge("P256OwnerKey.fromPem, openssl ecparam -genkey", errors[0], sec1)
    judge(
        "p256Owner, a public key as OpenSSL and Android encode it",
        errors[1],
        r"65|SPKI|SubjectPublicKeyInfo|X\.509|\bDER\b",
    )
    return (
        bool(wrong),
        f"{len(wrong)} of 6 sound keys were refused without their true cause"
        if wrong
        else "each key was taken, or its refusal names the cause",
    )


run(test)
