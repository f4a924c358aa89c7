package proof

import (
	"encoding/json"
	"fmt"
	"time"
)

// Network is the public file network.json: all that a client needs, and all
// that it trusts. A file stays valid when the committee changes.
type Network struct {
	ID          Hash          `json:"id"`
	Genesis     Header        `json:"genesis"`
	Committee   Committee     `json:"committee"`          // of epoch 0
	Handovers   []Handover    `json:"handovers,omitzero"` // later epochs, if the writer knew of any
	Gateways    []string      `json:"gateways"`           // URLs
	CA          string        `json:"ca,omitzero"`        // PEM roots for the gateways' TLS, if not the system's
	RoundLength time.Duration `json:"-"`
	Generated   Generated     `json:"generated,omitzero"`
	// WaitingRooms has, by a gateway's URL, another host:port of it, at which phones ask for turns.
	WaitingRooms map[string]string `json:"waiting_rooms,omitzero"`
}

// Generated records the made-up leaves in a test network's genesis.
type Generated struct {
	Leaves uint64 `json:"leaves"`
	Seed   uint64 `json:"seed"`
}

// networkFields is Network without its JSON methods.
type networkFields Network

type networkJSON struct {
	Version int `json:"version"`
	*networkFields
	RoundLength string `json:"round_length"`
}

// MarshalJSON adds the format version and writes the round length as text.
func (n Network) MarshalJSON() ([]byte, error) {
	return json.Marshal(networkJSON{Version, (*networkFields)(&n), n.RoundLength.String()})
}

// UnmarshalJSON reads what MarshalJSON writes.
func (n *Network) UnmarshalJSON(data []byte) error {
	file := networkJSON{networkFields: (*networkFields)(n)}
	if err := json.Unmarshal(data, &file); err != nil {
		return err
	}
	if file.Version != Version {
		return fmt.Errorf(`"version" is %d, and this program reads version %d`, file.Version, Version)
	}
	var err error
	n.RoundLength, err = time.ParseDuration(file.RoundLength)
	if err != nil || n.RoundLength <= 0 {
		return fmt.Errorf(`"round_length" is %q, want a duration such as "1s"`, file.RoundLength)
	}
	return nil
}

// Check reports a network whose parts do not fit together.
func (n *Network) Check() error {
	g := n.Genesis
	if g.Network != n.ID {
		return invalid("network file: its genesis is of network %s, not %s", g.Network, n.ID)
	}
	if g.Round != 0 || g.Epoch != 0 || !g.Previous.IsZero() || !g.NextCommittee.IsZero() || g.History != HistoryRoot(nil) {
		return invalid("network file: its genesis is not a first round")
	}
	const exactInJSON = 1 << 53 // other languages hold no larger whole number
	if g.Time < 0 || g.Time >= exactInJSON || g.Leaves >= exactInJSON {
		return invalid("network file: its genesis has a time or a count of leaves that is out of range")
	}
	if err := n.Committee.Check(); err != nil {
		return err
	}
	return NewVerifier(n).Learn(n.Handovers...)
}

// Encode returns the contents of network.json.
func (n *Network) Encode() []byte { return encodeJSON(n) }

// ParseNetwork reads and checks the contents of network.json.
func ParseNetwork(data []byte) (*Network, error) {
	n := new(Network)
	if err := decodeJSON("network file", data, n); err != nil {
		return nil, err
	}
	if err := n.Check(); err != nil {
		return nil, err
	}
	return n, nil
}

// LoadNetwork reads and checks network.json.
func LoadNetwork(path string) (*Network, error) { return load(path, ParseNetwork) }
