package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"
	"os/exec"
	"slices"
	"strings"
)

// narrowLink returns a carrier's narrow. It limits what clients send to the gateways, and what they get
// back, each by a tbf with these settings. The nodes' traffic with each other is left alone.
func narrowLink(settings ...string) func(context.Context, *network) (func() error, error) {
	return func(ctx context.Context, n *network) (func() error, error) {
		var all link
		for _, gateway := range n.public.Gateways {
			address, err := url.Parse(gateway)
			if err != nil {
				return nil, err
			}
			all.ports = append(all.ports, address.Port())
		}
		return shape(ctx, []link{all}, strings.Join(settings, " "), 0)
	}
}

// link is the traffic to and from some ports, but for that with one other port, if but is set.
type link struct {
	ports []string
	but   string
}

// shape limits each link, each way, by a tbf with these settings. If queue is set, that many packets may wait.
func shape(ctx context.Context, links []link, settings string, queue int) (widen func() error, err error) {
	interfaces, err := net.Interfaces()
	if err != nil {
		return nil, err
	}
	if slices.ContainsFunc(interfaces, func(i net.Interface) bool { return i.Flags&net.FlagUp != 0 && i.Flags&net.FlagLoopback == 0 }) {
		return nil, errors.New("this case slows the loopback, so it needs one of its own: use unshare -rn sh -c 'ip link set lo up; COMMAND'")
	}
	// With these, the loopback has the packets that Ethernet would.
	commands := []string{"ip link set lo mtu 1500 gso_max_segs 1", "tc qdisc add dev lo root handle 1: htb"}
	const filter = "tc filter add dev lo parent 1: protocol ip prio %d u32 match ip %s %s 0xffff flowid 1:%d"
	for i, l := range links {
		for way, end := range []string{"dport", "sport"} {
			band := 2 + 2*i + way
			commands = append(commands, fmt.Sprintf("tc class add dev lo parent 1: classid 1:%d htb rate 10gbit quantum 1500", band),
				fmt.Sprintf("tc qdisc add dev lo parent 1:%d handle %[1]d: tbf burst 32kb latency 100ms %s", band, settings))
			if queue > 0 {
				commands = append(commands, fmt.Sprintf("tc qdisc add dev lo parent %d:1 pfifo limit %d", band, queue))
			}
			if l.but != "" { // class 0 has no limit
				commands = append(commands, fmt.Sprintf(filter, 1, end, l.but, 0))
			}
			for _, port := range l.ports {
				commands = append(commands, fmt.Sprintf(filter, 2, end, port, band))
			}
		}
	}
	widen = func() error {
		return runAll(context.WithoutCancel(ctx), "ip link set lo mtu 65536 gso_max_segs 65535", "tc qdisc del dev lo root")
	}
	if err := runAll(ctx, commands...); err != nil {
		return nil, errors.Join(err, widen())
	}
	return widen, nil
}

func runAll(ctx context.Context, commands ...string) error {
	for _, command := range commands {
		words := strings.Fields(command)
		if out, err := exec.CommandContext(ctx, words[0], words[1:]...).CombinedOutput(); err != nil {
			return fmt.Errorf("%s: %w: %s", command, err, out)
		}
	}
	return nil
}
