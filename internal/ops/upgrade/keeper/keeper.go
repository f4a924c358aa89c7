// Package keeper lets a node change its program while whoever started it sees one process throughout.
//
// The next program is started early, as a spare that may only read. At the node's first switch its
// process becomes the keeper, by executing its own program again. That ends every thread and lock, and
// keeps the process ID for systemd, `up` or a container. Only then does the spare start, so two
// programs never write at once. At later switches the node exits, and the same keeper starts the next.
//
// The keeper holds what must outlive a program, in memory alone: the clients' sockets, and a note for
// the successor. If a program crashes or hangs, the keeper starts the one before it, and says why.
package keeper

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"syscall"
	"time"
)

// Each of these environment variables gives the descriptor of a link.
const (
	childVariable  = "KEELSTONE_KEEPER_LINK" // to the keeper, or to the node that will become it
	keeperVariable = "KEELSTONE_KEEP"        // on which a process has left itself its orders
)

// spareFile is the name of the link to the spare, in those orders.
const spareFile = "spare"

// Due reports whether this process is to be a keeper.
func Due() bool { return os.Getenv(keeperVariable) != "" }

type keeper struct {
	spare    spareSlot
	states   chan Spare // the newest that the node has not been told
	sockets  map[string]*os.File
	note     *json.RawMessage
	watchdog watchdog
}

// Run runs one program after another until the node has stopped, and returns its exit code. The end of ctx stops it.
func Run(ctx context.Context) (int, error) {
	k := &keeper{states: make(chan Spare, 1), watchdog: watchdog{patience: firstPatience}}
	k.spare.changed = k.queue
	defer k.spare.take("")
	next, err := k.readOrders()
	if err != nil {
		return 0, err
	}
	previous, failed := OwnProgram(), ""
	for {
		running := next
		var exit *os.ProcessState
		next, exit, err = k.run(ctx, running, failed)
		switch {
		case next != "" && ctx.Err() == nil:
			previous, failed = running, ""
		case err != nil && failed == "":
			next, failed = previous, err.Error()
		case err != nil:
			return 0, err
		case k.watchdog.bit() && ctx.Err() == nil:
			next, failed = previous, k.watchdog.relent()
		case crashed(exit, k.watchdog.trial) && failed == "" && ctx.Err() == nil:
			next, failed = previous, exit.String()
		default:
			return exitLike(exit), nil
		}
	}
}

func (k *keeper) queue(state Spare) {
	select {
	case <-k.states:
	default:
	}
	k.states <- state
}

func (k *keeper) readOrders() (first string, err error) {
	orders, err := inheritedLink(keeperVariable)
	if err != nil {
		return "", err
	}
	defer orders.Close()
	for m := range orders.messages {
		if file := m.files[spareFile]; file != nil {
			c := &child{path: m.Leave}
			c.process, _ = os.FindProcess(m.SparePID) // never fails on Unix
			if c.link, err = newLink(file); err != nil {
				return "", err
			}
			k.spare.put(c)
			delete(m.files, spareFile)
		}
		k.sockets, k.note, k.watchdog.trial, first = m.files, m.Note, m.Trial, m.Leave
	}
	if first == "" {
		return "", errors.New("the node named no program to switch to")
	}
	return first, nil
}

// run has a program be the node until its process has ended. next is the one that it left to, if any.
func (k *keeper) run(ctx context.Context, path, failed string) (next string, exit *os.ProcessState, err error) {
	node := k.spare.take(path)
	if node == nil {
		if node, err = spawn(path); err != nil {
			return "", nil, err
		}
		k.spare.listen(node)
	}
	k.handOver(node, message{Start: true, Failed: failed})
	k.watchdog.silence = 0
	for stop, ticks := ctx.Done(), time.Tick(DepositEvery); ; {
		select {
		case <-ticks:
			if failed == "" && next == "" {
				k.watchdog.tick(node.process.Signal)
			}
		case <-stop: // not by a signal, as the node may have had one too, and a second would end it at once
			_, stop = node.link.send(message{Stop: true}, nil), nil
		case state := <-k.states:
			_ = node.link.send(message{Spare: &state}, nil)
		case m, running := <-node.said:
			if !running {
				return next, node.exit, nil
			}
			if k.obey(m); m.Leave != "" {
				next = m.Leave
				if spare := k.spare.of(next); spare != nil && ctx.Err() == nil {
					k.handOver(spare, message{StartAfter: node.process.Pid})
				}
			}
		}
	}
}

// handOver sends the note and the sockets with a message.
func (k *keeper) handOver(to *child, m message) {
	sockets := map[string]syscall.Conn{}
	for name, file := range k.sockets {
		sockets[name] = file
	}
	m.Note = k.note
	_ = to.link.send(m, sockets) // this fails only if the child has ended, which its channel shows
}

func (k *keeper) obey(m message) {
	if m.Note != nil {
		k.note = m.Note
		k.watchdog.hear(m.Trial)
	}
	if m.Prepare != nil {
		k.spare.prepare(*m.Prepare)
	}
	if m.Hold {
		closeAll(k.sockets)
		k.sockets = m.files
	}
}

// crashed is false for a node that was stopped or killed, which stays down as it would with no keeper.
// But a program on trial that is killed has crashed, as that is how the kernel ends one that takes too much memory.
func crashed(exit *os.ProcessState, trial bool) bool {
	switch exit.Sys().(syscall.WaitStatus).Signal() {
	case syscall.SIGTERM, syscall.SIGINT:
		return false
	case syscall.SIGKILL:
		return trial
	}
	return !exit.Success()
}

// exitLike returns the code that a shell would give.
func exitLike(exit *os.ProcessState) int {
	if status := exit.Sys().(syscall.WaitStatus); status.Signaled() {
		return 128 + int(status.Signal())
	}
	return exit.ExitCode()
}

// OwnProgram returns a path that runs this process's program. On Linux it does even if that has since been replaced.
func OwnProgram() string {
	const running = "/proc/self/exe"
	path, _ := os.Executable() // without one, it is not the same file
	named, _ := os.Stat(path)
	if own, err := os.Stat(running); err == nil && !os.SameFile(own, named) {
		return running
	}
	return path
}
