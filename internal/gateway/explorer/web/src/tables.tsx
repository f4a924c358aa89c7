import { type CertifiedRound, COMMITTEE_SIZE, type NodeStatus, type Status } from "@keelstone/sdk";
import { clock, count, short } from "./format.js";
import { linkTo } from "./question.js";

const SHOWN_ROUNDS = 10;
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

export function Rounds({ rounds }: { rounds: readonly CertifiedRound[] }) {
  const newest = rounds.slice(-SHOWN_ROUNDS - 1).reverse();
  return (
    <section class="card">
      <h2>
        Rounds <small>each needs five signers</small>
      </h2>
      <table id="rounds">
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
                <td class="wide muted">{clock(header.time)}</td>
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

export function Nodes({ status }: { status: Status | undefined }) {
  return (
    <section class="card" id="nodes">
      <h2>
        Nodes <small>{status && `as ${status.gateway} reports them`}</small>
      </h2>
      {Object.entries(ROLES).map(([role, title]) => {
        const nodes = status?.nodes.filter((node) => node.role === role) ?? [];
        return (
          <div key={role}>
            <h3>
              {title} <small>{status && `${nodes.filter((node) => node.ready).length} of ${nodes.length} ready`}</small>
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
