// Package guard stands between the HTTP server and every handler. It finds out who is
// calling, charges them for the memory that their request will hold before it is taken,
// and applies their rights and rates. Callers without a token cannot use up the rest's.
package guard

import (
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/api/keelstone/v1/keelstonev1connect"
	"keelstone.example/keelstone/internal/gateway/access"
	"keelstone.example/keelstone/internal/gateway/conns"
)

// Handler is what every request meets first, whatever its path. It
// finds out who is calling, and charges them for the memory that the request
// will hold, before any of its body is read.
type Handler struct {
	access *access.Gate
	// plain, by path, is a short cut past routes for the calls that carry the load.
	plain              map[string]PlainHandler
	routes, overBudget http.Handler
}

// New returns the Handler in front of routes.
func New(gate *access.Gate, routes http.Handler, plain map[string]PlainHandler) *Handler {
	return &Handler{access: gate, plain: plain, routes: allowBrowsers(routes), overBudget: allowBrowsers(http.HandlerFunc(refuseOverBudget))}
}

// The paths that are answered even to a caller who is out of memory.
const (
	PingPath   = "/ping"
	HealthPath = "/health"
)

// Bounds on a request. docs/reference/api.md lists them for clients.
const (
	maxHeaders     = 100
	maxLargeBodies = 16 // being read for one caller
	// SmallBody is the body that a call's cost covers.
	SmallBody = 4 << 10
)

// Call is what a handler knows of its HTTP request.
type Call struct {
	Caller *access.Caller
	// Stream is set for a call that lasts as long as its connection.
	Stream *access.StreamToken
	// badToken is why its token was refused, if it was.
	badToken *pb.Failure
	Conn     *conns.Conn
	Control  *http.ResponseController
	// Counted is set by a handler that meters its own calls, once it has.
	Counted bool
}

type callKey struct{}

// CallOf returns the Call of a request that has passed the Handler.
func CallOf(ctx context.Context) *Call { return ctx.Value(callKey{}).(*Call) }

// CountRefusal notes a refusal of r that is its caller's fault, and may hang up.
func CountRefusal(r *http.Request, from *access.Caller) {
	if from.Refuse(access.OverRate) == access.Flooding {
		conns.FromContext(r.Context()).HangUpOn(from)
	}
}

func (h *Handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	conn := conns.FromContext(r.Context())
	if _, count := measureHeaders(r); count > maxHeaders {
		refuseHeaders(w)
		return
	}
	from, badToken := h.access.Identify(tokenOf(r), conn.ClientOf(r))
	arrived := conn.BeginCall(from)
	defer conn.EndCall()
	if r.ProtoMajor == 2 {
		conn.SpeaksHTTP2()
	}
	if isProbe(r) {
		conn.NoteProbe()
	} else {
		conn.NoteCall()
	}
	if conn.Retiring() || sentAhead(r, arrived) {
		w.Header().Set("Connection", "close") // HTTP/2 makes this a GOAWAY
	}

	cost := costOf(r)
	affordable := from.Memory.Take(cost)
	if !affordable {
		h.refuseUnaffordable(w, r, from)
		return
	}
	defer from.Memory.Refund(cost)

	// A plain call within its token's rate does without Finish, which would add a
	// frame to each answer. That rate and the write timeout bound what it leaves.
	if plain := h.plain[r.URL.Path]; plain != nil && !from.Anonymous() && IsPlain(r) {
		if needsCORS(r) {
			anyPage.HandlerFunc(w, r) // only sets headers
		}
		plain(w, r, from)
		return
	}
	serve(h.routes, w, r, &Call{Caller: from, badToken: badToken, Conn: conn})
}

func isProbe(r *http.Request) bool { return r.URL.Path == PingPath || r.URL.Path == HealthPath }

// sentAhead reports whether much more arrived than r itself. The rest could be the
// next request's headers, which the server would then hold with nobody paying.
func sentAhead(r *http.Request, arrived int64) bool {
	if r.ProtoMajor == 2 || arrived <= conns.FreeBytes {
		return false
	}
	text, _ := measureHeaders(r)
	return arrived-text-max(0, r.ContentLength) > conns.FreeBytes
}

func costOf(r *http.Request) int64 {
	cost := access.CallCost + headersCost(r)
	if r.URL.Path == keelstonev1connect.GatewayExchangeProcedure {
		cost += access.MessageCost
	}
	return cost
}

// headersCost counts the URL twice, as it is kept both as it came and parsed.
func headersCost(r *http.Request) int64 {
	text, count := measureHeaders(r)
	return text + count*conns.HeaderCost + int64(len(r.RequestURI))
}

func measureHeaders(r *http.Request) (text, count int64) {
	text, count = int64(len(r.Host)+len(r.RequestURI)), int64(len(r.Trailer))
	for name, values := range r.Header {
		for _, value := range values {
			text += int64(len(name) + len(value))
			count++
		}
	}
	return text, count
}

// refuseUnaffordable answers a request that its caller cannot pay for. That too takes
// memory until the answer is read, so the connection pays.
func (h *Handler) refuseUnaffordable(w http.ResponseWriter, r *http.Request, from *access.Caller) {
	v := &Call{Caller: from, Conn: conns.FromContext(r.Context())}
	cost := access.CallCost + headersCost(r)
	affordable := v.Conn.Overdraw(cost)
	defer v.Conn.Overdraw(-cost)
	if !affordable {
		v.Conn.HangUpOn(from)
	}
	// A client with a token sends the first two without it, and they cost no more
	// than a refusal. So a flood from its address must not stop them.
	if r.Method == http.MethodOptions || isProbe(r) {
		serve(h.routes, w, r, v)
		return
	}
	CountRefusal(r, from)
	serve(h.overBudget, w, r, v)
}

// refuseHeaders is quick, as the server keeps the headers until it has answered,
// and would wait for the body first.
func refuseHeaders(w http.ResponseWriter) {
	control := http.NewResponseController(w)
	// These fail only if the caller has gone.
	_ = control.SetReadDeadline(conns.LongAgo)
	_ = control.SetWriteDeadline(time.Now().Add(time.Second))
	w.Header().Set("Connection", "close")
	w.WriteHeader(http.StatusRequestHeaderFieldsTooLarge)
}

// closeHTTP1 keeps the server from waiting for a refused request's body, and frees its connection.
func closeHTTP1(w http.ResponseWriter, r *http.Request) {
	if r.ProtoMajor == 1 {
		w.Header().Set("Connection", "close")
	}
}

func refuseOverBudget(w http.ResponseWriter, r *http.Request) {
	closeHTTP1(w, r)
	WriteError(w, r, ErrOverBudget)
}

// serve runs a handler, and returns once the request holds no more memory.
func serve(next http.Handler, w http.ResponseWriter, r *http.Request, v *Call) {
	v.Control = http.NewResponseController(w)
	r = r.WithContext(context.WithValue(r.Context(), callKey{}, v))
	if r.ProtoMajor == 2 && r.Method != http.MethodPost {
		r.Body.Close() // no handler reads it, and HTTP/2 would keep what arrives
	}
	if r.Method == http.MethodPost && r.URL.Path == keelstonev1connect.GatewayExchangeProcedure {
		r.Body = &envelopedBody{ReadCloser: r.Body}
	} else if r.Method == http.MethodPost {
		body := &meteredBody{ReadCloser: r.Body, from: v.Caller}
		defer body.refund()
		r.Body = body
	}
	next.ServeHTTP(w, r)
	Finish(w, r)
}

// Finish waits until an HTTP/2 answer is written. The server would do that after
// the handler's return, where a client that grants no window could keep a
// thousand calls on each connection that nobody pays for.
func Finish(w http.ResponseWriter, r *http.Request) {
	if r.ProtoMajor == 2 {
		r.Body.Close()
		_ = http.NewResponseController(w).Flush() // the caller may have gone
	}
}

// meteredBody is the body of a call with one message. No real one is over
// SmallBody, so one that gets that far pays for the largest, and only a few may.
type meteredBody struct {
	io.ReadCloser
	from  *access.Caller
	read  int
	large bool // it has been charged as such
	err   error
}

var errTooLarge = Exhausted("the message is larger than 64 KiB")

func (b *meteredBody) Read(p []byte) (int, error) {
	if b.err != nil {
		return 0, b.err
	}
	n, err := b.ReadCloser.Read(p)
	b.read += n
	if b.read > SmallBody && !b.large {
		b.large = true
		affordable := b.from.Memory.Charge(access.MessageCost)
		others := b.from.LargeBodies.Add(1) - 1
		if !affordable || others >= maxLargeBodies {
			b.err = ErrOverBudget
		}
	}
	// The RPC library refuses a message that is too large, but reads it to its end first.
	if b.read > 2*pb.MaxRequestBytes {
		b.err = errTooLarge
	}
	if b.err != nil {
		return n, b.err
	}
	if err != nil && !errors.Is(err, io.EOF) {
		err = BadBody(err)
	}
	return n, err
}

func (b *meteredBody) refund() {
	if b.large {
		b.from.Memory.Refund(access.MessageCost)
		b.from.LargeBodies.Add(-1)
	}
}
