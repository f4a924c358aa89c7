// The client against real networks.

import assert from "node:assert/strict";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";
import { origins } from "../src/client/record.js";
import * as sdk from "../src/node.js";
import { LocalNetwork, until } from "./network.js";

describe("a network with two shards and two gateways", () => {
  let local: LocalNetwork;
  let client: sdk.Client;
  before(async () => {
    local = await LocalNetwork.start(
      "--round",
      "250ms",
      "--shards",
      "2",
      "--replicas",
      "1",
      "--gateways",
      "2",
      "--leaves",
      "50000",
    );
    client = new sdk.Client(local.network, { sent: sdk.sentInFolder(join(local.scratch, "client")) });
  });
  after(async () => {
    client.close();
    await local.stop();
  });
  const allReady = () => until("every node is ready", async () => (await client.status()).nodes.every((n) => n.ready));

  test("a state is unspent, then certified once, for ever", async () => {
    const spend = local.fresh();
    const id = sdk.stateId(spend.owner, spend.source);
    assert.equal((await client.lookup(id)).outcome, "unspent");
    assert.match((await client.submit(spend)).outcome, /accepted|certified/);
    const [first, again] = [await client.spend(spend), await client.spend(spend)];
    const rival = await client.spend(local.sign(spend.source, sdk.hashOf("rival")));
    const found = await client.lookup(`0x${id.toUpperCase()}`);
    assert(first.outcome === "certified" && again.outcome === "certified");
    assert(rival.outcome === "conflict" && found.outcome === "spent");
    for (const other of [again, rival, found])
      assert.deepEqual([other.payload, other.round], [spend.payload, first.round]);
  });

  test("unspent is confirmed on every carrier, though the clock is an hour ahead", async (t) => {
    const now = Date.now;
    t.mock.method(Date, "now", () => now() + 3_600_000);
    const byHttps = new sdk.Client(local.network, { calls: "https" });
    t.after(() => byHttps.close());
    for (const via of [client, byHttps, byHttps.stream()]) {
      const burst = await Promise.all(Array.from({ length: 20 }, (_, i) => via.lookup(sdk.hashOf(`nobody's ${i}`))));
      assert(burst.every(({ outcome, confirmed }) => outcome === "unspent" && confirmed));
    }
    assert.deepEqual([client.wrongAnswers, byHttps.wrongAnswers], [0, 0]);
  });

  test("states of both shards are proved at one round, in a bundle that the command reads and writes too", async () => {
    const spends = Array.from({ length: 6 }, () => local.fresh());
    const ids = (await Promise.all(spends.map((spend) => client.spend(spend)))).map((result) => result.stateId);
    ids.push(sdk.hashOf("nobody's"));
    const outcomes = (bundle: sdk.Bundle) => bundle.states.map((s) => [s.stateId, s.outcome]);
    const want = ids.map((id, i) => [id, i < 6 ? "spent" : "unspent"]);
    const bundle = await client.prove(ids);
    assert.deepEqual(outcomes(bundle), want);

    const path = join(local.scratch, "voucher.ksb");
    await writeFile(path, sdk.encodeBundle(bundle));
    const verified = await local.command("verify", "--network", local.file, path);
    assert.equal(verified.as_of_round, bundle.asOf.header.round);
    await local.command("refresh", "--network", local.file, path, "--out", path);
    assert.deepEqual(outcomes(sdk.verifyBundle(new sdk.Verifier(local.network), await readFile(path))), want);
    await local.command("prove", "--network", local.file, "--state-id", ids.join(), "--out", path);
    assert.deepEqual(outcomes(await client.refreshBundle(await readFile(path))), want);
    await assert.rejects(client.prove([]), sdk.InvalidError);
  });

  test("a P-256 spend is certified before its last round, and provably dead after it", async () => {
    const path = join(local.scratch, "p256.key");
    const record = join(local.scratch, "client");
    const made = await local.command("keygen", "--scheme", "p256", "--out", path, "--record", record);
    const key = await sdk.P256OwnerKey.fromPem(await readFile(path, "utf8"));
    assert.equal(key.publicKey, made.public_key);
    const { round } = (await client.latest()).header;
    const sign = (name: string, lastRound?: number) =>
      key.sign(local.network.id, sdk.hashOf(name), sdk.hashOf("shop"), { lastRound });
    const late = await sign("late", round + 9);
    const first = await client.spend(late);
    assert(first.outcome === "refused" ? first.refusal === "too late" : first.outcome === "expired");
    assert.equal((await client.spend(await sign("by call", round + 1000))).outcome, "certified");
    assert.equal((await client.stream().spend(await sign("by stream"))).outcome, "certified");

    await until("its last round has passed", async () => (await client.latest()).header.round >= round + 9);
    const dead = await client.spend(late);
    assert(dead.outcome === "expired" && dead.proven && dead.dead);
    const file = join(local.scratch, "dead.json");
    await writeFile(file, JSON.stringify(await client.refresh(sdk.toProofFile(dead))));
    const verified = await local.command("verify", "--network", local.file, file);
    assert.deepEqual([verified.outcome, verified.dead], ["expired", true]);
    assert.equal((await client.spend(await sign("late"))).outcome, "certified");
  });

  test("the command and the SDK read each other's record and round", async (t) => {
    const [path, folder] = [join(local.scratch, "shared.key"), join(local.scratch, "shared")];
    await local.command("keygen", "--out", path, "--record", folder);
    const key = sdk.OwnerKey.fromPem(await readFile(path, "utf8"));
    const sent = sdk.sentInFolder(folder);
    const payload = sdk.hashOf("shop");
    const wallet = new sdk.Client(local.network, { sent });
    t.after(() => wallet.close());
    const byCommand = (name: string, ...flags: string[]) => {
      const spend = ["--key", path, "--source", sdk.hashOf(name), "--payload", payload, ...flags];
      const said = local.command("spend", "--network", local.file, "--record", folder, ...spend);
      return said.catch(({ stdout }) => JSON.parse(stdout));
    };

    const first = await byCommand("by the command");
    assert.equal(first.outcome, "certified");
    const birth = sdk.hashOf(`keelstone/birth1 ${key.publicKey} ${await origins.get(sent)?.(false)}`);
    assert.deepEqual(await sent.has([birth]), [true]);
    const ids = ["by the command", "never sent"].map((name) => sdk.stateId(key.publicKey, sdk.hashOf(name)));
    assert.deepEqual(await sent.has(ids), [true, false]);
    const saved = JSON.parse((await sent.loadRound(local.network.id)) ?? "");
    assert.ok(wallet.verifier.checkpoint(sdk.fromHex(saved.checkpoint)).header.round >= first.round);

    // A last round that is this near is refused with the shard's word, so the record decides.
    await sent.add([{ stateId: sdk.stateId(key.publicKey, sdk.hashOf("by the SDK")), call: "00".repeat(8) }]);
    for (const [name, outcome] of Object.entries({ "by the SDK": "unknown", "never sent": "refused" })) {
      let said: Record<string, unknown> = {};
      await until("its last round has not passed", async () => {
        said = await byCommand(name, "--last-round", `${(await wallet.latest()).header.round + 9}`);
        return said.outcome !== "expired";
      });
      assert.equal(said.outcome, outcome);
    }
  });

  test("bad spends are refused", async () => {
    const result = await client.spend({ ...local.fresh(), payload: sdk.hashOf("forged") });
    assert(result.outcome === "refused");
    assert.equal(result.refusal, "invalid");
    await assert.rejects(client.spend({ ...local.fresh(), source: "beef" }), /the source must be 64 hex digits/);
  });

  test("a stream finds one winner among rivals, beside other work", async () => {
    const stream = client.stream({ maxPending: 320 });
    const { source } = local.fresh();
    let accepted = 0;
    const others = Array.from({ length: 300 }, () => stream.spend(local.fresh(), { onAccepted: () => accepted++ }));
    const rivals = Array.from({ length: 20 }, (_, i) => stream.spend(local.sign(source, sdk.hashOf(`rival ${i}`))));
    await assert.rejects(stream.spend(local.fresh()), sdk.NotTakenError);
    assert((await Promise.all(others)).every((result) => result.outcome === "certified"));
    assert(accepted > 0 && accepted <= others.length);
    const outcomes = (await Promise.all(rivals)).map((result) => result.outcome).sort();
    assert.deepEqual(outcomes, ["certified", ...Array(19).fill("conflict")]);
    assert.equal((await stream.lookup(sdk.hashOf("nobody's"))).outcome, "unspent");

    const cutOff = await stream.spend(local.fresh(), { onAccepted: () => stream.close() });
    assert.match(cutOff.outcome, /unknown|certified/);
  });

  test("rounds are chained and consistent", async () => {
    const { round } = (await client.latest()).header;
    const seen: sdk.CertifiedRound[] = [];
    for await (const next of client.watchRounds(0)) if (seen.push(next) > round + 2) break;
    assert.equal((await client.round(1)).hash, seen[1]?.hash);
    const last = seen.length - 1;
    for (const [from, earlier] of seen.entries())
      assert.deepEqual((await client.consistency(from, last)).from, earlier.header);
    await assert.rejects(client.round(1e9), sdk.UnavailableError);
    await assert.rejects(client.consistency(2, 1), sdk.UnavailableError);
  });

  for (const signal of ["SIGKILL", "SIGSTOP"] as const) {
    test(`spends outlive a gateway that gets ${signal}`, async () => {
      const clients = Array.from({ length: 12 }, () => new sdk.Client(local.network, { timeoutMs: 60_000 }));
      const vias = clients.flatMap((c) => [c, c.stream()]);
      await Promise.all(vias.map((via) => via.lookup(sdk.hashOf("connect"))));
      const results = vias.map((via) => via.spend(local.fresh()));
      await local.signal("gateway-0", signal);
      const outcomes = (await Promise.allSettled(results)).map((r) =>
        r.status === "fulfilled" ? r.value.outcome : r.reason,
      );
      if (signal === "SIGSTOP") await local.signal("gateway-0", "SIGCONT");
      else local.restart("gateway-0");
      for (const c of clients) c.close();
      assert.deepEqual(
        outcomes,
        vias.map(() => "certified"),
      );
      await allReady();
    });
  }

  test("a spend that misses its deadline while its shard is down is proved expired, and can be sent again", async () => {
    const stream = client.stream();
    const sent = sdk.sentInFolder(join(local.scratch, "client"));
    let result: sdk.SpendResult | undefined;
    // The shard must stop, and the sequencer lose its offer, between the acceptance and the next round. That may take a few goes.
    const stop = async () => {
      await Promise.all([local.signal("aggregator-1-0", "SIGSTOP"), local.signal("aggregator-0-0", "SIGKILL")]);
      await until("the sequencer has gone", () =>
        local.signal("aggregator-0-0", 0).then(
          () => false,
          () => true,
        ),
      );
      local.restart("aggregator-0-0");
    };
    await until("a spend expires", async () => {
      const spend = local.fresh();
      if (sdk.stateId(spend.owner, spend.source) < "8") return false; // shard 0's
      await sdk.noteNewKey(sent, spend.owner);
      let stopped: Promise<void> | undefined;
      result = await stream.spend(spend, { onAccepted: () => (stopped = stop()) });
      await stopped;
      await local.signal("aggregator-1-0", "SIGCONT");
      await allReady();
      return result.outcome === "expired";
    });
    assert(result?.outcome === "expired" && result.proven && result.acceptance);
    assert((await client.latest()).header.round >= result.acceptance.deadline);
    const again = await client.spend(result.spend);
    assert(again.outcome === "certified" && again.round > result.acceptance.deadline);
  });

  test("a refresh never weakens the proof of a spend", async () => {
    const result = await client.spend(local.fresh());
    assert(result.outcome === "certified");
    const votes = (file: sdk.ProofFile) =>
      client.verifier.checkpoint(sdk.fromHex(file.checkpoint ?? "")).signers.length;
    let kept = sdk.toProofFile(result);
    await until("a proof with seven votes", async () => {
      kept = await client.refresh(kept);
      return votes(kept) === 7;
    });
    await local.signal("certifier-6", "SIGKILL");
    await until("a round without it", async () => (await client.prove([result.stateId])).asOf.signers.length < 7);
    const refreshed = await client.refresh(kept).finally(() => local.restart("certifier-6"));
    await allReady();
    assert.equal(votes(refreshed), 7);
  });

  test("paused rounds refuse spends, and a dead gateway does not blur that", async (t) => {
    const down = ["certifier-4", "certifier-5", "certifier-6", "gateway-1"];
    for (const node of down) await local.signal(node, "SIGKILL");
    await until("rounds pause", async () => (await client.status()).paused);
    const sent = sdk.sentInFolder(join(local.scratch, "sent"));
    await sdk.noteNewKey(sent, local.fresh().owner);
    const wallet = new sdk.Client(local.network, { timeoutMs: 3000, sent });
    t.after(() => wallet.close());
    const results = await Promise.all([wallet, wallet.stream()].map((via) => via.spend(local.fresh())));
    for (const maxAgeMs of [undefined, 1000]) {
      await assert.rejects(wallet.lookup(sdk.hashOf("nobody's"), { maxAgeMs, timeoutMs: 500 }), sdk.UnavailableError);
    }
    for (const node of down) local.restart(node);
    assert.deepEqual(
      results.map((r) => r.outcome === "refused" && r.refusal),
      ["no quorum", "no quorum"],
    );
    await allReady();
  });

  test("an old network file follows a handover, and proof files cross languages", async () => {
    const early = await client.spend(local.fresh());
    assert(early.outcome === "certified");
    let kept = sdk.toProofFile(early);
    await until("a refreshed proof with seven votes", async () => {
      kept = await client.refresh(kept);
      return client.verifier.checkpoint(sdk.fromHex(kept.checkpoint ?? "")).signers.length === 7;
    });

    await local.command("keygen", "--out", join(local.scratch, "new.key"));
    const newcomer = sdk.OwnerKey.fromPem(await readFile(join(local.scratch, "new.key"), "utf8"));
    for (const seat of [0, 1, 2, 4, 5, 6]) {
      await local.command(
        "certifier",
        "approve",
        "--seat",
        "3",
        "--public-key",
        newcomer.publicKey,
        join(local.dir, `certifier-${seat}`),
      );
    }
    const replace = () =>
      local.command("certifier", "replace", "--dir", local.dir, "--seat", "3", "--public-key", newcomer.publicKey);
    assert.equal((await replace()).seated, false);
    await writeFile(join(local.dir, "certifier-3", "node.key"), newcomer.toPem(), { mode: 0o600 });
    local.restart("certifier-3");
    await until("the new epoch", async () => (await client.latest()).header.epoch === 1);
    await replace(); // which adds the handover to the network file
    const updated = sdk.parseNetwork(await readFile(local.file));
    assert.equal(updated.handovers.length, 1);
    assert.equal(sdk.verifyProofFile(new sdk.Verifier(updated), kept).kind, "state");

    const result = await client.spend(local.fresh());
    assert(result.outcome === "certified");
    const path = join(local.scratch, "proof.json");
    for (const proven of [result, await client.consistency(1, result.round)]) {
      const file = sdk.toProofFile(proven);
      assert.equal(file.handovers?.length, 1);
      await writeFile(path, JSON.stringify(file));
      const said = await local.command("verify", "--network", local.file, path);
      assert.equal(said.round ?? said.to, result.round);
    }
    await local.command("lookup", "--network", local.file, "--state-id", result.stateId, "--out", path);
    for (const network of [local.network, updated]) {
      const found = sdk.verifyProofFile(new sdk.Verifier(network), await readFile(path));
      assert(found.kind === "state" && found.outcome === "spent");
      assert.equal(found.payload, result.payload);
    }
    assert.equal(client.wrongAnswers, 0);
  });
});
