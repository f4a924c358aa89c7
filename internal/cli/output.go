package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"
)

func wantsJSON(cmd *cobra.Command) bool {
	on, _ := cmd.Flags().GetBool("json")
	return on
}

// emit prints a command's result: result with --json, and otherwise text.
func emit(cmd *cobra.Command, result any, text string) error {
	if wantsJSON(cmd) {
		return emitJSON(cmd.OutOrStdout(), result)
	}
	_, err := fmt.Fprintln(cmd.OutOrStdout(), strings.TrimRight(text, "\n"))
	return err
}

func emitJSON(w io.Writer, result any) error {
	encoder := json.NewEncoder(w)
	encoder.SetEscapeHTML(false)
	return encoder.Encode(result)
}

// say prints a line that is not the result. With --json it goes to standard
// error, which leaves standard output to the one object.
func say(cmd *cobra.Command, format string, a ...any) {
	w := cmd.OutOrStdout()
	if wantsJSON(cmd) {
		w = cmd.ErrOrStderr()
	}
	fmt.Fprintf(w, format+"\n", a...)
}

// warn prints a line on standard error.
func warn(cmd *cobra.Command, format string, a ...any) {
	fmt.Fprintf(cmd.ErrOrStderr(), "keelstone: "+format+"\n", a...)
}

// progress shows on standard error how long work is going: one line that is
// redrawn on a terminal, and otherwise a line every few seconds. Short work
// shows nothing. It is safe for concurrent use.
type progress struct {
	w        io.Writer
	terminal *os.File

	mu    sync.Mutex
	start time.Time
	next  time.Time
	drawn bool
}

func newProgress(cmd *cobra.Command) *progress {
	p := &progress{w: cmd.ErrOrStderr(), start: time.Now()}
	p.next = p.start.Add(3 * time.Second)
	if f, ok := p.w.(*os.File); ok && term.IsTerminal(int(f.Fd())) {
		p.terminal, p.next = f, p.start.Add(500*time.Millisecond)
	}
	return p
}

// step shows how much of a step is done, from 0 to 1.
func (p *progress) step(name string, done float64) {
	p.show(fmt.Sprintf("%s: %.0f%%", name, 100*done))
}

func (p *progress) show(state string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	if now.Before(p.next) {
		return
	}
	line := fmt.Sprintf("[%v] %s", now.Sub(p.start).Round(time.Second), state)
	if p.terminal == nil {
		fmt.Fprintln(p.w, line)
		p.next = now.Add(5 * time.Second)
		return
	}
	if width, _, err := term.GetSize(int(p.terminal.Fd())); err == nil && width > 0 {
		line = line[:min(len(line), width-1)]
	}
	fmt.Fprint(p.w, "\r\x1b[K", line)
	p.next, p.drawn = now.Add(100*time.Millisecond), true
}

// clear erases the terminal's line, so that something else can be printed.
func (p *progress) clear() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.drawn {
		fmt.Fprint(p.w, "\r\x1b[K")
		p.drawn = false
	}
}
