package gateway

import (
	"context"
	"io"
	"net/http"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/api/keelstone/v1/keelstonev1connect"
	"keelstone.example/keelstone/internal/gateway/access"
)

// door is the handler that every request meets first, whatever its path. It
// finds out who is calling, and charges them for the memory that the request
// will hold, before any of its body is read.
type door struct {
	access  *access.Gate
	proxies proxies
	// plain, by path, is a short cut past routes for the calls that carry the load.
	plain              map[string]plainHandler
	routes, overBudget http.Handler
}

// visit is what a handler knows of its HTTP request.
type visit struct {
	caller *access.Caller
	// badToken is why its token was refused, if it was.
	badToken   *pb.Failure
	connection *connection
	control    *http.ResponseController
	// understood is set by a handler that meters its own calls, once it has.
	understood bool
}

type visitKey struct{}

func visitOf(ctx context.Context) *visit { return ctx.Value(visitKey{}).(*visit) }

// countRefusal notes a refusal of r that is its caller's fault, and may hang up.
func countRefusal(r *http.Request, from *access.Caller) {
	if from.Refuse(access.OverRate) == access.Flooding {
		connectionOf(r.Context()).hangUpOn(from)
	}
}

func (d *door) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	conn := connectionOf(r.Context())
	if len(r.Header)+len(r.Trailer) > maxHeaders {
		refuseHeaders(w)
		return
	}
	from, badToken := d.access.Identify(tokenOf(r), d.proxies.clientOf(r, conn))
	arrived := conn.beginCall(from)
	defer conn.endCall()
	if r.ProtoMajor == 2 {
		conn.speaksHTTP2()
	}
	if clock()-conn.born > retireAfter || sentAhead(r, arrived) {
		w.Header().Set("Connection", "close") // HTTP/2 makes this a GOAWAY
	}

	cost := costOf(r)
	affordable := from.Memory.Take(cost)
	if !affordable {
		d.turnAway(w, r, from)
		return
	}
	defer from.Memory.Refund(cost)

	// A plain call within its token's rate does without finish, which would add a
	// frame to each answer. That rate and the write timeout bound what it leaves.
	if plain := d.plain[r.URL.Path]; plain != nil && !from.Anonymous() && isPlain(r) && !needsCORS(r) {
		plain(w, r, from)
		return
	}
	serve(d.routes, w, r, &visit{caller: from, badToken: badToken, connection: conn})
}

// sentAhead reports whether much more arrived than r itself. The rest could be the
// next request's headers, which the server would then hold with nobody paying.
func sentAhead(r *http.Request, arrived int64) bool {
	if r.ProtoMajor == 2 || arrived <= freeBytes {
		return false
	}
	text, _ := measureHeaders(r)
	return arrived-text-max(0, r.ContentLength) > freeBytes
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
	return text + count*headerCost + int64(len(r.RequestURI))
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

// turnAway answers a request that its caller cannot pay for. That too takes
// memory until the answer is read, so the connection pays.
func (d *door) turnAway(w http.ResponseWriter, r *http.Request, from *access.Caller) {
	v := &visit{caller: from, connection: connectionOf(r.Context())}
	cost := access.CallCost + headersCost(r)
	affordable := v.connection.overdraw(cost)
	defer v.connection.overdraw(-cost)
	if !affordable {
		v.connection.hangUpOn(from)
	}
	// A client with a token sends the first two without it, and they cost no more
	// than a refusal. So a flood from its address must not stop them.
	if r.Method == http.MethodOptions || r.URL.Path == pingPath || r.URL.Path == healthPath {
		serve(d.routes, w, r, v)
		return
	}
	countRefusal(r, from)
	serve(d.overBudget, w, r, v)
}

// refuseHeaders is quick, as the server keeps the headers until it has answered,
// and would wait for the body first.
func refuseHeaders(w http.ResponseWriter) {
	control := http.NewResponseController(w)
	// These fail only if the caller has gone.
	_ = control.SetReadDeadline(longAgo)
	_ = control.SetWriteDeadline(time.Now().Add(time.Second))
	w.Header().Set("Connection", "close")
	w.WriteHeader(http.StatusRequestHeaderFieldsTooLarge)
}

var errOverBudget = exhausted("too much is unfinished for this caller; wait for its other calls to end")

func refuseOverBudget(w http.ResponseWriter, r *http.Request) {
	if r.ProtoMajor == 1 {
		w.Header().Set("Connection", "close") // or the server would first wait for the body
	}
	_ = errorWriter.Write(w, r, errOverBudget) // the caller may have gone
}

// serve runs a handler, and returns once the request holds no more memory.
func serve(next http.Handler, w http.ResponseWriter, r *http.Request, v *visit) {
	v.control = http.NewResponseController(w)
	r = r.WithContext(context.WithValue(r.Context(), visitKey{}, v))
	if r.ProtoMajor == 2 && r.Method != http.MethodPost {
		r.Body.Close() // no handler reads it, and HTTP/2 would keep what arrives
	}
	if r.Method == http.MethodPost && r.URL.Path != keelstonev1connect.GatewayExchangeProcedure {
		body := &meteredBody{ReadCloser: r.Body, from: v.caller}
		defer body.refund()
		r.Body = body
	}
	next.ServeHTTP(w, r)
	finish(w, r)
}

// finish waits until an HTTP/2 answer is written. The server would do that after
// the handler's return, where a client that grants no window could keep a
// thousand calls on each connection that nobody pays for.
func finish(w http.ResponseWriter, r *http.Request) {
	if r.ProtoMajor == 2 {
		r.Body.Close()
		_ = http.NewResponseController(w).Flush() // the caller may have gone
	}
}

// meteredBody is the body of a call with one message. No real one is over
// smallBody, so one that gets that far pays for the largest, and only a few may.
type meteredBody struct {
	io.ReadCloser
	from  *access.Caller
	read  int
	large bool // it has been charged as such
	err   error
}

var errTooLarge = exhausted("the message is larger than 64 KiB")

func (b *meteredBody) Read(p []byte) (int, error) {
	if b.err != nil {
		return 0, b.err
	}
	n, err := b.ReadCloser.Read(p)
	b.read += n
	if b.read > smallBody && !b.large {
		b.large = true
		affordable := b.from.Memory.Charge(access.MessageCost)
		others := b.from.LargeBodies.Add(1) - 1
		if !affordable || others >= maxLargeBodies {
			b.err = errOverBudget
		}
	}
	// The RPC library refuses a message that is too large, but reads it to its end first.
	if b.read > 2*pb.MaxRequestBytes {
		b.err = errTooLarge
	}
	if b.err != nil {
		return n, b.err
	}
	return n, err
}

func (b *meteredBody) refund() {
	if b.large {
		b.from.Memory.Refund(access.MessageCost)
		b.from.LargeBodies.Add(-1)
	}
}
