package client

import (
	"slices"

	pb "keelstone.example/keelstone/api/keelstone/v1"
)

// Problem is one cause of trouble in the network, in a gateway's opinion.
type Problem struct {
	Kind     string   `json:"kind"`          // such as disk_slow; docs/reference/problems.md lists them
	Severity string   `json:"severity"`      // critical (spends are refused or late) or warning
	Node     string   `json:"node,omitzero"` // the node at fault, if there is just one, or one end of a link
	Nodes    []string `json:"nodes,omitzero"`
	Shard    *uint32  `json:"shard,omitzero"`
	Site     string   `json:"site,omitzero"`
	// These are sentences for a person.
	Cause  string `json:"cause"`
	Effect string `json:"effect,omitzero"`
	Next   string `json:"next"`
}

// Margin is how many more faults a group of nodes can take.
type Margin struct {
	Group   string  `json:"group"` // committee, candidates (for sequencer), gateways or shard
	Shard   *uint32 `json:"shard,omitzero"`
	Members uint32  `json:"members"`
	Working uint32  `json:"working"`
	Slow    uint32  `json:"slow"`  // of those that work
	Spare   int32   `json:"spare"` // negative if too few work
}

// Stop says whether some nodes can be stopped now.
type Stop struct {
	Safe      bool     `json:"safe"`
	Nodes     []string `json:"nodes"`
	Obstacles []string `json:"obstacles,omitzero"` // why not, for a person
}

// maxCauseBytes fits a node's detail, and the names of those that share it.
const maxCauseBytes = 2 * maxDetailBytes

func (s *Status) takeDiagnosis(r *pb.StatusResponse) {
	text := func(said string) string { return printableUpTo(said, maxCauseBytes) }
	texts := func(said []string) (all []string) {
		for _, one := range said {
			all = append(all, text(one))
		}
		return all
	}
	for _, p := range r.Problems {
		s.Problems = append(s.Problems, Problem{text(p.Kind), text(p.Severity), text(p.Node), texts(p.Nodes), p.Shard, text(p.Site), text(p.Cause), text(p.Effect), text(p.Next)})
	}
	for _, m := range r.Margins {
		s.Margins = append(s.Margins, Margin{text(m.Group), m.Shard, m.Members, m.Working, m.Slow, m.Spare})
	}
	if r.Stop != nil {
		s.Stop = &Stop{r.Stop.Safe, texts(r.Stop.Nodes), texts(r.Stop.Obstacles)}
	}
}

// isolated reports whether the gateway says that it hears too little to judge the network.
func (s *Status) isolated() bool {
	return slices.ContainsFunc(s.Problems, func(p Problem) bool { return p.Kind == "gateway_isolated" })
}
