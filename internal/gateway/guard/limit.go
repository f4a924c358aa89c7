package guard

import (
	"errors"
	"net/http"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/gorilla/websocket"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/api/keelstone/v1/keelstonev1connect"
	"keelstone.example/keelstone/internal/gateway/access"
)

// Kind says how Limit limits a call.
type Kind uint8

// The kinds of call.
const (
	Metered     Kind = iota // counts as one request
	SelfMetered             // its handler meters it, as a refusal is one of its outcomes
	Streaming               // counts as one request and one open stream, and lasts as long as its connection
	Auditing                // is Streaming, for those who have the right
	FollowUp                // is Metered, but refused only in a flood: an answer that took the caller's last request is of no use without it
)

// Limit applies the caller's rights and rates, before the call's body is read.
func Limit(gate *access.Gate, next http.Handler, kind Kind) http.Handler {
	return Uncached(func(w http.ResponseWriter, r *http.Request) {
		v := CallOf(r.Context())
		err := v.check(r, kind)
		if err == nil && (kind == Streaming || kind == Auditing) {
			opened := gate.OpenStream(v.Caller)
			if opened {
				defer gate.CloseStream(v.Caller)
				v.Conn.Probe()
				v.Stream = gate.Keep(tokenOf(r), v.Conn.ClientOf(r), v.Caller)
				w.Header().Set("X-Accel-Buffering", "no") // or nginx holds messages until its buffer is full
				err = v.clearDeadlines(r)
			} else {
				closeHTTP1(w, r)
				err = Exhausted("too many open streams; close some, or try again later")
			}
		}
		if err != nil {
			WriteError(w, r, err)
			return
		}
		next.ServeHTTP(w, r)
		if kind == SelfMetered && !v.Counted {
			CountRefusal(r, v.Caller)
		}
	})
}

// clearDeadlines lets a stream last. Only the body of Exchange over HTTP/2 has no end, so every other must arrive
// in the usual time. The server drops the read deadline itself at a body's end, and for a WebSocket.
func (v *Call) clearDeadlines(r *http.Request) error {
	err := v.Control.SetWriteDeadline(time.Time{})
	if r.ProtoMajor == 2 && r.URL.Path == keelstonev1connect.GatewayExchangeProcedure {
		err = errors.Join(err, v.Control.SetReadDeadline(time.Time{}))
	}
	return err
}

// UnlessFlooding serves what uses none of the caller's rate, as often as the caller may be refused.
func UnlessFlooding(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		CountRefusal(r, CallOf(r.Context()).Caller)
		next.ServeHTTP(w, r)
	})
}

// check counts a call against its caller's rate, and says why it may not go on.
func (v *Call) check(r *http.Request, kind Kind) error {
	if v.badToken.GetGatewayBusy() {
		return connect.NewError(connect.CodeUnavailable, errors.New(v.badToken.Message))
	}
	if v.badToken != nil {
		CountRefusal(r, v.Caller)
		return connect.NewError(connect.CodeUnauthenticated, errors.New(v.badToken.Message))
	}
	if isForm(r) {
		CountRefusal(r, v.Caller)
		return connect.NewError(connect.CodeInvalidArgument, errors.New("send the header 'Content-Type: application/json'"))
	}
	if kind == SelfMetered {
		return nil
	}
	why := v.Caller.Admit(false)
	if why == access.Flooding {
		v.Conn.HangUpOn(v.Caller)
	}
	if why != nil && (kind != FollowUp || why != access.OverRate) {
		return Exhausted(access.OverRate.Message)
	}
	if kind == Auditing {
		return v.Caller.MayAudit()
	}
	return nil
}

// ErrOutdated ends a stream whose client would be better served by a new one.
var ErrOutdated = connect.NewError(connect.CodeUnavailable, errors.New("the caller's token or rights have changed; open the stream again"))

// CheckStream returns the error that ends a stream of answers, or nil if it may go on.
func (v *Call) CheckStream() error {
	switch why, outdated := v.Stream.Check(); {
	case outdated:
		return ErrOutdated
	case why != nil:
		return connect.NewError(connect.CodeUnauthenticated, errors.New(why.Message))
	}
	return nil
}

// isForm reports whether r has the content type that curl gives a body by
// default, which the RPC library would refuse without a word.
func isForm(r *http.Request) bool {
	return r.Header.Get("Content-Type") == "application/x-www-form-urlencoded"
}

func tokenOf(r *http.Request) string {
	if header := r.Header.Get("Authorization"); header != "" {
		if scheme, token, _ := strings.Cut(header, " "); strings.EqualFold(scheme, "Bearer") {
			return strings.TrimSpace(token)
		}
		return header // matches no token, and so gets a clear error
	}
	for _, protocol := range websocket.Subprotocols(r) {
		if token, ok := strings.CutPrefix(protocol, pb.TokenSubprotocol); ok {
			return token
		}
	}
	return ""
}
