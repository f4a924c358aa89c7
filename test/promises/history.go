package promises

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
)

const (
	maxLineBytes = 1 << 20
	batchLines   = 8192
)

// line is any line of a history.
type line struct {
	Event string `json:"event"`
	ID    uint64 `json:"id"`
	At    int64  `json:"t_us"`

	Version int   `json:"version"`
	Network Hash  `json:"network"`
	Start   int64 `json:"unix_us"`

	Kind     string   `json:"kind"`
	StateID  Hash     `json:"state_id"`
	Spend    hexBytes `json:"spend"`
	MinRound uint64   `json:"min_round"`

	Shard    uint16 `json:"shard"`
	Term     uint64 `json:"term"`
	Index    uint64 `json:"index"`
	Deadline uint64 `json:"deadline"`

	Outcome  string   `json:"outcome"`
	Payload  Hash     `json:"payload"`
	Round    uint64   `json:"round"`
	AsOf     *uint64  `json:"as_of_round"`
	Proof    hexBytes `json:"proof"`
	Unproven bool     `json:"unproven"`
	Revived  bool     `json:"revived"`
	Refusal  string   `json:"refusal"`
	Wrong    string   `json:"wrong"`

	Checkpoint hexBytes   `json:"checkpoint"`
	Handovers  []hexBytes `json:"handovers"`
}

// request is a send with its answers. Their times are Unix microseconds.
type request struct {
	sent     *line
	accepted *line // the first line that names an acceptance, if any
	result   *line
	evidence *header // of the result's round

	abandonedAt int64 // the end of its history, if that has no result
}

// run joins the lines of one history into requests.
type run struct {
	*Checker
	start int64
	last  int64 // the latest time in it
	open  map[uint64]*request
	known map[uint64]*header
	ended []*request
}

// Read adds a history to the record. One that was cut short is read as far as it goes.
func (c *Checker) Read(history io.Reader) error {
	r := &run{Checker: c}
	lines := bufio.NewScanner(history)
	lines.Buffer(make([]byte, maxLineBytes), maxLineBytes)
	cutShort := false
	lines.Split(func(data []byte, atEOF bool) (int, []byte, error) {
		n, token, err := bufio.ScanLines(data, atEOF)
		cutShort = n > 0 && data[n-1] != '\n' && data[n-1] != '}'
		return n, token, err
	})
	for number, more := 1, true; more; number += batchLines {
		var batch []string
		for more && len(batch) < batchLines {
			more = lines.Scan() && !cutShort
			if more {
				batch = append(batch, lines.Text())
			}
		}
		if err := r.takeBatch(batch, number); err != nil {
			return err
		}
	}
	if r.open == nil {
		return errors.Join(lines.Err(), errors.New("the history is empty"))
	}
	r.abandon()
	r.judgeEnded()
	return lines.Err()
}

func (r *run) takeBatch(batch []string, firstNumber int) error {
	lines, errs := make([]*line, len(batch)), make([]error, len(batch))
	each(len(batch), func(i int) {
		lines[i] = new(line)
		errs[i] = json.Unmarshal([]byte(batch[i]), lines[i])
	})
	for i, err := range errs {
		if err == nil {
			err = r.take(lines[i])
		}
		if err != nil {
			return fmt.Errorf("line %d: %w", firstNumber+i, err)
		}
	}
	r.judgeEnded()
	return nil
}

func (r *run) take(l *line) error {
	if r.open == nil && l.Event != "start" {
		return errors.New("a history must begin with a start line")
	}
	l.At += r.start
	r.last = max(r.last, l.At)
	switch l.Event {
	case "start":
		if l.Version != 1 || l.Network != r.network.ID {
			return errors.New("the history is of another version or network")
		}
		r.abandon()
		r.start, r.last, r.open, r.known = l.Start, l.Start, map[uint64]*request{}, map[uint64]*header{}
	case "send":
		if r.open[l.ID] != nil || l.Spend != nil && !hasSpendSize(l.Spend) {
			return errors.New("the request is repeated, or its spend has the wrong length")
		}
		r.open[l.ID] = &request{sent: l}
	case "accepted", "result":
		return r.takeAnswer(l)
	case "checkpoint":
		if h, ok := r.noteCheckpoint(l.Checkpoint); ok {
			r.known[h.Round] = &h
		}
	case "end":
		r.mu.Lock()
		defer r.mu.Unlock()
		for _, h := range l.Handovers {
			r.handovers = append(r.handovers, h)
		}
	default:
		return fmt.Errorf("unknown event %q", l.Event)
	}
	return nil
}

func (r *run) takeAnswer(l *line) error {
	q := r.open[l.ID]
	if q == nil {
		return fmt.Errorf("request %d is answered, but is not waiting", l.ID)
	}
	if q.accepted == nil && l.Deadline != 0 {
		q.accepted = l
	}
	if l.Event == "result" {
		q.result = l
		if l.AsOf != nil {
			q.evidence = r.known[*l.AsOf]
		}
		delete(r.open, l.ID)
		r.ended = append(r.ended, q)
	}
	return nil
}

// abandon ends the requests that the history left unanswered.
func (r *run) abandon() {
	for _, q := range r.open {
		q.result, q.abandonedAt = &line{Outcome: unfinished}, r.last
		r.ended = append(r.ended, q)
	}
	clear(r.open)
}

func (r *run) judgeEnded() {
	var chosen []*request
	for _, q := range r.ended {
		if int(q.sent.StateID[0]) < r.options.Subtrees {
			chosen = append(chosen, q)
		}
	}
	each(len(chosen), func(i int) { r.judge(chosen[i]) })
	r.tally(chosen)
	r.ended = nil
}
