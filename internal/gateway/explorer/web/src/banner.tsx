import type { ComponentChildren } from "preact";

export function Banner(props: { tone: "good" | "plain" | "warn" | "bad"; title: string; children: ComponentChildren }) {
  return (
    <div class={`banner ${props.tone}`} role={props.tone === "bad" ? "alert" : "status"}>
      <strong>{props.title}</strong>
      <p>{props.children}</p>
    </div>
  );
}
