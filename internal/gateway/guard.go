package gateway

import (
	"errors"
	"net/http"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/gorilla/websocket"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/gateway/access"
)

// callKind says how guard limits a call.
type callKind uint8

const (
	metered     callKind = iota // counts as one request
	selfMetered                 // its handler meters it, as a refusal is one of its outcomes
	streaming                   // counts as one request and one open stream, and lasts as long as its connection
	auditing                    // is streaming, for those who have the right
)

var errorWriter = connect.NewErrorWriter()

// guard applies the caller's rights and rates, before the call's body is read.
func (g *Gateway) guard(next http.Handler, kind callKind) http.Handler {
	return uncached(func(w http.ResponseWriter, r *http.Request) {
		v := visitOf(r.Context())
		err := v.check(r, kind)
		if err == nil && (kind == streaming || kind == auditing) {
			opened := g.access.OpenStream(v.caller)
			if opened {
				defer g.access.CloseStream(v.caller)
				w.Header().Set("X-Accel-Buffering", "no") // or nginx holds messages until its buffer is full
				err = errors.Join(v.control.SetReadDeadline(time.Time{}), v.control.SetWriteDeadline(time.Time{}))
			} else {
				err = exhausted("too many open streams; close some, or try again later")
			}
		}
		if err != nil {
			_ = errorWriter.Write(w, r, err) // the caller may have gone
			return
		}
		next.ServeHTTP(w, r)
		if kind == selfMetered && !v.understood {
			countRefusal(r, v.caller)
		}
	})
}

// check counts a call against its caller's rate, and says why it may not go on.
func (v *visit) check(r *http.Request, kind callKind) error {
	if v.badToken.GetGatewayBusy() {
		return connect.NewError(connect.CodeUnavailable, errors.New(v.badToken.Message))
	}
	if v.badToken != nil {
		countRefusal(r, v.caller)
		return connect.NewError(connect.CodeUnauthenticated, errors.New(v.badToken.Message))
	}
	if isForm(r) {
		countRefusal(r, v.caller)
		return connect.NewError(connect.CodeInvalidArgument, errors.New("send the header 'Content-Type: application/json'"))
	}
	if kind == selfMetered {
		return nil
	}
	why := v.caller.Admit(false)
	if why == access.Flooding {
		v.connection.hangUpOn(v.caller)
	}
	if why != nil {
		return exhausted(access.OverRate.Message)
	}
	if kind == auditing {
		return v.caller.MayAudit()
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
