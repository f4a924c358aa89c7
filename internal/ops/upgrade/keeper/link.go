package keeper

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strconv"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// message is all that a keeper and its children say to each other. A keeper stays the program
// that was first started, so later releases may add fields here, but must change none.
type message struct {
	// From a node.
	Prepare *string          `json:"prepare,omitempty"` // the program to keep ready, or none
	Leave   string           `json:"leave,omitempty"`   // the program to start once the sender has exited
	Hold    bool             `json:"hold,omitempty"`    // Files are its clients' sockets
	Note    *json.RawMessage `json:"note,omitempty"`    // for its successor, who gets it with Start
	Trial   bool             `json:"trial,omitempty"`   // with a Note: the network may yet go back from its program

	// From a spare, and passed on to the node.
	Spare *Spare `json:"spare,omitempty"`

	// From the keeper.
	Start  bool   `json:"start,omitempty"`
	Failed string `json:"failed,omitempty"`
	Stop   bool   `json:"stop,omitempty"`
	// StartAfter is Start, once that process runs its program no more. A spare that cannot tell waits for Start.
	StartAfter int `json:"start_after,omitempty"`

	// SparePID is how a node that becomes the keeper tells itself of its child.
	SparePID int `json:"spare_pid,omitempty"`

	// Files names the descriptors that come with the message.
	Files []string `json:"files,omitempty"`
	files map[string]*os.File
}

func closeAll(files map[string]*os.File) {
	for _, file := range files {
		file.Close()
	}
}

const maxFiles = 8 // in one message

// link is one end of a socket pair.
type link struct {
	*net.UnixConn
	sending  sync.Mutex
	decoder  *json.Decoder
	received []int // descriptors whose message is not yet decoded
}

// newPair returns a link, and its other end for another program.
func newPair() (*link, *os.File, error) {
	syscall.ForkLock.RLock()
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM, 0)
	if err == nil {
		unix.CloseOnExec(ends[0])
		unix.CloseOnExec(ends[1])
	}
	syscall.ForkLock.RUnlock()
	if err != nil {
		return nil, nil, err
	}
	l, err := newLink(os.NewFile(uintptr(ends[0]), "link"))
	return l, os.NewFile(uintptr(ends[1]), "link"), err
}

// newLink takes only a socket, so nothing that was stored in a file can pass for a predecessor.
func newLink(file *os.File) (*link, error) {
	defer file.Close()
	conn, err := net.FileConn(file)
	if err != nil {
		return nil, err
	}
	local, ok := conn.(*net.UnixConn)
	if !ok {
		return nil, errors.Join(errors.New("it is not a local socket"), conn.Close())
	}
	l := &link{UnixConn: local}
	l.decoder = json.NewDecoder(l)
	return l, nil
}

// inheritedLink returns the link whose descriptor an environment variable gives, or nil if that is not set.
func inheritedLink(variable string) (*link, error) {
	number := os.Getenv(variable)
	if number == "" {
		return nil, nil
	}
	descriptor, err := strconv.ParseUint(number, 10, 31)
	var l *link
	if err = errors.Join(err, os.Unsetenv(variable)); err == nil {
		l, err = newLink(os.NewFile(uintptr(descriptor), "link"))
	}
	if err != nil {
		return nil, fmt.Errorf("only a node may set %s: %w", variable, err)
	}
	return l, nil
}

func (l *link) send(m message, files map[string]syscall.Conn) error {
	var descriptors []int
	for name, file := range files {
		if raw, err := file.SyscallConn(); err == nil { // one that is closed is left out, and opened afresh
			_ = raw.Control(func(fd uintptr) { m.Files, descriptors = append(m.Files, name), append(descriptors, int(fd)) })
		}
	}
	var rights []byte
	if descriptors != nil {
		rights = unix.UnixRights(descriptors...)
	}
	data, err := json.Marshal(m)
	if err != nil {
		return err
	}
	l.sending.Lock()
	defer l.sending.Unlock()
	sent, _, err := l.WriteMsgUnix(data, rights, nil)
	if err == nil && sent < len(data) {
		_, err = l.Write(data[sent:])
	}
	return err
}

// Read keeps the descriptors that come with the bytes.
func (l *link) Read(p []byte) (int, error) {
	control := make([]byte, unix.CmsgSpace(4*maxFiles))
	n, size, _, _, err := l.ReadMsgUnix(p, control)
	if err != nil || n == 0 {
		return 0, errors.Join(err, io.EOF)
	}
	parts, err := unix.ParseSocketControlMessage(control[:size])
	for _, part := range parts {
		descriptors, _ := unix.ParseUnixRights(&part) // nothing else is sent
		l.received = append(l.received, descriptors...)
	}
	return n, err
}

// messages yields what the other end sends, until it has gone.
func (l *link) messages(yield func(message) bool) {
	for {
		m := message{files: map[string]*os.File{}}
		if l.decoder.Decode(&m) != nil || len(l.received) < len(m.Files) {
			return
		}
		for _, name := range m.Files {
			m.files[name], l.received = os.NewFile(uintptr(l.received[0]), name), l.received[1:]
		}
		if !yield(m) {
			return
		}
	}
}
