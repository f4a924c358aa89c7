import {
  type Bundle,
  type CertifiedRound,
  type Consistency,
  type Finding,
  type Spend,
  type State,
  toProofFile,
} from "@keelstone/sdk";
import { type ComponentChildren, createContext } from "preact";
import { useContext, useState } from "preact/hooks";
import { Banner } from "./banner.js";
import { count, moment } from "./format.js";
import { BucketView, HistoryPath, StatePath } from "./path.js";
import { isAbout, linkTo } from "./question.js";
import { RoundLink, Signers } from "./tables.js";
import { outcomeOf, tally } from "./tally.js";

/** An "unspent" older than this gets a warning. */
const OLD_MS = 30_000;

/** In a larger bundle a state's path is drawn only on request, as drawing hundreds freezes the page. */
const MAX_DRAWN = 4;

/** The date of the newest verified round. The visitor's clock may be wrong. */
export const NetworkTime = createContext(0);

export function FindingView(props: { finding: Finding | Bundle; fileName: string | undefined; typed: string }) {
  const { finding, fileName, typed } = props;
  if (finding.kind === "bundle") return <BundleView bundle={finding} fileName={fileName} typed={typed} />;
  const origin = fileName ? <Fact name="File">{fileName}</Fact> : <Save finding={finding} />;
  return finding.kind === "state" ? (
    <StateView state={finding} spend={finding.spend} origin={origin} folded={false} />
  ) : (
    <ConsistencyView proof={finding} origin={origin} />
  );
}

/** The state whose ID was typed comes first, and the others are set apart. With none typed, a count heads them all. */
function BundleView({ bundle, fileName, typed }: { bundle: Bundle; fileName: string | undefined; typed: string }) {
  const views = (wanted: boolean) =>
    bundle.states.flatMap((state, i) => {
      const origin = (
        <Fact name="File">
          {fileName}, state {i + 1} of {bundle.states.length}
        </Fact>
      );
      return isAbout(state, typed) === wanted ? (
        <StateView key={i} state={state} spend={undefined} origin={origin} folded={bundle.states.length > MAX_DRAWN} />
      ) : (
        []
      );
    });
  const others = views(false);
  const { parts, allSpent } = tally([bundle]);
  return (
    <>
      {typed.trim() === "" && bundle.states.length > 1 && (
        <Banner tone={allSpent ? "plain" : "warn"} title={`${bundle.states.length} states: ${parts.join(", ")}`}>
          {fileName} verifies. Each state has its own answer below.
        </Banner>
      )}
      {views(true)}
      {others.length > 0 && (
        <>
          <Banner tone="plain" title="The file's other states">
            What follows says nothing of the ID that you entered.
          </Banner>
          <div class="unrelated">{others}</div>
        </>
      )}
    </>
  );
}

function StateView(props: { state: State; spend: Spend | undefined; origin: ComponentChildren; folded: boolean }) {
  const { state, spend, origin, folded } = props;
  const [opened, open] = useState(false);
  if (folded && !opened) {
    return (
      <>
        <StateVerdict state={state} spend={spend} />
        <dl class="facts">
          <Hash name="State ID" value={state.stateId} />
          {state.outcome === "spent" && <Hash name="Bound to" value={state.payload} />}
          {origin}
          <Fact name="Proof">
            <button type="button" class="link" onClick={() => open(true)}>
              Show it
            </button>
          </Fact>
        </dl>
      </>
    );
  }
  return (
    <>
      <StateVerdict state={state} spend={spend} />
      <div class="finding">
        <div>
          <dl class="facts">
            <Hash name="State ID" value={state.stateId} />
            {state.outcome === "spent" && <Hash name="Bound to" value={state.payload} />}
            {spend && <SpendFacts spend={spend} />}
            <RoundFacts round={state.asOf} />
            <Fact name="Proof">{count(state.proof.length)} bytes</Fact>
            {origin}
          </dl>
          <BucketView state={state} />
        </div>
        <StatePath state={state} />
      </div>
    </>
  );
}

function SpendFacts({ spend }: { spend: Spend }) {
  return (
    <>
      <Hash name="Spend asked for" value={spend.payload} />
      <Hash name={spend.owner.length === 64 ? "Ed25519 owner" : "P-256 owner"} value={spend.owner} />
      {spend.lastRound && <Fact name="Its last round">{count(spend.lastRound)}</Fact>}
    </>
  );
}

function StateVerdict({ state, spend }: { state: State; spend: Spend | undefined }) {
  const now = useContext(NetworkTime);
  const outcome = outcomeOf(state, spend);
  if (outcome === "expired") {
    return (
      <Banner tone="unspent" title="Expired: this spend is dead for good">
        This is not a payment. The state was unspent in the spend's last round or later, so no round can ever certify
        this signature. The owner may have signed another.
      </Banner>
    );
  }
  if (state.outcome === "unspent") {
    const { round, time } = state.asOf.header;
    const old = now - time > OLD_MS;
    const unconfirmed = "confirmed" in state && !state.confirmed; // of a lookup, and never of a file
    return (
      <Banner tone="unspent" title={`Unspent as of round ${count(round)}`}>
        This is not a payment. The proof verifies, and shows no spend of this state by {moment(time)}.{" "}
        {old && "That was a while ago. "}
        {unconfirmed && "The certifiers did not confirm that this round is the newest. "}It may have been spent since.
      </Banner>
    );
  }
  const when = state.round === 0 ? "in the genesis" : `in round ${count(state.round)}`;
  return outcome === "in conflict" ? (
    <Banner tone="warn" title={`Conflict: spent ${when}, to another payload`}>
      Verified. The spend in this file lost: another spend of the same state came first.
    </Banner>
  ) : (
    <Banner tone="spent" title={`Spent ${when}`}>
      Verified. This state is bound to the payload below, for ever. It paid you only if that is your payload.
    </Banner>
  );
}

function ConsistencyView({ proof, origin }: { proof: Consistency; origin: ComponentChildren }) {
  const [from, to] = [count(proof.from.round), count(proof.to.header.round)];
  return (
    <>
      <Banner tone="good" title={`Round ${to} descends from round ${from}`}>
        Verified. The later round's certified history contains the earlier one.
      </Banner>
      <div class="finding">
        <dl class="facts">
          <Fact name="Earlier round">
            <RoundLink number={proof.from.round} />, {moment(proof.from.time)}
          </Fact>
          <Hash name="Earlier root" value={proof.from.root} />
          <Fact name="States spent between">{count(proof.to.header.leaves - proof.from.leaves)}</Fact>
          <RoundFacts round={proof.to} />
          {origin}
        </dl>
        <HistoryPath proof={proof} />
      </div>
    </>
  );
}

export function RoundView({ round }: { round: CertifiedRound }) {
  const { header } = round;
  const parent = header.round - 1;
  return (
    <>
      <Banner tone="plain" title={`Round ${count(header.round)} is ${parent < 0 ? "the genesis" : "certified"}`}>
        Verified against the {parent < 0 ? "network file" : "committee's keys"}.
      </Banner>
      <dl class="facts">
        <RoundFacts round={round} label="Closed" />
        <Fact name="States spent">{count(header.leaves)} in all</Fact>
        <Hash name="Header hash" value={round.hash} />
        {parent >= 0 && <Hash name="Previous header" value={header.previous} />}
        <Fact name="Go to">
          <nav>
            {parent >= 0 && <a href={linkTo({ round: `${parent}` })}>Previous round</a>}
            <a href={linkTo({ round: `${header.round + 1}` })}>Next round</a>
            {parent >= 0 && <a href={linkTo({ round: `${parent}`, other: `${header.round}` })}>What it added</a>}
          </nav>
        </Fact>
      </dl>
    </>
  );
}

function RoundFacts({ round, label = "Proved at" }: { round: CertifiedRound; label?: string }) {
  const { header } = round;
  return (
    <>
      <Fact name={label}>
        round <RoundLink number={header.round} />, {moment(header.time)}
      </Fact>
      <Hash name="Root" value={header.root} />
      <Fact name="Signed by">
        <Signers round={round} /> <span class="muted">in epoch {header.epoch}</span>
      </Fact>
    </>
  );
}

function Save({ finding }: { finding: Finding }) {
  const save = () => {
    const href = URL.createObjectURL(new Blob([`${JSON.stringify(toProofFile(finding), null, 2)}\n`]));
    const download =
      finding.kind === "state"
        ? `proof-${finding.stateId.slice(0, 8)}.json`
        : `rounds-${finding.from.round}-${finding.to.header.round}.json`;
    Object.assign(document.createElement("a"), { href, download }).click();
    setTimeout(() => URL.revokeObjectURL(href));
  };
  return (
    <Fact name="File">
      <button type="button" class="link" onClick={save}>
        Save the proof
      </button>
    </Fact>
  );
}

function Hash({ name, value }: { name: string; value: string }) {
  return (
    <Fact name={name}>
      <code>{value}</code>
    </Fact>
  );
}

function Fact({ name, children }: { name: string; children: ComponentChildren }) {
  return (
    <>
      <dt>{name}</dt>
      <dd>{children}</dd>
    </>
  );
}
