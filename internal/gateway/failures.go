package gateway

import (
	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/cluster/wire"
)

// What a client is told when there is no proof. They are made once, so that refusing is cheap.
var (
	forged     = refusal(pb.Refusal_REFUSAL_INVALID, 0, "the signature is not the owner's, or is for another network")
	overloaded = refusal(pb.Refusal_REFUSAL_OVERLOADED, 1000, "overloaded; try again shortly")
	full       = refusal(pb.Refusal_REFUSAL_FULL, 60_000, "the shard is out of memory or disk; try again later")
	noQuorum   = refusal(pb.Refusal_REFUSAL_NO_QUORUM, 500, "no quorum: rounds are paused; try again shortly")
	shardDown  = refusal(pb.Refusal_REFUSAL_NO_QUORUM, 500, "no quorum: this gateway cannot reach the state's shard; try again shortly, or try another")
	notYet     = refusal(pb.Refusal_REFUSAL_NO_QUORUM, 500, "min_round has not been certified yet; try again later")
	needsToken = refusal(pb.Refusal_REFUSAL_UNAUTHORIZED, 0, "this needs a valid access token; ask the gateway's operator for one")
	noTokens   = refusal(pb.Refusal_REFUSAL_UNAUTHORIZED, 0, "this gateway has no usable tokens.json, so it is closed; "+HowToAdmit)
	overRate   = refusal(pb.Refusal_REFUSAL_RATE_LIMITED, 1000, "over the rate limit; slow down")
	// flooding is for a caller who has stayed far over its limits, and is hung up on.
	flooding          = refusal(pb.Refusal_REFUSAL_RATE_LIMITED, 1000, "far over the rate limit; slow down")
	tooManyNeighbours = refusal(pb.Refusal_REFUSAL_RATE_LIMITED, 5000, "too many lookups whose proofs show other states; try again later")
	overQuota         = refusal(pb.Refusal_REFUSAL_RATE_LIMITED, 60_000, "over the daily quota of spends; try again later")

	noAnswer = &pb.Failure{RetryAfterMs: 250, Message: "the spend may have been logged, but has no outcome yet; send the same spend again"}
)

// HowToAdmit is what the operator of a gateway that has no tokens file must do.
const HowToAdmit = "its operator must put the file back, or run `keelstone token add`, " +
	"or for a local development network `keelstone token open --dir D`"

const unprovenMessage = "the deadline round was certified while the shard was down, and its cut stops short of the spend; " +
	"this is unproven, so send the same spend again"

func refusal(why pb.Refusal, retryAfterMs uint32, message string) *pb.Failure {
	return &pb.Failure{Refusal: why, RetryAfterMs: retryAfterMs, Message: message}
}

// shardRefusal translates a shard's reason.
func shardRefusal(reason wire.Reason) *pb.Failure {
	switch reason {
	case wire.Invalid:
		return forged
	case wire.Overloaded:
		return overloaded
	case wire.Full:
		return full
	}
	return noQuorum
}

func refused(why *pb.Failure) reply { return reply{outcome: pb.Outcome_OUTCOME_REFUSED, failure: why} }
