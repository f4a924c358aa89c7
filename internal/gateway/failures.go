package gateway

import (
	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/gateway/dispatch"
)

// What a client is told when there is no proof. They are made once, so that refusing is cheap.
var (
	busy = &pb.Failure{
		Refusal: pb.Refusal_REFUSAL_OVERLOADED, RetryAfterMs: 1000, GatewayBusy: true,
		Message: "this gateway is overloaded; try another, or try again shortly",
	}
	wasteful = dispatch.Refusal(pb.Refusal_REFUSAL_OVERLOADED, 1000,
		"overloaded, and this caller's requests have mostly been forged, repeated, old or alike; try again shortly")
	overloaded = dispatch.Overloaded
	needsToken = dispatch.Refusal(pb.Refusal_REFUSAL_UNAUTHORIZED, 0, "this needs a valid access token; ask the gateway's operator for one")
	noTokens   = dispatch.Refusal(pb.Refusal_REFUSAL_UNAUTHORIZED, 0, "this gateway has no usable tokens.json, so it is closed; "+HowToAdmit)
	overRate   = dispatch.Refusal(pb.Refusal_REFUSAL_RATE_LIMITED, 1000, "over the rate limit; slow down")
	// flooding is for a caller who has stayed far over its limits, and is hung up on.
	flooding          = dispatch.Refusal(pb.Refusal_REFUSAL_RATE_LIMITED, 1000, "far over the rate limit; slow down")
	tooManyNeighbours = dispatch.Refusal(pb.Refusal_REFUSAL_RATE_LIMITED, 5000, "too many lookups whose proofs show other states; try again later")
	overQuota         = dispatch.Refusal(pb.Refusal_REFUSAL_RATE_LIMITED, 60_000, "over the daily quota of spends; try again later")
)

// HowToAdmit is what the operator of a gateway that has no tokens file must do.
const HowToAdmit = "its operator must put the file back, or run `keelstone token add`, " +
	"or for a local development network `keelstone token open --dir D`"
