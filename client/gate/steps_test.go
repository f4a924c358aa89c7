package gate_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"runtime"
	"strings"
	"sync"

	"keelstone.example/keelstone/client/gate"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/proof"
)

// table is Scans in memory. It calls step, with the count of steps so far, before and after each call.
type table struct {
	names map[string]bool
	step  func(int)
	steps int
}

// A scan that admits adds its record, looks for a doubt, sends its receipt, records that it holds it, takes the
// first record, and looks again. With Open it looks, opens, and only then takes the record.
const (
	beforeReceipt = 3
	afterReceipt  = 4
	beforeTake    = 6
	steps         = 10
)

func (t *table) call(name string, work func() bool) (bool, error) {
	if strings.Contains(name, ".alive-") { // how many of these there are depends on the machine's speed
		return work(), nil
	}
	step := func() {
		if t.steps++; t.step != nil {
			t.step(t.steps - 1)
		}
	}
	step()
	result := work()
	step()
	return result, nil
}

func (t *table) Add(name string) error {
	_, err := t.call(name, func() bool { t.names[name] = true; return true })
	return err
}

func (t *table) Has(name string) (bool, error) {
	return t.call(name, func() bool { return t.names[name] })
}

func (t *table) Take(name string) (bool, error) {
	return t.call(name, func() bool { defer delete(t.names, name); return t.names[name] })
}

// scanner returns a function that scans a ticket at a gate with these records.
func (v venue) scanner() func(context.Context, proof.Hash, map[string]bool, func(int)) gate.Verdict {
	north := v.start("north", "north")
	return func(ctx context.Context, source proof.Hash, names map[string]bool, step func(int)) gate.Verdict {
		d, _ := gate.Gate{Client: north.Client, Name: north.Name, Scans: &table{names: names, step: step}}.Admit(ctx, holder, source)
		return d.Verdict
	}
}

func crashesAtEveryStep(v venue) {
	scan := v.scanner()
	var tickets sync.WaitGroup
	for fatal := range steps {
		tickets.Go(func() {
			source, names := chaintest.Hash(v.Name(), fatal), map[string]bool{}
			dies(fatal, func(step func(int)) {
				scan(v.Context(), source, names, step)
				v.Errorf("a scan has no step %d", fatal)
			})
			want := [2]gate.Verdict{gate.Used, gate.Used} // the disk is that of a gate that has opened
			if fatal <= beforeReceipt {
				want[0] = gate.Admit
			} else if fatal <= beforeTake {
				want = [2]gate.Verdict{gate.Doubtful, gate.Doubtful}
			}
			if got := [2]gate.Verdict{scan(v.Context(), source, names, nil), scan(v.Context(), source, names, nil)}; got != want {
				v.Errorf("after a crash at step %d a ticket is %v, want %v", fatal, got, want)
			}
		})
	}
	tickets.Wait()
}

// dies runs a scan that stops dead at one step.
func dies(fatal int, scan func(step func(int))) {
	var dying sync.WaitGroup
	dying.Go(func() {
		scan(func(step int) {
			if step == fatal {
				runtime.Goexit()
			}
		})
	})
	dying.Wait()
}

// opensItself crashes at every step, and then has the turnstile fail, the last record stay, and nothing go wrong.
func opensItself(v venue) {
	const jammed, stuck, sound = steps, steps + 1, steps + 2
	north := v.start("north", "north")
	var tickets sync.WaitGroup
	for fault := range sound + 1 {
		tickets.Go(func() {
			names, opened := map[string]bool{}, 0
			var said []gate.Verdict
			scan := func(scans gate.Scans) {
				d, _ := gate.Gate{Client: north.Client, Name: north.Name, Scans: scans, Open: func() error {
					if fault == jammed {
						return errors.New("the turnstile does not answer")
					}
					opened++
					return nil
				}}.Admit(v.Context(), holder, chaintest.Hash(v.Name(), fault))
				if said = append(said, d.Verdict); d.Verdict == gate.Used && opened == 0 {
					v.Errorf("with fault %d, a ticket that never opened the gate is used", fault)
				}
			}
			dies(fault, func(step func(int)) {
				switch fault {
				case jammed, sound:
					scan(&table{names: names})
				case stuck:
					scan(noTake{&table{names: names}})
				default:
					scan(&table{names: names, step: step})
				}
			})
			scan(&table{names: names})
			scan(&table{names: names})
			want, wantOpened := "[doubtful doubtful]", 0
			switch {
			case fault <= beforeReceipt:
				want, wantOpened = "[admit used]", 1
			case fault == steps-2:
				wantOpened = 1
			case fault == steps-1:
				want, wantOpened = "[used used]", 1
			case fault == jammed:
				want = "[doubtful doubtful doubtful]"
			case fault == stuck:
				want, wantOpened = "[admit doubtful doubtful]", 1
			case fault == sound:
				want, wantOpened = "[admit used used]", 1
			}
			if fmt.Sprintf("%v", said) != want || opened != wantOpened {
				v.Errorf("with fault %d the gate said %v and opened %d times, want %v and %d", fault, said, opened, want, wantOpened)
			}
		})
	}
	tickets.Wait()
}

type noTake struct{ *table }

func (noTake) Take(string) (bool, error) { return false, errors.New("the database is locked") }

func lostRecords(v venue) {
	scan, source := v.scanner(), chaintest.Hash(v.Name(), 0)
	dies(afterReceipt, func(step func(int)) { scan(v.Context(), source, map[string]bool{}, step) })
	if got := scan(v.Context(), source, map[string]bool{}, nil); got != gate.Doubtful {
		v.Errorf("after a crash and a restore, a ticket that was never admitted is %v", got)
	}
}

func restoresFromEveryStep(v venue) {
	scan, source, names := v.scanner(), chaintest.Hash(v.Name(), 0), map[string]bool{}
	var copies []map[string]bool
	backUp := func(int) { copies = append(copies, maps.Clone(names)) }
	ctx, cancel := context.WithCancel(v.Context())
	defer cancel()
	first := scan(ctx, source, names, func(step int) {
		if backUp(step); step == beforeReceipt {
			cancel()
		}
	})
	if second := scan(v.Context(), source, names, backUp); first != gate.Undecided || second != gate.Admit {
		v.Fatalf("a ticket is %v, and then %v", first, second)
	}
	var scans sync.WaitGroup
	for step, restored := range copies {
		scans.Go(func() {
			if got := scan(v.Context(), source, restored, nil); got != gate.Used && got != gate.Doubtful {
				v.Errorf("with the records of step %d an admitted ticket is %v", step, got)
			}
		})
	}
	scans.Wait()

	lost := v.start("north", "lost")
	lost.Scans = crashing{lost.Scans.(gate.Folder)}
	if d, _ := lost.Admit(v.Context(), holder, chaintest.Hash(v.Name(), 1)); d.Result.Proof == nil {
		v.Fatal("the ticket is not bound")
	}
	if got := scan(v.Context(), chaintest.Hash(v.Name(), 1), map[string]bool{}, nil); got != gate.Admit {
		v.Errorf("with records from before its scan, a ticket that was never admitted is %v", got)
	}
}

func slowScans(v venue) {
	scan, source, names := v.scanner(), chaintest.Hash(v.Name(), 0), map[string]bool{}
	var got [3]gate.Verdict
	got[1] = scan(v.Context(), source, names, func(step int) {
		if step == afterReceipt {
			got[0] = scan(v.Context(), source, names, nil)
		}
	})
	if got[2] = scan(v.Context(), source, names, nil); got != [3]gate.Verdict{gate.Doubtful, gate.Doubtful, gate.Doubtful} {
		v.Errorf("the scan that waited, the slow one and a later one say %v", got)
	}
}

// earlierRelease has a record that may be a copy of one that was taken, as such gates spent no receipt.
func earlierRelease(v venue) {
	scan, source := v.scanner(), chaintest.Hash(v.Name(), 0)
	spend := proof.SignSpend(v.network.ID, holder, source, proof.Hash{'n', 'o', 'r', 't', 'h'})
	bound, err := v.start("north", "north").Client.Spend(v.Context(), spend)
	if err != nil {
		v.Fatal(err)
	}
	with := scan(v.Context(), source, map[string]bool{bound.StateID.String() + "-" + bound.Payload.String(): true}, nil)
	if without := scan(v.Context(), source, map[string]bool{}, nil); with != gate.Doubtful || without != gate.Used {
		v.Errorf("a ticket is %v with its record, and %v without", with, without)
	}
}
