package diagnosis

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// Kind names a sort of problem, for programs. docs/reference/problems.md lists them.
type Kind string

// The kinds.
const (
	Isolated          Kind = "gateway_isolated"
	SiteLost          Kind = "site_lost"
	MachineLost       Kind = "machine_lost"
	ShardLost         Kind = "shard_lost"
	NodeDown          Kind = "node_down"
	NodeFrozen        Kind = "node_frozen"
	NodeCutOff        Kind = "node_cut_off"
	MissedSwitch      Kind = "missed_switch"
	DiskHung          Kind = "disk_hung"
	DiskFull          Kind = "disk_full"
	NodeHeld          Kind = "node_held"
	SeatFalse         Kind = "seat_false"
	ReplicaFalse      Kind = "replica_false"
	RepairBlocked     Kind = "repair_blocked"
	Repairing         Kind = "repairing"
	NoSpare           Kind = "no_spare"
	DiskSlow          Kind = "disk_slow"
	NodeStarved       Kind = "node_starved"
	SiteSlow          Kind = "site_slow"
	NodeSlow          Kind = "node_slow"
	LinkCut           Kind = "link_cut"
	LinkSlow          Kind = "link_slow"
	NodeUnready       Kind = "node_unready"
	ClockSkew         Kind = "clock_skew"
	DatesAhead        Kind = "dates_ahead"
	RoundsPaused      Kind = "rounds_paused"
	RoundsLate        Kind = "rounds_late"
	NoLeader          Kind = "shard_leaderless"
	ShardFull         Kind = "shard_full"
	ShardOverloaded   Kind = "shard_overloaded"
	GatewayOverloaded Kind = "gateway_overloaded"
	ArchiveDamaged    Kind = "archive_damaged"
	ArchiveFailing    Kind = "archive_failing"
	ArchiveLagging    Kind = "archive_lagging"
)

// harm is what a problem does to the nodes at fault.
type harm uint8

const (
	unharmed harm = iota
	slowed
	disabled
)

type listing struct {
	kind Kind
	harm harm
	next string
}

// kinds is in the order in which problems of one severity are shown.
var kinds = []listing{
	{Isolated, unharmed, "Ask a gateway elsewhere. If the nodes run, mend this one's links; if not, start them."},
	{SiteLost, disabled, "Check its power and its links. If it will not return, run `keelstone replace --site SITE`."},
	{MachineLost, disabled, "Check the machine, and start its nodes. If it will not return, run `keelstone replace --machine HOST`."},
	{ShardLost, disabled, "Bring them back on their own disks. If those are lost, run `keelstone recover --shard SHARD`."},
	{NodeDown, disabled, "Read the end of its log, and start it. If its machine is lost, run `keelstone replace --machine HOST`."},
	{NodeFrozen, disabled, "See whether the process is stopped or swapping, or its disk hangs. Then restart it."},
	{NodeCutOff, disabled, "Check its machine's firewall and routes, both ways. If they are sound, restart it."},
	{MissedSwitch, disabled, "Run `keelstone upgrade status`, and `keelstone upgrade stage` on its folder with the network's program."},
	{DiskHung, disabled, "Look in the kernel's log. Stop the node, and mend the disk or move the node."},
	{DiskFull, unharmed, "Grow the disk, or delete old backups. Delete nothing under data/."}, // it goes on voting: see lowOnDisk
	{NodeHeld, disabled, "Do as it says. After a full stop, follow docs/tasks/power-cut.md."},
	{SeatFalse, disabled, "Call its operator. If its key may be stolen, replace the certifier."},
	{ReplicaFalse, unharmed, "It is broken or in hostile hands. Stop it, keep its folder as evidence, and run `keelstone move --node NODE`."},
	{DiskSlow, slowed, "Look for other users of that disk, or a used-up I/O allowance. Otherwise move the node."},
	{NodeStarved, slowed, "Look for other programs, a CPU limit or swapping on its machine, or give it more cores."},
	{SiteSlow, slowed, "Check the site's links for delay, loss and other traffic."},
	{NodeSlow, slowed, "Have its operator check its link for delay, loss and other traffic, and then its processors."},
	{LinkCut, unharmed, "Check the routes and firewalls between them, both ways."},
	{LinkSlow, unharmed, "Check the path between them for delay, loss and other traffic."},
	{NodeUnready, disabled, "Wait while it makes progress. Otherwise its log says why it cannot."},
	{RepairBlocked, unharmed, "Look at what it waits for."},
	{Repairing, unharmed, "Nothing: the seats see to it. Afterwards, mend the machine or let another join."},
	{NoSpare, unharmed, "Bring a machine back, or let another join with `keelstone machine add`."},
	{ClockSkew, unharmed, "Mend time synchronisation on its machine."},
	{DatesAhead, unharmed, "Mend the certifiers' clocks if they are still fast. Dates never go back, so tell issuers to let vouchers lapse after that date."},
	{RoundsPaused, unharmed, "If the network has just started, wait. Otherwise look for `the attempt failed` in the sequencer's log."},
	{RoundsLate, unharmed, "Look for `the attempt failed` in the sequencer's log. Restart it, and another replica takes over."},
	{NoLeader, unharmed, "Look for `cannot lead` in its replicas' logs. Bring back the one that led last, with its disk as it is."},
	{ShardFull, unharmed, "Raise `memory_cap` and restart its replicas in turn, or split the shard."},
	{ShardOverloaded, unharmed, "Check its replicas' processors. Lower the busiest tokens' rates, or split the shard."},
	{GatewayOverloaded, unharmed, "Add a gateway, give this one more cores, or lower the busiest tokens' rates."},
	{ArchiveDamaged, unharmed, "Find what lost the object, and run `keelstone archive check`."},
	{ArchiveFailing, unharmed, "Mend the bucket or share, or the way to it. The archive then catches up by itself."},
	{ArchiveLagging, unharmed, "Wait if it is catching up. Otherwise give it a faster store, or split the shard."},
}

func (k Kind) rank() int {
	return slices.IndexFunc(kinds, func(l listing) bool { return l.kind == k })
}

// list writes names as a person would, and cuts a long list short.
func list(names []string) string {
	const most = 7
	switch last := len(names) - 1; {
	case last < 1:
		return strings.Join(names, "")
	case last < most:
		return strings.Join(names[:last], ", ") + " and " + names[last]
	}
	return fmt.Sprintf("%s and %d more", strings.Join(names[:most-1], ", "), len(names)-most+1)
}

// about writes a time no more exactly than it is known.
func about(d time.Duration) string {
	if d < time.Second {
		return d.Round(10 * time.Millisecond).String()
	}
	return d.Round(100 * time.Millisecond).String()
}

// InRuns writes numbers like "0-7,12".
func InRuns(numbers []uint16) string {
	var runs []string
	for len(numbers) > 0 {
		end := 1
		for end < len(numbers) && numbers[end] == numbers[end-1]+1 {
			end++
		}
		run := fmt.Sprint(numbers[0])
		if end > 1 {
			run += fmt.Sprint("-", numbers[end-1])
		}
		runs, numbers = append(runs, run), numbers[end:]
	}
	return strings.Join(runs, ",")
}
