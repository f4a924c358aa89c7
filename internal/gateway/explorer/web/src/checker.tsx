// Takes a state ID, rounds or proof files, and shows what they prove. An answer is shown only while the fields and the
// address bar hold its question.

import type { Client } from "@keelstone/sdk";
import { useEffect, useLayoutEffect, useRef, useState } from "preact/hooks";
import type { Condition } from "./condition.js";
import { useDrop } from "./drops.js";
import { answer, linkTo, NOTHING, type Question, readLink, readProofs, type Verdict } from "./question.js";
import { Verdicts } from "./verdicts.js";

export function Checker(props: { client: Client; condition: Condition; newestRound: number }) {
  const { client, condition, newestRound } = props;
  const [fields, setFields] = useState(NOTHING);
  const [verdicts, setVerdicts] = useState<readonly Verdict[] | "waiting">([]);
  // A file can come between setting the fields and drawing them, when `fields` still has the former ones.
  const fieldsNow = useRef(fields);
  const newest = useRef(0);
  const conditionNow = useRef(condition);
  conditionNow.current = condition;
  const card = useRef<HTMLElement>(null);
  const roundWhenAsked = useRef(0);
  const answers = useRef<HTMLDivElement>(null);

  /** Sets the fields, and takes down any answer, also one that is still on its way. */
  const clear = (next: Question) => {
    newest.current++;
    fieldsNow.current = next;
    setFields(next);
    setVerdicts([]);
  };
  const show = async (next: Question, coming: Promise<Verdict[]>) => {
    clear(next);
    const asked = newest.current;
    roundWhenAsked.current = newestRound;
    // A link such as "Next round" is about to vanish with the old answer, and would take the keyboard's focus with it.
    if (answers.current?.contains(document.activeElement)) answers.current.focus({ preventScroll: true });
    setVerdicts("waiting");
    const got = await coming;
    if (asked === newest.current) setVerdicts(got);
  };
  const ask = (question: Question) =>
    void show(question, Promise.all([answer(client, question, () => conditionNow.current)]));

  const edit = (next: Partial<Question>) => {
    setLink("");
    clear({ ...NOTHING, ...next });
  };
  const submit = (event: Event, part: Partial<Question>) => {
    event.preventDefault();
    setLink(linkTo(part));
    ask({ ...NOTHING, ...part });
  };
  const open = (files: File[]) => {
    if (!files.length) return;
    setLink("");
    void show({ ...NOTHING, state: fieldsNow.current.state }, readProofs(client, files));
    card.current?.scrollIntoView({ block: "nearest" });
  };
  const follow = () => (location.hash ? ask(readLink(location.hash)) : clear(NOTHING));

  // Before the form is painted and before any early drop is taken, as it clears both.
  useLayoutEffect(follow, []);
  const dragging = useDrop(open);
  useEffect(() => {
    card.current?.querySelector("#verdict .banner")?.scrollIntoView({ block: "nearest" });
  }, [verdicts]);
  // Asks again for a round that has been certified since it was asked for.
  useEffect(() => {
    const [verdict] = verdicts === "waiting" ? [] : verdicts;
    const missing = (verdict?.kind === "failed" && verdict.missingRound) || 0;
    if (roundWhenAsked.current < missing && missing <= newestRound) follow();
  }, [verdicts, newestRound]);
  useWindowEvent("hashchange", () => {
    follow();
    card.current?.scrollIntoView({ block: "nearest" });
  });

  const { state, round, other } = fields;
  return (
    <section ref={card} class={`card checker ${dragging ? "dragging" : ""}`}>
      <h2>
        Check a state or a round <small>or drop proof files anywhere</small>
      </h2>
      <form onSubmit={(event) => submit(event, { state })}>
        <Field label="State ID" hint="State ID: 64 hex digits" value={state} set={(state) => edit({ state })} />
        <button type="submit" class="button primary">
          Verify
        </button>
        <label class="button">
          Open proof files
          <input
            type="file"
            multiple
            onChange={({ currentTarget: input }) => {
              open([...(input.files ?? [])]);
              input.value = ""; // so that the same file can be chosen again
            }}
          />
        </label>
      </form>
      <form class="rounds" onSubmit={(event) => submit(event, { round, other })}>
        <Field label="Round number" hint="Round" value={round} set={(round) => edit({ round, other })} />
        <Field label="Compare with" hint="Other round" value={other} set={(other) => edit({ round, other })} />
        <button type="submit" class="button" disabled={!round && !other}>
          {other ? "Compare the rounds" : "Open the round"}
        </button>
      </form>
      <div ref={answers} id="verdict" tabIndex={-1} aria-live="polite">
        {verdicts === "waiting" ? <p class="muted">Verifying…</p> : <Verdicts verdicts={verdicts} typed={state} />}
      </div>
    </section>
  );
}

function Field(props: { label: string; hint: string; value: string; set: (value: string) => void }) {
  return (
    <input
      aria-label={props.label}
      placeholder={props.hint}
      autocomplete="off"
      autocapitalize="off"
      spellcheck={false}
      value={props.value}
      onInput={(event) => props.set(event.currentTarget.value)}
    />
  );
}

/** Makes the address bar ask a question, or none. Going back passes only through questions. */
function setLink(hash: string): void {
  if (hash === location.hash) return;
  const address = location.pathname + location.search + hash;
  if (location.hash) history.pushState(null, "", address);
  else history.replaceState(null, "", address);
}

/** Listens on the window for as long as the component is shown, always with its newest handler. */
function useWindowEvent<K extends keyof WindowEventMap>(type: K, handler: (event: WindowEventMap[K]) => void): void {
  const newest = useRef(handler);
  newest.current = handler;
  useLayoutEffect(() => {
    const listener = (event: WindowEventMap[K]) => newest.current(event);
    addEventListener(type, listener);
    return () => removeEventListener(type, listener);
  }, [type]);
}
