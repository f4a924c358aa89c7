import { type CertifiedRound, COMMITTEE_SIZE, type NodeStatus, type Status } from "@keelstone/sdk";
import { useEffect, useState } from "preact/hooks";
import { clock, count, short } from "./format.js";
import { linkTo } from "./question.js";

const SHOWN_ROUNDS = 10;
const FREEZE_MS = 3000;
const SEATS = Array.from({ length: COMMITTEE_SIZE }, (_, seat) => seat);
const ROLES = { certifier: "Certifiers", aggregator: "Aggregators", gateway: "Gateways" };

export function Signers({ round }: { round: CertifiedRound }) {
  if (round.header.round === 0) return <span class="muted">genesis</span>;
  return (
    <span class="seats" role="img" aria-label={`Signed by certifiers ${round.signers.join(", ")}`}>
      {SEATS.map((seat) => (
        <span key={seat} class={round.signers.includes(seat) ? "signed" : ""}>
          {seat}
        </span>
      ))}
    </span>
  );
}

export function RoundLink({ number }: { number: number }) {
  return <a href={linkTo({ round: `${number}` })}>{count(number)}</a>;
}

export function Rounds({ rounds, outdated }: { rounds: readonly CertifiedRound[]; outdated: boolean }) {
  // The rows stand still while a mouse moves over them, so that a click hits the round that it was aimed at.
  const [frozen, freeze] = useState<readonly CertifiedRound[]>();
  useEffect(() => {
    const timer = frozen && setTimeout(() => freeze(undefined), FREEZE_MS);
    return () => clearTimeout(timer);
  }, [frozen]);
  const newest = (frozen ?? rounds).slice(-SHOWN_ROUNDS - 1).reverse();
  return (
    <section class={outdated ? "card outdated" : "card"}>
      <h2>
        Rounds <small>each needs five signers</small>
      </h2>
      <table id="rounds" onPointerMove={() => freeze([...(frozen ?? rounds)])} onPointerLeave={() => freeze(undefined)}>
        <thead>
          <tr>
            <th>Round</th>
            <th class="wide">Time</th>
            <th class="number">Spends</th>
            <th class="wide">Root</th>
            <th class="number">Signed by</th>
          </tr>
        </thead>
        <tbody>
          {newest.slice(0, SHOWN_ROUNDS).map((round, i) => {
            const [{ header }, parent] = [round, newest[i + 1]?.header];
            return (
              <tr key={header.round}>
                <th>
                  <RoundLink number={header.round} />
                </th>
                <td class="wide muted">{header.round > 0 && clock(header.time)}</td>
                <td class="number">{parent && count(header.leaves - parent.leaves)}</td>
                <td class="wide muted">
                  <code title={header.root}>{short(header.root)}</code>
                </td>
                <td class="number">
                  <Signers round={round} />
                </td>
              </tr>
            );
          })}
        </tbody>
      </table>
    </section>
  );
}

export function Nodes({ status, outdated }: { status: Status | undefined; outdated: boolean }) {
  return (
    <section class={outdated ? "card outdated" : "card"} id="nodes">
      <h2>
        Nodes <small>{status && `as ${status.gateway} reports them`}</small>
      </h2>
      {Object.entries(ROLES).map(([role, title]) => {
        const nodes = status?.nodes.filter((node) => node.role === role) ?? [];
        return (
          <div key={role}>
            <h3>
              {title} <small>{status && summary(nodes)}</small>
            </h3>
            <ul class="nodes">
              {nodes.map((node) => (
                <Node key={node.name} node={node} />
              ))}
            </ul>
          </div>
        );
      })}
    </section>
  );
}

/** In a pause no node may be ready, though most are up. */
function summary(nodes: readonly NodeStatus[]): string {
  const [up, ready] = [nodes.filter((node) => node.up).length, nodes.filter((node) => node.ready).length];
  return up > ready ? `${up} of ${nodes.length} up, ${ready} ready` : `${ready} of ${nodes.length} ready`;
}

function Node({ node }: { node: NodeStatus }) {
  const [tone, state] = !node.up ? ["bad", "down"] : node.ready ? ["good", "ready"] : ["warn", "not ready"];
  return (
    <li class={tone} title={node.up ? `At round ${count(node.round)}, version ${node.version}` : undefined}>
      <b>{node.name}</b>
      <span>
        {state}
        {node.leader && " · leader"}
      </span>
      {node.detail && <span>{node.detail}</span>}
    </li>
  );
}
