import assert from "node:assert/strict";
import { test } from "node:test";
import type { SpendResult } from "../src/client/result.js";
import { KEPT, SentSpends } from "../src/client/sent.js";
import { hashOf, OwnerKey, type Spend, stateId } from "../src/index.js";

test("no unsettled spend is refused, however many there are, and most others still are", async () => {
  const sent = new SentSpends();
  const end = async (i: number, outcome: "unknown" | "refused") => {
    const request = {
      stateId: hashOf(`${i}`),
      spend: { payload: "" },
      maybeLogged: outcome === "unknown",
      deadline: 0,
    };
    return (await sent.track(request, async () => ({ outcome }) as SpendResult)).outcome;
  };
  const many = 3 * KEPT;
  for (let i = 0; i < many; i++) await end(i, "unknown");
  for (let i = 0; i < many; i++) assert.equal(await end(i, "refused"), "unknown");
  let refused = 0;
  for (let i = 0; i < 1000; i++) if ((await end(many + i, "refused")) === "refused") refused++;
  assert(refused > 900, `${refused} of 1,000 new spends were refused`);
});

/** A spend that was accepted with this deadline, and the means to end more requests for it. */
async function accepted(deadline: number) {
  const sent = new SentSpends();
  const spend: Spend = OwnerKey.generate().sign(hashOf("network"), hashOf("source"), hashOf("payload"));
  const request = { stateId: stateId(spend.owner, spend.source), spend, maybeLogged: true, deadline };
  const end = async (outcome: string) => (await sent.track(request, async () => ({ outcome }) as SpendResult)).outcome;
  await end("accepted");
  return { sent, spend, id: request.stateId, end };
}

test("the late news that an earlier try expired does not let an accepted spend be refused", async () => {
  const { end } = await accepted(21);
  await end("expired");
  assert.equal(await end("refused"), "unknown");
});

test("a lookup settles a spend, which is still not refused", async () => {
  const { sent, spend, id, end } = await accepted(21);
  sent.noteSpent(id, spend.payload);
  assert.deepEqual([sent.isUnsettled(id), await end("refused")], [false, "unknown"]);
});

test("a made-up deadline does not outlast a spend's last round", async () => {
  const { sent, spend } = await accepted(2 ** 50);
  assert.deepEqual([sent.deadlineOf(spend), sent.deadlineOf({ ...spend, lastRound: 30 })], [2 ** 50, 30]);
});
