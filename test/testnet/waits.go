package testnet

import (
	"encoding/json"
	"fmt"
	"math"
	"os"
	"slices"
	"time"
)

// Through the loss of a site, no spend may go unanswered, and 99.9% must take less than this.
const siteLossWait = 3 * time.Second

const endless = time.Duration(math.MaxInt64)

// Wait is what became of one fresh spend.
type Wait struct {
	Due time.Time
	// Took is endless unless it ended with a proof that the state is spent. Ended then says why not.
	Took  time.Duration
	Ended string
}

// Waits is the fresh spends of a bench run.
type Waits []Wait

// ReadWaits reads a history.
func (n *Network) ReadWaits(history string) (waits Waits) {
	file, err := os.Open(history)
	if err != nil {
		n.T.Fatalf("%v", err)
	}
	defer file.Close()
	var start int64
	byID := map[uint64]int{}
	for lines := json.NewDecoder(file); lines.More(); {
		var line struct {
			Event, Kind, Outcome, Refusal string
			ID                            uint64
			Start                         int64 `json:"unix_us"`
			At                            int64 `json:"t_us"`
			Due                           int64 `json:"due_us"`
		}
		if err := lines.Decode(&line); err != nil {
			n.T.Fatalf("%s: %v", history, err)
		}
		switch i, fresh := byID[line.ID]; {
		case line.Event == "start":
			start = line.Start
		case line.Event == "send" && line.Kind == "fresh":
			byID[line.ID], waits = len(waits), append(waits, Wait{time.UnixMicro(start + line.Due), endless, "no result"})
		case line.Event != "result" || !fresh:
		case line.Outcome == "certified" || line.Outcome == "conflict":
			waits[i].Took, waits[i].Ended = time.UnixMicro(start+line.At).Sub(waits[i].Due), ""
		default:
			waits[i].Ended = line.Outcome + " " + line.Refusal
		}
	}
	return waits
}

// Judge describes the spends that were due in a time, and reports whether they meet the marks for the loss of a site.
func (all Waits) Judge(from, to time.Time) (verdict string, met bool) {
	var took []time.Duration
	unanswered := map[string]int{}
	var worst Wait
	for _, w := range all {
		if w.Due.Before(from) || !w.Due.Before(to) {
			continue
		}
		if w.Took > worst.Took {
			worst = w
		}
		if w.Took == endless {
			unanswered[w.Ended]++
		} else {
			took = append(took, w.Took)
		}
	}
	if len(took) == 0 {
		return fmt.Sprint("no spend was answered: ", unanswered), false
	}
	slices.Sort(took)
	at := func(share float64) time.Duration {
		return took[int(math.Ceil(share*float64(len(took))))-1].Round(time.Millisecond)
	}
	verdict = fmt.Sprintf("%d spends: p50 %v, p99 %v, p99.9 %v, longest %v; the worst was due after %v",
		len(took), at(0.5), at(0.99), at(0.999), at(1), worst.Due.Sub(from).Round(100*time.Millisecond))
	if len(unanswered) > 0 {
		verdict += fmt.Sprint("; not answered: ", unanswered)
	}
	return verdict, len(unanswered) == 0 && at(0.999) < siteLossWait
}
