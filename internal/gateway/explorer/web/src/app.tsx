import type { Client } from "@keelstone/sdk";
import { RateChart, rates, WaitChart } from "./charts.js";
import { Checker } from "./checker.js";
import { type Condition, conditionOf, LABELS, Trouble } from "./condition.js";
import { NetworkTime } from "./finding.js";
import { count, secondsBetween } from "./format.js";
import { type Live, useLive } from "./live.js";
import { Problems } from "./problems.js";
import { Nodes, Rounds } from "./tables.js";

/** The headline rate is the mean over this long. */
const RECENT_MS = 5000;

export function App({ client }: { client: Client }) {
  const live = useLive(client);
  const condition = conditionOf(live);
  const outdated = ["unreachable", "uninformed", "lying", "forked"].includes(condition) ? "outdated" : "";
  return (
    <>
      <Masthead condition={condition} />
      <main>
        <Trouble condition={condition} live={live} />
        <Problems problems={live.status?.problems} outdated={live.polling !== "working"} />
        <dl class={`figures ${outdated}`}>
          <Figures live={live} condition={condition} />
        </dl>
        <NetworkTime value={live.status?.latest.header.time ?? 0}>
          <Checker client={client} condition={condition} newestRound={live.status?.latest.header.round ?? 0} />
        </NetworkTime>
        <div class={`pair ${outdated}`}>
          <RateChart live={live} />
          <WaitChart live={live} />
        </div>
        <div class="pair">
          <Rounds rounds={live.rounds} outdated={outdated !== ""} />
          {/* A gateway that has no news of rounds still knows which nodes it hears. */}
          <Nodes
            status={live.status}
            outdated={outdated !== "" && (condition !== "uninformed" || live.polling !== "working")}
          />
        </div>
      </main>
      <footer>
        <p>
          Network <code>{client.network.id}</code>
        </p>
        <p>
          Rounds and proofs are verified in your browser, with code and committee keys from this gateway. To trust no
          gateway, run <code>keelstone verify</code> with the operator's network file.{" "}
          <a href="explorer/licenses.txt">Licences</a>
        </p>
      </footer>
    </>
  );
}

export function Masthead({ condition }: { condition: Condition }) {
  return (
    <header>
      <img src="explorer/icon.svg" alt="" width="32" height="32" />
      <h1>
        Keelstone <span>explorer</span>
      </h1>
      <output class={`pill ${condition}`} id="condition">
        {LABELS[condition]}
      </output>
    </header>
  );
}

function Figures({ live, condition }: { live: Live; condition: Condition }) {
  const [watched, reported] = [live.rounds.at(-1)?.header, live.status?.latest.header];
  const highest = watched && watched.round > (reported?.round ?? 0) ? watched : reported;
  const newest = highest?.round ? highest : undefined; // round 0 is what a gateway gives that has seen none
  const recent = rates(live.rounds).filter((span) => span.to > (newest?.time ?? 0) - RECENT_MS);
  const [first, last] = [recent[0], recent.at(-1)];
  const added = recent.reduce((sum, span) => sum + span.added, 0);
  const measured = first && last && (1000 * added) / (last.to - first.from);
  const rate = condition === "paused" ? 0 : condition === "uninformed" ? undefined : measured;
  const wait = live.status?.paused ? undefined : live.waits.slice(-3).findLast((sample) => sample.spends > 0);
  const figures = [
    ["round", "Newest round", newest && count(newest.round)],
    ["leaves", "States spent", newest && count(newest.leaves)],
    ["rate", "Spends a second", rate === undefined ? undefined : rate > 0 && rate < 1 ? "under 1" : count(rate)],
    ["wait", "p99 wait, if certified", wait && secondsBetween(wait.p99_from_ms, wait.p99_to_ms)],
  ];
  return figures.map(([id, label, value]) => (
    <div class="card" key={id}>
      <dt>{label}</dt>
      <dd id={id}>{value ?? "–"}</dd>
    </div>
  ));
}
