package streams

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/gorilla/websocket"

	pb "keelstone.example/keelstone/api/keelstone/v1"
)

// clientFrame returns a masked frame with this first byte.
func clientFrame(first byte, body []byte) []byte {
	frame := ws.MustCompileFrame(ws.MaskFrameWith(ws.NewBinaryFrame(body), [4]byte{1, 2, 3, 4}))
	frame[0] = first
	return frame
}

func decodeInPieces(data []byte, size int) (taken []string, err error) {
	var d decoder
	for piece := range slices.Chunk(slices.Clone(data), size) {
		err = d.decode(piece, func(kind ws.OpCode, body []byte) error {
			taken = append(taken, fmt.Sprint(int(kind), string(body)))
			return nil
		})
		if err != nil {
			break
		}
		clear(piece) // as the next read would
	}
	return taken, err
}

// recording is a client that has sent some bytes, and takes any.
type recording struct {
	net.Conn
	http.ResponseWriter
	sent io.Reader
}

func (r recording) Read(p []byte) (int, error)     { return r.sent.Read(p) }
func (recording) Write(p []byte) (int, error)      { return len(p), nil }
func (recording) SetDeadline(time.Time) error      { return nil }
func (recording) SetWriteDeadline(time.Time) error { return nil }
func (r recording) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	return r, bufio.NewReadWriter(bufio.NewReader(r), bufio.NewWriter(r)), nil
}

func decodeWithLibrary(t *testing.T, data []byte) (taken []string) {
	request := httptest.NewRequest(http.MethodGet, "/", nil)
	request.Header = http.Header{"Connection": {"upgrade"}, "Upgrade": {"websocket"}, "Sec-Websocket-Version": {"13"}, "Sec-Websocket-Key": {"AAAAAAAAAAAAAAAAAAAAAA=="}}
	conn, err := upgrader.Upgrade(recording{sent: bytes.NewReader(data)}, request, nil)
	if err != nil {
		t.Fatal(err)
	}
	note := func(kind int, body string) error {
		taken = append(taken, fmt.Sprint(kind, body))
		return nil
	}
	conn.SetReadLimit(pb.MaxRequestBytes)
	conn.SetPingHandler(func(body string) error { return note(websocket.PingMessage, body) })
	conn.SetPongHandler(func(body string) error { return note(websocket.PongMessage, body) })
	for {
		kind, body, err := conn.ReadMessage()
		if err != nil || kind != websocket.BinaryMessage {
			return taken
		}
		_ = note(kind, string(body))
	}
}

const (
	finalBit, continuation = 0x80, 0
	wholeMessage           = finalBit | websocket.BinaryMessage
)

// FuzzFrames holds the decoder to the library's reading of any bytes, however they are cut up.
func FuzzFrames(f *testing.F) {
	last := clientFrame(wholeMessage, []byte("last"))
	for _, size := range []int{0, 1, 9, 125, 126, 65535, pb.MaxRequestBytes, pb.MaxRequestBytes + 1} {
		body := bytes.Repeat([]byte("abcdefg"), size)[:size]
		f.Add(append(clientFrame(wholeMessage, body), last...), uint8(size))
		f.Add(slices.Concat(clientFrame(websocket.BinaryMessage, body[:size/2]), clientFrame(finalBit|websocket.PingMessage, []byte("ping")),
			clientFrame(continuation, nil), clientFrame(finalBit, body[size/2:]), last), uint8(0))
		f.Add(append(clientFrame(finalBit|websocket.PongMessage, body), last...), uint8(200))
	}
	for first := range 256 {
		f.Add(append(clientFrame(byte(first), []byte("ab")), last...), uint8(first%13))
		f.Add(slices.Concat(clientFrame(websocket.BinaryMessage, nil), clientFrame(byte(first), []byte("ab")), last), uint8(first%13))
	}
	f.Fuzz(func(t *testing.T, data []byte, piece uint8) {
		got, err := decodeInPieces(data, int(piece)+1)
		if want := decodeWithLibrary(t, data); !slices.Equal(got, want) && !errors.Is(err, errFlooding) {
			t.Fatalf("decoded %.40q, and the library %.40q", got, want)
		}
	})
}

func TestCloseCodes(t *testing.T) {
	const closing = finalBit | websocket.CloseMessage
	for name, c := range map[string]struct {
		sent []byte
		code closeError
	}{
		"a code":           {clientFrame(closing, websocket.FormatCloseMessage(4000, "bye")), 4000},
		"no code":          {clientFrame(closing, nil), 0},
		"half a code":      {clientFrame(closing, []byte{3}), websocket.CloseProtocolError},
		"a reserved code":  {clientFrame(closing, websocket.FormatCloseMessage(1006, "")), websocket.CloseProtocolError},
		"a garbled reason": {clientFrame(closing, websocket.FormatCloseMessage(1000, "\xff")), websocket.CloseProtocolError},
		"no mask":          {[]byte{wholeMessage, 0}, websocket.CloseProtocolError},
		"the largest size": {append([]byte{wholeMessage}, bytes.Repeat([]byte{0xff}, 13)...), websocket.CloseMessageTooBig},
	} {
		if _, err := decodeInPieces(c.sent, 1); !errors.Is(err, c.code) {
			t.Errorf("%s: got %v, want code %d", name, err, c.code)
		}
	}
}
