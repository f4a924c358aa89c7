package upgrade

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"unicode"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/transport"
)

// Programs of any two releases exchange these, so a later one may add fields, but must change none.

// questionPrefix tells a Question from a roster, which comes the same way.
const questionPrefix = "upgrade "

// maxAnswerBytes bounds what a liar can have the operator decode, or print.
const maxAnswerBytes = 16 << 10

// Question is what the network's operator asks a node.
type Question struct {
	// Prepare, unless it is zero, has the node get ready for a release. It stays ready while it is asked again.
	Prepare roster.Release `json:"prepare,omitzero"`
}

// Answer is how a node stands. Nothing in it is verified.
type Answer struct {
	Runs   roster.Program   `json:"runs"`
	Format int              `json:"format"`
	Staged []roster.Program `json:"staged"`
	Round  uint64           `json:"round"`
	Roster uint64           `json:"roster"` // its version
	Ready  bool             `json:"ready"`
	// Fix is the program to which the node returns, if the network goes back to Fix.For.
	Fix Fix `json:"fix,omitzero"`
	// Doubtful says that a certifier has no rollback.Continuity to pass on. One on restored data has none until it is intact again.
	Doubtful bool `json:"doubtful,omitempty"`
	// Crashed says how the roster's program ended, if that is why the node runs another.
	Crashed string `json:"crashed,omitempty"`
	// Prepared says that it could switch to the question's release at once, and Problem why it never will.
	Prepared bool   `json:"prepared,omitempty"`
	Problem  string `json:"problem,omitempty"`
}

// Ask puts a question to a node.
func Ask(ctx context.Context, t *transport.Transport, node roster.Node, q Question) (*Answer, error) {
	request, _ := json.Marshal(q) // it is plain data
	reply, err := t.Exchange(ctx, node, append([]byte(questionPrefix), request...))
	if err != nil {
		return nil, err
	}
	a := new(Answer)
	if err := json.Unmarshal(reply[:min(len(reply), maxAnswerBytes)], a); err != nil {
		return nil, fmt.Errorf("reply of %s: %w", node.Name, err)
	}
	texts := []*string{&a.Runs.Name, &a.Fix.Program.Name, &a.Fix.For.Name, &a.Crashed, &a.Problem}
	for i := range a.Staged {
		texts = append(texts, &a.Staged[i].Name)
	}
	for _, text := range texts { // so that a liar cannot add a line in another node's name
		*text = strings.Join(strings.FieldsFunc(*text, unicode.IsControl), " ")
	}
	return a, nil
}

// QuestionIn returns the question in a request, if that came from Ask.
func QuestionIn(from roster.Node, request []byte) (q Question, ok bool) {
	body, ok := bytes.CutPrefix(request, []byte(questionPrefix))
	ok = ok && from.Role == roster.Operator && json.Unmarshal(body, &q) == nil
	return q, ok
}
