// TLS and access tokens, against a real network.

import assert from "node:assert/strict";
import { generateKeyPairSync, sign } from "node:crypto";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import { type AddressInfo, connect } from "node:net";
import { join } from "node:path";
import { pipeline } from "node:stream";
import { test } from "node:test";
import * as sdk from "../src/node.js";
import { LocalNetwork, run, until } from "./network.js";

test("gateways with TLS and tokens", async (t) => {
  const local = await LocalNetwork.init("--round", "250ms", "--replicas", "1");
  t.after(() => local.stop());
  const token = String((await local.command("token", "add", "--dir", local.dir, "wallet")).token);
  const maker = generateKeyPairSync("ed25519");
  const makersKey = maker.publicKey.export({ type: "spki", format: "der" }).subarray(-32).toString("hex");
  const { aud } = await local.command("maker", "add", "--dir", local.dir, "acme", makersKey);
  /** As a maker's server would, from the manual. */
  function deviceToken(lifeSeconds: number): string {
    const claims = { sub: "phone", aud, exp: Math.floor(Date.now() / 1000) + lifeSeconds };
    const parts = [{ alg: "EdDSA", kid: makersKey.slice(0, 8) }, claims];
    const signed = parts.map((part) => Buffer.from(JSON.stringify(part)).toString("base64url")).join(".");
    return `${signed}.${sign(null, Buffer.from(signed), maker.privateKey).toString("base64url")}`;
  }
  await local.up();

  // A local gateway serves TLS once its folder has a certificate.
  await local.signal("gateway-0", "SIGKILL");
  const [certificate, key] = [join(local.dir, "gateway-0/tls.crt"), join(local.dir, "gateway-0/tls.key")];
  const request = "req -x509 -newkey rsa:2048 -nodes -subj /CN=gateway -addext subjectAltName=IP:127.0.0.1";
  await run("openssl", [...request.split(" "), "-out", certificate, "-keyout", key]);
  local.restart("gateway-0");
  const gateways = local.network.gateways.map((url) => url.replace("http:", "https:"));
  const network = { ...local.network, gateways, ca: await readFile(certificate, "utf8") };
  const reader = new sdk.Client(network);
  t.after(() => reader.close());
  await until("the gateway is back", () =>
    reader.status().then(
      (s) => s.nodes.every((node) => node.ready),
      () => false,
    ),
  );

  const outcomes = async (network: sdk.Network, options: sdk.ClientOptions) => {
    const client = new sdk.Client(network, { newSpends: true, ...options });
    const results = await Promise.all([client, client.stream()].map((via) => via.spend(local.fresh())));
    client.close();
    return results.map((result) => (result.outcome === "refused" ? result.refusal : result.outcome));
  };
  assert.deepEqual(await outcomes(network, { token }), ["certified", "certified"]);
  assert.deepEqual(await outcomes(network, { token: "wrong" }), ["unauthorized", "unauthorized"]);
  assert.deepEqual(await outcomes(network, { token: deviceToken(600) }), ["certified", "certified"]);
  reader.setToken(deviceToken(-600));
  const expired = await reader.spend(local.fresh());
  assert(expired.outcome === "unknown" && expired.refusal === "unauthorized" && expired.reason.includes("expired"));
  reader.setToken(deviceToken(600));
  assert.equal((await reader.spend(local.fresh())).outcome, "certified");
  assert.deepEqual(await outcomes(network, {}), ["unauthorized", "unauthorized"]);
  assert.deepEqual(await outcomes({ ...network, ca: undefined }, { token, timeoutMs: 500 }), [
    "unreachable",
    "unreachable",
  ]);

  let tunnels = 0;
  const proxy = createServer().on("connect", (_request, near) => {
    tunnels++;
    const far = connect(Number(new URL(gateways[0] as string).port), "127.0.0.1");
    near.write("HTTP/1.1 200 OK\r\n\r\n");
    pipeline(near, far, near, () => {});
  });
  await once(proxy.listen(0, "127.0.0.1"), "listening");
  t.after(() => proxy.close());
  process.env.https_proxy = `http://127.0.0.1:${(proxy.address() as AddressInfo).port}`;
  process.env.no_proxy = "";
  assert.deepEqual(await outcomes(network, { token }), ["certified", "certified"]);
  assert(tunnels >= 2, `${tunnels} tunnels`);
});
