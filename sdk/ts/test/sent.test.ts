import assert from "node:assert/strict";
import { test } from "node:test";
import type { SpendResult } from "../src/client/result.js";
import { KEPT, SentSpends } from "../src/client/sent.js";
import { hashOf } from "../src/index.js";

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
