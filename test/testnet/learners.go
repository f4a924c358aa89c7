package testnet

import (
	"encoding/json"
	"os"
	"path/filepath"
)

// nameNow returns the name that a node's key has in its folder's roster. A learner's folder keeps its first name in config.json.
func nameNow(node *Node) string {
	var file struct {
		Roster struct{ Nodes []struct{ Name, Key string } }
	}
	if data, err := os.ReadFile(filepath.Join(node.Dir, "roster.json")); err == nil && json.Unmarshal(data, &file) == nil {
		for _, entry := range file.Roster.Nodes {
			if entry.Key == node.Key {
				return entry.Name
			}
		}
	}
	return node.Name
}

// followsLearner reports whether a folder's node must not be started, as it is a learner that is known under another name,
// or has been succeeded by one. The first goes on as its replica, in the same process.
func (n *Network) followsLearner(found *Node) bool {
	for name, known := range n.nodes {
		if known.Key != found.Key || known.Dir != found.Dir || name == found.Name {
			continue
		}
		if old := n.nodes[found.Name]; old != nil {
			if n.succeeded == nil {
				n.succeeded = map[string]bool{}
			}
			n.succeeded[old.Key] = true
		}
		delete(n.nodes, name)
		known.Name, n.nodes[found.Name] = found.Name, known
		return true
	}
	return n.succeeded[found.Key]
}
