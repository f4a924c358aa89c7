package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/proof"
)

// patience bounds a wait for nodes to be ready.
const patience = 10 * time.Minute

// network is a local network, and the processes that were started for it.
type network struct {
	options
	scratch   string
	daemons   []*daemon
	public    *proof.Network
	client    *client.Client
	random    *rand.Rand
	killedCPU sync.Map // seconds, by node
}

// daemon is a command that runs until it is stopped.
type daemon struct {
	cmd    *exec.Cmd
	output string // the file
	ended  chan struct{}
}

func (n *network) path(names ...string) string {
	return filepath.Join(append([]string{n.scratch, "net"}, names...)...)
}

func (n *network) file() string { return n.path("network.json") }

// onCores returns a command that runs on the cores listed, or on any if none is.
func onCores(ctx context.Context, cores, binary string, args ...string) *exec.Cmd {
	if cores == "" {
		return exec.CommandContext(ctx, binary, args...)
	}
	return exec.CommandContext(ctx, "taskset", append([]string{"-c", cores, binary}, args...)...)
}

func (n *network) spawn(args ...string) (*daemon, error) {
	out, err := os.CreateTemp(n.scratch, args[0])
	if err != nil {
		return nil, err
	}
	defer out.Close()
	d := &daemon{cmd: onCores(context.Background(), n.serverCores, n.binary, args...), output: out.Name(), ended: make(chan struct{})}
	d.cmd.Stdout, d.cmd.Stderr = out, out
	if err := d.cmd.Start(); err != nil {
		return nil, fmt.Errorf("%w; build it with `go build -o bin/keelstone ./cmd/keelstone`, or give -keelstone", err)
	}
	go func() { _ = d.cmd.Wait(); close(d.ended) }()
	n.daemons = append(n.daemons, d)
	return d, nil
}

func (d *daemon) text() string {
	data, _ := os.ReadFile(d.output)
	return string(data)
}

func (d *daemon) running() bool {
	select {
	case <-d.ended:
		return false
	default:
		return true
	}
}

func (d *daemon) stop() {
	_ = d.cmd.Process.Signal(syscall.SIGTERM) // it may have ended
	<-d.ended
}

// await polls until done comes true, and fails if the daemon ends first.
func (d *daemon) await(ctx context.Context, done func() bool) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for !done() {
		if !d.running() {
			return fmt.Errorf("%s ended: %s", d.cmd.Args[1], d.text())
		}
		if err := sleep(ctx, 50*time.Millisecond); err != nil {
			return fmt.Errorf("waiting for %s: %w", d.cmd.Args[1], err)
		}
	}
	return nil
}

// start returns once every node is ready, which may be later than up says "ready".
func (n *network) start(ctx context.Context, flags ...string) error {
	up, err := n.spawn(append([]string{"up", "--dir", n.path()}, flags...)...)
	if err != nil {
		return err
	}
	if err := up.await(ctx, func() bool { return strings.Contains("\n"+up.text(), "\nready") }); err != nil {
		return err
	}
	n.public, err = proof.LoadNetwork(n.file())
	if err != nil {
		return err
	}
	n.client, err = client.New(n.public, client.Options{Calls: client.HTTPS})
	if err != nil {
		return err
	}
	return n.awaitReady(ctx)
}

func (n *network) awaitReady(ctx context.Context) error {
	return n.daemons[0].await(ctx, func() bool {
		return !slices.ContainsFunc(n.nodes(""), func(name string) bool { return !n.ready(name) })
	})
}

func (n *network) stop() {
	if n.client != nil {
		n.client.Close()
	}
	for _, d := range slices.Backward(n.daemons) {
		d.stop()
	}
	n.daemons, n.client = nil, nil
}

func (n *network) nodes(prefix string) []string {
	names, _ := filepath.Glob(n.path(prefix+"*", "config.json"))
	for i, name := range names {
		names[i] = filepath.Base(filepath.Dir(name))
	}
	return slices.DeleteFunc(names, func(name string) bool { return name == "operator" })
}

// pid is 0 if the node is not running.
func (n *network) pid(name string) int {
	data, _ := os.ReadFile(n.path(name, "pid"))
	pid, _ := strconv.Atoi(strings.TrimSpace(string(data)))
	if pid <= 0 || syscall.Kill(pid, 0) != nil {
		return 0
	}
	return pid
}

func (n *network) checkAlive() (err error) {
	for _, name := range n.nodes("") {
		if n.pid(name) == 0 {
			err = errors.Join(err, fmt.Errorf("%s died", name))
		}
	}
	return err
}

var adminClient = http.Client{Timeout: 5 * time.Second}

// admin returns a page of a node's admin port, and whether that succeeded.
func (n *network) admin(name, page string) (string, bool) {
	return n.askAdmin(name, http.MethodGet, page, "")
}

func (n *network) askAdmin(name, method, page, sent string) (string, bool) {
	var config struct {
		Address string `json:"admin_listen"`
	}
	if data, err := os.ReadFile(n.path(name, "config.json")); err != nil || json.Unmarshal(data, &config) != nil {
		return "", false
	}
	request, err := http.NewRequest(method, "http://"+config.Address+page, strings.NewReader(sent))
	if err != nil {
		return "", false
	}
	reply, err := adminClient.Do(request)
	if err != nil {
		return "", false
	}
	defer reply.Body.Close()
	body, err := io.ReadAll(reply.Body)
	return string(body), err == nil && reply.StatusCode < http.StatusMultipleChoices
}

func (n *network) ready(name string) bool {
	_, ok := n.admin(name, "/readyz")
	return ok
}

// metric is 0 if the node does not answer.
func (n *network) metric(name, metric string) float64 {
	page, _ := n.admin(name, "/metrics")
	return numberAfter(page, "\n"+metric+" ")
}

// numberAfter is 0 if the text has no such label.
func numberAfter(text, label string) (number float64) {
	if _, rest, ok := strings.Cut(text, label); ok {
		_, _ = fmt.Sscan(rest, &number)
	}
	return number
}

// command runs keelstone to its end, and decodes what it prints into result.
func (n *network) command(ctx context.Context, result any, args ...string) (*os.ProcessState, error) {
	cmd := exec.CommandContext(ctx, n.binary, append(args, "--json")...)
	if args[0] == "bench" {
		cmd = onCores(ctx, n.loadCores, cmp.Or(n.benchBinary, n.binary), cmd.Args[1:]...)
	}
	if args[0] == "bench" && n.loadCores == "" {
		cmd.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", halfTheCores())) // as docs/reference/bench.md advises
	}
	var stderr bytes.Buffer
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if err != nil {
		return nil, fmt.Errorf("%s: %w: %.300s %.300s", args[0], err, out, stderr.Bytes())
	}
	return cmd.ProcessState, json.Unmarshal(out, result)
}
