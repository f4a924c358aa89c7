package simhost

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"keelstone.example/keelstone/internal/sys/process"
)

// Main is a program's main function. Its context ends at SIGINT or SIGTERM, and it returns its exit code.
type Main func(ctx context.Context, args []string, stdin io.Reader, stdout, stderr io.Writer) int

// startTime is how long a program takes to start, and to end. In simulated time,
// all that it can do without waiting has been done by then.
const startTime = 5 * time.Millisecond

// programs starts goroutines in place of processes.
type programs struct {
	main Main

	mu      sync.Mutex
	started []*program
}

// program is a goroutine that stands for a process.
type program struct {
	args      []string
	folder    string // a node's own, as an absolute path
	input     io.Closer
	interrupt context.CancelFunc
	code      int // set before done is closed
	done      chan struct{}

	mu      sync.Mutex
	sockets []io.Closer
	over    bool // its sockets are closed
	killed  bool
}

type programKey struct{}

// programOf returns the program that ctx was given to. It is nil for the test itself.
func programOf(ctx context.Context) *program {
	p, _ := ctx.Value(programKey{}).(*program)
	return p
}

// start is process.Start. Programs share one working folder and one environment, so
// a program has its own variables only while it starts.
func (all *programs) start(cmd *exec.Cmd) (process.Process, error) {
	if err := os.Chdir(cmp.Or(cmd.Dir, ".")); err != nil {
		return nil, err
	}
	if cmd.Env != nil {
		defer setEnvironment(os.Environ())
		setEnvironment(cmd.Env)
	}
	stdin, input := io.Pipe()
	p := &program{args: cmd.Args[1:], input: input, done: make(chan struct{})}
	if len(p.args) > 1 && p.args[0] == "node" {
		p.folder, _ = filepath.Abs(p.args[1]) // the working folder was just entered
	}
	var ctx context.Context
	ctx, p.interrupt = context.WithCancel(context.WithValue(context.Background(), programKey{}, p))
	all.mu.Lock()
	all.started = append(all.started, p)
	all.mu.Unlock()
	go func() {
		p.code = all.main(ctx, p.args, stdin, output{p, cmd.Stdout}, output{p, cmd.Stderr})
		p.closeSockets()
		p.leavePIDFile()
		p.interrupt()
		time.Sleep(startTime)
		close(p.done)
	}()
	time.Sleep(startTime)
	return p, nil
}

func setEnvironment(variables []string) {
	os.Clearenv()
	for _, variable := range variables {
		name, value, _ := strings.Cut(variable, "=")
		_ = os.Setenv(name, value) // fails only with a name that no process could be given
	}
}

// find returns the oldest program that is running, and whose arguments match.
func (all *programs) find(match func(args []string) bool) *program {
	all.mu.Lock()
	defer all.mu.Unlock()
	if i := slices.IndexFunc(all.started, func(p *program) bool { return !p.isOver() && match(p.args) }); i >= 0 {
		return all.started[i]
	}
	return nil
}

// output drops what a program prints once it is over.
type output struct {
	of *program
	to io.Writer
}

func (o output) Write(text []byte) (int, error) {
	if o.to == nil || o.of.isOver() {
		return len(text), nil
	}
	return o.to.Write(text)
}

func (p *program) isOver() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.over
}

// closeAtExit does for a socket what the kernel would.
func (p *program) closeAtExit(socket io.Closer) {
	if p == nil {
		return
	}
	p.mu.Lock()
	p.sockets = append(p.sockets, socket)
	p.mu.Unlock()
	if p.isOver() {
		p.closeSockets()
	}
}

func (p *program) closeSockets() {
	p.mu.Lock()
	sockets := p.sockets
	p.sockets, p.over = nil, true
	p.mu.Unlock()
	for _, s := range sockets {
		s.Close()
	}
}

// Signal takes the signals that end a program. A goroutine cannot be killed, but a node that loses
// its listeners fails at once, and neither yields nor says goodbye. Any other program is interrupted.
func (p *program) Signal(s os.Signal) {
	switch s {
	case syscall.SIGINT, syscall.SIGTERM:
		p.interrupt()
	case syscall.SIGKILL:
		p.mu.Lock()
		p.killed = p.killed || !p.over
		p.mu.Unlock()
		p.closeSockets()
		time.AfterFunc(startTime, p.interrupt)
	case syscall.SIGCONT: // it is never stopped
	default:
		panic(fmt.Sprintf("a test that sends the signal %q needs real processes", s))
	}
}

func (p *program) CloseInput() { p.input.Close() }

func (p *program) Wait() process.Exit {
	<-p.done
	if p.wasKilled() {
		return process.Exit{Code: -1, How: "signal: killed"}
	}
	return process.Exit{Code: p.code, How: fmt.Sprint("exit status ", p.code)}
}
