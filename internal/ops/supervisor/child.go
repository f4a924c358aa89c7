package supervisor

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/sys/cgroup"
	"keelstone.example/keelstone/internal/sys/pidfile"
	"keelstone.example/keelstone/internal/sys/process"
)

// SupervisedFlag tells `keelstone node` to stop when its standard input closes,
// and to write nothing but its last words to standard error.
const SupervisedFlag = "supervised"

const (
	// stopPatience is how long a child may take to stop before it is killed.
	stopPatience = 10 * time.Second
	// An interrupt from the terminal reaches the children and us at about the
	// same time. reportDelay keeps their exits from being reported as deaths.
	reportDelay  = 100 * time.Millisecond
	maxLastWords = 1 << 10
)

// child is one node folder, and the process that was started in it, if any.
type child struct {
	name    string
	folder  *config.Folder  // nil if it could not be read
	process process.Process // nil if nothing was started
	stderr  lastWords
	capped  bool
	// vacated is set if another process had the folder, and has gone as one that was already stopping would.
	vacated atomic.Bool
	// dismissed is set once a Restarter has begun to stop it.
	dismissed atomic.Bool
	// exited is closed once there is no process. Before that, failed is set if the node
	// could not start or gave up by itself, and retired if its roster had no place for it.
	exited  chan struct{}
	failed  bool
	retired bool
}

// lastWords keeps the start of what a child writes.
type lastWords struct{ text []byte }

func (w *lastWords) Write(p []byte) (int, error) {
	w.text = append(w.text, p[:min(len(p), maxLastWords-len(w.text))]...)
	return len(p), nil
}

func (s *Supervisor) start(dir string) *child {
	c := &child{name: filepath.Base(dir), exited: make(chan struct{})}
	err := s.prepare(c, dir)
	if err == nil && pidfile.Held(c.folder.Path(config.PIDFile)) {
		s.Report(c.name + " is already running, and is left alone")
		probes := &http.Client{Timeout: probePatience, Transport: &http.Transport{DialContext: dial, DisableKeepAlives: true}}
		go c.awaitVacancy(s.stopping, func() bool { return passes(s.stopping, probes, c.folder, "/livez") })
		close(c.exited)
		return c
	}
	if err == nil {
		err = s.launch(c)
	}
	if err != nil {
		s.Report(fmt.Sprintf("%s cannot start: %v", c.name, err))
		c.failed = true
		close(c.exited)
		return c
	}
	go s.watch(c)
	return c
}

func (s *Supervisor) prepare(c *child, dir string) (err error) {
	c.folder, err = config.Load(dir)
	if err != nil {
		return err
	}
	if _, err := c.folder.Signer(); err != nil {
		return err
	}
	if err := c.folder.SaveUpSettings(s.Settings); err != nil {
		return err
	}
	settings, err := c.folder.Effective(config.Settings{})
	c.capped = settings.MemoryCap > 0
	if err == nil && c.capped {
		_, _ = cgroup.Own() // before there are children in our own group; the child reports any failure
	}
	return err
}

func (s *Supervisor) launch(c *child) (err error) {
	cmd := exec.Command(s.Program, "node", c.folder.Dir, "--"+SupervisedFlag)
	cmd.Stderr = &c.stderr
	c.process, err = process.Start(cmd)
	return err
}

func (s *Supervisor) watch(c *child) {
	exit := c.process.Wait()
	how := exit.How
	if c.capped {
		if groups, err := cgroup.Own(); err == nil && groups.OutOfMemory(c.folder.GroupName()) {
			how += ", at its memory cap"
		}
	}
	if words, _, _ := bytes.Cut(bytes.TrimSpace(c.stderr.text), []byte("\n")); len(words) > 0 {
		how += ": " + strings.TrimPrefix(string(words), "keelstone: "+c.name+": ")
	}
	pidfile.Sweep(c.folder.Path(config.PIDFile))
	// Its last words count too, as the operator may have moved the folder away already.
	c.retired = strings.Contains(how, config.ErrRetired.Error()) || !config.IsMachine(c.folder.Dir) && c.folder.Retired()
	switch {
	case c.dismissed.Load(), !sleep(s.stopping, reportDelay):
	case c.retired:
		s.Report(c.name + " was moved, replaced or removed, and its old process has stopped")
	case s.restarts:
		s.Report(fmt.Sprintf("%s ended (%s); its log is %s", c.name, how, c.folder.Path(config.LogFile)))
	case exit.Code == 0:
		s.Report(fmt.Sprintf("%s stopped; `keelstone node %s` starts it again", c.name, c.folder.Dir))
	default:
		s.Report(fmt.Sprintf("%s died (%s); its log is %s, and `keelstone node %s` starts it again",
			c.name, how, c.folder.Path(config.LogFile), c.folder.Dir))
	}
	c.failed = exit.Code > 0
	close(c.exited)
}

// end stops a child, and removes the control group that a killed one leaves.
func (s *Supervisor) end(c *child) {
	if c.process == nil {
		return
	}
	c.process.CloseInput()
	c.process.Signal(syscall.SIGCONT)
	select {
	case <-c.exited:
	case <-time.After(stopPatience):
		s.Report(fmt.Sprintf("%s did not stop within %v, and is killed", c.name, stopPatience))
		c.process.Signal(syscall.SIGKILL)
		<-c.exited
	}
	if c.capped {
		if groups, err := cgroup.Own(); err == nil {
			_ = groups.Remove(c.folder.GroupName()) // in use if the node was restarted by hand
		}
	}
}

// awaitVacancy watches the process that has the folder, until that goes or has shown that it is not
// stopping, by staying alive for stopPatience. One that goes later was stopped on purpose, or died, and stays down.
func (c *child) awaitVacancy(ctx context.Context, alive func() bool) {
	for since := time.Now(); time.Since(since) < stopPatience && sleep(ctx, scanEvery); {
		if !alive() {
			since = time.Now()
		}
		if !pidfile.Held(c.folder.Path(config.PIDFile)) {
			c.vacated.Store(true)
			return
		}
	}
}

// reprieved reports whether a retired node has been given its name back, or was
// retired under an operator's key that has since been replaced.
func (c *child) reprieved() bool {
	if !c.done() || !c.retired {
		return false
	}
	now, err := config.Load(c.folder.Dir)
	switch {
	case err != nil:
		return false
	case now.Superseded:
		return now.OperatorKey != c.folder.OperatorKey
	}
	// One that stopped on the certifiers' word has stored no roster, so its old one still lists it.
	return now.ListedIn(now.Roster) && !bytes.Equal(now.SignedRoster, c.folder.SignedRoster)
}

func (c *child) done() bool {
	select {
	case <-c.exited:
		return true
	default:
		return false
	}
}
