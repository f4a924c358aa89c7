package proof

import (
	"errors"
	"fmt"
)

var (
	// ErrInvalid marks anything that is malformed or does not verify.
	ErrInvalid = errors.New("invalid")
	// ErrUnknownEpoch means that a later committee signed. Fetch the handovers,
	// pass them to Verifier.Learn and verify again.
	ErrUnknownEpoch = errors.New("signed in an unknown epoch")
	// ErrStale means that an "unspent" answer is older than was asked for, or that
	// a gateway answered from a finished epoch. Ask again, or ask another gateway.
	ErrStale = errors.New("stale answer")
	// ErrNeedsRefresh means that a proof is well formed, but rests on keys that
	// have retired. It is shown neither true nor false: Client.Refresh finds out.
	ErrNeedsRefresh = errors.New("needs refresh")
)

// invalid returns an ErrInvalid that reads "invalid <thing>: <reason>".
func invalid(format string, args ...any) error {
	return fmt.Errorf("%w %s", ErrInvalid, fmt.Sprintf(format, args...))
}
