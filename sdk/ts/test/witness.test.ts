// A client that holds a round, against networks that go back and gateways that only lag. Most tests run on every carrier.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import * as pb from "../src/generated/keelstone/v1/keelstone_pb.js";
import * as sdk from "../src/index.js";
import { Chain, Committee } from "./chain.js";
import { simulated, sleep } from "./clock.js";
import { CARRIERS, connect, FakeGateway, spendOf } from "./gateways.js";

const { spend, id } = spendOf("voucher");
const [early, other] = [spendOf("spent in round 1"), spendOf("another")];
const HOUR_MS = 3_600_000;
const cannotSay = () => undefined;

/** The voucher is spent in round 10, which is the newest. */
const original = () => new Chain().bind(early.id, early.spend.payload).idleUntil(9).bind(id, spend.payload);
/** It went back to round 5, an hour later, and has reached this round. */
const restored = (round: number) => original().backTo(5).stopFor(HOUR_MS).idleUntil(round);

/** What a gateway was shown, without repeats. */
function shown({ witnessed }: FakeGateway): string[] {
  return [...new Set(witnessed.map(({ checkpoint, other }) => sdk.toHex(checkpoint) + sdk.toHex(other)))];
}
const joined = (...checkpoints: Uint8Array[]) => checkpoints.map(sdk.toHex).join("");

function roundStore(text?: string): sdk.RoundStore & { text?: string; saves: number } {
  return {
    text,
    saves: 0,
    async loadRound() {
      return this.text;
    },
    async saveRound(_, saved) {
      [this.text, this.saves] = [saved, this.saves + 1];
    },
  };
}

const scenario = (name: string, run: () => Promise<void>) => test(name, () => simulated(run));

for (const carrier of CARRIERS) {
  describe(carrier, () => {
    /** A client that holds round 10 of the original, from the first of its gateways. */
    async function holding(options: sdk.ClientOptions = {}, ...others: FakeGateway[]) {
      const gateway = new FakeGateway(original());
      const { client, via } = connect(carrier, [gateway, ...others], { timeoutMs: 3000, ...options });
      assert.equal((await via.lookup(id)).outcome, "spent");
      return { gateway, client, via };
    }

    for (const round of [6, 9, 10, 11, 12, 40]) {
      scenario(`a network that went back and has reached round ${round} is a fork, and is told`, async () => {
        const { gateway, client, via } = await holding();
        gateway.chain = restored(round);
        const isFork = (error: unknown) => {
          assert(error instanceof sdk.ForkError, String(error));
          assert.deepEqual(error.held.checkpoint, original().checkpoint());
          assert.deepEqual(error.other.checkpoint, gateway.chain.checkpoint());
          return true;
        };
        await assert.rejects(via.lookup(id), isFork);
        const evidence = [original().checkpoint(), ...(Math.abs(round - 10) <= 1 ? [gateway.chain.checkpoint()] : [])];
        assert(shown(gateway).includes(joined(...evidence)));
        await assert.rejects(via.lookup(early.id), isFork);
        await assert.rejects(client.prove([id]), isFork);
        await assert.rejects(client.latest(), isFork);
        await assert.rejects(client.status(), isFork);
        await assert.rejects(via.spend({ ...spend, payload: sdk.hashOf("spent twice") }), isFork);
      });
    }

    scenario("a network that went back and certifies nothing gives no unspent, and is told", async () => {
      const { gateway, client, via } = await holding();
      gateway.chain = restored(5);
      await assert.rejects(via.lookup(id), sdk.UnavailableError);
      assert.deepEqual([shown(gateway), gateway.count("Witness")], [[joined(original().checkpoint())], 1]);
      assert.equal(client.wrongAnswers, 0);
    });

    scenario("the child of an older round that the client knows is not taken for linked", async () => {
      const gateway = new FakeGateway(original().backTo(5));
      const { via } = connect(carrier, [gateway], { timeoutMs: 1000 });
      await via.lookup(early.id);
      gateway.chain = original();
      await via.lookup(early.id);
      // As if restored with its memory, so that even its dates are the old ones.
      gateway.chain = original().backTo(5).bind(other.id, other.spend.payload);
      await assert.rejects(via.lookup(other.id), sdk.UnavailableError);
      assert.deepEqual(shown(gateway), [joined(original().checkpoint())]);
    });

    scenario("another gateway may serve the held chain, however far the fork has run", async () => {
      const { gateway, client, via } = await holding({}, new FakeGateway(original().idleUntil(12)));
      gateway.chain = restored(40);
      assert.equal((await client.status()).latest.header.round, 40); // which takes no proof
      assert.equal((await via.lookup(id)).outcome, "spent");
      assert.equal((await via.lookup(other.id)).outcome, "unspent");
    });

    scenario("once a fork is seen, a gateway's word no longer links a round", async () => {
      const { gateway, via } = await holding();
      gateway.onHeld = new FakeGateway(original()).onHeld;
      gateway.chain = original().backTo(5);
      for (const round of [10, 20]) {
        gateway.chain.idleUntil(round);
        await assert.rejects(via.lookup(id), sdk.ForkError);
      }
    });

    scenario("a gateway that is merely behind is passed over, and serves again once it has caught up", async () => {
      const honest = new FakeGateway(original());
      const { gateway, client, via } = await holding({ timeoutMs: 15_000 }, honest);
      gateway.chain = original().backTo(5);
      assert.equal((await via.lookup(id)).outcome, "spent");
      assert.deepEqual(shown(gateway), [joined(original().checkpoint())]);
      gateway.chain = original().idleUntil(20);
      honest.onLookup = async () => ({ outcome: pb.Outcome.UNKNOWN });
      assert.deepEqual([(await via.lookup(other.id)).asOf.header.round, client.wrongAnswers], [20, 0]);
    });

    scenario("a spent proof from an earlier round is taken once it is shown to be of the held chain", async () => {
      const { gateway, via } = await holding();
      gateway.onLookup = async (stateId) => gateway.lookUp(stateId, undefined, 3);
      gateway.onHeld = cannotSay;
      assert.equal((await via.lookup(early.id)).asOf.header.round, 3);
      assert.equal(gateway.count("Consistency"), 1);
    });

    scenario("a stop costs no proof", async () => {
      const { gateway, client, via } = await holding();
      for (const ask of [
        () => via.lookup(id),
        () => via.spend(other.spend),
        () => client.prove([id]),
        () => client.latest(),
      ]) {
        gateway.chain.stopFor(HOUR_MS).idleUntil(gateway.chain.newest + 5);
        await ask();
      }
      assert.deepEqual([gateway.count("Consistency"), gateway.count("Witness")], [0, 0]);
    });

    for (const order of [
      [15, 20],
      [20, 15],
    ]) {
      scenario(`answers of rounds ${order} to requests that overlap cost no proof`, async () => {
        const { gateway, via } = await holding();
        gateway.chain.idleUntil(20);
        const rounds = [...order];
        gateway.onLookup = async (stateId) => {
          const round = rounds.shift() ?? 0;
          await sleep(round === order[0] ? 20 : 40);
          const hashes = Array.from({ length: round - 11 }, (_, i) => [...(gateway.onHeld(10 + i) ?? [])]);
          return { ...gateway.lookUp(stateId, undefined, round), heldHash: Uint8Array.from(hashes.flat()) };
        };
        const answers = await Promise.all([via.lookup(id), via.lookup(id)]);
        assert.deepEqual([answers.map(({ asOf }) => asOf.header.round), gateway.count("Consistency")], [order, 0]);
      });
    }

    scenario("a false word about the held round costs a proof, and is no fork", async () => {
      const { gateway, client, via } = await holding();
      for (const bytes of [1, 4, 32]) {
        gateway.onHeld = () => new Uint8Array(bytes);
        gateway.chain.idleUntil(gateway.chain.newest + 5);
        assert.equal((await via.lookup(id)).outcome, "spent");
      }
      assert.deepEqual([gateway.count("Consistency"), gateway.count("Witness"), client.wrongAnswers], [3, 0, 0]);
    });

    scenario("a copy that has kept time is a fork, also after the first answer", async () => {
      const { gateway, via } = await holding();
      gateway.chain = original().backTo(5).idleUntil(40);
      await assert.rejects(via.lookup(id), sdk.ForkError);
    });

    scenario("a gateway that cannot say costs one proof for all the answers of a round", async () => {
      const { gateway, via } = await holding();
      const { onHeld } = gateway;
      gateway.onHeld = cannotSay;
      gateway.chain.stopFor(HOUR_MS).idleUntil(20);
      await Promise.all(Array.from({ length: 10 }, () => via.lookup(id)));
      gateway.onHeld = onHeld;
      gateway.chain.idleUntil(30);
      assert.equal((await via.spend(other.spend)).outcome, "certified");
      assert.deepEqual([gateway.count("Consistency"), gateway.count("Witness")], [1, 0]);
    });

    scenario("a missing or false proof is no fork", async () => {
      const { gateway, via } = await holding();
      gateway.chain.stopFor(HOUR_MS).idleUntil(20);
      gateway.onHeld = cannotSay;
      gateway.failing.set("Consistency", "unavailable");
      await assert.rejects(via.lookup(id), sdk.UnavailableError);
      gateway.failing.clear();
      const lies = [
        () => gateway.chain.consistency(9, 20),
        () => gateway.chain.consistency(10, 20).with(100, 0), // another header for round 10
        () => new Uint8Array(),
      ];
      for (gateway.onConsistency of lies) await assert.rejects(via.lookup(id), sdk.BadAnswerError);
      gateway.onConsistency = (from, to) => gateway.chain.consistency(from, to);
      assert.deepEqual([(await via.lookup(id)).outcome, gateway.count("Witness")], ["spent", 0]);
    });

    scenario("a round that the sitting committee did not sign is no fork", async () => {
      const gateway = new FakeGateway(original().handOver(new Committee("successors")).idleUntil(13));
      const { client, via } = connect(carrier, [gateway], { timeoutMs: 1000 });
      await via.lookup(id);
      const truth = gateway.chain;
      gateway.chain = restored(10); // by keys that have all retired
      await assert.rejects(via.lookup(id), sdk.UnavailableError);
      // If the network has truly gone back to them, the handover is what its certifiers can check.
      assert.deepEqual(shown(gateway), [joined(truth.checkpoint(11))]);
      gateway.chain = truth;
      assert.deepEqual([(await via.lookup(id)).outcome, client.wrongAnswers], ["spent", 0]);
    });

    for (const round of [11, 12, 40]) {
      scenario(`a network that went back to before a handover and has reached round ${round} is shown it`, async () => {
        const gateway = new FakeGateway(original().handOver(new Committee("successors")).idleUntil(13));
        const { via } = connect(carrier, [gateway], { timeoutMs: 1000 });
        await via.lookup(id);
        const handover = gateway.chain.checkpoint(11);
        gateway.chain = restored(round);
        await assert.rejects(via.lookup(id), sdk.BadAnswerError);
        assert.deepEqual(shown(gateway), [joined(handover)]);
      });
    }

    scenario("a held round that retired keys made up is dropped", async () => {
      const gateway = new FakeGateway(restored(40));
      const { via } = connect(carrier, [gateway]);
      await via.lookup(early.id);
      gateway.chain = original().handOver(new Committee("successors")).idleUntil(13);
      assert.deepEqual([(await via.lookup(other.id)).outcome, gateway.count("Witness")], ["unspent", 0]);
    });

    scenario("operators who go on from a backup free their clients by replacing one certifier", async () => {
      const rounds = roundStore();
      const { gateway, via } = await holding({ rounds });
      gateway.chain = restored(6);
      await assert.rejects(via.lookup(id), sdk.ForkError);
      gateway.chain.handOver(new Committee("vectors", "successors")).idleUntil(8);
      const restarted = connect(carrier, [gateway], { rounds: roundStore(rounds.text) }).via;
      for (const wallet of [via, restarted]) assert.equal((await wallet.lookup(id)).outcome, "unspent");
      await sleep(5000);
      gateway.chain.idleUntil(9);
      await via.lookup(id);
      await sleep(1);
      assert.equal(JSON.parse(rounds.text ?? "").checkpoint, sdk.toHex(gateway.chain.checkpoint()));
    });

    scenario("the held round outlasts a restart", async () => {
      const rounds = roundStore();
      const { gateway, client } = await holding({ rounds });
      client.close();
      await sleep(1);
      gateway.chain = restored(40);
      await assert.rejects(connect(carrier, [gateway], { rounds }).via.spend(spend), sdk.ForkError);
      assert.deepEqual(shown(gateway), [joined(original().checkpoint())]);
    });
  });
}

scenario("a phone's spend by datagram makes no call, though days and stops have passed since its last", async () => {
  const [rounds, gateway] = [roundStore(), new FakeGateway(original())];
  for (const name of ["first", "second", "third"]) {
    const { client } = connect("datagram", [gateway], { rounds });
    assert.equal((await client.spend(spendOf(name).spend)).outcome, "certified");
    client.close();
    await sleep(1);
    gateway.chain.stopFor(72 * HOUR_MS).idleUntil(gateway.chain.newest + 5);
  }
  assert.deepEqual(gateway.calls, ["Spend", "Spend", "Spend"]);
});

for (const carrier of ["https", "stream"] as const) {
  scenario(`the first answer by ${carrier} shows a copy that has kept time`, async () => {
    const rounds = roundStore(JSON.stringify({ checkpoint: sdk.toHex(original().checkpoint()), handovers: [] }));
    const copy = new FakeGateway(original().backTo(5).idleUntil(40));
    await assert.rejects(connect(carrier, [copy], { rounds }).via.lookup(id), sdk.ForkError);
  });
}

for (const round of [5, 40]) {
  scenario(`a new stream tells a network that went back and is at round ${round}, before any answer`, async () => {
    const gateway = new FakeGateway(original());
    const { client } = connect("https", [gateway], { timeoutMs: 500 });
    await client.lookup(id);
    gateway.chain = restored(round);
    gateway.onSpend = async () => ({ outcome: pb.Outcome.REFUSED, failure: { refusal: pb.Refusal.NO_QUORUM } });
    await client.stream().spend(spend);
    assert.deepEqual(shown(gateway), [joined(original().checkpoint())]);
  });
}

scenario("two branches from one held round do not both pass, though their proofs cross", async () => {
  const [one, two] = [new FakeGateway(original()), new FakeGateway(original())];
  const { client, via } = connect("stream", [one, two], { timeoutMs: 1000 });
  await via.lookup(id);
  const branches = [HOUR_MS, 2 * HOUR_MS].map((ms, i) =>
    original()
      .stopFor(ms)
      .idleUntil(20 + 10 * i),
  );
  const answers = branches.map((chain) => new FakeGateway(chain).lookUp(id));
  one.chain = branches[1] as Chain;
  one.onLookup = async () => answers.shift() ?? {};
  one.onConsistency = (from, to) => (branches[to === 20 ? 0 : 1] as Chain).consistency(from, to);
  two.onLookup = async () => ({});
  const results = await Promise.allSettled([via.lookup(id), via.lookup(id)]);
  assert.deepEqual(
    results.map((result) => (result.status === "fulfilled" ? result.value.outcome : result.reason.name)),
    ["spent", "ForkError"],
  );
  client.close();
});

scenario("a gateway that cannot take the evidence yet is told again", async () => {
  const gateway = new FakeGateway(original());
  const { client } = connect("https", [gateway]);
  await client.lookup(id);
  gateway.chain = restored(10);
  gateway.failing.set("Witness", "unavailable");
  setTimeout(() => gateway.failing.clear(), 700);
  await assert.rejects(client.lookup(id), sdk.ForkError);
  assert.equal(gateway.witnessed.length, 1);
});

scenario("the round is saved now and then, at the close, and never over a later one", async () => {
  const [rounds, gateway] = [roundStore(), new FakeGateway(original())];
  const savedRound = async () => {
    await sleep(1);
    return JSON.parse(rounds.text ?? "").checkpoint;
  };
  const [slow, quick] = [
    connect("https", [new FakeGateway(original())], { rounds }),
    connect("https", [gateway], { rounds }),
  ];
  await slow.client.prepare(); // so it has looked in the store while that was empty
  for (let round = 11; round <= 20; round++) {
    gateway.chain.idleUntil(round);
    await quick.via.lookup(id);
  }
  assert.deepEqual([await savedRound(), rounds.saves], [sdk.toHex(gateway.chain.checkpoint(11)), 1]);
  quick.client.close();
  await sleep(1);
  await slow.via.lookup(id);
  slow.client.close();
  assert.equal(await savedRound(), sdk.toHex(gateway.chain.checkpoint(20)));
});

for (const round of [0, 10, 11, 40]) {
  scenario(
    `a process saves over another's round only if that is on its chain (went back, up to ${round})`,
    async () => {
      const [rounds, gateway] = [roundStore(), new FakeGateway(round ? restored(round) : original().idleUntil(40))];
      const idle = connect("https", [gateway], { rounds });
      await idle.client.prepare(); // so it has looked in the store while that was empty
      await connect("https", [new FakeGateway(original())], { rounds }).via.lookup(id);
      await idle.via.lookup(early.id);
      await sleep(1000);
      idle.client.close();
      await sleep(1);
      const kept = (round ? original() : gateway.chain).checkpoint();
      assert.equal(JSON.parse(rounds.text ?? "").checkpoint, sdk.toHex(kept));
      if (round !== 10) assert.equal(shown(gateway).includes(joined(kept)), round > 0);
    },
  );
}

scenario("a round that came just after a save is saved too, with no close", async () => {
  const [rounds, gateway] = [roundStore(), new FakeGateway(original())];
  const { client } = connect("https", [gateway], { rounds });
  await client.lookup(id);
  await sleep(1000);
  gateway.chain.idleUntil(11);
  await client.lookup(id);
  await sleep(5000);
  assert.deepEqual([JSON.parse(rounds.text ?? "").checkpoint, rounds.saves], [joined(gateway.chain.checkpoint(11)), 2]);
});

const storedAt = (round: number) => JSON.stringify({ checkpoint: joined(original().checkpoint(round)), handovers: [] });
const unread = /the saved round cannot be read/;

const faults = { fails: () => Promise.reject(new Error("no disk")), hangs: () => new Promise<never>(() => {}) };
for (const carrier of CARRIERS) {
  for (const [name, fault] of Object.entries(faults)) {
    scenario(`${carrier}: nothing is sent or saved while reading the stored round ${name}`, async () => {
      const [rounds, gateway] = [roundStore(storedAt(10)), new FakeGateway(restored(40))];
      const { loadRound } = rounds;
      rounds.loadRound = fault;
      const { client, via } = connect(carrier, [gateway], { rounds, timeoutMs: 5000 });
      const began = performance.now();
      const reads = [via.lookup(id), client.status(), client.latest(), client.prove([id]), client.consistency(1, 2)];
      const [result] = await Promise.all([
        via.spend(other.spend),
        client.prepare(),
        ...[...reads, client.watchRounds(1).next()].map((read) => assert.rejects(read, unread)),
      ]);
      assert(result.outcome === "unknown" && unread.test(result.reason) && performance.now() - began <= 5000);
      const calls = ["Spend", "Lookup", "Status", "GetRound", "Prove", "Consistency", "WatchRounds"];
      assert(calls.every((call) => gateway.count(call) === 0));
      rounds.loadRound = loadRound;
      await assert.rejects(via.lookup(id), sdk.ForkError);
      client.close();
      await sleep(10_000);
      assert.equal(rounds.text, storedAt(10));
    });
  }

  for (const wentBack of [true, false]) {
    scenario(`${carrier}: a first call waits for a slow stored round (went back: ${wentBack})`, async () => {
      const rounds = { ...roundStore(), loadRound: () => sleep(8000).then(() => storedAt(10)) };
      const gateway = new FakeGateway(wentBack ? restored(40) : original().idleUntil(40));
      gateway.failing.set("Consistency", "unavailable");
      const { client, via } = connect(carrier, [gateway], { rounds });
      const lookup = via.lookup(id).finally(() => client.close());
      await (wentBack ? assert.rejects(lookup, /does not show that rounds 10 and 40 are of one chain/) : lookup);
    });
  }
}

scenario("a damaged stored round is kept, and stops calls until it is deleted", async () => {
  const forged = JSON.stringify({ checkpoint: sdk.toHex(restored(40).checkpoint().with(100, 0)), handovers: [] });
  for (const text of ["", "{", "null", forged]) {
    const rounds = roundStore(text);
    const { client } = connect("https", [new FakeGateway(original())], { rounds });
    await assert.rejects(client.lookup(other.id), /damaged; delete it/);
    await sleep(10_000);
    assert.equal(rounds.saves, 0);
    rounds.text = undefined;
    assert.equal((await client.lookup(other.id)).outcome, "unspent");
    client.close();
  }
});

scenario("a round is not saved over one that cannot be read, and a failed save stops nothing", async () => {
  const rounds = roundStore();
  const { loadRound, saveRound } = rounds;
  const { client } = connect("https", [new FakeGateway(original())], { rounds });
  await client.prepare();
  for (const broken of [{ loadRound: faults.fails }, { loadRound, saveRound: faults.fails }]) {
    Object.assign(rounds, broken);
    await client.lookup(id);
    await sleep(10_000);
    assert.equal(rounds.saves, 0);
  }
  rounds.saveRound = saveRound;
  client.close();
  await sleep(1);
  assert.equal(rounds.text, storedAt(10));
});
