// "Refused" is never said of a spend that an earlier send by the same wallet may get certified.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { markers } from "../src/client/record.js";
import * as pb from "../src/generated/keelstone/v1/keelstone_pb.js";
import * as sdk from "../src/index.js";
import { Chain } from "./chain.js";
import { simulated, sleep } from "./clock.js";
import { type Answer, CARRIERS, connect, FakeGateway, spendOf } from "./gateways.js";
import { SentInMemory } from "./memory.js";

const { spend, id } = spendOf("voucher");
const refusal = (refusal: pb.Refusal, notLogged = false): Answer => ({
  outcome: pb.Outcome.REFUSED,
  failure: { refusal, notLogged },
});
const notLogged = refusal(pb.Refusal.FULL, true);

for (const carrier of CARRIERS) {
  describe(carrier, () => {
    const scenario = (name: string, run: (sent: SentInMemory) => Promise<void>) =>
      test(name, () => simulated(() => run(new SentInMemory(spend.owner))));

    /** Starts a wallet, sends a spend, and closes. It returns the outcome and any refusal. */
    async function wallet(answer: Answer | FakeGateway["onSpend"], options: sdk.ClientOptions, sending = spend) {
      const gateway = new FakeGateway(new Chain());
      gateway.onSpend = typeof answer === "function" ? answer : async () => answer;
      const { client, via } = connect(carrier, [gateway], { timeoutMs: 1500, ...options });
      const result = await via.spend(sending).finally(() => client.close());
      return "refusal" in result ? `${result.outcome}: ${result.refusal}` : result.outcome;
    }
    const certify = async (sent: sdk.Spend) => new FakeGateway(new Chain()).certify(sent);

    scenario("the shard's word alone does not make a spend refused", async () => {
      assert.equal(await wallet(notLogged, {}), "unknown: full");
    });

    scenario("nor with a record that has not seen the key's whole life", async () => {
      for (const sent of [new SentInMemory(), new SentInMemory(sdk.OwnerKey.generate().publicKey)]) {
        assert.equal(await wallet(notLogged, { sent }), "unknown: full");
        assert.equal(await wallet(notLogged, { sent, newSpends: true }), "refused: full");
      }
    });

    scenario("nor does the record alone", async (sent) => {
      assert.equal(await wallet(refusal(pb.Refusal.OVERLOADED), { sent }), "unknown: overloaded");
      assert.equal(sent.entries.size, 0);
    });

    scenario("both do, each time that it is sent", async (sent) => {
      for (let i = 0; i < 2; i++) assert.equal(await wallet(notLogged, { sent }), "refused: full");
    });

    scenario("where a fetch may be sent twice unseen, its refusal settles nothing", async (sent) => {
      const gateway = new FakeGateway(new Chain());
      gateway.onSpend = async () => notLogged;
      for (const newSpends of [false, true]) {
        const { client, via } = connect(carrier, [gateway], { timeoutMs: 1500, sent, newSpends }, false);
        const { outcome } = await via.spend(spend).finally(() => client.close());
        assert.equal(outcome, carrier === "https" ? "unknown" : "refused");
      }
      assert.equal(await wallet(notLogged, { sent }), carrier === "https" ? "unknown: full" : "refused: full");
    });

    const unsettled = { "left unknown": { outcome: pb.Outcome.UNKNOWN }, certified: certify };
    for (const [name, first] of Object.entries(unsettled)) {
      scenario(`a restarted wallet does not hear refused of a spend that was ${name}`, async (sent) => {
        await wallet(first, { sent });
        const signedAgain = spendOf("voucher", { lastRound: 99 }).spend;
        for (const again of [spend, spend, signedAgain])
          assert.equal(await wallet(notLogged, { sent }, again), "unknown: full");
        assert.equal(await wallet(notLogged, { sent, newSpends: true }), "unknown: full");
        assert.equal(await wallet(notLogged, { sent }, spendOf("another").spend), "refused: full");
      });
    }

    scenario("the state is on record before the spend leaves", async (sent) => {
      const seen: string[] = [];
      const look = async () => {
        seen.push(...sent.entries.values());
        return notLogged;
      };
      await wallet(look, { sent });
      assert.deepEqual(seen, [id]);
    });

    scenario("a refusal takes no other process's entry away, whichever came first", async (sent) => {
      const refusedAfter = (ms: number) => wallet(() => sleep(ms).then(() => notLogged), { sent });
      const lostAfter = (ms: number) => sleep(ms).then(() => wallet({ outcome: pb.Outcome.UNKNOWN }, { sent }));
      assert.deepEqual(await Promise.all([refusedAfter(500), lostAfter(100)]), ["unknown: full", "unknown"]);
      assert.equal(await refusedAfter(0), "unknown: full");
    });

    scenario("a forgery is refused with any record or none, and leaves no entry", async (sent) => {
      const forged = { ...spend, payload: sdk.hashOf("forged") };
      for (const options of [{}, { sent }]) {
        assert.equal(await wallet(refusal(pb.Refusal.INVALID), options, forged), "refused: invalid");
      }
      assert.equal(sent.entries.size, 0);
    });

    const faults = { fails: () => Promise.reject(new Error("no disk")), hangs: () => new Promise<never>(() => {}) };
    for (const [name, fault] of Object.entries(faults)) {
      scenario(`a spend is not sent if adding its entry ${name}, and is once the record is mended`, async (sent) => {
        const gateway = new FakeGateway(new Chain());
        const { client, via } = connect(carrier, [gateway], { sent: Object.assign(sent, { add: fault }) });
        const first = await via.spend(spend);
        assert.match("reason" in first ? first.reason : first.outcome, /not sent, as the record of sends/);
        assert.deepEqual([first.outcome, (await via.lookup(id)).outcome], ["unknown", "unspent"]);
        Object.assign(sent, { add: SentInMemory.prototype.add });
        assert.equal((await via.spend(spend).finally(() => client.close())).outcome, "certified");
      });

      scenario(`a record that otherwise ${name} gives unknown in place of refused, and blocks no spend`, async () => {
        for (const call of ["remove", "has"]) {
          const sent = () => Object.assign(new SentInMemory(spend.owner), { [call]: fault });
          assert.equal(await wallet(notLogged, { sent: sent() }), "unknown: full");
          assert.equal(await wallet(certify, { sent: sent() }), "certified");
        }
      });
    }

    scenario("a spend's waits for its stores are a part of its timeout", async (sent) => {
      const slow = () => sleep(3000).then(() => undefined);
      const stores = {
        sent: Object.assign(sent, { add: slow, remove: slow }),
        rounds: { loadRound: slow, saveRound: slow },
      };
      for (const answer of [faults.hangs, refusal(pb.Refusal.NO_QUORUM, true)]) {
        for (const timeoutMs of [4000, 8000]) {
          const began = performance.now();
          assert.match(await wallet(answer, { ...stores, timeoutMs }), /^unknown/);
          assert(performance.now() - began <= timeoutMs, `${performance.now() - began} ms of ${timeoutMs}`);
        }
      }
    });

    scenario("a removal that hangs holds up no later spend", async (sent) => {
      const gateway = new FakeGateway(new Chain());
      const { client, via } = connect(carrier, [gateway], { sent: Object.assign(sent, { remove: faults.hangs }) });
      gateway.onSpend = async () => notLogged;
      await via.spend(spend);
      gateway.onSpend = certify;
      assert.equal((await via.spend(spend).finally(() => client.close())).outcome, "certified");
    });

    scenario("a folder whose files hang marks its spends", async (sent) => {
      const marked: string[] = [];
      markers.set(
        Object.assign(sent, { add: faults.hangs }),
        async (all) => void marked.push(...all.map((e) => e.stateId)),
      );
      assert.deepEqual([await wallet(certify, { sent }), marked], ["certified", [id]]);
    });

    scenario("a slow folder's spend goes with its line, if its mark takes longer", async (sent) => {
      markers.set(Object.assign(sent, { add: () => sleep(3000) }), faults.hangs);
      assert.equal(await wallet(certify, { sent, timeoutMs: 3500 }), "certified");
    });

    scenario("a spend that is cancelled while it is recorded leaves no entry, and a lookup none", async (sent) => {
      const gateway = new FakeGateway(new Chain());
      const { via } = connect(carrier, [gateway], { sent });
      const cancel = new AbortController();
      setTimeout(() => cancel.abort(), 5);
      assert.equal((await via.spend(spend, { signal: cancel.signal })).outcome, "unknown");
      await via.lookup(id);
      assert.deepEqual([sent.entries.size, sent.adds, gateway.count("Spend")], [0, 1, 0]);
    });
  });
}

test("a stream's spends share their writes", () =>
  simulated(async () => {
    const [sent, gateway] = [new SentInMemory(spend.owner), new FakeGateway(new Chain())];
    gateway.onSpend = async () => notLogged;
    const { via } = connect("stream", [gateway], { sent });
    const sendAfter = (ms: number, i: number) =>
      sleep(ms).then(() => via.spend({ ...spend, source: sdk.hashOf(`${i}`) }));
    const results = await Promise.all(Array.from({ length: 200 }, (_, i) => sendAfter(i % 10, i)));
    assert(results.every(({ outcome }) => outcome === "refused"));
    assert.equal(sent.adds, 2);
  }));
