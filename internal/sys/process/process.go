// Package process starts child processes. Like package sockets, it exists so that
// a test can put goroutines in their place.
package process

import (
	"io"
	"os"
	"os/exec"
)

// Process is a running program.
type Process interface {
	// Signal does nothing if the program has ended.
	Signal(os.Signal)
	// CloseInput ends its standard input, which also ends if its parent does.
	CloseInput()
	// Wait is called once.
	Wait() Exit
}

// Exit is how a program ended.
type Exit struct {
	Code int    // -1 if a signal ended it
	How  string // such as "exit status 1" or "signal: killed"
}

// Start starts cmd, with a pipe for its standard input.
var Start = func(cmd *exec.Cmd) (Process, error) {
	input, err := cmd.StdinPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		return nil, err
	}
	return child{cmd, input}, nil
}

type child struct {
	cmd   *exec.Cmd
	input io.Closer
}

func (c child) Signal(s os.Signal) { _ = c.cmd.Process.Signal(s) }
func (c child) CloseInput()        { c.input.Close() }

func (c child) Wait() Exit {
	_ = c.cmd.Wait() // ProcessState says how it ended
	return Exit{c.cmd.ProcessState.ExitCode(), c.cmd.ProcessState.String()}
}
