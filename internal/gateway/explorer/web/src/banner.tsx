import type { ComponentChildren } from "preact";

type Tone = "good" | "plain" | "warn" | "bad" | "spent" | "unspent";

export function Banner(props: { tone: Tone; title: string; children: ComponentChildren }) {
  return (
    <div class={`banner ${props.tone}`} role={props.tone === "bad" ? "alert" : "status"}>
      <strong>{props.title}</strong>
      <p>{props.children}</p>
    </div>
  );
}
