package gateway

import (
	"context"
	"io"
	"net/http"
	"sync"

	"connectrpc.com/connect"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/gateway/access"
)

const (
	protoType = "application/proto"
	// maxPlainBytes has room for any well-formed spend or lookup.
	maxPlainBytes = 512
)

var (
	protoHeader = []string{protoType}
	bodyPool    = sync.Pool{New: func() any { return new(make([]byte, 0, 4<<10)) }}
)

// isPlain reports whether r is a Connect call in protobuf that uses none of the protocol's options.
func isPlain(r *http.Request) bool {
	h := r.Header
	smallPost := r.Method == http.MethodPost && r.ContentLength > 0 && r.ContentLength <= maxPlainBytes
	noOptions := h["Content-Encoding"] == nil && h["Connect-Timeout-Ms"] == nil
	firstVersion := h["Connect-Protocol-Version"] == nil || h.Get("Connect-Protocol-Version") == "1"
	return smallPost && h.Get("Content-Type") == protoType && noOptions && firstVersion
}

// plainHandler serves a call for which isPlain holds.
type plainHandler func(w http.ResponseWriter, r *http.Request, from *access.Caller)

// servePlain answers the calls that the SDKs make without the RPC library. A
// spend waits for a round, and through the library it would hold twice the
// stack and several more objects for all that time.
func servePlain[Request any](answer func(context.Context, *access.Caller, *Request) (*pb.Answer, error)) plainHandler {
	return func(w http.ResponseWriter, r *http.Request, from *access.Caller) {
		var a *pb.Answer
		request := new(Request)
		err := readPlain(r, request)
		if err == nil {
			a, err = answer(r.Context(), from, request)
		}
		if err == nil {
			err = writePlain(w, a)
		}
		if isMalformed(err) {
			countRefusal(r, from)
		}
		if err != nil {
			_ = errorWriter.Write(w, r, err) // the caller may have gone
		}
		if err != nil || a.Failure == access.OverRate {
			finish(w, r) // the caller's rate does not bound these
		}
	}
}

// or leaves every call that is not plain to library.
func (plain plainHandler) or(library http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if v := visitOf(r.Context()); isPlain(r) && v.badToken == nil {
			plain(w, r, v.caller)
		} else {
			library.ServeHTTP(w, r)
		}
	}
}

func readPlain(r *http.Request, into any) error {
	buffer := bodyPool.Get().(*[]byte)
	defer bodyPool.Put(buffer)
	body := (*buffer)[:r.ContentLength]
	_, err := io.ReadFull(r.Body, body)
	if err == nil {
		err = pb.Codec{}.Unmarshal(body, into)
	}
	if err != nil {
		return connect.NewError(connect.CodeInvalidArgument, err)
	}
	return nil
}

func writePlain(w http.ResponseWriter, a *pb.Answer) (err error) {
	buffer := bodyPool.Get().(*[]byte)
	defer bodyPool.Put(buffer)
	*buffer, err = (pb.Codec{}).MarshalAppend((*buffer)[:0], a)
	if err != nil {
		return err
	}
	w.Header()["Content-Type"] = protoHeader
	_, _ = w.Write(*buffer) // the caller may have gone
	return nil
}
