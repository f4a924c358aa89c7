import type { CertifiedRound } from "@keelstone/sdk";
import type { ComponentChildren } from "preact";
import { brief, count, seconds } from "./format.js";
import { type Live, type WaitSample, WINDOW_MS } from "./live.js";

/** The spends that each round added, and the time that it covers. Rounds that share a timestamp count as 1 ms. */
export function rates(rounds: readonly CertifiedRound[]) {
  return rounds.flatMap(({ header }, i) => {
    const parent = rounds[i - 1]?.header;
    if (!parent?.time) return []; // the genesis has no date
    const [from, to, added] = [Math.min(parent.time, header.time - 1), header.time, header.leaves - parent.leaves];
    return { round: header.round, from, to, added, rate: (1000 * added) / (to - from) };
  });
}

/** Maps times in the window, and values up to a round number above the highest, to a square of side 100. */
function scales(live: Live, values: number[], least: number) {
  // The network's clocks, not the visitor's. Samples go on while rounds are paused.
  const now = Math.max(live.waits.at(-1)?.time_ms ?? 0, live.rounds.at(-1)?.header.time ?? 0);
  const highest = Math.max(least, ...values);
  const unit = 10 ** Math.floor(Math.log10(highest));
  const top = unit * ([1, 1.5, 2, 3, 4, 6, 8].find((step) => step * unit >= highest) ?? 10);
  return {
    now,
    top,
    x: (time: number) => 100 - (100 * (now - time)) / WINDOW_MS,
    y: (value: number) => 100 - (100 * value) / top,
  };
}

/** What an empty chart may say. It claims no spends only for the time that its data covers. */
function nothingSince(since: number | undefined, now: number, where = ""): string {
  if (since === undefined || now - since < 1000) return "No data";
  const span = now - since >= WINDOW_MS - 1000 ? "minute" : `${Math.floor((now - since) / 1000)} s`;
  return `No spends${where} in the last ${span}`;
}

/** When the page's rounds begin, if they reach the present. */
function roundsSince({ polling, feed, rounds, status }: Live): number | undefined {
  const behind = (status?.latest.header.round ?? 0) - (rounds.at(-1)?.header.round ?? 0);
  return polling === "working" && feed === "working" && behind <= 1 ? rounds[0]?.header.time : undefined;
}

export function RateChart({ live }: { live: Live }) {
  const { x, now } = scales(live, [], 1);
  const spans = rates(live.rounds).filter((span) => x(span.to) > 0 && span.added > 0);
  const { top, y } = scales(
    live,
    spans.map((span) => span.rate),
    10,
  );
  const empty = spans.length === 0 && nothingSince(roundsSince(live), now);
  return (
    <Chart title="Spends a second" note="from certified rounds" top={top} label={brief} empty={empty}>
      {spans.map(({ round, from, to, added, rate }) => (
        <rect key={round} class="bar" x={x(from)} y={y(rate)} width={0.78 * (x(to) - x(from))} height={100 - y(rate)}>
          <title>{`Round ${count(round)}: ${count(added)} spends`}</title>
        </rect>
      ))}
    </Chart>
  );
}

export function WaitChart({ live }: { live: Live }) {
  const { waits } = live;
  const { now, top, x, y } = scales(
    live,
    waits.map((sample) => sample.p99_ms),
    100,
  );
  // A line breaks where no spend was certified. Each stretch starts with a dot, so that a lone sample shows.
  const line = (value: (sample: WaitSample) => number) =>
    waits
      .map((s, i) => (s.spends ? `${waits[i - 1]?.spends ? "L" : "M"}${x(s.time_ms)} ${y(value(s))}h0` : ""))
      .join("");
  const beyond = waits.find((sample) => sample.spends > 0 && sample.p99_to_ms === 0);
  const legend = (
    <>
      <i class="key p50" /> median <i class="key p99" /> p99, if certified at this gateway
      {beyond && `; longer waits are drawn as ${seconds(beyond.p99_from_ms)}`}
    </>
  );
  const since = live.polling === "working" ? waits[0]?.time_ms : undefined;
  const empty = waits.every((s) => !s.spends) && nothingSince(since, now, " through this gateway");
  return (
    <Chart title="Wait for a proof" note={legend} top={top} label={seconds} empty={empty}>
      <path class="line p50" d={line((sample) => sample.p50_ms)} />
      <path class="line p99" d={line((sample) => sample.p99_ms)} />
    </Chart>
  );
}

interface ChartProps {
  title: string;
  note: ComponentChildren;
  top: number;
  label: (value: number) => string;
  /** What to say in place of a plot. */
  empty: string | false;
  children: ComponentChildren;
}

/** The plot stretches to fit, so its labels are HTML beside it. */
function Chart({ title, note, top, label, empty, children }: ChartProps) {
  return (
    <section class="card">
      <h2>
        {title} <small>{note}</small>
      </h2>
      <div class="chart">
        <div class="y">
          <span>{label(top)}</span>
          <span>{label(top / 2)}</span>
          <span>0</span>
        </div>
        <svg viewBox="0 0 100 100" preserveAspectRatio="none" role="img" aria-label={`${title}, over the last minute`}>
          <path class="grid" d="M0 0H100M0 50H100M0 100H100" />
          {children}
        </svg>
        {empty && <p class="empty">{empty}</p>}
        <div class="x">
          <span>a minute ago</span>
          <span>now</span>
        </div>
      </div>
    </section>
  );
}
