package dispatch

import (
	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/cluster/wire"
)

// What a client is told when there is no proof. They are made once, so that refusing is cheap.
var (
	forged     = Refusal(pb.Refusal_REFUSAL_INVALID, 0, "the signature is not the owner's, or is for another network; one in P-256 must be normalized to an even y")
	Overloaded = Refusal(pb.Refusal_REFUSAL_OVERLOADED, 1000, "overloaded; try again shortly")
	full       = Refusal(pb.Refusal_REFUSAL_FULL, 60_000, "the shard is out of memory or disk; try again later")
	noQuorum   = Refusal(pb.Refusal_REFUSAL_NO_QUORUM, 500, "no quorum: rounds are paused; try again shortly")
	shardDown  = Refusal(pb.Refusal_REFUSAL_NO_QUORUM, 500, "no quorum: this gateway cannot reach the state's shard; try again shortly, or try another")
	notYet     = Refusal(pb.Refusal_REFUSAL_NO_QUORUM, 500, "min_round has not been certified yet; try again later")
	tooLate    = Refusal(pb.Refusal_REFUSAL_TOO_LATE, 1000, "the spend's last round is under ten rounds away; sign it again with a later one")
	readOnly   = Refusal(pb.Refusal_REFUSAL_NO_QUORUM, 500, "this is a mirror, which takes no spends; send it to a gateway")
	mirrorLate = Refusal(pb.Refusal_REFUSAL_NO_QUORUM, 500, "this mirror gets its rounds too late to show that a state is still unspent; ask a gateway")
	outOfTouch = Refusal(pb.Refusal_REFUSAL_NO_QUORUM, 500, "this gateway has lost touch with the network, or under five certifiers can confirm its newest round, so the state may have been spent since; try another")
	noAnswer   = &pb.Failure{RetryAfterMs: 250, Message: "the spend may have been logged, but has no outcome yet; send the same spend again"}
	overdue    = &pb.Failure{RetryAfterMs: 250, Message: "the deadline round is certified, but the spend's shard has sent no proof of its outcome; send the same spend again"}
)

// shardDownInACrowd has clients wait as long as they will. Each retry costs what a spend for a sound shard does, and takes its room.
var shardDownInACrowd = Refusal(shardDown.Refusal, 2000, shardDown.Message)

func (d *Dispatcher) shardDown() *pb.Failure {
	if d.view.Crowded.Load() {
		return shardDownInACrowd
	}
	return shardDown
}

// AllOverloaded takes the place of Overloaded while no shard has room, or the gateway has none. It
// has clients hold back, which they must not do for one shard of several.
var AllOverloaded = &pb.Failure{Refusal: pb.Refusal_REFUSAL_OVERLOADED, RetryAfterMs: 1000, GatewayBusy: true, Message: "the network is overloaded; try again shortly"}

// The reasons of the replicas that a mirror plays. No node sends them.
const (
	ReadOnly wire.Reason = 255
	Behind   wire.Reason = 254
)

// afterLooking has the refusals that a leader gives only once it has looked for the spend in its tree and its log.
var afterLooking = map[wire.Reason]*pb.Failure{wire.Full: notLogged(full), wire.NoQuorum: notLogged(noQuorum), wire.TooLate: notLogged(tooLate)}

func notLogged(f *pb.Failure) *pb.Failure {
	return &pb.Failure{Refusal: f.Refusal, RetryAfterMs: f.RetryAfterMs, Message: f.Message, NotLogged: true}
}

const unprovenMessage = "the deadline round was certified while the shard was down, and its cut stops short of the spend; " +
	"this is unproven, so send the same spend again"

// Refusal makes the reason for a refusal.
func Refusal(why pb.Refusal, retryAfterMs uint32, message string) *pb.Failure {
	return &pb.Failure{Refusal: why, RetryAfterMs: retryAfterMs, Message: message}
}

// ShardRefusal translates a shard's reason.
func ShardRefusal(reason wire.Reason) *pb.Failure {
	switch reason {
	case wire.Invalid:
		return forged
	case wire.Overloaded:
		return Overloaded
	case wire.Full:
		return full
	case wire.TooLate:
		return tooLate
	case ReadOnly:
		return readOnly
	case Behind:
		return outOfTouch
	}
	return noQuorum
}

// Refused makes the reply to a request of which nothing was logged.
func Refused(why *pb.Failure) Reply { return Reply{Outcome: pb.Outcome_OUTCOME_REFUSED, Failure: why} }

// Unreachable reports that the request was refused because its shard is down, or cut off from this gateway.
func (r Reply) Unreachable() bool { return r.Failure == shardDown || r.Failure == shardDownInACrowd }
