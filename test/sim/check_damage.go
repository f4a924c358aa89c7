package sim

import (
	"context"
	"log/slog"
	"slices"
	"strings"
)

var signsOfDamage = []string{"damaged", "certified root", "must be copied from a peer"}

// damageWatch reads a node's log. A node that finds damage repairs it from a
// peer and carries on, which would hide a bug that corrupts its own data. So a
// machine may report damage only if bits were flipped on it, or its reads have failed.
type damageWatch struct {
	slog.Handler
	m *machine
}

func (w damageWatch) Enabled(context.Context, slog.Level) bool { return true }

func (w damageWatch) Handle(ctx context.Context, record slog.Record) error {
	w.m.run.logging.Lock() // a job may log from several goroutines
	defer w.m.run.logging.Unlock()
	text := record.Message
	if strings.Contains(text, "from the stored outline") {
		w.m.run.saw("starts-from-an-outline")
	}
	record.Attrs(func(a slog.Attr) bool {
		if a.Key == "why" {
			text += ": " + a.Value.String()
		}
		return true
	})
	if r := w.m.run; slices.ContainsFunc(signsOfDamage, func(sign string) bool { return strings.Contains(text, sign) }) {
		r.saw("damage-reports")
		harmless := w.m.misread && !w.m.certifies() && !strings.Contains(text, "state is damaged") // it looks for a copy, and resets nothing
		if w.m.Up() && !w.m.rotten && !harmless && r.plan.mode != twoFaced {
			r.failf("damage-from-nowhere", "%s, on which no bit was flipped: %s", w.m, text)
		}
	}
	return w.Handler.Handle(ctx, record)
}
