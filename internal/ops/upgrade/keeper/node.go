package keeper

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"
)

// Node is a node's side of all this. Until its first switch it has no keeper, and holds its spare itself.
type Node struct {
	// Note is the last that its predecessor gave, if it had one.
	Note json.RawMessage
	// Failed says how its predecessor ended, if that crashed.
	Failed string
	// WasSpare says that it was started ahead of a switch, and has taken over from a program that was running.
	WasSpare bool
	// Sockets are those that its predecessor held.
	Sockets map[string]*os.File

	keeper *link
	spare  spareSlot
	state  atomic.Pointer[Spare]
	trial  atomic.Bool
	ports  atomic.Pointer[[]net.Listener]
	held   map[string]syscall.Conn
}

// Join returns at once in a process that has no keeper. In any other it calls prepare, which
// must only read, must call ready once it has no more to load, and must return when its context ends.
// Join then returns when the node may open its data. The keeper may call stop from then on.
func Join(ctx context.Context, stop func(), prepare func(ctx context.Context, ready func()) error) (*Node, error) {
	n := new(Node)
	n.spare.changed = func(state Spare) { n.state.Store(&state) }
	n.spare.changed(Spare{})
	n.FreeAtLeave()
	var err error
	if n.keeper, err = inheritedLink(childVariable); n.keeper == nil {
		return n, err
	}
	waiting, started := context.WithCancel(ctx)
	defer started()
	go n.listen(waiting, started, stop)
	err = prepare(waiting, func() { n.tell(message{Spare: &Spare{Ready: true}}) })
	if err != nil && waiting.Err() == nil { // otherwise the node meets it again, and reports it
		n.tell(message{Spare: &Spare{Problem: err.Error()}})
		return nil, err
	}
	<-waiting.Done()
	return n, ctx.Err()
}

func (n *Node) listen(waiting context.Context, started, stop func()) {
	inherited := false
	for m := range n.keeper.messages {
		if !inherited && (m.Start || m.StartAfter != 0) {
			n.WasSpare = m.StartAfter != 0
			if inherited, n.Failed, n.Sockets = true, m.Failed, m.files; m.Note != nil {
				n.Note = *m.Note
			}
		} else {
			closeAll(m.files)
		}
		switch {
		case m.Start:
			started()
		case m.StartAfter != 0:
			go func() {
				if awaitEnded(waiting, m.StartAfter) {
					started()
				}
			}()
		case m.Stop:
			stop()
		case m.Spare != nil:
			n.state.Store(m.Spare)
		}
	}
	os.Exit(1) // the keeper was killed, and whoever did that took it for the node
}

// tell does nothing if there is no keeper. If that has gone, listen ends the process.
func (n *Node) tell(m message) {
	if n.keeper != nil {
		_ = n.keeper.send(m, nil)
	}
}

// Kept reports whether the node has a keeper.
func (n *Node) Kept() bool { return n.keeper != nil }

// Hold names the sockets that are to stay open for the node's successor.
func (n *Node) Hold(sockets map[string]syscall.Conn) {
	if n.held = sockets; n.keeper != nil {
		_ = n.keeper.send(message{Hold: true}, sockets) // as in tell
	}
}

// FreeAtLeave names the ports that the successor opens afresh, which may be before this process has ended.
func (n *Node) FreeAtLeave(ports ...net.Listener) { n.ports.Store(&ports) }

// SetTrial says whether the network may yet go back from this program, or the one that it leaves to. The keeper hears of it with the next note.
func (n *Node) SetTrial(trial bool) { n.trial.Store(trial) }

// Deposit gives the keeper a note for whoever follows a crash. It is also the node's sign of life, which is due each DepositEvery.
func (n *Node) Deposit(note json.RawMessage) {
	if len(note) == 0 {
		note = json.RawMessage("{}") // a keeper takes null for no deposit
	}
	n.tell(message{Note: &note, Trial: n.trial.Load()})
}

// Prepare starts a spare of the program at path, in place of any other. An empty path starts none.
func (n *Node) Prepare(path string) {
	n.spare.changed(Spare{Path: path})
	if n.tell(message{Prepare: &path}); n.keeper == nil {
		n.spare.prepare(path)
	}
}

// Spare says how the spare stands.
func (n *Node) Spare() Spare { return *n.state.Load() }

// Leave ends this program, and has the one at path go on as the node. It returns only if it fails.
func (n *Node) Leave(path string, note json.RawMessage) error {
	for _, port := range *n.ports.Load() {
		port.Close()
	}
	orders := message{Leave: path, Note: &note, Trial: n.trial.Load()}
	if n.keeper != nil {
		n.tell(orders)
		os.Exit(0)
	}
	files := map[string]syscall.Conn{}
	for name, socket := range n.held {
		files[name] = socket
	}
	if spare := n.spare.take(path); spare != nil {
		_ = spare.link.send(message{StartAfter: os.Getpid(), Note: &note}, n.held) // the keeper finds out if it has ended
		orders.SparePID, files[spareFile] = spare.process.Pid, spare.link
	}
	near, far, err := newPair()
	if err != nil {
		return err
	}
	defer near.Close()
	defer far.Close()
	if err := near.send(orders, files); err != nil {
		return err
	}
	inherited, err := unix.Dup(int(far.Fd())) // unlike far, it outlasts the exec
	if err != nil {
		return err
	}
	return syscall.Exec(OwnProgram(), os.Args, append(os.Environ(), fmt.Sprint(keeperVariable, "=", inherited)))
}
