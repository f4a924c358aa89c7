// The outcome rules, against scripted gateways that fail and lie. Each runs over single calls and over a stream,
// on a simulated clock.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import type { MessageInitShape } from "@bufbuild/protobuf";
import * as pb from "../src/generated/keelstone/v1/keelstone_pb.js";
import * as sdk from "../src/index.js";
import { simulated, sleep } from "./clock.js";
import { fakeSocket, respond } from "./gateways.js";
import { network, vector } from "./vectors.js";

type Answer = Omit<MessageInitShape<typeof pb.AnswerSchema>, "$typeName">;
/** What meets a try. The last step of a script repeats. */
type Step = Answer | "hang up" | Late;
/** An answer that takes time. A silent gateway answers no probe meanwhile. */
type Late = { afterMs: number; silent: boolean; answer: Answer };

function proofOf(name: string, outcome: pb.Outcome) {
  const { file } = vector("files", name);
  const found = sdk.verifyProofFile(new sdk.Verifier(network), file, { maxAgeMs: Infinity });
  assert(found.kind === "state");
  const answer = {
    outcome,
    proof: found.proof,
    checkpoint: found.asOf.checkpoint,
    asOfRound: BigInt(found.asOf.header.round),
  };
  return { ...found, answer };
}

const certified = proofOf("certified", pb.Outcome.CERTIFIED);
const conflict = proofOf("a conflict", pb.Outcome.CERTIFIED);
const unspent = proofOf("unspent", pb.Outcome.UNSPENT);
const spend = certified.spend as sdk.Spend;
const refused = (refusal: pb.Refusal): Answer => ({
  outcome: pb.Outcome.REFUSED,
  failure: { refusal, message: "no\u001b[2J" },
});
const acceptance = { shard: 0, term: 1n, index: 5n, deadline: 1n };

// The vectors' rounds cover nothing of one shard's log.
const status = { latest: { checkpoint: certified.asOf.checkpoint }, cut: [{ shard: 0, first: 0, last: 255 }] };

/** The spend is unknown, and the client has not even passed on a report that it expired. */
function assertUntold(result: sdk.SpendResult): void {
  assert(result.outcome === "unknown" && !result.unproven);
}

/** "TimeoutError" is the reason that AbortSignal.timeout gives, which ignores a simulated clock. */
function abortsAfter(ms: number, reason: "TimeoutError" | "AbortError"): AbortSignal {
  const controller = new AbortController();
  setTimeout(() => controller.abort(new DOMException("stopped", reason)), ms);
  return controller.signal;
}

async function takes<T>(ms: number, work: Promise<T>): Promise<T> {
  const began = performance.now();
  const result = await work;
  assert.equal(Math.round((performance.now() - began) / 10) * 10, ms);
  return result;
}

function scripted(steps: Step[], options: sdk.ClientOptions = {}) {
  const tried: string[] = [];
  /** Each one's last subprotocol, until it is closed. */
  const sockets: (string | undefined)[] = [];
  const silences = new Map<string, Promise<unknown>>();
  const probe = async (url: string) => silences.get(new URL(url).port);
  async function next(url: string): Promise<Answer | "hang up"> {
    const { port } = new URL(url);
    const step = steps[Math.min(tried.push(port), steps.length) - 1] as Step;
    if (step === "hang up" || !("afterMs" in step)) return step;
    const wait = sleep(step.afterMs);
    if (step.silent) silences.set(port, wait);
    await wait;
    return step.answer;
  }
  const platform: sdk.Platform = {
    async fetch(url) {
      if (String(url).endsWith("/ping")) return probe(String(url)).then(() => new Response(null, { status: 204 }));
      if (String(url).endsWith("/Status")) return respond(pb.StatusResponseSchema, status);
      if (String(url).endsWith("/Witness")) return respond(pb.WitnessResponseSchema, {});
      const step = await next(String(url));
      if (step === "hang up") throw new TypeError("fetch failed");
      return respond(pb.AnswerSchema, step);
    },
    openSocket(url, protocols) {
      const number = sockets.push(protocols.at(-1)) - 1;
      return fakeSocket(
        (requests, reply, hangUp) => {
          if (requests.length === 0) void probe(url).then(() => reply([]));
          for (const { tag } of requests) {
            void next(url).then((step) => (step === "hang up" ? hangUp() : reply([{ ...step, tag }])));
          }
        },
        () => void sockets.splice(number, 1, "closed"),
      );
    },
    neverSent: () => false,
    sendsOnce: true,
    close() {},
  };
  const gateways = ["http://127.0.0.1:1", "http://127.0.0.1:2"];
  const usual = { platform, gateways, maxAgeMs: Infinity, newSpends: true };
  return { tried, sockets, client: new sdk.Client(network, { ...usual, ...options }) };
}

for (const carrier of ["single calls", "a stream"]) {
  describe(carrier, () => {
    function scenario(
      name: string,
      steps: Step[],
      options: sdk.ClientOptions,
      check: (via: sdk.Client | sdk.Stream, tried: string[], client: sdk.Client) => Promise<void>,
    ) {
      test(name, () =>
        simulated(async () => {
          const { client, tried } = scripted(steps, options);
          await check(carrier === "a stream" ? client.stream() : client, tried, client).finally(() => client.close());
        }),
      );
    }
    const brief = { timeoutMs: 1500 };

    scenario("the proof decides the outcome, not the gateway's word", [conflict.answer], {}, async (via) => {
      const result = await via.spend(conflict.spend as sdk.Spend);
      assert(result.outcome === "conflict" && conflict.outcome === "spent");
      assert.equal(result.payload, conflict.payload);
    });

    scenario(
      "overloaded is final, and its text is made safe",
      [refused(pb.Refusal.OVERLOADED)],
      {},
      async (via, tried) => {
        const result = await via.spend(spend);
        assert(result.outcome === "refused");
        assert.deepEqual([result.refusal, result.reason, tried.length], ["overloaded", "no [2J", 1]);
      },
    );

    scenario(
      "overloaded is retried on request",
      [refused(pb.Refusal.OVERLOADED), certified.answer],
      { retryOverloaded: true },
      async (via) => {
        assert.equal((await via.spend(spend)).outcome, "certified");
      },
    );

    // Another gateway costs a stream a connection, so it first waits three seconds for a change of leader to pass.
    const noQuorum = Array<Step>(carrier === "a stream" ? 7 : 1).fill(refused(pb.Refusal.NO_QUORUM));
    scenario("no quorum moves to the next gateway", [...noQuorum, certified.answer], {}, async (via, tried) => {
      assert.equal((await via.spend(spend)).outcome, "certified");
      assert.deepEqual([tried.length, new Set(tried).size], [noQuorum.length + 1, 2]);
    });

    const slow = (answer: Answer): Late => ({ afterMs: 2500, silent: false, answer });
    const silent = (answer: Answer): Late => ({ ...slow(answer), silent: true });
    const overloaded = refused(pb.Refusal.OVERLOADED);

    scenario("a slow round causes no second try", [slow(certified.answer)], {}, async (via, tried) => {
      assert.deepEqual([(await via.spend(spend)).outcome, tried.length], ["certified", 1]);
    });

    const earnOneExtraTry = Array<Step>(32).fill(certified.answer);
    scenario(
      "a slow gateway is left for a prompt one",
      [...earnOneExtraTry, slow(overloaded), certified.answer],
      {},
      async (via, tried) => {
        for (let i = 0; i < 34; i++) assert.equal((await via.spend(spend)).outcome, "certified");
        assert(tried.length === 35 && tried[33] !== tried[0] && tried[34] === tried[33], `tried ${tried}`);
      },
    );

    scenario(
      "slow rounds use up the extra tries",
      [...earnOneExtraTry, slow(certified.answer)],
      {},
      async (via, tried) => {
        for (const _ of earnOneExtraTry) await via.spend(spend);
        await Promise.all(Array.from({ length: 10 }, () => via.spend(spend)));
        assert.equal(tried.length, 32 + 10 + 1);
      },
    );

    const busy: Answer = {
      outcome: pb.Outcome.REFUSED,
      failure: { refusal: pb.Refusal.OVERLOADED, gatewayBusy: true },
    };
    scenario("a busy gateway's callers go to another", [busy, certified.answer], {}, async (via, tried) => {
      assert.deepEqual([(await via.spend(spend)).outcome, tried.toSorted()], ["certified", ["1", "2"]]);
    });

    scenario("busy gateways are spared most of a flood", [busy], {}, async (via, tried) => {
      for (let i = 0; i < 300; i++) {
        assert.equal((await via.spend(spend)).outcome, "refused");
        await sleep(10);
      }
      assert(tried.length < 300, `${tried.length} tries`);
    });

    scenario(
      "a silent gateway is not waited for, and is left",
      [silent({ outcome: pb.Outcome.CERTIFIED }), certified.answer],
      {},
      async (via, tried, client) => {
        assert.equal((await via.spend(spend)).outcome, "certified");
        assert.equal(client.wrongAnswers, 0); // the first gateway's lie was still to come
        await via.spend(spend);
        assert(tried.length === 3 && tried[0] !== tried[1] && tried[1] === tried[2], `tried ${tried}`);
      },
    );

    scenario("a silent gateway may still answer", [silent(certified.answer), overloaded], {}, async (via, tried) => {
      assert.deepEqual([(await via.spend(spend)).outcome, tried.length], ["certified", 2]);
    });

    // The second lull is longer than the round trip that the first suggests would excuse.
    const lull = (afterMs: number): Late => ({ afterMs, silent: true, answer: certified.answer });
    scenario(
      "a false alarm puts off the next second try",
      [slow(certified.answer), lull(900), overloaded, lull(1900)],
      {},
      async (via, tried) => {
        for (let i = 0; i < 3; i++) assert.equal((await via.spend(spend)).outcome, "certified");
        assert.equal(tried.length, 4);
      },
    );

    scenario("a spend is refused once both its tries are", [silent(overloaded), overloaded], {}, async (via, tried) => {
      assert.deepEqual([(await via.spend(spend)).outcome, tried.length], ["refused", 2]);
    });

    scenario(
      "a refusal does not speak for a try that a silent gateway holds",
      [silent({ outcome: pb.Outcome.UNKNOWN }), overloaded],
      { timeoutMs: 3000 },
      async (via) => {
        assert.equal((await via.spend(spend)).outcome, "unknown");
      },
    );

    const unauthorized = ["hang up" as const, refused(pb.Refusal.UNAUTHORIZED)];
    scenario("a bad token after a lost try is told at once, as unknown", unauthorized, {}, async (via, tried) => {
      const result = await via.spend(spend);
      assert(result.outcome === "unknown" && result.refusal === "unauthorized" && tried.length === 3); // both refuse
    });

    scenario("a call that is cancelled beforehand sends nothing", [certified.answer], {}, async (via, tried) => {
      const signal = AbortSignal.abort(new Error("cancelled"));
      assert.equal((await via.spend(spend, { signal })).outcome, "unknown");
      await assert.rejects(via.lookup(certified.stateId, { signal }), /cancelled/);
      await sleep(1000);
      assert.deepEqual(tried, []);
    });

    const held: Late = { afterMs: 60_000, silent: false, answer: certified.answer };
    for (const [reason, gateways] of [
      ["TimeoutError", 2],
      ["AbortError", 1],
    ] as const) {
      scenario(`two calls that end by ${reason} try ${gateways} of the gateways`, [held], {}, async (via, tried) => {
        for (let i = 0; i < 2; i++) assertUntold(await via.spend(spend, { signal: abortsAfter(1000, reason) }));
        assert.deepEqual([tried.length, new Set(tried).size], [2, gateways]);
      });
    }

    scenario("closing the client ends a spend at once, as unknown", [held], {}, async (via, _, client) => {
      setTimeout(() => client.close(), 500);
      assertUntold(await takes(500, via.spend(spend)));
    });

    scenario("a timeout that is not a number ends a call at once", [held], { timeoutMs: Number.NaN }, async (via) => {
      assertUntold(await takes(0, via.spend(spend)));
    });

    const doubts: Record<string, Step> = {
      "a lost connection": "hang up",
      "an unknown": { outcome: pb.Outcome.UNKNOWN },
      "an acceptance": { ...refused(pb.Refusal.NO_QUORUM), acceptance: { ...acceptance, deadline: 1000n } },
    };
    for (const [doubt, step] of Object.entries(doubts)) {
      scenario(`a refusal after ${doubt} is unknown`, [step, refused(pb.Refusal.FULL)], brief, async (via) => {
        assert.equal((await via.spend(spend)).outcome, "unknown");
      });
    }

    scenario(
      "a forged spend is refused even after a lost try",
      ["hang up", refused(pb.Refusal.INVALID)],
      {},
      async (via) => {
        assert.equal((await via.spend({ ...spend, payload: sdk.hashOf("other") })).outcome, "refused");
      },
    );

    // The genesis is an empty tree, in which one proof shows any state absent.
    const absent = {
      proof: sdk.fromHex(vector("states", "unspent in an empty tree").proof),
      checkpoint: sdk.fromHex(vector("checkpoints", "the genesis").checkpoint),
    };
    const expiries = [{ ...absent, acceptance }, absent].map((answer) => ({ ...answer, outcome: pb.Outcome.EXPIRED }));
    const resent = [{ outcome: pb.Outcome.UNKNOWN }];
    scenario("a liar gets no more when a spend is sent again", resent, brief, async (via) => {
      assertUntold(await via.spend(spend));
      await sleep(8000);
      resent[0] = expiries[1] as (typeof resent)[0];
      const result = await via.spend(spend);
      assert(result.outcome === "unknown" && result.unproven);
    });

    const restarted = { newSpends: false, timeoutMs: 1500 };
    for (const refusal of ["OVERLOADED", "NO_QUORUM", "UNAUTHORIZED", "RATE_LIMITED"] as const) {
      const steps = [refused(pb.Refusal[refusal])];
      scenario(`${refusal} does not speak for what an earlier client sent`, steps, restarted, async (via) => {
        const result = await via.spend(spend);
        assert(result.outcome === "unknown" && result.refusal === refusal.toLowerCase().replace("_", " "));
      });
    }
    const looked = { outcome: pb.Outcome.REFUSED, failure: { refusal: pb.Refusal.NO_QUORUM, notLogged: true } };
    const sent = { add: async () => {}, remove: async () => {}, has: async () => [false, true] }; // the state, the key's birth
    scenario("a spend that its shard has not logged is refused", [looked], { ...restarted, sent }, async (via) => {
      assert.equal((await via.spend(spend)).outcome, "refused");
    });
    const thenLimited = [looked, refused(pb.Refusal.RATE_LIMITED)];
    scenario(
      "only the latest refusal speaks for the shard",
      thenLimited,
      { newSpends: false, sent, timeoutMs: 4000 },
      async (via) => {
        assert.equal((await via.spend(spend)).outcome, "unknown");
      },
    );
    const overtakenProof = [...expiries.slice(1), certified.answer];
    scenario("an absence proof from before the request is no expiry", overtakenProof, {}, async (via, tried) => {
      const result = await via.spend(spend);
      assert(result.outcome === "unknown" && result.unproven);
      assert.equal((await via.spend(spend)).outcome, "certified");
      assert.deepEqual(tried.toSorted(), ["1", "2"]);
    });
    const promised = [{ outcome: pb.Outcome.ACCEPTED, acceptance }, ...expiries.slice(1)];
    scenario(
      "an expiry from before an earlier call's deadline is not taken",
      promised,
      brief,
      async (via, _, client) => {
        assert.equal((await client.submit(spend)).outcome, "accepted");
        assertUntold(await via.spend(spend));
      },
    );

    const earlier: Record<string, Step> = {
      accepted: { outcome: pb.Outcome.ACCEPTED, acceptance },
      certified: certified.answer,
    };
    for (const [outcome, first] of Object.entries(earlier)) {
      const steps = [first, refused(pb.Refusal.UNAUTHORIZED)];
      scenario(`a spend that was ${outcome} is not refused later`, steps, {}, async (via, _, client) => {
        assert.equal((await client.submit(spend)).outcome, outcome);
        assert.equal((await via.spend(spend)).outcome, "unknown");
        assert.equal((await via.spend({ ...spend, source: sdk.hashOf("another state") })).outcome, "refused");
      });
    }
    const cancelled = [earlier.accepted as Step, certified.answer, refused(pb.Refusal.UNAUTHORIZED)];
    scenario("a spend that beat its own cancellation is not refused", cancelled, {}, async (via, _, client) => {
      assert.equal((await client.submit(spend)).outcome, "accepted");
      assert.equal((await via.spend({ ...spend, payload: sdk.hashOf("back to me") })).outcome, "conflict");
      assert.equal((await via.spend(spend)).outcome, "unknown");
    });
    const slowly = [{ afterMs: 500, silent: false, answer: certified.answer }, refused(pb.Refusal.OVERLOADED)];
    scenario("a spend that is under way in another call is not refused", slowly, {}, async (via, _, client) => {
      const first = client.spend(spend);
      await sleep(100);
      assert.deepEqual([(await via.spend(spend)).outcome, (await first).outcome], ["unknown", "certified"]);
    });
    for (const refusal of [pb.Refusal.INVALID, pb.Refusal.TOO_LATE]) {
      const steps = [refused(refusal), certified.answer];
      scenario(
        `a refusal as ${pb.Refusal[refusal]} that the spend disproves is a lie`,
        steps,
        {},
        async (via, _, c) => {
          assert.deepEqual([(await via.spend(spend)).outcome, c.wrongAnswers], ["certified", 1]);
        },
      );
    }
    scenario("an expiry from before a known deadline is not taken", expiries, brief, async (via) => {
      assertUntold(await via.spend(spend));
    });
    const replay = [certified.answer, ...expiries.slice(1)];
    scenario("an expiry from before a round already seen is not taken", replay, brief, async (via) => {
      assert.equal((await via.spend(spend)).outcome, "certified");
      assertUntold(await via.spend(spend));
    });

    const cutShort = (shard: number): Answer => ({
      ...certified.answer,
      outcome: pb.Outcome.EXPIRED,
      proof: new Uint8Array(),
      acceptance: { ...acceptance, shard },
      failure: { cut: status.cut },
    });
    scenario("an expiry that rests only on the cut is unknown", [cutShort(0)], {}, async (via) => {
      const result = await via.spend(spend);
      assert(result.outcome === "unknown" && result.unproven);
    });
    const tooEarly = { ...cutShort(0), acceptance: { ...acceptance, deadline: 1000n } };
    scenario("an unproven expiry from before its deadline is not taken", [tooEarly], brief, async (via) => {
      assertUntold(await via.spend(spend));
    });
    scenario("an unproven expiry in a shard that does not exist is not taken", [cutShort(999)], brief, async (via) => {
      assertUntold(await via.spend(spend));
    });

    const missed = (deadline: bigint): Step[] => [
      { outcome: pb.Outcome.UNKNOWN, acceptance: { ...acceptance, deadline } },
      refused(pb.Refusal.NO_QUORUM),
    ];
    scenario("an expiry that was missed is found in the rounds", missed(1n), {}, async (via) => {
      const result = await via.spend(spend);
      assert(result.outcome === "unknown" && result.unproven);
    });
    scenario("a round before the deadline shows no expiry", missed(1000n), {}, async (via, _, client) => {
      assertUntold(await via.spend(spend));
      assert.equal(client.wrongAnswers, 0);
    });

    const nextEpoch = proofOf("a lookup in the second epoch", pb.Outcome.CERTIFIED);
    const overtaken = [certified.answer, nextEpoch.answer];
    scenario("a spend whose proof is from a finished epoch is sent again", overtaken, {}, async (via, _, client) => {
      for (const handover of nextEpoch.asOf.handovers) client.verifier.learn(handover);
      const result = await via.spend(spend);
      assert(result.outcome === "certified");
      assert.deepEqual([result.asOf.header.epoch, client.wrongAnswers], [1, 0]);
    });

    const lies: Record<string, Answer> = {
      "no proof": { outcome: pb.Outcome.CERTIFIED },
      "no checkpoint": { outcome: pb.Outcome.CERTIFIED, proof: certified.proof },
      "another state's proof": { ...unspent.answer, outcome: pb.Outcome.CERTIFIED },
      "an absence proof": { ...absent, outcome: pb.Outcome.CERTIFIED },
      "four votes": { ...certified.answer, checkpoint: sdk.fromHex(vector("checkpoints", "four votes").checkpoint) },
      "an expiry with a made-up cut": {
        ...certified.answer,
        outcome: pb.Outcome.EXPIRED,
        proof: new Uint8Array(),
        acceptance,
      },
    };
    for (const [lie, answer] of Object.entries(lies)) {
      scenario(`${lie} is passed over`, [answer, certified.answer], {}, async (via, _, client) => {
        assert.equal((await via.spend(spend)).outcome, "certified");
        assert.equal(client.wrongAnswers, 1);
      });
    }

    scenario("only lies give an error, not an outcome", [{ outcome: pb.Outcome.CERTIFIED }], brief, async (via) => {
      await assert.rejects(via.spend(spend), sdk.BadAnswerError);
    });

    const spent = { ...certified.answer, pending: true };
    const hints = [{ ...unspent.answer, pending: true }, unspent.answer, spent];
    scenario("only an unspent state is pending, if the gateway says so", hints, {}, async (via) => {
      assert.equal((await via.lookup(unspent.stateId)).pending, true);
      assert.equal((await via.lookup(unspent.stateId)).pending, false);
      assert.equal((await via.lookup(certified.stateId)).pending, false);
    });

    scenario("a replayed unspent is not taken", [unspent.answer], brief, async (via, _, client) => {
      const { round } = unspent.asOf.header;
      assert.equal((await via.lookup(unspent.stateId, { minRound: round })).outcome, "unspent");
      await assert.rejects(via.lookup(unspent.stateId, { minRound: round + 1 }), sdk.UnavailableError);
      await assert.rejects(via.lookup(unspent.stateId, { maxAgeMs: Number.MIN_SAFE_INTEGER }), sdk.UnavailableError);
      assert.equal(client.wrongAnswers, 0);
    });
  });
}

/** Spends as a new phone does, on HTTPS. A call takes three round trips, and a spend a round more. */
async function newPhone(roundTripMs: number, roundMs: number, firstGateway: "lost" | "well") {
  const ports = new Set<string>();
  let sent = 0;
  async function fetch(input: unknown): Promise<Response> {
    const { port, pathname } = new URL(String(input));
    const [first] = ports.add(port);
    if (firstGateway === "lost" && port === first) return new Promise(() => {});
    await sleep(3 * roundTripMs);
    if (pathname === "/ping") return new Response(null, { status: 204 });
    sent++;
    await sleep(roundMs);
    return respond(pb.AnswerSchema, certified.answer);
  }
  const platform = { fetch, openSocket: () => assert.fail("a stream"), neverSent: () => false, close() {} };
  const began = performance.now();
  assert.equal((await scripted([], { platform }).client.spend(spend)).outcome, "certified");
  return { tookMs: performance.now() - began, sent, gateways: ports.size };
}

test("a new phone gets past a lost gateway within two seconds", () =>
  simulated(async () => {
    const { tookMs } = await newPhone(60, 1050, "lost");
    assert(tookMs <= 2000, `it took ${tookMs} ms`);
  }));

test("a new phone sends its spend once, however slow the rounds or its link", () =>
  simulated(async () => {
    const [slowRounds, slowLink] = [await newPhone(60, 4000, "well"), await newPhone(300, 1050, "well")];
    assert.deepEqual([slowRounds.sent, slowRounds.gateways, slowLink.sent], [1, 1, 1]);
  }));

/** Gateways that take connections, and answer neither a call nor an upgrade. */
function hung(overrides: Partial<sdk.Platform> = {}) {
  const called: string[] = [];
  const platform: sdk.Platform = {
    fetch(url, init) {
      called.push(new URL(String(url)).port);
      return new Promise((_, reject) => init?.signal?.addEventListener("abort", () => reject(init.signal?.reason)));
    },
    openSocket: () => ({ close() {} }) as sdk.Socket,
    neverSent: () => false,
    close() {},
    ...overrides,
  };
  return { called, client: scripted([], { platform }).client };
}

test("a call by datagram ends on time while it waits for a new committee", () =>
  simulated(async () => {
    const reply = proofOf("a lookup in the second epoch", pb.Outcome.CERTIFIED).answer;
    const { client, called } = hung({
      datagrams(_, { report }) {
        report({ kind: "ready", roundTripMs: 0 });
        return { send: () => report({ kind: "reply", reply }) };
      },
    });
    assertUntold(await takes(1000, client.spend(spend, { timeoutMs: 1000 })));
    assert(called.length > 0);
  }));

test("a hung upgrade holds a spend past neither its signal nor the stream's close", () =>
  simulated(async () => {
    const stream = hung().client.stream();
    assertUntold(await takes(1000, stream.spend(spend, { signal: abortsAfter(1000, "AbortError") })));
    setTimeout(() => stream.close(), 500);
    assertUntold(await takes(500, stream.spend(spend)));
  }));

test("each spend on a stream is reported once, through repeated answers and lost sockets", () =>
  simulated(async () => {
    let sockets = 0;
    function openSocket(): sdk.Socket {
      const hangsUp = sockets++ < 3;
      return fakeSocket((requests, reply, hangUp) => {
        const answers = requests.flatMap(({ tag }, i) => {
          const [notice, proof] = [
            { tag, outcome: pb.Outcome.ACCEPTED, acceptance },
            { ...certified.answer, tag },
          ];
          return hangsUp && i % 2 ? [notice] : [notice, notice, proof, notice, proof];
        });
        reply(answers);
        if (hangsUp) hangUp();
      });
    }
    const stream = hung({ openSocket }).client.stream();
    const heard = Array.from({ length: 16 }, (): string[] => []);
    const follow = async (log: string[]) =>
      log.push((await stream.spend(spend, { onAccepted: ({ outcome }) => log.push(outcome) })).outcome);
    await Promise.all(heard.map(follow));
    await sleep(1000);
    stream.close();
    assert.deepEqual(heard, Array(16).fill(["accepted", "certified"]));
    assert(sockets > 3);
  }));

test("a stream connects again with a new token, and closes the old socket once it is idle", () =>
  simulated(async () => {
    const { client, sockets } = scripted([{ afterMs: 2000, silent: false, answer: certified.answer }], {
      token: "old",
    });
    const stream = client.stream();
    const first = stream.spend(spend);
    await sleep(100);
    client.setToken("new");
    const results = await Promise.all([first, stream.spend(spend)]);
    await sleep(1000);
    assert(results.every(({ outcome }) => outcome === "certified"));
    assert.deepEqual(sockets, ["closed", "keelstone.token.new"]);
    client.close();
  }));

test("a WebSocket that the browser forbids is a gateway that cannot be reached", () =>
  simulated(async () => {
    let sockets = 0;
    const openSocket = () => (sockets++ === 0 ? ({ close() {} } as sdk.Socket) : assert.fail("forbidden"));
    const stream = hung({ openSocket }).client.stream();
    const result = await stream.spend(spend).finally(() => stream.close());
    assert(result.outcome === "unknown" && /no gateway can be reached/.test(result.reason));
  }));

test("a read that runs out of time leaves its gateway, and one that is cancelled does not", () =>
  simulated(async () => {
    async function gatewaysAsked(read: (client: sdk.Client) => Promise<unknown>): Promise<number> {
      const { client, called } = hung();
      for (let i = 0; i < 2; i++) await assert.rejects(read(client));
      return new Set(called).size;
    }
    const asked = [
      await gatewaysAsked((client) => client.latest({ timeoutMs: 1000 })),
      await gatewaysAsked((client) => client.latest({ signal: abortsAfter(1000, "TimeoutError") })),
      await gatewaysAsked((client) => client.status({ signal: abortsAfter(1000, "TimeoutError") })),
      await gatewaysAsked((client) => client.latest({ signal: abortsAfter(1000, "AbortError") })),
    ];
    assert.deepEqual(asked, [2, 2, 2, 1]);
  }));

/** A gateway that gives one response to each call, by its name. */
function answering(responses: Record<string, () => Response>) {
  const fetch = async (url: unknown) => responses[String(url).replace(/.*\//, "")]?.() ?? new Response(null);
  return scripted([], { platform: { fetch, openSocket: () => assert.fail(), neverSent: () => false, close() {} } })
    .client;
}

const genesis = sdk.fromHex(vector("checkpoints", "the genesis").checkpoint);
const emptyProof = sdk.fromHex(vector("states", "unspent in an empty tree").proof);

test("no round is taken from before one that a consistency proof has verified", () =>
  simulated(async () => {
    const proof = sdk.fromHex(vector("consistency", "the genesis to round 1").proof);
    const client = answering({
      Consistency: () => respond(pb.ConsistencyResponseSchema, { proof }),
      GetHandovers: () => respond(pb.GetHandoversResponseSchema, {}),
      GetRound: () => respond(pb.RoundSchema, { checkpoint: genesis }),
      Lookup: () => respond(pb.AnswerSchema, { checkpoint: genesis, proof: emptyProof }),
    });
    assert.equal((await client.lookup(certified.stateId)).outcome, "unspent");
    await client.consistency(0, 1);
    await assert.rejects(client.lookup(certified.stateId), sdk.UnavailableError);
    await assert.rejects(client.latest(), sdk.UnavailableError);
  }));

test("a new client learns every handover before it makes a consistency proof", () =>
  simulated(async () => {
    const { handovers } = proofOf("a lookup in the second epoch", pb.Outcome.CERTIFIED).asOf;
    const proof = sdk.fromHex(vector("consistency", "the genesis to round 1").proof);
    const client = answering({
      Consistency: () => respond(pb.ConsistencyResponseSchema, { proof }),
      GetHandovers: () => respond(pb.GetHandoversResponseSchema, { handovers }),
    });
    await assert.rejects(client.consistency(0, 1, { timeoutMs: 1000 })); // this gateway has no path to the handover
  }));

test("a gateway that is behind a proof does not get it called false", () =>
  simulated(async () => {
    const asOf = new sdk.Verifier(network).checkpoint(genesis);
    const states = [asOf.state(certified.stateId, emptyProof, { maxAgeMs: Infinity })];
    const client = answering({
      GetRound: () => respond(pb.RoundSchema, { checkpoint: genesis }),
      Prove: () => respond(pb.ProveResponseSchema, { bundle: sdk.encodeBundle({ states }) }),
    });
    await assert.rejects(client.refresh(vector("files", "certified").file), sdk.UnavailableError);
    const bundle = sdk.encodeBundle({ states: [certified] });
    await assert.rejects(client.refreshBundle(bundle), sdk.UnavailableError);
  }));

test("a refresh takes nothing from a gateway that has the spend but is behind the file", () =>
  simulated(async () => {
    const { file } = vector("files", "a lookup in the second epoch");
    const later = proofOf("a lookup in the second epoch", pb.Outcome.CERTIFIED);
    const client = answering({
      GetRound: () => respond(pb.RoundSchema, { checkpoint: certified.asOf.checkpoint }),
      Prove: () => respond(pb.ProveResponseSchema, { bundle: sdk.encodeBundle({ states: [certified] }) }),
    });
    await assert.rejects(client.refresh(file), sdk.UnavailableError);
    await assert.rejects(client.refreshBundle(sdk.encodeBundle({ states: [later] })), sdk.UnavailableError);
  }));

test("in a browser, a promise of new spends makes no spend refused", (t) =>
  simulated(async () => {
    t.mock.method(globalThis, "fetch", async () => respond(pb.AnswerSchema, refused(pb.Refusal.RATE_LIMITED)));
    const client = new sdk.Client(network, { gateways: ["http://127.0.0.1:1"], newSpends: true });
    assert.equal((await client.spend(spend)).outcome, "unknown");
  }));

test("gateways off loopback need TLS", () => {
  for (const url of ["http://gateway.example", "http://127.0.0.1.example", "ftp://localhost", "gateway"]) {
    assert.throws(() => scripted([], { gateways: [url] }), TypeError);
  }
});

test("a round that the client has verified is asked for again at an address that denies it", () =>
  simulated(async () => {
    let calls = 0;
    const client = answering({
      GetRound: () =>
        ++calls > 1 && calls < 6
          ? Response.json({ code: "not_found", message: "not certified yet" }, { status: 404 })
          : respond(pb.RoundSchema, { checkpoint: certified.asOf.checkpoint }),
    });
    const { round } = (await client.latest()).header;
    assert.equal((await client.round(round)).header.round, round);
  }));
