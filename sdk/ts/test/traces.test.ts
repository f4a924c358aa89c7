// The state machine against the traces that Go's follows too. docs/reference/requests.md describes the file.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Action, CarrierName, Event } from "../src/machine/events.js";
import { Memory, Place } from "../src/machine/memory.js";
import { Machine } from "../src/machine/request.js";
import { SentSpends } from "../src/machine/sent.js";
import { read } from "./vectors.js";

type Step = { at_ms: number; event: string; actions: string[] } & Partial<
  { carrier: CarrierName; refusal: string; finding: string } & Record<Count, number> & Record<Flag, boolean>
>;
type Count =
  "request" | "gateway" | "state" | "payload" | "last_round" | "try" | "deadline" | "min_round" | `${string}_ms`;
type Flag =
  | "lookup"
  | "until_accepted"
  | "may_use_https"
  | "unsent"
  | "busy"
  | "https_room"
  | "not_logged"
  | "patient"
  | "called";

const hash = (firstByte = 0) => firstByte.toString(16).padStart(2, "0").padEnd(64, "0");

function start(memory: Memory, step: Step): Machine {
  return new Machine(memory, step.at_ms, {
    id: hash(step.state),
    spend: step.lookup ? undefined : { payload: hash(step.payload), lastRound: step.last_round },
    untilAccepted: step.until_accepted,
    carrier: step.carrier ?? "datagram",
    mayUseHttps: step.may_use_https ?? false,
    timeoutMs: step.timeout_ms ?? 0,
    patient: step.patient,
    calledBy: step.called ? (step.gateway ?? 0) : undefined,
  });
}

function eventOf(step: Step): Event {
  if (step.event === "tick" || step.event === "cancel" || step.event === "missed") return { kind: step.event };
  const { event: kind, deadline, finding, unsent = false, busy = false, https_room: httpsRoom = false } = step;
  const { round_trip_ms: roundTripMs = 0, expect_ms: expectMs = 0, retry_after_ms: retryAfterMs = 0 } = step;
  const named = {
    notLogged: step.not_logged ?? false,
    try: step.try ?? 0,
    refusal: step.refusal?.replace("_", " "),
    payload: hash(step.payload),
  };
  return { kind, deadline, finding, unsent, busy, httpsRoom, roundTripMs, expectMs, retryAfterMs, ...named } as Event;
}

function wordsOf(action: Action): (string | number | undefined)[] {
  if (action.kind === "open") return [action.try, action.carrier, action.gateway];
  if (action.kind === "finish") return [action.outcome, action.refusal];
  return [action.kind === "check rounds" ? action.gateway : action.try];
}

function describe(action: Action): string {
  const words = [action.kind, ...wordsOf(action)].filter((word) => word !== undefined);
  return words.map((word) => `${word}`.replace(" ", "_")).join(" ");
}

const { version, traces } = JSON.parse(read("requests"));
assert(version === 1 && traces.length > 0);

for (const trace of traces) {
  test(trace.name, () => {
    const policy = { roundMs: trace.round_ms, retryOverloaded: trace.retry_overloaded, random: () => trace.random };
    const memory = new Memory(policy, new Place(trace.gateways), new SentSpends());
    memory.budget.earn(trace.credit);
    const machines: Machine[] = [];
    for (const step of trace.steps as Step[]) {
      const { request = 0, actions, wake_ms = Infinity, min_round = 0 } = step;
      const starts = step.event === "start";
      const machine = starts ? start(memory, step) : (machines[request] as Machine);
      machines[request] = machine;
      if (!starts) machine.step(step.at_ms, eventOf(step));
      const got = [machine.actions.splice(0).map(describe), Math.floor(machine.wakeAt), starts ? machine.minRound : 0];
      assert.deepEqual(got, [actions, wake_ms, min_round], `${JSON.stringify(step)} gave ${JSON.stringify(got)}`);
    }
  });
}
