package testnet

import (
	"regexp"
	"strconv"
)

var askedKey = regexp.MustCompile(`approve --seat \d --public-key ([0-9a-f]{64})`)

// ApproveNewcomer has every other certifier approve the key that a running `certifier replace` asks them to.
func (n *Network) ApproveNewcomer(replace *Job, seat int) {
	var asked []string
	n.Await("the newcomer's key", func() bool {
		asked = askedKey.FindStringSubmatch(replace.Stdout.String() + replace.Stderr.String())
		return asked != nil
	})
	approve := []string{"certifier", "approve", "--seat", strconv.Itoa(seat), "--public-key", asked[1]}
	for other, node := range n.Nodes("certifier") {
		if other != seat {
			approve = append(approve, node.Dir)
		}
	}
	n.MustRun(approve...)
}

// AwaitNewcomer starts the next node whose folder is written.
func (n *Network) AwaitNewcomer() *Node {
	var joined []*Node
	n.Await("the newcomer's folder", func() bool {
		joined = n.Adopt()
		return len(joined) > 0
	})
	return joined[0]
}
