import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate as settle } from "node:timers/promises";
import type { Gateway } from "../src/carriers/gateway.js";
import { Rotation } from "../src/client/rotation.js";

test("a client goes home only once its gateway is fit, and asks seldom", async (t) => {
  let [now, asked, fit] = [0, 0, false];
  t.mock.method(performance, "now", () => now);
  const gateway = () => ({ fit: async () => ++asked > 0 && fit }) as Gateway;
  const rotation = new Rotation([gateway(), gateway(), gateway()]);
  const home = rotation.start();
  const away = rotation.after(home);
  async function startAfter(ms: number): Promise<Gateway> {
    now += ms;
    rotation.start();
    await settle();
    return rotation.start();
  }

  assert((await startAfter(14_000)) === away && asked === 0);
  assert((await startAfter(17_000)) === away);
  fit = true;
  assert((await startAfter(1000)) === away);
  assert((await startAfter(30_000)) === home);
  assert((await startAfter(60_000)) === home);
  assert.equal(asked, 2);
});
