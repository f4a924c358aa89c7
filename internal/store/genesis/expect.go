package genesis

import (
	"errors"
	"fmt"
	"strings"

	"keelstone.example/keelstone/proof"
)

// Expectation is what the older system itself says of a list. A list that lacks whole rows,
// or whose columns hold the wrong hashes, is well formed, so only a second source shows it.
type Expectation struct {
	// States is the number of distinct spent states.
	States uint64
	// Spend is one of them.
	Spend Sample
}

// Sample is one spend, whose text is OWNER,SOURCE,PAYLOAD. Its state ID is derived
// here, so it also shows whether a list's own state IDs follow Keelstone's rule.
type Sample struct {
	ID, Payload proof.Hash
	text        string
}

// MarshalText implements encoding.TextMarshaler.
func (s Sample) MarshalText() ([]byte, error) { return []byte(s.text), nil }

// UnmarshalText reads each value as a list's rows are read.
func (s *Sample) UnmarshalText(text []byte) error {
	values := strings.Split(string(text), ",")
	if len(values) != 3 {
		return errors.New("want OWNER,SOURCE,PAYLOAD: a public key and two hashes, in hex")
	}
	parser := rowParser{add: func(r row) error {
		*s = Sample{r.id, r.payload, string(text)}
		return nil
	}}
	err := parser.parse(0, &columns{ownerField: {0}, sourceField: {1}, payloadField: {2}}, values)
	if bad, ok := errors.AsType[*LineError](err); ok {
		return errors.New(bad.Problem)
	}
	return err
}

// check passes on the leaves that produce yields, and then fails unless they are as expected.
func (e *Expectation) check(produce func(add func(*proof.Leaf) error) error, add func(*proof.Leaf) error) error {
	var states uint64
	var sampled *proof.Hash
	err := produce(func(leaf *proof.Leaf) error {
		states++
		if leaf.ID == e.Spend.ID {
			sampled = new(leaf.Payload)
		}
		return add(leaf)
	})
	// No message gives the count that was found. It would be pasted into the flag, and the check be gone.
	switch {
	case err != nil:
		return err
	case states < e.States:
		return fmt.Errorf("it has fewer than the %d distinct states of --expect-states, so it is cut short or lacks rows; export it again", e.States)
	case states > e.States:
		return fmt.Errorf("it has more than the %d distinct states of --expect-states; stop the older system, then count and export again", e.States)
	case sampled == nil:
		return errors.New("it lacks the state of --expect-spend, so its owner, source or state_id column holds other hashes than its name says")
	case *sampled != e.Spend.Payload:
		return fmt.Errorf("it binds the state of --expect-spend to %v, so its payload column holds other hashes than its name says", *sampled)
	}
	return nil
}

// checkIsLast requires the expected spend to be the last row that could have moved sideways unseen.
// Columns that shift part-way down spoil that row, but none above the shift.
func checkIsLast(line, lastMovable uint64) error {
	if line >= lastMovable {
		return nil
	}
	return lineError(lastMovable, "an extra column has hashes, so the rows after that of --expect-spend, on line %d, may have moved sideways unseen; "+
		"look up this row's spend in the older system, and give that", line)
}
