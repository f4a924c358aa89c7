// What the badge says of the network, and the banner that explains it.

import { COMMITTEE_SIZE, QUORUM, type Status } from "@keelstone/sdk";
import { Banner } from "./banner.js";
import { moment, sentence } from "./format.js";
import type { Live } from "./live.js";
import { isCritical } from "./problems.js";

export const LABELS = {
  connecting: "Connecting",
  live: "Live",
  degraded: "Degraded",
  paused: "Paused",
  stalled: "Not following",
  uninformed: "No news",
  unreachable: "Unreachable",
  lying: "Not verified",
  forked: "Contradiction",
};

export type Condition = keyof typeof LABELS;

/** The worst thing that is known. "live" needs good news of everything. */
export function conditionOf({ polling, feed, status, fork }: Live): Condition {
  if (fork) return "forked";
  if (polling === "lying" || feed === "lying") return "lying";
  if (polling === "failing") return "unreachable";
  if (polling === "declined") return "uninformed";
  if (polling === "starting" || !status) return "connecting";
  if (status.paused) return knowsOfPause(status) ? "paused" : "uninformed";
  if (feed === "failing") return "stalled";
  if (closedShards(status).length > 0 || status.problems.some(isCritical)) return "degraded";
  return feed === "starting" ? "connecting" : "live";
}

/** A gateway that has seen no round, or hears few certifiers, cannot tell a pause from being cut off. */
function knowsOfPause(status: Status): boolean {
  return status.latest.header.round > 0 && certifiersUp(status) > COMMITTEE_SIZE - QUORUM;
}

const certifiersUp = ({ nodes }: Status) => nodes.filter((node) => node.role === "certifier" && node.up).length;

/** A sentence for each shard that takes no spends from this gateway, which alone may be cut off from it. */
function closedShards({ shards, nodes }: Status): string[] {
  return shards.flatMap((shard) => {
    const leader = nodes.find((node) => node.up && node.leader && node.name.startsWith(`aggregator-${shard}-`));
    if (!leader) return [`This gateway hears from no leader of shard ${shard}.`];
    return leader.detail ? [`Shard ${shard}: ${leader.detail}.`] : [];
  });
}

export function Trouble({ condition, live: { status, fork } }: { condition: Condition; live: Live }) {
  if (fork) {
    return (
      <Banner tone="bad" title="The network has contradicted itself">
        {sentence(fork)}
      </Banner>
    );
  }
  if (condition === "unreachable") {
    return (
      <Banner tone="bad" title="The gateway cannot be reached">
        This is what it last said. The page keeps trying, and proof files can still be checked.
      </Banner>
    );
  }
  if (condition === "uninformed") {
    return (
      <Banner tone="warn" title="The gateway has no news of the network">
        It answers, but does not give the newest round. It may have just started, be cut off from the other nodes, or be
        limiting this address. Or most certifiers may be down, so that rounds are paused. The page keeps trying, and
        proof files can still be checked.
      </Banner>
    );
  }
  if (condition === "lying") {
    return (
      <Banner tone="bad" title="The gateway sent a round that does not verify">
        If the network was made anew, reload the page. Otherwise use another gateway, and tell the operator.
      </Banner>
    );
  }
  if (condition === "stalled") {
    return (
      <Banner tone="warn" title="New rounds are not reaching this page">
        The gateway answers, but its stream of rounds is refused or held up. This address may have too many pages open.
        The page keeps trying, and lookups still work.
      </Banner>
    );
  }
  if (condition === "degraded" && status && closedShards(status).length > 0) {
    return (
      <Banner tone="warn" title="Some spends cannot be certified through this gateway now">
        {closedShards(status).join(" ")}
      </Banner>
    );
  }
  if (condition !== "paused" || !status) return null;
  return (
    <Banner tone="warn" title="Rounds are paused">
      The gateway has seen no round since {moment(status.latest.header.time)}, and new spends are refused. It hears from{" "}
      {certifiersUp(status)} of 7 certifiers. Rounds need 5, and a sequencer.
    </Banner>
  );
}
