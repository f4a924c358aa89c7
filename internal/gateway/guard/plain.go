package guard

import (
	"net/http"

	"keelstone.example/keelstone/internal/gateway/access"
)

const (
	// ProtoType is the content type of a plain call, and of its answer.
	ProtoType = "application/proto"
	// maxPlainBytes has room for any well-formed spend or lookup.
	maxPlainBytes = 512
)

// IsPlain reports whether r is a Connect call in protobuf that uses none of the protocol's options.
func IsPlain(r *http.Request) bool {
	h := r.Header
	smallPost := r.Method == http.MethodPost && r.ContentLength > 0 && r.ContentLength <= maxPlainBytes
	noOptions := h["Content-Encoding"] == nil && h["Connect-Timeout-Ms"] == nil
	firstVersion := h["Connect-Protocol-Version"] == nil || h.Get("Connect-Protocol-Version") == "1"
	return smallPost && h.Get("Content-Type") == ProtoType && noOptions && firstVersion
}

// PlainHandler serves a call for which IsPlain holds.
type PlainHandler func(w http.ResponseWriter, r *http.Request, from *access.Caller)

// Or leaves every call that is not plain to library.
func (plain PlainHandler) Or(library http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if v := CallOf(r.Context()); IsPlain(r) && v.badToken == nil {
			plain(w, r, v.Caller)
		} else {
			library.ServeHTTP(w, r)
		}
	}
}
