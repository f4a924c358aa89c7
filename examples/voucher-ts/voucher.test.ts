import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { after, test } from "node:test";
import { Client, OwnerKey, Verifier } from "@keelstone/sdk";
import { LocalNetwork, run } from "../../sdk/ts/test/network.js";
import { check, transfer, type Voucher } from "./voucher.js";

const local = await LocalNetwork.start("--round", "250ms", "--replicas", "1");
after(() => local.stop());

test("the example prints what the README says", async () => {
  const { stdout } = await run(process.execPath, ["--import", "tsx", "main.ts", local.file]);
  assert.equal(stdout, /```text\n(.*?)```/s.exec(await readFile("../README.md", "utf8"))?.[1]);
});

test("true proofs do not make a false history", async (t) => {
  const client = new Client(local.network);
  t.after(() => client.close());
  const [issuer, alice, bob] = [OwnerKey.generate(), OwnerKey.generate(), OwnerKey.generate()];
  const hand = async (voucher: Voucher, from: OwnerKey, to: OwnerKey) =>
    (await transfer(client, issuer.publicKey, voucher, from, to.publicKey)).voucher ?? assert.fail("not certified");
  const voucher = await hand(await hand({ terms: "one coffee", transfers: [] }, issuer, alice), alice, bob);
  const [first, second] = voucher.transfers;
  assert(first && second);

  const verifier = new Verifier(local.network);
  assert.equal(check(verifier, issuer.publicKey, voucher).owner, bob.publicKey);
  assert.throws(() => check(verifier, alice.publicKey, voucher), /does not spend/);
  assert.throws(() => check(verifier, issuer.publicKey, { ...voucher, terms: "ten coffees" }), /does not spend/);
  const retold = (...transfers: Voucher["transfers"]) => check(verifier, issuer.publicKey, { ...voucher, transfers });
  assert.throws(() => retold(second), /does not spend/);
  assert.throws(() => retold(first, first), /does not spend/);
  assert.throws(() => retold(first, { ...second, to: alice.publicKey }), /someone else/);
});
