package streams

import (
	"bytes"
	"errors"
	"io"
	"slices"

	"github.com/gobwas/ws"

	pb "keelstone.example/keelstone/api/keelstone/v1"
)

const (
	// maxDebt lets the largest message come in fragments as short as their headers.
	maxDebt = 2*pb.MaxRequestBytes + framingCredit
	// framingCredit covers the headers of a short message's frames.
	framingCredit = 64
)

// closeError ends a WebSocket with a close frame, which has this code unless it is zero.
type closeError ws.StatusCode

func (closeError) Error() string { return "the WebSocket is closing" }

var errText = &malformedError{errors.New("a text message")}

// decoder finds the messages in a WebSocket client's bytes. It can stop anywhere
// and go on later, so it needs no goroutine, and between messages no buffer.
type decoder struct {
	unfinished []byte // the start of a frame
	fragments  []byte // the start of a message
	state      ws.State
	// debt is the bytes read that no whole message has paid for. The limit on
	// a message's size counts only content, so it would allow empty fragments without end.
	debt int
	// With these, reading a header allocates nothing.
	reader bytes.Reader
	header [ws.MaxHeaderSize]byte
}

// decode takes the next bytes, which it may change. It calls take with each binary
// message, ping or pong that they complete, whose body lasts only for that call.
func (d *decoder) decode(data []byte, take func(kind ws.OpCode, body []byte) error) error {
	if d.unfinished != nil {
		d.unfinished = append(d.unfinished, data...)
		data = d.unfinished
	}
	for len(data) > 0 {
		h, size, err := d.measure(data)
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			if d.unfinished == nil {
				d.unfinished = slices.Clone(data)
			}
			return nil
		}
		if err != nil {
			return err
		}
		if d.debt += size; d.debt > maxDebt {
			return errFlooding
		}
		if err := d.takeFrame(h, data[size-int(h.Length):size], take); err != nil {
			return err
		}
		data, d.unfinished = data[size:], nil
	}
	return nil
}

// measure checks the header of the first frame, and returns it with the frame's size. If data ends too soon, the error says so.
func (d *decoder) measure(data []byte) (h ws.Header, size int, err error) {
	d.reader.Reset(data)
	defer d.reader.Reset(nil)
	h, err = ws.ReadHeaderBuffer(&d.reader, d.header[:])
	switch {
	case errors.Is(err, ws.ErrHeaderLengthMSB):
		err = closeError(ws.StatusMessageTooBig)
	case err != nil:
	case ws.CheckHeader(h, d.state|ws.StateServerSide) != nil:
		err = closeError(ws.StatusProtocolError)
	case h.OpCode == ws.OpText:
		err = errText
	case h.OpCode.IsData() && h.Length > int64(pb.MaxRequestBytes-len(d.fragments)):
		err = closeError(ws.StatusMessageTooBig)
	case h.Length > int64(d.reader.Len()):
		err = io.ErrUnexpectedEOF
	}
	return h, len(data) - d.reader.Len() + int(h.Length), err
}

func (d *decoder) takeFrame(h ws.Header, body []byte, take func(kind ws.OpCode, body []byte) error) error {
	ws.Cipher(body, h.Mask, 0)
	switch {
	case h.OpCode == ws.OpClose:
		code, reason := ws.ParseCloseFrameData(body)
		if len(body) > 0 && ws.CheckCloseFrameData(code, reason) != nil {
			code = ws.StatusProtocolError
		}
		return closeError(code)
	case !h.Fin:
		d.fragments, d.state = append(d.fragments, body...), ws.StateFragmented
		return nil
	case h.OpCode == ws.OpContinuation:
		h.OpCode, body = ws.OpBinary, append(d.fragments, body...)
		d.fragments, d.state = nil, 0
	}
	d.debt = max(d.debt-2*len(body)-framingCredit, 0)
	return take(h.OpCode, body)
}
