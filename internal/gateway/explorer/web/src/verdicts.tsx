import { Banner } from "./banner.js";
import { FindingView, RoundView } from "./finding.js";
import { isAbout, linkTo, type Verdict } from "./question.js";
import { tally } from "./tally.js";

/** `typed` is the state ID in the field above, which a file may not be about. */
export function Verdicts({ verdicts, typed }: { verdicts: readonly Verdict[]; typed: string }) {
  return (
    <>
      {verdicts.length > 1 && <Summary verdicts={verdicts} typed={typed} />}
      {verdicts.map((verdict, i) => (
        <article key={i}>
          <VerdictView verdict={verdict} typed={typed} />
        </article>
      ))}
    </>
  );
}

/** Says at the top what a visitor would otherwise have to scroll to. It is never green: that is for a state. */
function Summary({ verdicts, typed }: { verdicts: readonly Verdict[]; typed: string }) {
  const findings = verdicts.flatMap((verdict) => (verdict.kind === "found" ? [verdict.finding] : []));
  const unverified = verdicts.length - findings.length;
  const others = findings.filter((finding) => !isAbout(finding, typed)).length;
  const { parts, allSpent } = tally(findings);
  const title = `${verdicts.length} files: ${[...(unverified ? [`${unverified} not verified`] : []), ...parts].join(", ")}`;
  return (
    <Banner tone={unverified || others ? "bad" : allSpent ? "plain" : "warn"} title={title}>
      {others > 0 && `Not about the ID that you entered: ${others}. `}Each has its own answer below.
    </Banner>
  );
}

function VerdictView({ verdict, typed }: { verdict: Verdict; typed: string }) {
  if (verdict.kind === "round") return <RoundView round={verdict.round} />;
  if (verdict.kind !== "found") {
    return (
      <>
        <Banner tone={verdict.kind === "failed" ? "bad" : "warn"} title={verdict.title}>
          {verdict.detail}
        </Banner>
        {verdict.kind === "outdated" &&
          verdict.stateIds.map((state, i) => (
            <p key={i}>
              Look up{" "}
              <a href={linkTo({ state })}>
                <code>{state}</code>
              </a>
            </p>
          ))}
      </>
    );
  }
  const { finding, fileName } = verdict;
  if (isAbout(finding, typed)) return <FindingView finding={finding} fileName={fileName} typed={typed} />;
  return (
    <>
      <Banner
        tone="bad"
        title={`${fileName} is about ${finding.kind === "consistency" ? "two rounds" : "another state"}`}
      >
        It says nothing of the ID that you entered. Press Verify to look that up. The file's own answer follows.
      </Banner>
      <div class="unrelated">
        <FindingView finding={finding} fileName={fileName} typed="" />
      </div>
    </>
  );
}
