package calls

import (
	"context"
	"io"
	"net/http"
	"sync"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/api/keelstone/v1/keelstonev1connect"
	"keelstone.example/keelstone/internal/gateway/access"
	"keelstone.example/keelstone/internal/gateway/conns"
	"keelstone.example/keelstone/internal/gateway/guard"
)

var (
	protoHeader = []string{guard.ProtoType}
	bodyPool    = sync.Pool{New: func() any { return new(make([]byte, 0, 4<<10)) }}
)

// Plain returns, by path, the handlers of the calls that carry the load.
func (s *Service) Plain() map[string]guard.PlainHandler {
	return map[string]guard.PlainHandler{
		keelstonev1connect.GatewaySpendProcedure:  servePlain(s.spend),
		keelstonev1connect.GatewayLookupProcedure: servePlain(s.lookup),
	}
}

// servePlain answers the calls that the SDKs make without the RPC library. A
// spend waits for a round, and through the library it would hold twice the
// stack and several more objects for all that time.
func servePlain[Request any](answer func(context.Context, *access.Caller, *Request) (*pb.Answer, error)) guard.PlainHandler {
	return func(w http.ResponseWriter, r *http.Request, from *access.Caller) {
		var a *pb.Answer
		request := new(Request)
		err := readPlain(r, request)
		if err == nil {
			a, err = answer(r.Context(), from, request)
		}
		if err == nil {
			err = writePlain(w, r, from, a)
		}
		if isMalformed(err) {
			guard.CountRefusal(r, from)
		}
		if err != nil {
			guard.WriteError(w, r, err)
		}
		if err != nil || a.Failure == access.OverRate {
			guard.Finish(w, r) // the caller's rate does not bound these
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
		return guard.BadBody(err)
	}
	return nil
}

func writePlain(w http.ResponseWriter, r *http.Request, from *access.Caller, a *pb.Answer) (err error) {
	buffer := bodyPool.Get().(*[]byte)
	defer bodyPool.Put(buffer)
	*buffer, err = (pb.Codec{}).MarshalAppend((*buffer)[:0], a)
	if err != nil {
		return err
	}
	// An answer with no proof may be shorter than its headers, and one to a caller with no
	// token is followed by a frame from guard.Finish. Sent at once, either would take two packets.
	if a.Proof != nil && !from.Anonymous() {
		conns.FromContext(r.Context()).ExpectAnswer(len(*buffer))
	}
	w.Header()["Content-Type"] = protoHeader
	_, _ = w.Write(*buffer) // the caller may have gone
	return nil
}
