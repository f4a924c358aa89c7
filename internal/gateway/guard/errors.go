package guard

import (
	"encoding"
	"errors"
	"fmt"
	"net/http"
	"os"

	"connectrpc.com/connect"
)

var (
	// ErrOverBudget is for a caller who cannot pay for the memory that a call needs.
	ErrOverBudget = Exhausted("too much is unfinished for this caller; wait for its other calls to end")
	// ErrCutOff ends a stream of any kind that the gateway has closed.
	ErrCutOff = errors.New("the gateway closed the stream; open another and send what is pending again")

	errorWriter = connect.NewErrorWriter()
)

// Exhausted returns the error for a call that is over a limit.
func Exhausted(message string) error {
	return connect.NewError(connect.CodeResourceExhausted, errors.New(message))
}

// BadBody returns the error for a call whose body could not be read or decoded.
// One that came too slowly is not called malformed, as clients would not send it again.
func BadBody(err error) error {
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return connect.NewError(connect.CodeDeadlineExceeded, err)
	}
	return connect.NewError(connect.CodeInvalidArgument, err)
}

// WriteError answers r with err, in r's own protocol.
func WriteError(w http.ResponseWriter, r *http.Request, err error) {
	_ = errorWriter.Write(w, r, err) // its caller may have gone
}

// ParseField reads a request's field, and names it in any error.
func ParseField(name, text string, into encoding.TextUnmarshaler) error {
	if text == "" {
		return fmt.Errorf("%s is missing", name)
	}
	if err := into.UnmarshalText([]byte(text)); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}
