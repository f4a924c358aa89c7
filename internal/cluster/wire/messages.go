package wire

import (
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/sys/release"
)

// Version is that of the whole protocol between nodes. Two nodes compare theirs
// when they connect, and do not talk unless they are equal. So no message needs
// a field or a rule for the sake of another release.
//
// Raise it in any release that changes the form or the meaning of a message. A
// new kind that its receiver may ignore needs no new version.
const Version = 9 + release.Ahead

// listing is one kind of message.
type listing struct {
	kind byte // never used again for another message; 255 is packedKind
	// name is that of the Go type. Most types belong to packages that import this
	// one, so each is tied to its name by a call of Register beside it.
	name    string
	lane    Lane
	senders from
}

type from []roster.Role

const (
	aggregator = roster.Aggregator
	certifier  = roster.Certifier
	checker    = roster.Checker
	gateway    = roster.Gateway
	learner    = roster.Learner
	operator   = roster.Operator
	machine    = roster.MachineService
)

// messages lists every message between nodes. Only rosters travel another way,
// which package gossip describes.
var messages = []listing{
	// Gateways and shards: spends, lookups and their answers.
	{15, "wire.Submit", Data, from{gateway}},
	{16, "wire.Lookup", Data, from{gateway}},
	{17, "wire.Answers", Data, from{aggregator}},
	{185, "wire.Inquiry", Control, from{gateway}},
	{186, "wire.Recognized", Control, from{aggregator}},
	{18, "wire.Status", Control, from{aggregator, certifier, checker, gateway, learner}},
	{215, "wire.Symptoms", Control, from{aggregator, certifier, checker, gateway, learner}},

	// Proving what became of a spend whose shard is down.
	{201, "wire.Carry", Data, from{gateway}},
	{202, "wire.Carried", Data, from{certifier, checker}},
	{203, "wire.Receipts", Data, from{aggregator}},
	{204, "wire.Trace", Data, from{gateway}},
	{205, "wire.Traced", Control, from{certifier, checker}},
	{207, "wire.Saved", Control, from{certifier, checker}},

	// A leader shows its slices to the certifiers.
	{1, "wire.Ahead", Data, from{aggregator}},
	{4, "wire.SlicePart", Burst, from{aggregator}},
	{230, "wire.Expect", Data, from{aggregator}},
	{231, "wire.Forwarded", Burst, from{certifier, checker}},
	{100, "wire.Attestation", Control, from{certifier, checker}},
	{101, "wire.StepQuery", Control, from{aggregator}},
	{5, "wire.SliceNeed", Control, from{certifier, checker}},
	{236, "wire.Inherited", Control, from{aggregator}},
	{237, "wire.Lacking", Control, from{certifier, checker}},
	{228, "wire.Forgery", Control, from{certifier, checker}},

	// Its followers check their cuts against the log.
	{108, "cosign.Request", Control, from{aggregator}},
	{109, "cosign.Answer", Control, from{aggregator}},
	{112, "attest.Cosigned", Control, from{aggregator}},

	// A seat's voter and its checkers.
	{110, "check.Brief", Control, from{certifier}},
	{111, "check.Report", Control, from{checker}},

	// The sequencer makes rounds of them.
	{102, "wire.Agenda", Control, from{aggregator}},
	{103, "wire.Offer", Control, from{aggregator}},
	{210, "wire.Awaited", Control, from{certifier}},

	// Replicas measure their health, and compare it.
	{36, "wire.Echo", Control, from{aggregator, certifier}},
	{104, "wire.Pulse", Control, from{aggregator}},
	{105, "wire.PulseAnswer", Control, from{aggregator}},
	{170, "wire.Probe", Control, from{aggregator}},
	{171, "wire.ProbeAnswer", Control, from{aggregator, checker, gateway}},
	{106, "wire.Health", Control, from{aggregator}},
	{107, "wire.Flooded", Control, from{aggregator}},

	// Certifying a round.
	{40, "ballot.Open", Control, from{aggregator, operator}},
	{41, "ballot.Prepare", Control, from{aggregator, operator}},
	{42, "ballot.Commit", Control, from{aggregator, operator}},
	{44, "ballot.Promised", Control, from{certifier}},
	{45, "ballot.PrepareVote", Control, from{certifier}},
	{48, "ballot.LockVote", Control, from{certifier}},
	{46, "ballot.CommitVote", Control, from{certifier}},
	{47, "ballot.Refusal", Control, from{certifier}},
	{140, "ballot.Wait", Control, from{aggregator, operator}},
	{141, "ballot.Waited", Control, from{certifier}},

	// The sequencer's lease from the seats, and its record on the candidates.
	{130, "ballot.Renew", Control, from{aggregator, operator}},
	{131, "ballot.Renewed", Control, from{certifier}},
	{132, "ballot.Vacant", Control, from{certifier}},
	{133, "sequencer.Read", Control, from{aggregator, operator}},
	{134, "sequencer.Found", Control, from{aggregator}},
	{135, "sequencer.Write", Control, from{aggregator, operator}},
	{136, "sequencer.Written", Control, from{aggregator}},
	{137, "sequencer.Outbid", Control, from{aggregator}},

	// Reading certified rounds.
	{6, "wire.Certified", Control, from{aggregator, operator}},
	{160, "wire.LateVotes", Control, from{aggregator, operator}},
	{7, "wire.LatestRequest", Control, from{certifier, aggregator, gateway, operator, learner}},
	{8, "wire.Latest", Control, from{certifier, aggregator}},
	{161, "wire.Poll", Control, from{gateway}},
	{162, "wire.PollAnswer", Control, from{certifier, aggregator}},
	{9, "wire.RoundsRequest", Control, from{aggregator, gateway, operator, learner}},
	{10, "wire.Rounds", Background, from{aggregator}},
	{11, "wire.ConsistencyRequest", Control, from{gateway}},
	{12, "wire.Consistency", Background, from{aggregator}},
	{13, "wire.AuditRequest", Control, from{gateway}},
	{14, "wire.AuditPage", Background, from{aggregator}},

	// A shard's log, among its replicas.
	{80, "shardlog.Signal", Control, from{aggregator}},
	{81, "shardlog.Append", Data, from{aggregator}},
	{82, "shardlog.Fetch", Control, from{aggregator}},
	{83, "shardlog.Fetched", Data, from{aggregator}},
	{77, "fence.Proof", Control, from{aggregator}},
	{98, "shardlog.TraceRequest", Control, from{aggregator}},
	{99, "shardlog.Trace", Data, from{aggregator}},

	// Claims and marks, which tie a shard's log to the committee.
	{70, "fence.Ask", Control, from{aggregator}},
	{71, "fence.Granted", Control, from{certifier}},
	{72, "fence.Note", Control, from{aggregator}},
	{73, "fence.Noted", Control, from{certifier}},
	{213, "fence.Heard", Control, from{certifier}},
	{74, "fence.Refused", Control, from{certifier}},
	{75, "fence.Ping", Control, from{aggregator}},
	{76, "fence.Pong", Control, from{certifier}},
	{68, "fence.TailRequest", Control, from{certifier}},
	{69, "fence.Tail", Control, from{aggregator}},
	{196, "fence.Unopened", Control, from{aggregator}},

	// Copying leaves, splitting, and reaching a replica by way of another.
	{20, "wire.LeavesRequest", Control, from{aggregator, learner}},
	{21, "wire.Leaves", Background, from{aggregator}},
	{22, "wire.Buckets", Background, from{aggregator}},
	{23, "wire.SplitProgress", Control, from{aggregator}},
	{28, "wire.Relay", Control, from{aggregator}},

	// A learner copies the log, and the seats ask who holds their marks.
	{84, "shardlog.Pull", Control, from{learner}},
	{85, "shardlog.Pulled", Background, from{aggregator}},
	{86, "wire.MarkQuery", Control, from{certifier}},
	{87, "wire.Holding", Control, from{aggregator, learner}},

	// A certifier that catches up.
	{55, "certifier.Inquiry", Control, from{certifier, operator}},
	{56, "certifier.Knowledge", Control, from{certifier}},
	{195, "floors.Note", Control, from{certifier}},

	// The chain of rosters. These are of every version: see AnyVersion.
	{240, "wire.Petition", Control, from{operator}},
	{241, "wire.Ruling", Control, from{certifier}},
	{242, "rosters.Report", Control, from{certifier}},
	{243, "wire.Counted", Control, from{certifier}},

	// Machines that have joined. These are of every version too, as a machine's service outlasts upgrades.
	{250, "wire.MachineQuery", Control, from{certifier, aggregator, operator}},
	{251, "wire.MachineReport", Control, from{machine}},
	{252, "wire.MachineSupply", Control, from{operator, machine}},
	{253, "wire.MachineStock", Control, from{machine}},

	// One instance of each certifier at a time.
	{190, "tenure.Request", Control, from{certifier}},
	{191, "tenure.Grant", Control, from{certifier}},
	{192, "wire.SeatRelay", Control, from{certifier, aggregator}},

	// Keeping nodes that have gone back in time from certifying old rounds again.
	{120, "rollback.Request", Control, from{certifier, aggregator, operator}},
	{121, "rollback.Answer", Control, from{certifier, checker, aggregator, gateway}},
	{122, "rollback.Fork", Control, from{certifier, checker, aggregator, gateway}},
	{123, "rollback.Recall", Control, from{certifier, checker, aggregator, gateway}},
	{124, "wire.Witnessed", Control, from{gateway}},

	// Checkers keep what they attest until it is archived, for a shard that loses every disk.
	{150, "wire.Archived", Control, from{aggregator}},
	{151, "kept.Request", Control, from{operator}},
	{152, "kept.Page", Control, from{certifier, checker}},
	{153, "wire.Recent", Control, from{certifier}},
}
