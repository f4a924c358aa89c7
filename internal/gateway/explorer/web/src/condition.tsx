// What the badge says of the network, and the banner that explains it.

import type { Status } from "@keelstone/sdk";
import { Banner } from "./banner.js";
import { moment } from "./format.js";
import type { Live } from "./live.js";

export const LABELS = {
  connecting: "Connecting",
  live: "Live",
  degraded: "Degraded",
  paused: "Paused",
  stalled: "Not following",
  unreachable: "Unreachable",
  lying: "Not verified",
};

export type Condition = keyof typeof LABELS;

/** The worst thing that is known. "live" needs good news of everything. */
export function conditionOf({ polling, feed, status }: Live): Condition {
  if (polling === "lying" || feed === "lying") return "lying";
  if (polling === "failing") return "unreachable";
  if (polling === "starting" || !status) return "connecting";
  if (status.paused) return "paused";
  if (feed === "failing") return "stalled";
  if (closedShards(status).length > 0) return "degraded";
  return feed === "starting" ? "connecting" : "live";
}

/** A sentence for each shard that takes no spends. */
function closedShards({ shards, nodes }: Status): string[] {
  return shards.flatMap((shard) => {
    const leader = nodes.find((node) => node.up && node.leader && node.name.startsWith(`aggregator-${shard}-`));
    if (!leader) return [`Shard ${shard} has no leader.`];
    return leader.detail ? [`Shard ${shard}: ${leader.detail}.`] : [];
  });
}

export function Trouble({ condition, status }: { condition: Condition; status: Status | undefined }) {
  if (condition === "unreachable") {
    return (
      <Banner tone="bad" title="The gateway cannot be reached">
        This is what it last said. The page keeps trying, and proof files can still be checked.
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
  if (condition === "degraded" && status) {
    return (
      <Banner tone="warn" title="Some spends cannot be certified now">
        {closedShards(status).join(" ")} Rounds go on.
      </Banner>
    );
  }
  if (condition !== "paused" || !status) return null;
  const up = status.nodes.filter((node) => node.role === "certifier" && node.up).length;
  return (
    <Banner tone="warn" title="Rounds are paused">
      Nothing has been certified since {moment(status.latest.header.time)}, and new spends are refused. The gateway
      hears from {up} of 7 certifiers. Rounds need 5, and a leader of shard 0.
    </Banner>
  );
}
