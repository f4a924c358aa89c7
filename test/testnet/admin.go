package testnet

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"time"

	"keelstone.example/keelstone/internal/sys/sockets"
	"keelstone.example/keelstone/test/simhost"
)

var adminClient = &http.Client{Timeout: 10 * time.Second, Transport: &http.Transport{DialContext: sockets.Dialler(net.Dialer{}), DisableKeepAlives: true}}

// admin calls the node's admin port, but only while the node can be the one listening there.
func (n *Node) admin(method, path string, body []byte) (string, error) {
	if !n.Running() || n.paused {
		return "", errors.New("it is not running")
	}
	request, err := http.NewRequest(method, "http://"+n.Admin+path, bytes.NewReader(body))
	if err != nil {
		return "", err
	}
	response, err := adminClient.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s: %s", response.Status, text)
	}
	return string(text), err
}

// Ready reports whether the node says that it is ready.
func (n *Node) Ready() bool {
	_, err := n.admin(http.MethodGet, "/readyz", nil)
	return err == nil
}

// Metric sums a metric over its labels. It is 0 if the node does not answer.
func (n *Node) Metric(name string) (sum float64) {
	if simhost.Active() {
		n.network.T.Fatalf("simulated nodes share their metrics, so %s needs real processes", name)
	}
	text, _ := n.admin(http.MethodGet, "/metrics", nil)
	for line := range strings.Lines(text) {
		if strings.HasPrefix(line, name+" ") || strings.HasPrefix(line, name+"{") {
			value, _ := strconv.ParseFloat(strings.TrimSpace(line[strings.LastIndexByte(line, ' '):]), 64)
			sum += value
		}
	}
	return sum
}

// Leads reports whether a replica says that it leads its shard.
func (n *Node) Leads() bool {
	if simhost.Active() {
		return n.status().Leader
	}
	return n.Metric("keelstone_aggregator_leader") == 1
}

// Round is the newest certified round that a replica has applied, or a certifier knows.
func (n *Node) Round() uint64 {
	if simhost.Active() {
		return n.status().Round
	}
	role, _, _ := strings.Cut(n.Name, "-")
	return uint64(n.Metric("keelstone_" + role + "_round"))
}

type nodeStatus struct {
	Name       string
	Up, Leader bool
	Sequencer  bool
	Round      uint64
}

// status is what a gateway last heard from the node. It is empty if that is nothing.
func (n *Node) status() nodeStatus {
	var all struct{ Nodes []nodeStatus }
	_ = json.Unmarshal([]byte(n.network.Run("status", "--network", n.network.File(), "--timeout", "1s", "--json").Stdout), &all)
	for _, s := range all.Nodes {
		if s.Name == n.Name && s.Up && n.Running() {
			return s
		}
	}
	return nodeStatus{}
}

// Fault is a setting of a fault control. docs/reference/testing.md lists the controls.
type Fault struct {
	Times    int    `json:"times,omitempty"` // 0 is until it is cleared
	Duration string `json:"duration,omitempty"`
	Fired    int    `json:"fired,omitempty"`
}

// Set turns a fault control on. If that kills the node, call MayDie first.
func (n *Node) Set(name string, f Fault) {
	body, _ := json.Marshal(f) // numbers and text cannot fail
	n.control(http.MethodPut, name, body)
}

// Clear turns a fault control off.
func (n *Node) Clear(name string) { n.control(http.MethodDelete, name, nil) }

func (n *Node) control(method, name string, body []byte) {
	n.network.T.Helper()
	n.network.Await(fmt.Sprintf("%s to take the control %s (was it built with -tags faults?)", n.Name, name), func() bool {
		_, err := n.admin(method, "/faults/"+name, body)
		return err == nil || !n.Running()
	})
}

// Faults returns the controls that are on. It is empty if the node does not answer.
func (n *Node) Faults() (faults map[string]Fault) {
	text, _ := n.admin(http.MethodGet, "/faults", nil)
	_ = json.Unmarshal([]byte(text), &faults)
	return faults
}

// AwaitFired waits until a control has had its effect.
func (n *Node) AwaitFired(name string) {
	n.network.T.Helper()
	n.network.Await(name+" to fire on "+n.Name, func() bool { return n.Faults()[name].Fired > 0 })
}
