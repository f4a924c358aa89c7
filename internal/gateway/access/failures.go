package access

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/gateway/dispatch"
)

// What a caller is told of its rights and limits. They are made once, so that refusing is cheap.
var (
	needsToken   = unauthorized("this needs a valid access token; ask the gateway's operator for one")
	unknownToken = unauthorized("unknown access token; ask the gateway's operator for one")
	noTokens     = unauthorized("this gateway has no usable tokens.json, so it is closed; " + HowToOpen)

	foreignDeviceToken   = unauthorized("this device token is not for this network; its aud must be the first 16 hex digits of the network's id")
	malformedDeviceToken = unauthorized("a device token must be a JWT of at most 900 bytes, with alg EdDSA, a kid, a sub of 1 to 64 bytes and an exp")
	badAlgorithm         = unauthorized("the device token's alg must be EdDSA")
	badKeyID             = unauthorized("the device token's header needs a kid, and may have no crit")
	badSubject           = unauthorized("the device token's sub must be a string of 1 to 64 bytes")
	badExpiry            = unauthorized("the device token's exp must be a number of seconds since 1970, not milliseconds or a string")
	badStart             = unauthorized("the device token's nbf must be left out, or be a number of seconds since 1970")
	unknownMaker         = unauthorized("the device token's kid is not that of any maker's key")
	forgedDeviceToken    = unauthorized("the device token's signature is not its maker's")
	expiredDeviceToken   = unauthorized("the device token has expired; get another from the wallet's maker")
	earlyDeviceToken     = unauthorized("the device token is not valid yet, or lasts longer than its maker's may")
	revokedDevice        = unauthorized("this device has been revoked")
	tooManyChecks        = &pb.Failure{
		Refusal: pb.Refusal_REFUSAL_OVERLOADED, RetryAfterMs: 1000, GatewayBusy: true,
		Message: "this gateway has too many device tokens to check; try another, or try again shortly",
	}

	OverRate = dispatch.Refusal(pb.Refusal_REFUSAL_RATE_LIMITED, 1000, "over the rate limit; slow down")
	// Flooding is for a caller who has stayed far over its limits, and is hung up on.
	Flooding          = dispatch.Refusal(pb.Refusal_REFUSAL_RATE_LIMITED, 1000, "far over the rate limit; slow down")
	tooManyNeighbours = dispatch.Refusal(pb.Refusal_REFUSAL_RATE_LIMITED, 5000, "too many lookups whose proofs show other states; try again later")
	overQuota         = dispatch.Refusal(pb.Refusal_REFUSAL_RATE_LIMITED, 60_000, "over the daily quota of spends; try again later")
)

func unauthorized(why string) *pb.Failure {
	return dispatch.Refusal(pb.Refusal_REFUSAL_UNAUTHORIZED, 0, why)
}

// HowToOpen is what the operator of a gateway that has no tokens file must do.
const HowToOpen = "its operator must put the file back, or run `keelstone token add`, " +
	"or for a local development network `keelstone token open --dir D`"

// Only names from the tokens file become labels, so callers cannot add series.
var (
	limitedTotal = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "keelstone_gateway_limited_total", Help: "Requests over a limit, by the name of the token or maker and by the limit.",
	}, []string{"holder", "limit"})
	badDeviceTokensTotal = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "keelstone_gateway_bad_device_tokens_total", Help: "Device tokens that were refused, by reason.",
	}, []string{"reason"})
	badDeviceTokenReasons = map[*pb.Failure]string{
		badAlgorithm: "malformed", badKeyID: "malformed", badSubject: "malformed", badExpiry: "malformed", badStart: "malformed",
		malformedDeviceToken: "malformed", foreignDeviceToken: "other_network", unknownMaker: "unknown_key", forgedDeviceToken: "forged",
		expiredDeviceToken: "expired", earlyDeviceToken: "early", revokedDevice: "revoked", tooManyChecks: "unchecked",
	}
	openStreams = promauto.NewGauge(prometheus.GaugeOpts{Name: "keelstone_gateway_streams", Help: "Open streams of every kind."})
)

// anonymousHolder can be no token's name.
const anonymousHolder = "(no token)"
