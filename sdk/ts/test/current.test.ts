// "Unspent" and "expired" are current, whatever the clock and the gateway. Each test runs on every carrier.

import assert from "node:assert/strict";
import { describe, type TestContext, test } from "node:test";
import * as pb from "../src/generated/keelstone/v1/keelstone_pb.js";
import * as sdk from "../src/index.js";
import { Chain, Committee } from "./chain.js";
import { simulated, sleep } from "./clock.js";
import { type Answer, CARRIERS, connect, FakeGateway, fakeSocket, spendOf } from "./gateways.js";
import { SentInMemory } from "./memory.js";
import { network } from "./vectors.js";

const { spend, id } = spendOf("voucher");
const HOUR_MS = 3_600_000;
const brief = { timeoutMs: 1500 };
const noQuorum: Answer = { outcome: pb.Outcome.REFUSED, failure: { refusal: pb.Refusal.NO_QUORUM } };

/** Stops the device's clock this long after the date of round 3. */
const setClock = (t: TestContext, ms: number) => t.mock.method(Date, "now", () => network.genesis.time + 3000 + ms);

/** In its chain the state is unspent up to round 3, and spent in round 4. */
const afterTheSpend = () => new FakeGateway(new Chain().idleUntil(3).bind(id, spend.payload));

/** Has a gateway say, after this long, that each spend missed a deadline of round 3. */
function expiring(gateway: FakeGateway, afterMs = 10_000): FakeGateway {
  const acceptance = { shard: 0, term: 1n, index: 1n, deadline: 3n };
  gateway.onSpend = async () => {
    await sleep(afterMs);
    return { ...gateway.lookUp(id, undefined, 3), outcome: pb.Outcome.EXPIRED, acceptance };
  };
  return gateway;
}

/** Ways to pass round 3 off as the newest, and whether each is provably false. */
const replays: Record<string, [(gateway: FakeGateway, nonce?: Uint8Array) => Answer, boolean]> = {
  "no confirmation": [(gateway) => gateway.lookUp(id, undefined, 3), false],
  "today's confirmation": [(gateway, nonce) => gateway.lookUp(id, nonce, 3), false],
  "an old confirmation": [
    ({ chain }) => new FakeGateway(chain.backTo(3)).lookUp(id, Uint8Array.of(...Array(16).keys())),
    true,
  ],
};

for (const carrier of CARRIERS) {
  describe(carrier, () => {
    const scenario = (name: string, run: (t: TestContext) => Promise<void>) =>
      test(name, (t) => simulated(() => run(t)));

    scenario("a confirmed unspent is taken, whatever the clock says", async (t) => {
      const gateway = new FakeGateway(new Chain().idleUntil(3));
      const { via, client } = connect(carrier, [gateway]);
      for (const ms of [-HOUR_MS, HOUR_MS]) {
        setClock(t, ms);
        const found = await via.lookup(id);
        assert.deepEqual([found.outcome, found.confirmed], ["unspent", true]);
        assert.equal((await client.prove([id])).states[0]?.outcome, "unspent");
      }
      assert.equal(new Set(gateway.nonces).size, 2);
    });

    for (const [name, [replay, isFalse]] of Object.entries(replays)) {
      scenario(`an unspent of a second ago, with ${name}, is not taken`, async (t) => {
        setClock(t, 1000);
        const liar = afterTheSpend();
        liar.onLookup = async (_, nonce) => replay(liar, nonce);
        const { via, client } = connect(carrier, [liar], brief);
        const error = isFalse ? sdk.BadAnswerError : sdk.UnavailableError;
        await assert.rejects(via.lookup(id), error);
        await assert.rejects(client.prove([id]), error);
        assert.equal((await connect(carrier, [liar, afterTheSpend()]).via.lookup(id)).outcome, "spent");
      });

      scenario(`an expiry of a certified spend, with ${name}, is not taken`, async (t) => {
        setClock(t, -9000); // round 3 is then dated just when a true deadline would be
        const liar = expiring(afterTheSpend());
        liar.onLookup = async (_, nonce) => replay(liar, nonce);
        const alone = await connect(carrier, [liar], { maxAgeMs: Infinity }).via.spend(spend);
        assert(alone.outcome === "unknown" && alone.unproven);
      });
    }

    scenario("the lookup that checks an expiry may find the spend", async () => {
      const result = await connect(carrier, [expiring(afterTheSpend())]).via.spend(spend);
      assert(result.outcome === "certified" && result.revived);
      const timely = await connect(carrier, [afterTheSpend()]).via.spend(spend);
      assert(timely.outcome === "certified" && !("revived" in timely));
    });

    scenario("a true expiry comes with the confirmed proof, whatever the clock says", async (t) => {
      for (const ms of [-HOUR_MS, HOUR_MS]) {
        setClock(t, ms);
        const gateway = expiring(new FakeGateway(new Chain().idleUntil(4)));
        const result = await connect(carrier, [gateway], { newSpends: true }).via.spend(spend);
        assert(result.outcome === "expired" && !result.dead);
        assert.deepEqual([result.asOf.header.round, gateway.count("Lookup") > 0], [4, true]);
      }
    });

    /** The gateway's first try, if `loses`, ends with no word of what became of it. */
    function losing(loses: boolean) {
      const gateway = expiring(new FakeGateway(new Chain().idleUntil(3)));
      const { onSpend } = gateway;
      if (!loses) return gateway;
      gateway.onSpend = async () => {
        gateway.onSpend = onSpend;
        return { outcome: pb.Outcome.UNKNOWN };
      };
      return gateway;
    }
    const wallet = (loses: boolean, options: sdk.ClientOptions) =>
      connect(carrier, [losing(loses)], { timeoutMs: 60_000, newSpends: false, ...options }).via;
    const assertInDoubt = (result: sdk.SpendResult) =>
      assert.match(result.outcome === "unknown" && result.unproven ? result.reason : "", /may yet get it logged/);

    scenario("an expiry is unknown after a lost try, of this call, an earlier one or an earlier run", async () => {
      const forgetful = wallet(true, { newSpends: true });
      for (let call = 0; call < 2; call++) assertInDoubt(await forgetful.spend(spend));
      const sent = new SentInMemory(spend.owner);
      for (const loses of [true, false]) assertInDoubt(await wallet(loses, { sent }).spend(spend));
      for (const sent of [undefined, new SentInMemory()]) assertInDoubt(await wallet(false, { sent }).spend(spend));
    });

    scenario("an ordinary expiry is expired each time", async () => {
      const sent = new SentInMemory(spend.owner);
      for (let run = 0; run < 2; run++) assert.equal((await wallet(false, { sent }).spend(spend)).outcome, "expired");
    });

    scenario("an expiry ends the entry of the submit before it, and of no earlier run's", async () => {
      const [sent, gateway] = [new SentInMemory(spend.owner), losing(false)];
      const { onSpend } = gateway;
      const start = () => connect(carrier, [gateway], { timeoutMs: 60_000, newSpends: false, sent });
      const submit = async (client: sdk.Client) => {
        const acceptance = { shard: 0, term: 1n, index: 1n, deadline: 3n };
        gateway.onSpend = async () => ({ outcome: pb.Outcome.ACCEPTED, acceptance });
        assert.equal((await client.submit(spend)).outcome, "accepted");
        gateway.onSpend = onSpend;
      };
      const { client, via } = start();
      await submit(client);
      for (const run of [via, start().via]) assert.equal((await run.spend(spend)).outcome, "expired");
      await submit(client);
      assertInDoubt(await start().via.spend(spend));
    });

    scenario("a near last round stands in for a record, and does not excuse a lost try", async () => {
      const expiry = (lastRound: number, loses = false) =>
        wallet(loses, {}).spend(spendOf("voucher", { lastRound }).spend);
      const { outcome, acceptance } = await expiry(5);
      assert(outcome === "expired" && acceptance);
      assert.equal((await expiry(acceptance.deadline + 9)).outcome, "expired");
      assertInDoubt(await expiry(acceptance.deadline + 10));
      assertInDoubt(await expiry(5, true));
    });

    scenario("a last round bars only its own signature", async () => {
      const signed = (lastRound?: number) => spendOf("voucher", { lastRound }).spend;
      for (const lostRound of [undefined, 60, 3]) {
        for (const sent of [new SentInMemory(spend.owner), new SentInMemory(), undefined]) {
          const gateway = losing(false);
          const { onSpend } = gateway;
          const start = () => connect(carrier, [gateway], { timeoutMs: 15_000, newSpends: false, sent }).via;
          const first = start();
          gateway.onSpend = async () => ({ outcome: pb.Outcome.UNKNOWN });
          assert.equal((await first.spend(signed(lostRound))).outcome, "unknown");
          gateway.onSpend = onSpend;
          const result = await (sent ? start() : first).spend(signed(3)); // with a record, only that can tell
          assert.deepEqual(
            [result.outcome, "dead" in result && result.dead],
            [lostRound === 3 ? "expired" : "unknown", true],
          );
        }
      }
    });

    scenario("an expiry is unproven while a spend of the state is waiting", async () => {
      const gateway = expiring(new FakeGateway(new Chain().idleUntil(4)));
      gateway.onLookup = async (_, nonce) => ({ ...gateway.lookUp(id, nonce), pending: true });
      const result = await connect(carrier, [gateway]).via.spend(spend);
      assert(result.outcome === "unknown" && result.unproven);
    });

    scenario("a deadline that comes too soon is not believed", async () => {
      const result = await connect(carrier, [expiring(new FakeGateway(new Chain().idleUntil(4)), 2000)]).via.spend(
        spend,
      );
      assert(result.outcome === "unknown" && result.unproven);
    });

    scenario("a refusal of the confirming lookup does not make the spend refused", async () => {
      for (const refusal of [pb.Refusal.INVALID, pb.Refusal.NO_QUORUM, pb.Refusal.UNAUTHORIZED]) {
        const gateway = expiring(afterTheSpend());
        gateway.onLookup = async () => ({ outcome: pb.Outcome.REFUSED, failure: { refusal, notLogged: true } });
        const result = await connect(carrier, [gateway], { newSpends: true }).via.spend(spend);
        assert(result.outcome === "unknown" && result.unproven);
      }
    });

    scenario("a dead spend needs no lookup", async (t) => {
      setClock(t, HOUR_MS);
      const gateway = expiring(new FakeGateway(new Chain().idleUntil(3)), 0);
      const result = await connect(carrier, [gateway]).via.spend(spendOf("voucher", { lastRound: 3 }).spend);
      assert(result.outcome === "expired" && result.dead && gateway.count("Lookup") === 0);
    });

    scenario("a mirror's unspent is taken only with a maximum age", async (t) => {
      setClock(t, 5000);
      const mirror = new FakeGateway(new Chain().idleUntil(3));
      mirror.onLookup = () => sleep(400).then(() => mirror.lookUp(id));
      const { via, client } = connect(carrier, [mirror], brief);
      await assert.rejects(via.lookup(id), /mirror.*maxAgeMs/);
      await assert.rejects(client.prove([id], { timeoutMs: 1300 }), /mirror.*maxAgeMs/);
      await assert.rejects(via.lookup(id, { maxAgeMs: 4000 }), /too old/);
      await assert.rejects(client.prove([id], { maxAgeMs: 4000 }), /too old/);
      await assert.rejects(via.lookup(id, { maxAgeMs: Infinity, confirmed: true }), /mirror.*maxAgeMs/);
      const found = await via.lookup(id, { maxAgeMs: 6000 });
      assert.deepEqual([found.outcome, found.confirmed, client.wrongAnswers], ["unspent", false, 0]);
      assert.equal((await client.refresh(sdk.toProofFile(found), { maxAgeMs: 6000 })).state_id, id);
    });

    scenario("in a pause, a maximum age still gets an answer", async () => {
      const gateway = new FakeGateway(new Chain().idleUntil(3));
      gateway.onLookup = async (_, nonce) => (nonce?.length ? noQuorum : gateway.lookUp(id));
      const { via, client } = connect(carrier, [gateway], brief);
      await assert.rejects(via.lookup(id), { refusal: "no quorum" });
      assert.equal((await via.lookup(id, { maxAgeMs: Infinity })).confirmed, false);
      assert.equal((await client.prove([id], { maxAgeMs: Infinity })).states[0]?.outcome, "unspent");
    });

    scenario("a confirmation may be the first word of a new committee", async () => {
      const gateway = new FakeGateway(new Chain().idleUntil(3).handOver(new Committee("successors")));
      const { via, client } = connect(carrier, [gateway]);
      assert.deepEqual([(await via.lookup(id)).confirmed, client.verifier.epoch], [true, 1]);
    });

    scenario("a nonce serves only the lookups that began before it was drawn", async () => {
      const gateway = new FakeGateway(new Chain().idleUntil(3));
      gateway.onLookup = (stateId, nonce) => sleep(100).then(() => gateway.lookUp(stateId, nonce));
      const { via } = connect(carrier, [gateway]);
      const burst = Array.from({ length: 5 }, () => via.lookup(id));
      await sleep(50);
      await Promise.all([...burst, via.lookup(id)]);
      assert.deepEqual([new Set(gateway.nonces.slice(0, 5)).size, new Set(gateway.nonces).size], [1, 2]);
    });
  });
}

test("a stream's answers share any of its last four confirmations", () =>
  simulated(async () => {
    const chain = new Chain().idleUntil(3);
    const absent = new FakeGateway(chain).lookUp(id);
    /** The outcome of a lookup whose confirmation came in another's answer, and was followed by this many others. */
    async function outcomeAfter(others: number): Promise<string> {
      const openSocket = () =>
        fakeSocket(([request], reply) => {
          if (!request) return reply([]);
          const { confirmation, paths } = chain.confirm([request.nonce]);
          const later = Array.from({ length: others }, (_, i) => chain.confirm([new Uint8Array(16).fill(i + 1)]));
          const unasked = [{ confirmation }, ...later].map((sent) => ({ ...absent, ...sent, tag: 999n }));
          reply([...unasked, { ...absent, noncePath: paths[0], tag: request.tag }]);
        });
      const platform = { openSocket, fetch: () => assert.fail("no call is made"), neverSent: () => false, close() {} };
      const client = new sdk.Client(network, { platform, timeoutMs: 200 });
      const found = await client
        .stream()
        .lookup(id)
        .catch((error) => ({ outcome: error.name }));
      client.close();
      return found.outcome;
    }
    assert.deepEqual([await outcomeAfter(3), await outcomeAfter(4)], ["unspent", "BadAnswerError"]);
  }));
