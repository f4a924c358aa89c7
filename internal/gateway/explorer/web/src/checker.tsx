// Takes a state ID or a proof file, and shows what it proves or why it does not.

import {
  BadAnswerError,
  type Client,
  type Finding,
  InvalidError,
  MAX_FILE_BYTES,
  NeedsRefreshError,
  parseHash,
  verifyProofFile,
} from "@keelstone/sdk";
import { useEffect, useRef, useState } from "preact/hooks";
import { Banner } from "./banner.js";
import { FindingView } from "./finding.js";
import { sentence } from "./format.js";

const LOOKUP_TIMEOUT_MS = 6000;

type Verdict =
  | { kind: "waiting" }
  | { kind: "failed" | "outdated"; title: string; detail: string }
  | { kind: "found"; finding: Finding; fileName?: string };

async function lookUp(client: Client, text: string): Promise<Verdict> {
  try {
    // The page shows an answer's age, so it takes an old one while rounds are paused.
    const options = { timeoutMs: LOOKUP_TIMEOUT_MS, maxAgeMs: Number.POSITIVE_INFINITY };
    return { kind: "found", finding: await client.lookup(parseHash(text.trim(), "a state ID"), options) };
  } catch (error) {
    let title = "The gateway gave no proof";
    if (error instanceof InvalidError) title = "That is not a state ID";
    if (error instanceof BadAnswerError) title = "The gateway's proof does not verify";
    return { kind: "failed", title, detail: sentence(error) };
  }
}

async function readProof(client: Client, file: File): Promise<Verdict> {
  try {
    // One byte over the limit is enough to be refused, without reading all of a huge file.
    const bytes = new Uint8Array(await file.slice(0, MAX_FILE_BYTES + 1).arrayBuffer());
    // A verifier of its own, so that a stranger's file teaches the page's client nothing. It starts from all that the
    // client has learned, since keys may have retired after the network file was written.
    return { kind: "found", finding: verifyProofFile(client.verifier.copy(), bytes), fileName: file.name };
  } catch (error) {
    if (error instanceof NeedsRefreshError) {
      const advice = "It is shown neither true nor false. Run keelstone refresh on it, or look its state up here.";
      return { kind: "outdated", title: `${file.name} needs a refresh`, detail: `${sentence(error)} ${advice}` };
    }
    return { kind: "failed", title: `${file.name} does not verify`, detail: sentence(error) };
  }
}

export function Checker({ client }: { client: Client }) {
  const [text, setText] = useState("");
  const [verdict, setVerdict] = useState<Verdict>();
  const asked = useRef(0);

  /** Only the newest question's verdict is shown. */
  const show = async (answer: Promise<Verdict>) => {
    const question = ++asked.current;
    setVerdict({ kind: "waiting" });
    const got = await answer;
    if (question === asked.current) setVerdict(got);
  };
  const ask = (id: string) => {
    setText(id);
    void show(lookUp(client, id));
  };
  const open = (file: File | undefined) => {
    if (!file) return;
    setText("");
    void show(readProof(client, file));
  };
  const dragging = useDrop(open);
  useLink(ask);

  return (
    <section class={`card checker ${dragging ? "dragging" : ""}`}>
      <h2>
        Check a state <small>paste its ID, or drop a proof file anywhere</small>
      </h2>
      <form
        onSubmit={(event) => {
          event.preventDefault();
          ask(text);
        }}
      >
        <input
          aria-label="State ID"
          placeholder="State ID: 64 hex digits"
          autocomplete="off"
          autocapitalize="off"
          spellcheck={false}
          value={text}
          onInput={(event) => setText(event.currentTarget.value)}
        />
        <button type="submit" class="button primary">
          Verify
        </button>
        <label class="button">
          Open a proof file
          <input
            type="file"
            onChange={({ currentTarget: input }) => {
              open(input.files?.[0]);
              input.value = ""; // so that the same file can be chosen again
            }}
          />
        </label>
      </form>
      <div id="verdict" aria-live="polite">
        {verdict?.kind === "waiting" && <p class="muted">Verifying…</p>}
        {(verdict?.kind === "failed" || verdict?.kind === "outdated") && (
          <Banner tone={verdict.kind === "failed" ? "bad" : "warn"} title={verdict.title}>
            {verdict.detail}
          </Banner>
        )}
        {verdict?.kind === "found" && <FindingView finding={verdict.finding} fileName={verdict.fileName} />}
      </div>
    </section>
  );
}

/** Listens on the window for as long as the component is shown, always with its newest handler. */
function useWindowEvent<K extends keyof WindowEventMap>(type: K, handler: (event: WindowEventMap[K]) => void): void {
  const newest = useRef(handler);
  newest.current = handler;
  useEffect(() => {
    const listener = (event: WindowEventMap[K]) => newest.current(event);
    addEventListener(type, listener);
    return () => removeEventListener(type, listener);
  }, [type]);
}

/** Takes a file that is dropped anywhere on the page, and returns whether one is being dragged. */
function useDrop(take: (file: File | undefined) => void): boolean {
  const [dragging, setDragging] = useState(false);
  const claim = (event: DragEvent) => {
    const hasFile = event.dataTransfer?.types.includes("Files") ?? false;
    if (hasFile) event.preventDefault();
    return hasFile;
  };
  useWindowEvent("dragover", (event) => setDragging(claim(event)));
  useWindowEvent("dragleave", () => setDragging(false));
  useWindowEvent("drop", (event) => {
    setDragging(false);
    if (claim(event)) take(event.dataTransfer?.files[0]);
  });
  return dragging;
}

/** Follows a link of the form /#STATE_ID. */
function useLink(ask: (id: string) => void): void {
  const follow = () => location.hash && ask(location.hash.slice(1));
  useWindowEvent("hashchange", follow);
  useEffect(() => void follow(), []);
}
