package gate_test

import (
	"context"
	"crypto"
	"errors"
	"io"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/client/gate"
	"keelstone.example/keelstone/internal/cli"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/test/simhost"
	"keelstone.example/keelstone/test/testnet"
)

const tickets = 100

var holder = chaintest.Key("holder")

// venue has the tickets of one test.
type venue struct {
	*testing.T
	network *proof.Network
	dir     string
}

// start returns a gate as a new process would have it: with nothing but its folder.
func (v venue) start(name, folder string) gate.Gate {
	c, err := client.New(v.network, client.Options{Calls: client.HTTPS})
	if err != nil {
		v.Fatal(err)
	}
	v.Cleanup(c.Close)
	return gate.Gate{Client: c, Name: name, Scans: gate.Folder(filepath.Join(v.dir, folder))}
}

func (v venue) each(scan func(source proof.Hash)) {
	var scans sync.WaitGroup
	for i := range tickets {
		scans.Go(func() { scan(chaintest.Hash(v.Name(), i)) })
	}
	scans.Wait()
}

func (v venue) scanAll(g gate.Gate, want gate.Verdict, boundAt string) {
	v.each(func(source proof.Hash) {
		if d, err := g.Admit(v.Context(), holder, source); d.Verdict != want || d.Gate != boundAt || err != nil {
			v.Errorf("%s says %v at %q (%v, %v), want %v at %q", g.Name, d.Verdict, d.Gate, d.Result.Reason, err, want, boundAt)
		}
	})
}

// crashAll gets every ticket certified at a gate that dies before it acts on the proof.
func (v venue) crashAll(g gate.Gate) {
	g.Scans = crashing{g.Scans.(gate.Folder)}
	v.each(func(source proof.Hash) {
		if d, err := g.Admit(v.Context(), holder, source); d.Verdict != gate.Undecided || d.Result.Outcome != client.Certified {
			v.Errorf("the crashing gate says %v after %v: %v", d.Verdict, d.Result.Outcome, err)
		}
	})
}

type crashing struct{ gate.Folder }

func (crashing) Has(string) (bool, error) { return false, errors.New("the power failed") }

// impostor shows the holder's public key, and signs with another.
type impostor struct{ crypto.Signer }

func (impostor) Sign(random io.Reader, message []byte, o crypto.SignerOpts) ([]byte, error) {
	return chaintest.Key("impostor").Sign(random, message, o)
}

func startNetwork(t *testing.T) *proof.Network {
	local := testnet.Start(t, testnet.Config{Dir: t.TempDir(), Init: []string{"--round", "250ms", "--replicas", "1"}})
	network, err := proof.LoadNetwork(local.File())
	if err != nil {
		t.Fatal(err)
	}
	return network
}

func TestEachTicketIsAdmittedOnce(t *testing.T) {
	for name, test := range map[string]func(venue){
		"when it is scanned again":                    rescans,
		"when its key stays on a phone":               phones,
		"when copies are scanned together":            copies,
		"after a timeout":                             timeouts,
		"after a crash":                               crashes,
		"at a gate that shares its scans":             sharedScans,
		"after a gate could not record it":            unrecorded,
		"after its scans are restored":                restores,
		"after a crash at any step":                   crashesAtEveryStep,
		"or is doubtful, if the gate itself opens":    opensItself,
		"or is doubtful, if its records are lost":     lostRecords,
		"after a restore from any step":               restoresFromEveryStep,
		"when a slow scan is doubted":                 slowScans,
		"after an earlier release's scan":             earlierRelease,
		"after its record could not be read or taken": failingDisk,
		"when its receipt times out":                  receiptTimeouts,
		"when a scan waits long for its receipt":      lostLinks,
		"when each rescan runs out of time":           lateRescans,
		"next door, after its last read failed":       failedLastRead,
		"when its client's timeout is too short":      impatientClients,
		"when a rescan meets its rate limit":          rateLimits,
	} {
		t.Run(name, func(t *testing.T) {
			simhost.Test(t, cli.Run, func(t *testing.T) { test(venue{t, startNetwork(t), t.TempDir()}) })
		})
	}
}

func rescans(v venue) {
	north := v.start("north", "north")
	v.scanAll(north, gate.Admit, "north")
	v.scanAll(north, gate.Used, "north")
	v.scanAll(v.start("north", "north"), gate.Used, "north")
	v.scanAll(v.start("south", "south"), gate.Used, "north")
	if left, err := os.ReadDir(filepath.Join(v.dir, "north")); len(left) != tickets || err != nil {
		v.Errorf("%d records are left, want one for each ticket: %v", len(left), err)
	}
}

func phones(v venue) {
	north, key, source := v.start("north", "north"), chaintest.P256Key("holder"), chaintest.Hash(v.Name())
	owner, _ := proof.NewOwner(key.Public())
	scan := func(shown proof.Hash) (gate.Decision, error) {
		ticket := gate.Ticket{Network: v.network.ID, Key: key, Source: shown}
		return north.AdmitPhone(v.Context(), gate.Phone{Owner: owner, Source: source, Ask: ticket.Answer})
	}
	if d, err := scan(chaintest.Hash("another ticket")); d.Verdict != gate.Undecided || !errors.Is(err, proof.ErrSignature) {
		v.Errorf("a phone that shows another ticket gets %v: %v", d.Verdict, err)
	}
	for _, want := range []gate.Verdict{gate.Admit, gate.Used} {
		if d, err := scan(source); d.Verdict != want {
			v.Errorf("the gate says %v (%v), want %v", d.Verdict, err, want)
		}
	}
}

func copies(v venue) {
	north := v.start("north", "north")
	gates := []gate.Gate{north, north, v.start("north-2", "north"), v.start("south", "south")}
	v.each(func(source proof.Hash) {
		var verdicts [4]atomic.Int32
		var scans sync.WaitGroup
		for _, g := range gates {
			scans.Go(func() {
				d, _ := g.Admit(v.Context(), holder, source) // an error is Undecided
				verdicts[d.Verdict].Add(1)
			})
		}
		scans.Wait()
		if verdicts[gate.Admit].Load() != 1 || verdicts[gate.Used].Load() != 3 {
			v.Errorf("of four copies, %d were admitted and %d were used", verdicts[gate.Admit].Load(), verdicts[gate.Used].Load())
		}
	})
}

// timeouts gives up at times from before the spend is sent until its round is about to close.
func timeouts(v venue) {
	north := v.start("north", "north")
	var finishedLater atomic.Int32
	v.each(func(source proof.Hash) {
		ctx, cancel := context.WithTimeout(v.Context(), time.Duration(source[0])*time.Millisecond)
		defer cancel()
		first, _ := north.Admit(ctx, holder, source)
		again, err := north.Admit(v.Context(), holder, source)
		want := map[gate.Verdict]gate.Verdict{gate.Undecided: gate.Admit, gate.Admit: gate.Used}
		if first.Verdict == gate.Used || again.Verdict != want[first.Verdict] {
			v.Errorf("a ticket was %v, and then %v: %v", first.Verdict, again.Verdict, err)
		}
		if again.Verdict == gate.Admit && again.Result.Outcome == client.Conflict {
			finishedLater.Add(1)
		}
	})
	v.Logf("%d scans that timed out were certified all the same", finishedLater.Load())
	v.scanAll(north, gate.Used, "north")
}

func crashes(v venue) {
	v.crashAll(v.start("north", "north"))
	north := v.start("north", "north")
	v.each(func(source proof.Hash) {
		if d, err := north.Admit(v.Context(), impostor{holder}, source); d.Verdict != gate.Undecided || err == nil {
			v.Errorf("an impostor got %v", d.Verdict)
		}
	})
	v.scanAll(v.start("south", "south"), gate.Used, "north")
	v.scanAll(north, gate.Admit, "north")
	v.scanAll(north, gate.Used, "north")
}

func sharedScans(v venue) {
	v.crashAll(v.start("north", "shared"))
	v.scanAll(v.start("south", "shared"), gate.Admit, "north")
	v.scanAll(v.start("north", "shared"), gate.Used, "north")
}

// unrecorded shows that a gate sends nothing until it has its record: the ticket is still free for another gate.
func unrecorded(v venue) {
	broken := v.start("north", filepath.Join("unmounted", "north"))
	v.each(func(source proof.Hash) {
		if d, err := broken.Admit(v.Context(), holder, source); d.Verdict != gate.Undecided || err == nil {
			v.Errorf("a gate with no folder says %v", d.Verdict)
		}
	})
	v.scanAll(v.start("south", "south"), gate.Admit, "south")
}

func restores(v venue) {
	folder, backup := filepath.Join(v.dir, "north"), v.TempDir()
	v.crashAll(v.start("north", "north"))
	if err := os.CopyFS(backup, os.DirFS(folder)); err != nil {
		v.Fatal(err)
	}
	north := v.start("north", "north")
	v.scanAll(north, gate.Admit, "north")
	if err := errors.Join(os.RemoveAll(folder), os.CopyFS(folder, os.DirFS(backup))); err != nil {
		v.Fatal(err)
	}
	v.scanAll(north, gate.Doubtful, "north")
}

// hooked is a folder that calls a function before each Take, and fails if that does.
type hooked struct {
	gate.Folder
	beforeTake func() error
}

func (h hooked) Take(name string) (bool, error) {
	if err := h.beforeTake(); err != nil {
		return false, err
	}
	return h.Folder.Take(name)
}

// failAll expects every scan to be undecided, with an error.
func (v venue) failAll(g gate.Gate) {
	v.each(func(source proof.Hash) {
		if d, err := g.Admit(v.Context(), holder, source); d.Verdict != gate.Undecided || err == nil {
			v.Errorf("a failing gate says %v (%v)", d.Verdict, err)
		}
	})
}

// reading is a folder that calls a function before each Has, and fails if that does.
type reading struct {
	gate.Folder
	before func() error
}

func (r reading) Has(name string) (bool, error) {
	if err := r.before(); err != nil {
		return false, err
	}
	return r.Folder.Has(name)
}

func failingDisk(v venue) {
	north := v.start("north", "north")
	failing, folder := north, north.Scans.(gate.Folder)
	failing.Scans = reading{folder, func() error { return io.ErrUnexpectedEOF }}
	v.failAll(failing)
	failing.Scans = hooked{folder, func() error { return io.ErrShortWrite }}
	v.failAll(failing)
	v.scanAll(north, gate.Admit, "north")
	v.scanAll(north, gate.Used, "north")
}

func receiptTimeouts(v venue) {
	north := v.start("north", "north")
	v.each(func(source proof.Hash) {
		ctx, cancel := context.WithCancel(v.Context())
		defer cancel()
		late := north
		late.Scans = reading{north.Scans.(gate.Folder), func() error { cancel(); return nil }}
		if d, _ := late.Admit(ctx, holder, source); d.Verdict != gate.Undecided {
			v.Errorf("a gate with no receipt says %v", d.Verdict)
		}
	})
	v.scanAll(north, gate.Admit, "north")
}
