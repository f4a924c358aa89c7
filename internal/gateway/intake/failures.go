package intake

import (
	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/gateway/admission"
	"keelstone.example/keelstone/internal/gateway/dispatch"
)

// What a client is told when there is no proof. They are made once, so that refusing is cheap.
var (
	// Busy is for want of room.
	Busy = &pb.Failure{
		Refusal: pb.Refusal_REFUSAL_OVERLOADED, RetryAfterMs: 1000, GatewayBusy: true,
		Message: "this gateway is overloaded; try another, or try again shortly",
	}
	wasteful = dispatch.Refusal(pb.Refusal_REFUSAL_OVERLOADED, 1000,
		"overloaded, and this caller's requests have mostly been forged, repeated, old or alike; try again shortly")
)

// Refusals has what is said for each verdict.
var Refusals = [...]*pb.Failure{admission.Admitted: nil, admission.Busy: Busy, admission.Wasteful: wasteful}

// LosesPasses reports that a shard could not take an admitted spend. With passes, its client's retries and polls would
// all skip admission, just when most of what a gateway is offered consists of them, as it does after a pause.
// A refusal of the spend itself revokes nothing, since a forger could then take an owner's passes.
func LosesPasses(final dispatch.Reply) bool {
	why := final.Failure.GetRefusal()
	return !final.Lookup && (final.Failure == dispatch.Overloaded || final.Failure == dispatch.AllOverloaded || why == pb.Refusal_REFUSAL_NO_QUORUM || why == pb.Refusal_REFUSAL_FULL)
}
