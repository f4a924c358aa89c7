package intake

import (
	"errors"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/gateway/dispatch"
	"keelstone.example/keelstone/proof"
)

// ErrBadNonce is for a nonce of the wrong size, or one that its client forgot to draw.
var ErrBadNonce = errors.New("a nonce must be 16 random bytes, not all zero")

// ParseOrder fills in what a stream's or a datagram's request asks for, or says why it is invalid.
func ParseOrder(r *pb.StreamRequest, o *dispatch.Order) *pb.Failure {
	o.Lookup, o.MinRound = len(r.StateId) > 0, r.MinRound
	var err error
	switch {
	case !o.Lookup:
		o.Spend, err = proof.ParseSignedSpend(r.Spend)
		o.ID = o.Spend.StateID()
	case len(r.StateId) != proof.HashSize || len(r.Spend) > 0:
		err = errors.New("a lookup needs a state_id of 32 bytes, and no spend")
	case len(r.Nonce) > 0 && len(r.Nonce) != proof.NonceSize:
		err = ErrBadNonce
	default:
		o.ID = proof.Hash(r.StateId)
		if copy(o.Nonce[:], r.Nonce) > 0 && o.Nonce.IsZero() {
			err = ErrBadNonce
		}
	}
	if err != nil {
		return dispatch.Refusal(pb.Refusal_REFUSAL_INVALID, 0, err.Error())
	}
	return nil
}
