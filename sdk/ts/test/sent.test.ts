import assert from "node:assert/strict";
import { test } from "node:test";
import { hashOf } from "../src/index.js";
import { KEPT, type Legacy, SentSpends } from "../src/machine/sent.js";

const payload = hashOf("payload");
const about = (state: number, lastRound?: number) => ({ id: hashOf(`${state}`), spend: { payload, lastRound } });

/** Runs a request for a spend. For one that is refused, it returns whether that must be reported as unknown. */
function run(sent: SentSpends, state: number, legacy: Legacy, deadline = 0): boolean {
  sent.begin(about(state));
  return sent.end(about(state), legacy, deadline);
}

test("no unsettled spend is refused, however many there are, and most others still are", () => {
  const sent = new SentSpends();
  const many = 3 * KEPT;
  for (let i = 0; i < many; i++) run(sent, i, { maybeLogged: true });
  for (let i = 0; i < many; i++) assert(run(sent, i, { refused: true }));
  let refused = 0;
  for (let i = 0; i < 1000; i++) if (!run(sent, many + i, { refused: true })) refused++;
  assert(refused > 900, `${refused} of 1,000 new spends were refused`);
});

/** Knows of a spend of state 0 that was accepted with this deadline. */
function accepted(deadline: number): SentSpends {
  const sent = new SentSpends();
  run(sent, 0, { maybeLogged: true }, deadline);
  return sent;
}

test("the late news that an earlier try expired does not let an accepted spend be refused", () => {
  const sent = accepted(21);
  run(sent, 0, {}, 21);
  assert(run(sent, 0, { refused: true }));
});

test("a lookup settles a spend, which is still not refused", () => {
  const sent = accepted(21);
  const lookup = { id: about(0).id };
  sent.end(lookup, { boundTo: payload }, 0);
  assert.deepEqual([sent.begin(lookup), run(sent, 0, { refused: true })], [undefined, true]);
});

test("a made-up deadline does not outlast a spend's last round", () => {
  const sent = accepted(2 ** 50);
  assert.deepEqual([sent.begin(about(0)), sent.begin(about(0, 30))], [2 ** 50, 30]);
});

test("a rival does not make a refused spend unknown", () => {
  const [spend, rival] = [about(0), { id: about(0).id, spend: { payload: hashOf("rival"), lastRound: undefined } }];
  const sentBefore = (underWay: (typeof spend)[], unsettled: (typeof spend)[]) => {
    const sent = new SentSpends();
    for (const ask of [...unsettled, ...underWay]) sent.begin(ask);
    for (const ask of unsettled) sent.end(ask, { maybeLogged: true }, 0);
    return run(sent, 0, { refused: true });
  };
  assert.deepEqual([sentBefore([rival], []), sentBefore([], [rival, rival])], [false, false]);
  assert.deepEqual(
    [sentBefore([rival, spend], []), sentBefore([], [spend, rival]), sentBefore([], [rival, spend, rival])],
    [true, true, true],
  );
});

test("a spend that was certified is remembered while a request for it waits", () => {
  const sent = new SentSpends();
  sent.begin(about(0));
  run(sent, 0, { boundTo: payload });
  sent.begin(about(0));
  for (let i = 1; i <= KEPT; i++) run(sent, i, { boundTo: payload });
  assert(sent.end(about(0), { refused: true }, 0));
  assert(sent.end(about(0), { refused: true }, 0));
});

test("a spend that was certified long ago is not called refused", () => {
  const sent = new SentSpends();
  const many = 2 * KEPT;
  for (let i = 0; i < many; i++) run(sent, i, { boundTo: payload });
  for (let i = 0; i < many; i++) {
    assert(run(sent, i, { refused: true }), `spend ${i} was certified, and then refused`);
    assert(!run(sent, many + i, { refused: true }), `the new spend ${i} is not called refused`);
  }
});
