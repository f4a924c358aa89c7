package testnet

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"time"

	"keelstone.example/keelstone/internal/sys/process"
)

// Program runs keelstone commands for a test.
type Program struct {
	T       T
	Binary  string
	WorkDir string   // where commands run; the test's own folder if it is empty
	Env     []string // further variables for every process
	// Patience bounds every wait. It detects what is stuck, not what is slow.
	Patience time.Duration
}

// Command prepares a keelstone command, in a process group of its own so that
// an interrupt from the terminal reaches only the test.
func (p *Program) Command(ctx context.Context, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, p.Binary, args...)
	cmd.Dir, cmd.Env = p.WorkDir, append(os.Environ(), p.Env...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	return cmd
}

// Poll reports whether done came true within the program's patience.
func (p *Program) Poll(done func() bool) bool {
	for giveUp := time.Now().Add(p.Patience); !done(); time.Sleep(pollEvery) {
		if time.Now().After(giveUp) {
			return false
		}
	}
	return true
}

// Output is how a command ended.
type Output struct {
	Code           int
	Stdout, Stderr string
}

// Text collects what a command prints while a test reads it.
type Text struct {
	mu   sync.Mutex
	text bytes.Buffer
}

func (t *Text) Write(p []byte) (int, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.text.Write(p)
}

func (t *Text) String() string {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.text.String()
}

// Job is a command that runs in the background.
type Job struct {
	Stdout, Stderr Text

	process process.Process
	exit    process.Exit
	done    chan struct{}
}

// Go starts a keelstone command. The test's cleanup kills it.
func (p *Program) Go(args ...string) *Job {
	j := &Job{done: make(chan struct{})}
	cmd := p.Command(context.Background(), args...)
	cmd.Stdout, cmd.Stderr = &j.Stdout, &j.Stderr
	var err error
	if j.process, err = process.Start(cmd); err != nil {
		j.exit.Code = -1
		fmt.Fprintln(&j.Stderr, err)
		close(j.done)
		return j
	}
	j.process.CloseInput()
	p.T.Cleanup(func() { j.Signal(os.Kill); <-j.done })
	go func() {
		j.exit = j.process.Wait()
		close(j.done)
	}()
	return j
}

// Done reports whether the command has ended.
func (j *Job) Done() bool { return closed(j.done) }

// Wait waits for the command to end.
func (j *Job) Wait() Output {
	<-j.done
	return Output{j.exit.Code, j.Stdout.String(), j.Stderr.String()}
}

// Signal signals the command, unless it has ended or never started.
func (j *Job) Signal(s os.Signal) {
	if j.process != nil {
		j.process.Signal(s)
	}
}

// Interrupt sends the command a Ctrl-C, and waits for it.
func (j *Job) Interrupt() Output {
	j.Signal(os.Interrupt)
	return j.Wait()
}

// Run runs a keelstone command to its end.
func (p *Program) Run(args ...string) Output { return p.Go(args...).Wait() }

// MustRun is Run for a command that must succeed.
func (p *Program) MustRun(args ...string) Output {
	p.T.Helper()
	out := p.Run(args...)
	if out.Code != 0 {
		p.T.Fatalf("keelstone %s exited with %d:\n%s%s", strings.Join(args, " "), out.Code, out.Stdout, out.Stderr)
	}
	return out
}

func closed(c chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}
