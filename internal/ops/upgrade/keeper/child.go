package keeper

import (
	"cmp"
	"os"
	"sync"
)

// child is a node's process. It is a spare until it is told to start.
type child struct {
	path    string
	process *os.Process
	link    *link
	// said has what it says as a node. It is closed once the process has ended, and exit is set.
	said chan message
	exit *os.ProcessState
}

// spawn runs a program with this process's arguments, input and output.
func spawn(path string) (*child, error) {
	near, far, err := newPair()
	if err != nil {
		return nil, err
	}
	defer far.Close()
	process, err := os.StartProcess(path, os.Args, &os.ProcAttr{
		Env: append(os.Environ(), childVariable+"=3"), Files: []*os.File{os.Stdin, os.Stdout, os.Stderr, far},
	})
	if err != nil {
		near.Close()
		return nil, err
	}
	return &child{path: path, process: process, link: near}, nil
}

// Spare is how a program stands that was started ahead of a switch.
type Spare struct {
	Path    string `json:"path"`
	Ready   bool   `json:"ready,omitempty"`
	Problem string `json:"problem,omitempty"`
}

// spareSlot holds at most one spare.
type spareSlot struct {
	changed func(Spare)
	mu      sync.Mutex
	child   *child
}

// prepare ends any spare, and starts one of the program at path, unless that is empty.
func (s *spareSlot) prepare(path string) {
	s.take("")
	if path == "" {
		return
	}
	if c, err := spawn(path); err != nil {
		s.changed(Spare{Path: path, Problem: err.Error()})
	} else {
		s.put(c)
	}
}

func (s *spareSlot) put(c *child) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.child = c
	s.listen(c)
}

func (s *spareSlot) listen(c *child) {
	c.said = make(chan message)
	go func() {
		var last Spare
		for m := range c.link.messages {
			if m.Spare == nil {
				c.said <- m
				continue
			}
			last = *m.Spare
			s.report(c, last)
		}
		c.link.Close()
		c.exit, _ = c.process.Wait() // it is this process's child
		s.report(c, Spare{Problem: cmp.Or(last.Problem, "it ended with "+c.exit.String())})
		close(c.said)
	}()
}

func (s *spareSlot) report(c *child, state Spare) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.child != c {
		return
	}
	if state.Path = c.path; state.Problem != "" {
		s.child = nil
	}
	s.changed(state)
}

// of returns the spare if that is of the program at path.
func (s *spareSlot) of(path string) *child {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.child == nil || s.child.path != path {
		return nil
	}
	return s.child
}

// take empties the slot. It returns the spare if that is of the program at path, and ends any other.
func (s *spareSlot) take(path string) *child {
	s.mu.Lock()
	defer s.mu.Unlock()
	c := s.child
	if s.child = nil; c != nil && c.path != path {
		_ = c.process.Kill() // it may have ended
		return nil
	}
	return c
}
