package config

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"keelstone.example/keelstone/internal/cluster/floors"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/proof"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// copyOfSeat makes a folder for certifier-0 that has approved nothing.
func copyOfSeat(t *testing.T, cast simloop.Cast) *Folder {
	key := cast.Keys["certifier-0"]
	f := &Folder{Dir: t.TempDir(), Config: Config{Name: "certifier-0", PublicKey: PublicKey(key)}, Network: cast.Network, Roster: cast.Roster}
	must(t, WriteKey(f.Path(KeyFile), key))
	return f
}

// copyFiles removes those that the source lacks.
func copyFiles(t *testing.T, from, to *Folder, names ...string) {
	for _, name := range names {
		data, err := os.ReadFile(from.Path(name))
		if errors.Is(err, os.ErrNotExist) {
			must(t, os.RemoveAll(to.Path(name)))
			continue
		}
		must(t, errors.Join(err, os.WriteFile(to.Path(name), data, 0o600)))
	}
}

// Three copies of a folder approve, replace and withdraw keys, and overwrite each other. The certifier runs in the first.
func TestAKeyThatStoppedCountingNeverCountsAgainWhateverIsCopied(t *testing.T) {
	for seed := range uint64(10) {
		synctest.Test(t, func(t *testing.T) {
			random, cast := rand.New(rand.NewPCG(seed, 0)), simloop.NewCast(1, simloop.Options{})
			copies := []*Folder{copyOfSeat(t, cast), copyOfSeat(t, cast), copyOfSeat(t, cast)}
			var peers floors.Set
			var before CheckerKeys
			revoked := map[proof.PublicKey]bool{}
			for step := range 60 {
				time.Sleep(time.Second)
				f, other, name := copies[random.IntN(3)], copies[random.IntN(3)], roster.CheckerName(0, random.IntN(2))
				_, _ = f.CheckerList() // which reports a dispute once
				keys, err := f.ApprovedCheckers()
				must(t, err)
				action, edited := random.IntN(5), false
				switch _, listed := keys[name]; {
				case action < 2:
					keys[name], edited = PublicKey(NewKey()), true
				case action == 2 && listed:
					delete(keys, name)
					edited = true
				case action == 3:
					copyFiles(t, other, f, CheckersFile)
				case action == 4:
					copyFiles(t, other, f, CheckersFile, newestCheckersFile)
				}
				if edited {
					must(t, f.ApproveCheckers(keys))
					if random.IntN(2) == 0 {
						copyFiles(t, f, copies[0], CheckersFile)
						f = copies[0]
					}
				}
				list, dispute := copies[0].CheckerList()
				peers.Revoked = peers.Revoked.With(list.Revoked...)
				now := list.InForce(peers)
				if edited && f == copies[0] && now[name] != keys[name] {
					t.Fatalf("seed %d, step %d: the change of %s did not take effect (%v)", seed, step, name, dispute)
				}
				for name, key := range before {
					// A key that an old copy merely lacks has not been revoked.
					if successor, listed := now[name]; listed && successor != key || dispute != nil && strings.Contains(dispute.Error(), name) {
						revoked[key] = true
					}
				}
				if former, had := before[name]; had && edited && f == copies[0] {
					revoked[former] = true
				}
				for name, key := range now {
					if revoked[key] {
						t.Fatalf("seed %d, step %d: a former key of %s counts again", seed, step, name)
					}
				}
				before = now
			}
		})
	}
}

// signAsEarlierRelease writes a list that has one serial, and no revocations.
func signAsEarlierRelease(t *testing.T, f *Folder, name string, serial int64, key proof.PublicKey) {
	fingerprint := f.Fingerprint()
	message := fmt.Appendf(nil, "keelstone/checkers1%s11:checker-0-0%s#%d", fingerprint[:], key[:], serial)
	own, err := f.Key()
	must(t, err)
	text := fmt.Sprintf(`{"version": 1, "serial": %d, "checkers": {"checker-0-0": "%s"}, "signature": "%x"}`, serial, key, ed25519.Sign(own, message))
	must(t, os.WriteFile(f.Path(name), []byte(text), 0o600))
}

func TestAnEarlierReleasesListsKeepTheirMeaning(t *testing.T) {
	cast := simloop.NewCast(1, simloop.Options{})
	present, old := copyOfSeat(t, cast), copyOfSeat(t, cast)
	kept, withdrawn, added := PublicKey(NewKey()), PublicKey(NewKey()), PublicKey(NewKey())
	var peers floors.Set
	peers.Floors[floors.Checkers].Serial = 40
	for _, name := range []string{CheckersFile, newestCheckersFile} {
		signAsEarlierRelease(t, old, name, 38, withdrawn)
		signAsEarlierRelease(t, present, name, 40, kept)
	}
	for f, want := range map[*Folder]CheckerKeys{present: {"checker-0-0": kept, "checker-0-1": added}, old: {"checker-0-1": added}} {
		keys, err := f.ApprovedCheckers()
		must(t, err)
		keys["checker-0-1"] = added
		must(t, f.ApproveCheckers(keys))
		if list, err := f.CheckerList(); err != nil || !maps.Equal(list.InForce(peers), want) {
			t.Errorf("it approves %v, want %v (%v)", list.InForce(peers), want, err)
		}
	}
}

func TestDeletingTheListEndsItsApprovalsButRevokesNoKey(t *testing.T) {
	f := copyOfSeat(t, simloop.NewCast(1, simloop.Options{}))
	both := CheckerKeys{"checker-0-0": PublicKey(NewKey()), "checker-0-1": PublicKey(NewKey())}
	must(t, f.ApproveCheckers(both))
	must(t, os.Remove(f.Path(CheckersFile)))
	for _, want := range []CheckerKeys{{"checker-0-0": both["checker-0-0"]}, both} {
		must(t, f.ApproveCheckers(want))
		if got, err := f.ApprovedCheckers(); err != nil || !maps.Equal(got, want) {
			t.Fatalf("it approves %v, want %v (%v)", got, want, err)
		}
	}
	must(t, f.ApproveCheckers(CheckerKeys{}))
	if err := f.ApproveCheckers(both); err == nil {
		t.Error("revoked keys are approved again")
	}
}

func TestAWithdrawalEndsAKeyThatItsCopyNeverSawWhateverTheClocks(t *testing.T) {
	for _, spareIsSlow := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			cast := simloop.NewCast(1, simloop.Options{})
			running, spare := copyOfSeat(t, cast), copyOfSeat(t, cast)
			other, robbed := PublicKey(NewKey()), PublicKey(NewKey())
			must(t, running.ApproveCheckers(CheckerKeys{"checker-0-0": PublicKey(NewKey()), "checker-0-1": other}))
			copyFiles(t, running, spare, CheckersFile, newestCheckersFile)
			left, both := CheckerKeys{"checker-0-1": other}, CheckerKeys{"checker-0-0": robbed, "checker-0-1": other}
			byTheClocks := []func() error{func() error { return running.ApproveCheckers(both) }, func() error { return spare.ApproveCheckers(left) }}
			if spareIsSlow {
				slices.Reverse(byTheClocks)
			}
			for _, edit := range byTheClocks {
				time.Sleep(time.Minute)
				must(t, edit())
			}
			copyFiles(t, spare, running, CheckersFile)
			if got, err := running.ApprovedCheckers(); !maps.Equal(got, left) || (err != nil) != spareIsSlow {
				t.Errorf("with a slow clock (%v), it approves %v (%v)", spareIsSlow, got, err)
			}
			if running.ApproveCheckers(both) == nil {
				t.Errorf("with a slow clock (%v), the withdrawn key can be approved again", spareIsSlow)
			}
		})
	}
}

// The certifier has run in the spare folder, so that the peers have its withdrawal, and now runs in the other again.
func TestAWithdrawalThatOnlyThePeersKnowEndsAKeyThatItNeverSaw(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cast := simloop.NewCast(1, simloop.Options{})
		usual, spare := copyOfSeat(t, cast), copyOfSeat(t, cast)
		for _, f := range []*Folder{spare, usual} {
			must(t, f.ApproveCheckers(CheckerKeys{"checker-0-0": PublicKey(NewKey())}))
		}
		time.Sleep(time.Minute)
		must(t, spare.ApproveCheckers(CheckerKeys{}))
		withdrawn, err := spare.CheckerList()
		must(t, err)
		if list, err := usual.CheckerList(); err != nil || len(list.InForce(floors.Set{Revoked: withdrawn.Revoked})) > 0 {
			t.Errorf("its key counts again (%v)", err)
		}
	})
}
