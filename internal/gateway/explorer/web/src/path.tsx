// Draws what a proof walks through.

import type { Consistency, State } from "@keelstone/sdk";
import type { ComponentChildren } from "preact";
import { count, short } from "./format.js";

const WIDTH = 340;
const ROW = 20;
const MARGIN = 14;
/** The path stays between these, and labels start at LABELS. */
const LEFT = 30;
const RIGHT = 170;
const LABELS = 190;
const MAX_STEP = 22;

interface Step {
  readonly right: boolean;
  readonly sibling: string;
}

export function StatePath({ state }: { state: State }) {
  const steps = state.path.map(({ turn, sibling }) => ({ right: turn === "right", sibling }));
  return (
    <Path steps={steps} top={`root ${short(state.asOf.header.root)}`} bottom={`bucket ${short(state.bucket.hash)}`}>
      The ID's first {steps.length} bits turn left (0) or right (1). The proof gives the hash of each branch not taken.
    </Path>
  );
}

export function HistoryPath({ proof: { from, to, path } }: { proof: Consistency }) {
  if (path.length === 0) return null;
  const steps = path.map(({ side, sibling }) => ({ right: side === "left", sibling })).reverse();
  return (
    <Path steps={steps} top={`history ${short(to.header.history)}`} bottom={`round ${count(from.round)}`}>
      Round {count(to.header.round)} commits to a tree of all earlier headers. This is the way down to the one asked
      about.
    </Path>
  );
}

function Path(props: { steps: Step[]; top: string; bottom: string; children: ComponentChildren }) {
  const { steps } = props;
  const walk = [0];
  for (const { right } of steps) walk.push((walk.at(-1) ?? 0) + (right ? 1 : -1));
  const [least, most] = [Math.min(...walk), Math.max(...walk)];
  const step = Math.min(MAX_STEP, (RIGHT - LEFT) / (most - least + 2));
  const x = (depth: number) => (LEFT + RIGHT) / 2 + step * ((walk[depth] ?? 0) - (least + most) / 2);
  const y = (depth: number) => MARGIN + ROW * depth;
  const end = steps.length;
  return (
    <figure class="path">
      <svg viewBox={`0 0 ${WIDTH} ${y(end + 1) + MARGIN}`} role="img" aria-label={`A path of ${end} levels`}>
        {steps.map(({ right, sibling }, depth) => {
          const [aside, below] = [2 * x(depth) - x(depth + 1), y(depth + 1)];
          return (
            <g key={depth} class="level">
              <title>{sibling}</title>
              <path class="aside" d={`M${x(depth)} ${y(depth)}L${aside} ${below}`} />
              <circle class="aside" cx={aside} cy={below} r="3" />
              <text x="4" y={below}>
                {right ? 1 : 0}
              </text>
              <text x={LABELS} y={below}>
                {short(sibling)}
              </text>
            </g>
          );
        })}
        <path class="taken" d={`M${walk.map((_, depth) => `${x(depth)} ${y(depth)}`).join("L")}V${y(end + 1)}`} />
        {walk.map((_, depth) => (
          <circle key={depth} class="taken" cx={x(depth)} cy={y(depth)} r={depth === 0 ? 6 : 3} />
        ))}
        <rect class="taken" x={x(end) - 13} y={y(end + 1) - 6} width="26" height="12" rx="3" />
        <text class="end" x={LABELS} y={y(0)}>
          {props.top}
        </text>
        <text class="end" x={LABELS} y={y(end + 1)}>
          {props.bottom}
        </text>
      </svg>
      <figcaption>{props.children}</figcaption>
    </figure>
  );
}

export function BucketView({ state: { bucket, stateId, outcome } }: { state: State }) {
  const tag = stateId.slice(-4);
  let verdict = `None is ${tag}, so the state is not among them.`;
  if (bucket.shown.size > 0) verdict = `Each leaf tagged ${tag} is shown in full, and none is this state.`;
  if (outcome === "spent") verdict = `The leaf tagged ${tag} is shown in full, and is this state.`;
  return (
    <figure class="bucket">
      <div>
        {bucket.tags.map((value, position) => {
          const leaf = bucket.shown.get(position);
          return (
            <code key={position} class={leaf && (leaf.stateId === stateId ? "own" : "shown")}>
              {value.toString(16).padStart(4, "0")}
            </code>
          );
        })}
      </div>
      <figcaption>
        {bucket.tags.length === 0
          ? "The path ends in an empty bucket."
          : `The path ends in a bucket with ${bucket.tags.length} of ${bucket.capacity} places filled, each tagged with the end of its ID. ${verdict}`}
      </figcaption>
    </figure>
  );
}
