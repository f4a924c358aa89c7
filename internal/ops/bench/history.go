package bench

import (
	"bufio"
	"cmp"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/proof"
)

const historyVersion = 1

// history writes all that was sent and got back as JSON Lines, which
// docs/reference/bench.md describes. Its methods do nothing on a nil history.
type history struct {
	proofs   bool
	subtrees int
	serial   atomic.Uint64
	lines    sync.Pool

	mu  sync.Mutex
	out *bufio.Writer // keeps its first error for end
}

func newHistory(c Config) *history {
	if c.History == nil {
		return nil
	}
	return &history{
		proofs: c.HistoryProofs, subtrees: cmp.Or(c.HistorySubtrees, proof.Subtrees), out: bufio.NewWriterSize(c.History, 1<<20),
		lines: sync.Pool{New: func() any { return new(line) }},
	}
}

// line is a JSON object being written. At three lines a spend, encoding/json
// would cost more than all else that bench does.
type line []byte

func (l *line) key(name string) { *l = append(append(append(*l, `,"`...), name...), `":`...) }

func (l *line) number(name string, n uint64) {
	l.key(name)
	*l = strconv.AppendUint(*l, n, 10)
}

// word writes a string that needs no escaping.
func (l *line) word(name, word string) {
	l.key(name)
	*l = append(append(append(*l, '"'), word...), '"')
}

func (l *line) hex(name string, b []byte) {
	l.key(name)
	*l = append(hex.AppendEncode(append(*l, '"'), b), '"')
}

func (l *line) value(name string, v any) {
	l.key(name)
	encoded, _ := json.Marshal(v) // only strings, booleans and proof's types come here
	*l = append(*l, encoded...)
}

func (h *history) line(event string) *line {
	l := h.lines.Get().(*line)
	*l = append(append(append((*l)[:0], `{"event":"`...), event...), '"')
	return l
}

func (h *history) write(l *line) {
	*l = append(*l, "}\n"...)
	h.mu.Lock()
	_, _ = h.out.Write(*l)
	h.mu.Unlock()
	h.lines.Put(l)
}

func micros(d time.Duration) uint64 { return uint64(d / time.Microsecond) }

func (h *history) begin(r *Report, before proof.Header) {
	if h == nil {
		return
	}
	l := h.line("start")
	l.number("version", historyVersion)
	l.hex("network", r.Network[:])
	l.hex("run", r.Runs[0][:])
	l.number("unix_us", uint64(r.Start.UnixMicro()))
	l.number("round", before.Round)
	h.write(l)
}

// sent returns the number that names the request in later lines, or 0 if it is left out.
func (h *history) sent(now time.Duration, q *request, connection int, call bool) uint64 {
	id := q.id
	if !q.kind.isLookup() {
		id = q.spend.StateID()
	}
	if int(id[0]) >= h.subtrees {
		return 0
	}
	l, serial := h.line("send"), h.serial.Add(1)
	l.number("id", serial)
	l.number("t_us", micros(now))
	l.number("due_us", micros(q.at))
	l.word("kind", q.kind.String())
	l.number("connection", uint64(connection))
	if call {
		l.value("call", true)
	}
	if q.phone {
		l.value("phone", true)
	}
	if q.kind.isLookup() {
		l.number("min_round", q.round)
	} else {
		l.hex("payload", q.spend.Payload[:])
		l.hex("spend", q.spend.Append(make([]byte, 0, proof.MaxSpendSize)))
	}
	l.hex("state_id", id[:])
	h.write(l)
	return serial
}

func (h *history) received(now time.Duration, e *expectation, r *client.Result, fault string) {
	if h == nil || e.serial == 0 {
		return
	}
	event := "result"
	if r.Outcome == client.Accepted {
		event = "accepted"
	}
	l := h.line(event)
	l.number("id", e.serial)
	l.number("t_us", micros(now))
	outcome := r.Outcome
	// Its client was told that all spends are new, so that the report can count refusals. A repeat is not.
	if outcome == client.Refused && slices.Contains([]kind{retry, replayed, resent, abandoned}, e.kind) {
		outcome = client.Unknown
	}
	l.word("outcome", outcome.String())
	if r.Outcome == client.Certified || r.Outcome == client.Conflict || r.Outcome == client.Spent {
		l.hex("payload", r.Payload[:])
		l.number("round", r.Round)
	}
	if r.Checkpoint != nil {
		l.number("as_of_round", r.AsOfRound)
	}
	if r.Deadline != 0 {
		l.number("shard", uint64(r.Shard))
		l.number("term", r.Position.Term)
		l.number("index", r.Position.Index)
		l.number("deadline", r.Deadline)
	}
	if r.Revived {
		l.value("revived", true)
	}
	if h.proofs && len(r.Proof) > 0 {
		l.hex("proof", r.Proof)
	}
	l.failure(r, fault)
	h.write(l)
}

func (l *line) failure(r *client.Result, fault string) {
	if r.Unproven {
		l.value("unproven", true)
	}
	if r.Refusal != 0 {
		l.word("refusal", r.Refusal.String())
	}
	if r.Reason != "" {
		l.value("reason", r.Reason)
	}
	if fault != "" {
		l.value("wrong", fault)
	}
}

func (h *history) checkpoint(c *proof.Checkpoint) {
	if h == nil {
		return
	}
	l := h.line("checkpoint")
	l.number("round", c.Round)
	l.hex("checkpoint", c.Append(nil))
	h.write(l)
}

// end writes the last line, and reports whether every line was written.
func (h *history) end(now time.Duration, handovers []proof.Handover) error {
	if h == nil {
		return nil
	}
	packed := []proof.HexBytes{}
	for _, handover := range handovers {
		packed = append(packed, handover.Append(nil))
	}
	l := h.line("end")
	l.number("t_us", micros(now))
	l.value("handovers", packed)
	h.write(l)
	if err := h.out.Flush(); err != nil {
		return fmt.Errorf("the history is incomplete: %w", err)
	}
	return nil
}
