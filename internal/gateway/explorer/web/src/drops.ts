// Takes the files that are dropped anywhere on the page. It keeps those that come before there is a form to check them,
// and before the script runs an input in index.html does.

import { useLayoutEffect, useRef, useState } from "preact/hooks";

interface Target {
  hover(dragging: boolean): void;
  take(files: File[]): void;
}

const loading = document.getElementById("loading");
const early = [...(loading?.querySelector("input")?.files ?? [])];
loading?.remove();
const keep: Target = { hover: () => {}, take: (files) => early.push(...files) };
let target = keep;

function claim(event: DragEvent): boolean {
  const hasFile = event.dataTransfer?.types.includes("Files") ?? false;
  if (hasFile) event.preventDefault();
  return hasFile;
}

addEventListener("dragover", (event) => target.hover(claim(event)));
addEventListener("dragleave", () => target.hover(false));
addEventListener("drop", (event) => {
  target.hover(false);
  if (claim(event)) target.take([...(event.dataTransfer?.files ?? [])]);
});

/** Hands over the files dropped so far and from now on, and returns whether any is being dragged. */
export function useDrop(take: (files: File[]) => void): boolean {
  const [dragging, hover] = useState(false);
  const newest = useRef(take);
  newest.current = take;
  useLayoutEffect(() => {
    target = { hover, take: (files) => newest.current(files) };
    target.take(early.splice(0));
    return () => {
      target = keep;
    };
  }, []);
  return dragging;
}
