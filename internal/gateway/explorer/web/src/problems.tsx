// The gateway's diagnosis, in the words that `keelstone status` prints.

import type { Problem } from "@keelstone/sdk";

export const isCritical = ({ severity }: Problem) => severity === "critical";

export function Problems({
  problems = [],
  outdated,
}: {
  problems?: readonly Problem[] | undefined;
  outdated: boolean;
}) {
  if (problems.length === 0 || outdated) return null;
  return (
    <section class="card" id="problems">
      <h2>Problems</h2>
      <ul class="problems">
        {problems.map((problem) => (
          <li class={isCritical(problem) ? "problem bad" : "problem warn"} key={`${problem.kind} ${problem.nodes}`}>
            <b class="severity">{isCritical(problem) ? "Critical" : "Warning"}</b> {withCode(problem.cause)}{" "}
            {problem.effect}
            <p class="next-step">Next: {withCode(problem.next)}</p>
          </li>
        ))}
      </ul>
    </section>
  );
}

/** Sets what stands between backticks as code. */
const withCode = (text: string) => text.split("`").map((part, i) => (i % 2 ? <code key={part}>{part}</code> : part));
