"""A maker's server makes a usual mistake in a device token: `exp` in milliseconds, or
`nbf` as null or as a string. The refusal lists five conditions, all of which the token meets, and is word for word that
of a token that is no JWT at all.
CONTROL=1 makes no mistake. A token that is taken, or a refusal of its own, is right."""

import base64
import json
import time

from harness.clients import CONTROL, KEY, OWNER, Net, call, must, need, run, say


def text(b):
    return base64.urlsafe_b64encode(b).rstrip(b"=").decode()


def test():
    net = Net("--replicas", 1)
    maker = must("maker", "add", "--dir", net.dir, "acme", OWNER.hex())
    net.up()
    now = int(time.time())

    def refusal(**claims):
        signed = ".".join(
            text(json.dumps(part).encode())
            for part in (
                {"alg": "EdDSA", "typ": "JWT", "kid": maker["kid"]},
                {"sub": "phone", "aud": maker["aud"], "exp": now + 3600, **claims},
            )
        )
        return call("GetRound", {}, signed + "." + text(KEY.sign(signed.encode()))).get("message")

    need(refusal() is None, "a sound token was refused")
    garbage = call("GetRound", {}, "not.a.jwt")["message"]
    wrong = []
    for case, claims in (
        ("exp in milliseconds", {"exp": (now + 3600) * 1000}),
        ("nbf null", {"nbf": None}),
        ("nbf a string", {"nbf": str(now)}),
    ):
        said = refusal(**({} if CONTROL else claims))
        say(f"{case}: {said or 'taken'}")
        if said == garbage:
            wrong.append(case)
    return (
        bool(wrong),
        f"refused as if it were no JWT: {', '.join(wrong)}"
        if wrong
        else "each token was taken, or had a refusal of its own",
    )


run(test)
