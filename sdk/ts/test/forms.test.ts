import assert from "node:assert/strict";
import { generateKeyPairSync } from "node:crypto";
import { test } from "node:test";
import { OwnerKey, P256OwnerKey, p256Owner } from "../src/index.js";
import { proxyFor } from "../src/proxy.js";

const { publicKey, privateKey } = generateKeyPairSync("ec", { namedCurve: "P-256" });

test("a public key is taken as OpenSSL and Android encode it", () => {
  const encoded = publicKey.export({ type: "spki", format: "der" });
  assert.equal(p256Owner(encoded), p256Owner(encoded.subarray(-65)));
  assert.throws(() => p256Owner(encoded.subarray(-64)), /65 bytes/);
});

test("a private key in another form is refused by name", async () => {
  const locked = privateKey.export({ type: "pkcs8", format: "pem", cipher: "aes-128-cbc", passphrase: "secret" });
  await assert.rejects(P256OwnerKey.fromPem(`${privateKey.export({ type: "sec1", format: "pem" })}`), /EC PRIVATE KEY/);
  assert.throws(() => OwnerKey.fromPem(`${locked}`), /ENCRYPTED PRIVATE KEY.*openssl pkey/);
});

test("a file with two private keys is refused", async () => {
  const ed25519 = OwnerKey.generate().toPem();
  const [pkcs8, sec1] = (["pkcs8", "sec1"] as const).map((type) => privateKey.export({ type, format: "pem" }));
  for (const two of [ed25519 + OwnerKey.generate().toPem(), `${ed25519}${pkcs8}`, `${sec1}${ed25519}`]) {
    assert.throws(() => OwnerKey.fromPem(two), /more than one private key/);
  }
  await assert.rejects(P256OwnerKey.fromPem(`${pkcs8}${sec1}`), /more than one private key/);
  await P256OwnerKey.fromPem(`${publicKey.export({ type: "spki", format: "pem" })}${pkcs8}`);
});

test("proxy settings are read as Go reads them", () => {
  const gateways = ["https://10.1.2.3:7400", "https://[fd00::1]", "https://192.0.2.1", "https://127.0.0.1"];
  assert.equal(proxyFor(gateways, { HTTPS_PROXY: "" }), undefined);
  assert.deepEqual(
    proxyFor(gateways, { HTTPS_PROXY: "proxy:3128", https_proxy: "", NO_PROXY: "", no_proxy: "a.test" }),
    {
      httpsProxy: "http://proxy:3128",
      noProxy: "a.test",
    },
  );
  assert.equal(
    proxyFor(gateways, { https_proxy: "https://proxy", NO_PROXY: "10.0.0.0/8, fd00::/8, 1.2.3.4/99" })?.noProxy,
    "10.1.2.3,[fd00::1]",
  );
  assert.equal(proxyFor(gateways, { HTTPS_PROXY: "socks5h://proxy:1080" })?.httpsProxy, "socks5://proxy:1080");
});
