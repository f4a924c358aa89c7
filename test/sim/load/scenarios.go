package load

import (
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
)

// Scenario is a story with targets.
type Scenario struct {
	Name string

	layout Layout
	play   func(*run)
}

const (
	ms, second = time.Millisecond, time.Second
	peak       = 150_000
)

// oneMachine is that of docs/reference/performance.md, less the cores that bench takes, and those that its host does.
var oneMachine = Layout{SharedCores: 22, Impatient: 0.2}

// Scenarios lists them all.
var Scenarios = append([]Scenario{
	{Name: "bursts", layout: oneMachine, play: bursts},
	{Name: "old-states", layout: oneMachine, play: oldStates},
	{Name: "hostile-tenth", layout: oneMachine, play: hostileTenth},
	{Name: "slow-committee", layout: Layout{SharedCores: 22, CertifyDelay: 1500 * ms, Spare: 730 << 20, Impatient: 0.2}, play: slowCommittee},
	{Name: "slow-committee-in-400-mib", layout: Layout{SharedCores: 22, CertifyDelay: 1500 * ms, Spare: 400 << 20, Impatient: 0.2}, play: slowCommittee},
	{Name: "committee-stands-still-near-peak", layout: Layout{SharedCores: 15, CertifyDelay: 1500 * ms, Impatient: 0.2}, play: committeeStandsStill},

	{Name: "outage-slow-certification", layout: littleToSpare, play: shortOutage(0, certifySlowly)},
	{Name: "outage-of-2-s", layout: littleToSpare, play: shortOutage(0, failFor(2*second))},
	{Name: "outage-of-the-leader", layout: littleToSpare, play: shortOutage(1, killLeader)},
	{Name: "outage-of-10-s", layout: littleToSpare, play: longOutage(0.8)},
	{Name: "nearly-full-stands-still", layout: littleToSpare, play: outageWhenNearlyFull(freezeThree(2 * second))},
	{Name: "nearly-full-slow-certification", layout: littleToSpare, play: outageWhenNearlyFull(certifySlowly)},
	{Name: "nearly-full-outage-of-10-s", layout: littleToSpare, play: longOutage(nearlyFull)},
	{Name: "outage-of-one-shard", layout: Layout{Shards: 2, ReplicaCores: 1, Impatient: 0.2}, play: shardLosesTheSeats},
	{Name: "outage-far-below-capacity", layout: Layout{}, play: quietOutage(10_000)},
	{Name: "slow-seat-disks", layout: Layout{Shards: 2, Archive: true}, play: slowSeatDisks(3000)},
	{Name: "slow-seat-disks-with-an-archive", layout: Layout{Archive: true}, play: slowSeatDisks(20_000)},
	{Name: "slow-seat-disks-with-no-archive", layout: Layout{}, play: slowSeatDisks(40_000)},
	{Name: "sudden-load", layout: littleToSpare, play: suddenLoad(60_000)},
	{Name: "sudden-load-on-two-cores", layout: Layout{ReplicaCores: 2}, play: suddenLoad(50_000)},

	{Name: "leader-killed", layout: oneMachine, play: leaderFails(kill)},
	{Name: "leader-starved", layout: oneMachine, play: leaderFails(starve)},
	{Name: "leader-silent-mid-round", layout: Layout{}, play: midRound(silence, 1200*ms)},
	{Name: "leader-starved-mid-round", layout: Layout{}, play: midRound(starve, 1400*ms)},
	{Name: "leader-on-old-disk", layout: oneMachine, play: leaderFails(restore)},

	{Name: "surge-2x", layout: oneMachine, play: surge(100_000, 2)},
	{Name: "surge-4x", layout: oneMachine, play: surge(100_000, 4)},
	{Name: "surge-with-faults", layout: Layout{SharedCores: 3, Impatient: 0.2}, play: surgeWithFaults},
	{Name: "gateway-surge-with-faults", layout: Layout{Gateways: 1, GatewayCores: 1, Impatient: 0.2}, play: surgeWithFaults},
	{Name: "shard-surge-2x", layout: Layout{ReplicaCores: 1, Impatient: 0.2}, play: surge(18_000, 2)},
	{Name: "shard-surge-4x", layout: Layout{ReplicaCores: 1, Impatient: 0.2}, play: surge(18_000, 4)},
	{Name: "gateway-surge-2x", layout: Layout{Gateways: 1, GatewayCores: 1, Impatient: 0.2}, play: surge(18_000, 2)},
	{Name: "gateway-surge-4x", layout: Layout{Gateways: 1, GatewayCores: 1, Impatient: 0.2}, play: surge(18_000, 4)},
	{Name: "gateway-stall", layout: Layout{Gateways: 1, GatewayCores: 2}, play: gatewayStall},
	{Name: "gateway-forgeries", layout: Layout{Gateways: 1, GatewayCores: 1}, play: gatewayForgeries},
	{Name: "gateway-link-surge", layout: Layout{Gateways: 1, GatewayMbit: 300, Impatient: 0.2}, play: surge(15_000, 2)},

	{Name: "sick-disk", layout: Layout{}, play: sickLeader(func(m *machine) { m.syncTime = 400 * ms })},
	{Name: "sick-distance", layout: Layout{}, play: sickLeader(func(m *machine) { m.away = 200 * ms })},
	{Name: "sick-link", layout: Layout{}, play: sickLeader(func(m *machine) { m.setLink(200) })},
	{Name: "sick-processor", layout: Layout{}, play: sickLeader(func(m *machine) { m.setCores(0.4) })},
	{Name: "sick-in-turn", layout: Layout{}, play: sickInTurn},
	{Name: "weak-favourite", layout: Layout{}, play: weakFavourite},
	{Name: "short-rounds", layout: Layout{Shards: 2, Round: 100 * ms}, play: shortRounds},
	{Name: "slow-disks", layout: Layout{Shards: 2}, play: slowDisks},
	{Name: "surge-on-slow-disks", layout: Layout{Shards: 2}, play: surgeOnSlowDisks(500 * ms)},
	{Name: "surge-on-slower-disks", layout: Layout{Shards: 2}, play: surgeOnSlowDisks(600 * ms)},
	{Name: "very-slow-disks", layout: Layout{Shards: 2}, play: verySlowDisks},
	{Name: "far-shard", layout: Layout{Shards: 3}, play: farShard},
	{Name: "far-quiet-shard", layout: Layout{Shards: 2, CertifyDelay: 3200 * ms}, play: farQuietShard},
	{Name: "far-follower", layout: Layout{Shards: 2, Round: 200 * ms}, play: farFollower},
	{Name: "far-follower-split", layout: Layout{Shards: 2}, play: farFollowerSplit},
	{Name: "far-follower-split-in-short-rounds", layout: Layout{Shards: 2, Round: 200 * ms}, play: farFollowerSplit},
	{Name: "narrow-follower", layout: Layout{Shards: 2}, play: narrowFollower},
	{Name: "far-committee", layout: Layout{Shards: 2}, play: farCommittee},
	{Name: "narrow-links", layout: Layout{Shards: 2}, play: narrowLinks},
	{Name: "flood-on-narrow-links", layout: Layout{Shards: 2}, play: floodOnNarrowLinks},
	{Name: "stalls", layout: Layout{Shards: 2}, play: stalls},
	{Name: "shard-surge-10x", layout: Layout{ReplicaCores: 1}, play: flood},
	{Name: "shard-surge-with-reads", layout: Layout{ReplicaCores: 1}, play: surgeWithReads},
	{Name: "cores-come-back", layout: Layout{}, play: coresComeBack},
	{Name: "slow-split", layout: Layout{Shards: 2, CertifyDelay: 1500 * ms}, play: slowSplit},
	{Name: "slower-split", layout: Layout{Shards: 2, CertifyDelay: 3 * second}, play: slowerSplit},
	{Name: "forgeries", layout: Layout{ReplicaCores: 1}, play: forgeries},
	{Name: "hung-disks", layout: Layout{Shards: 2}, play: hungDisks},
	{Name: "quiet-shard-hangs", layout: Layout{Shards: 2}, play: quietShardHangs},
	{Name: "weak-certifiers", layout: Layout{Shards: 2}, play: weakCertifiers},
	{Name: "silent-certifiers", layout: Layout{Shards: 2}, play: silentCertifiers},
	{Name: "lookup-flood", layout: Layout{ReplicaCores: 1}, play: lookupFlood},
}, slices.Concat(gatewayScenarios, siteScenarios, roughScenarios, shortRoundScenarios)...)

// warmUp offers some traffic until the shard has settled.
func (r *run) warmUp(offered traffic) {
	r.offered = offered
	r.Run(3 * second)
}

func (r *run) each(nodes []roster.Node, f func(*machine)) {
	for _, n := range nodes {
		f(r.machineOf(r.Node(n.Name)))
	}
}
