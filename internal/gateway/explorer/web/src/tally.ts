// What a heading may say of several answers: only what is true of them all.

import { type Bundle, type Finding, isDead, type Spend, type State } from "@keelstone/sdk";
import { count } from "./format.js";

/** In the order of a heading, which puts first what did not pay. */
const OUTCOMES = ["in conflict", "expired", "unspent", "spent"] as const;

export function outcomeOf(state: State, spend: Spend | undefined): (typeof OUTCOMES)[number] {
  if (state.outcome === "unspent") return spend && isDead(spend, state) ? "expired" : "unspent";
  return spend && spend.payload !== state.payload ? "in conflict" : "spent";
}

/** Counts the answers by outcome. One that is given again counts once, or copies would pass for several payments. */
export function tally(findings: readonly (Finding | Bundle)[]) {
  const answers = findings.flatMap((finding) => {
    if (finding.kind === "consistency") return [];
    if (finding.kind === "state") return { id: finding.stateId, outcome: outcomeOf(finding, finding.spend) };
    return finding.states.map((state) => ({ id: state.stateId, outcome: outcomeOf(state, undefined) }));
  });
  const distinct = [...new Map(answers.map(({ id, outcome }) => [`${id} ${outcome}`, outcome])).values()];
  const counts = [
    ...OUTCOMES.map((outcome) => [distinct.filter((other) => other === outcome).length, outcome] as const),
    [answers.length - distinct.length, "repeated"] as const,
    [findings.filter(({ kind }) => kind === "consistency").length, "about rounds"] as const,
  ];
  return {
    parts: counts.flatMap(([n, word]) => (n > 0 ? `${count(n)} ${word}` : [])),
    allSpent: distinct.every((outcome) => outcome === "spent"),
  };
}
