package rollback

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/certifier"
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/rounds"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/internal/store/archive"
	"keelstone.example/keelstone/internal/store/bucket/buckettest"
	"keelstone.example/keelstone/internal/store/history"
	"keelstone.example/keelstone/internal/sys/disk"
)

const replica = "aggregator-0-0"

// coldWorld starts every node but some on data of one round.
func coldWorld(t *testing.T, s standing, round int, but ...string) *world {
	w := newWorld(t)
	w.addAll(s, round, but...)
	return w
}

func (w *world) addAll(s standing, round int, but ...string) {
	for _, n := range w.Roster.Servers() {
		if !slices.Contains(but, n.Name) {
			w.add(s, w.latest(round), n.Name)
		}
	}
}

// wantHeld requires a node to wait, and to say so in these words.
func (w *world) wantHeld(name, words string) {
	w.t.Helper()
	if w.startedWithin(8*time.Second, name) {
		w.t.Fatalf("%s started, and should say %q", name, words)
	}
	if held := w.gate(name).Held(); !strings.Contains(held, words) {
		w.t.Fatalf("%s says %q, and not %q", name, held, words)
	}
}

// resume gives the operator's word, and requires it to cover just so much.
func (w *world) resume(name string, without ...string) {
	w.t.Helper()
	declared, err := DeclareLast(w.Node(name).Disk)
	w.check(err)
	if !slices.Equal(declared.Without, without) {
		w.t.Fatalf("%s goes on without %q, want %q", name, declared.Without, without)
	}
}

// useArchive gives the world an archive of its rounds so far.
func (w *world) useArchive() *archive.Archive {
	w.archive, w.Roster.Archive = w.archived(), "memory"
	a, err := archive.Open(w.t.Context(), w.archive, w.Network.ID)
	w.check(err)
	return a
}

func TestNoTimerEndsTheWaitForASilentNode(t *testing.T) {
	for _, s := range []standing{proven, copied, unproven} {
		for _, silent := range []string{"certifier-6", "aggregator-0-2", "gateway-0"} {
			w := coldWorld(t, s, 6, silent)
			w.wantHeld(replica, silent+" did not answer yet")
			if s == proven && silent == "aggregator-0-2" {
				w.wantRunning("certifier-0", 6) // so that a lost shard can be recovered
			} else {
				w.wantHeld("certifier-0", silent+" did not answer yet")
			}
			w.add(proven, w.latest(9), silent)
			w.wantRunning(replica, 9)
			w.wantRunning("certifier-0", 9)
		}
	}
}

func TestTheWaitOutlastsAnyStop(t *testing.T) {
	w := coldWorld(t, proven, 8, "aggregator-0-1", "aggregator-0-2")
	w.Run(3 * time.Minute)
	w.wantHeld(replica, "aggregator-0-1, aggregator-0-2 did not answer yet")
}

func TestTheOperatorsWordCoversOnlyWhatTheNodeHadNamed(t *testing.T) {
	w := coldWorld(t, proven, 8, "certifier-6")
	w.resume(replica) // before it has named any
	w.wantHeld(replica, "resume --last-state")
	w.resume(replica, "certifier-6")
	joined := w.AddChecker(3).Name
	w.wantHeld(replica, "round: "+joined+" did not answer yet")
	w.addMemory(joined)
	w.wantRunning(replica, 8)
	w.wantHeld("aggregator-0-1", "certifier-6 did not answer yet")
}

// A certifier starts before the replicas, and may then hear of a round that a peer had stored.
func TestAnOldRoundIsNoSignThatRoundsGoOn(t *testing.T) {
	w := coldWorld(t, proven, 7, "aggregator-0-2")
	for _, name := range certifiers(0, 1, 2) {
		w.wantRunning(name, 7).takesKnowledge = true
	}
	for _, name := range certifiers(0, 1, 2) {
		w.gate(name).Handle(w.Roster.Certifiers()[6], &certifier.Knowledge{Latest: &w.chain.Rounds[8]})
	}
	w.wantHeld(replica, "aggregator-0-2 did not answer yet")
}

func TestARemovedGatewayIsNotWaitedFor(t *testing.T) {
	w := newWorld(t)
	w.Roster.Remove("gateway-0")
	w.addAll(copied, 8)
	w.wantRunning(replica, 8)
	w.wantRunning("certifier-0", 8)
}

func TestAColdStartListensForNodesThatJoinedSince(t *testing.T) {
	w := coldWorld(t, proven, 8)
	w.Run(listenFor / 2)
	w.Roster.Put(roster.NewNode(roster.Gateway, 0, 1))
	w.wantHeld(replica, "gateway-1 did not answer yet")
}

func TestAnAnswerDoesNotOutliveItsKey(t *testing.T) {
	w := coldWorld(t, proven, 8, "certifier-6")
	w.wantHeld(replica, "certifier-6")
	w.Node("aggregator-0-1").Kill()
	w.Roster.Rekey("aggregator-0-1", w.Roster.Certifiers()[0].FormerKeys[0])
	w.add(proven, w.latest(8), "certifier-6")
	w.wantHeld(replica, "aggregator-0-1 did not answer yet")
}

func TestAGatewayThatCannotReadItsRoundVouchesForNothing(t *testing.T) {
	w := coldWorld(t, proven, 6, "gateway-0")
	n := w.Add("gateway-0", func(env loop.Env) (loop.Handler, error) {
		gate, _ := OpenMemory(env, Disks{}, nil)
		return gate, nil
	})
	w.check(w.gate("gateway-0").logic.Learn(new(w.latest(9))))
	w.Run(listenFor / 2)
	n.Kill()
	n.Disk.SetHook(func(op disk.Op, _ string) error {
		if op == disk.OpRead {
			return syscall.EIO
		}
		return nil
	})
	for _, other := range w.Nodes() {
		other.Kill()
		other.Restart()
	}
	w.wantHeld(replica, "gateway-0 cannot read the round on its disk")
	w.wantHeld("certifier-0", "gateway-0 cannot read the round on its disk")
	w.check(w.gate("gateway-0").logic.Learn(new(w.latest(7)))) // which must not replace the file
	w.Run(time.Second)
	n.Disk.SetHook(nil)
	w.wantRunning(replica, 9)
}

func TestAGatewayReplacesADamagedRoundOnlyWithAnother(t *testing.T) {
	w := coldWorld(t, proven, 6, "gateway-0")
	n := w.AddStopped("gateway-0", func(env loop.Env) (loop.Handler, error) {
		gate, _ := OpenMemory(env, Disks{}, nil)
		return gate, nil
	})
	w.check(disk.Replace(n.Disk, memoryFile, func(f disk.File) error {
		_, err := f.WriteAt([]byte(strings.Repeat("\x00\x00\x00\x01", disk.Align)), 0)
		return err
	}))
	n.Restart()
	w.wantHeld(replica, "gateway-0 cannot read the round on its disk")
	w.check(w.gate("gateway-0").logic.Learn(new(w.latest(9))))
	w.Run(time.Second)
	for _, name := range []string{"gateway-0", replica} {
		w.Node(name).Crash()
		w.Node(name).Restart()
	}
	w.wantRunning(replica, 9)
}

func TestACertifierThatHasLostItsRoundVouchesForNothing(t *testing.T) {
	w := newWorld(t)
	n := w.AddStopped("certifier-0", func(env loop.Env) (loop.Handler, error) {
		return Open(env, Config{Folder: disk.NewMem(), Stored: func() (wire.Latest, error) { return certifier.StoredLatest(env) }})
	})
	cell, _, err := disk.OpenCell(n.Disk, certifier.BallotFile, 1)
	w.check(err)
	w.check(cell.Close())
	n.Disk.SetHook(func(op disk.Op, name string) error {
		if op == disk.OpRead && name == certifier.BallotFile {
			return syscall.EIO
		}
		return nil
	})
	if n.Restart(); n.Up() {
		t.Fatal("it answers, though it cannot read its ballot")
	}
	n.Disk.SetHook(nil)
	w.check(disk.Replace(n.Disk, certifier.BallotFile, func(f disk.File) error {
		_, err := f.WriteAt([]byte(strings.Repeat("\x00\x00\x00\x01", disk.Align)), 0)
		return err
	}))
	if n.Restart(); !n.Up() || w.gate("certifier-0").standing != restored {
		t.Fatalf("with a ballot that is damaged throughout, it does not start as a wiped node: %v", n.Err)
	}
}

func TestAReplicaThatCannotReadItsLastRoundsVouchesForNothing(t *testing.T) {
	const holder = "aggregator-0-2"
	for _, cutShort := range []bool{false, true} {
		w := coldWorld(t, proven, 3, holder)
		n := w.AddStopped(holder, func(env loop.Env) (loop.Handler, error) {
			return Open(env, Config{
				Folder: disk.NewMem(),
				Stored: func() (wire.Latest, error) { return StoredByReplica(env, w.chain.Rounds[0].Block) },
				Start:  func(certifier.Standing) (Logic, error) { return new(stub), nil },
			})
		})
		files, err := disk.Sub(n.Disk, rounds.Dir)
		w.check(err)
		stored, err := history.Open(files, w.chain.Rounds[0].Block)
		w.check(err)
		w.check(errors.Join(stored.Append(w.chain.Rounds[1:5]...), stored.Close()))
		sound := n.Disk.Clone()
		file, err := files.Open(history.RoundsFile)
		w.check(err)
		if cutShort {
			w.check(file.Truncate(100))
		} else {
			w.check(n.Disk.SpoilSector(rounds.Dir+"/"+history.RoundsFile, 0))
		}
		n.Restart()
		w.wantHeld(replica, holder+" "+cannotRead)
		w.wantHeld(holder, holder+" "+cannotRead)
		n.Kill()
		n.Disk = sound
		n.Restart()
		w.wantRunning(replica, 4)
	}
}

func TestALaterRoundCountsWithoutItsSubtreeRoots(t *testing.T) {
	for _, late := range []bool{false, true} {
		w := partWorld(t)
		w.addAll(proven, 6, "aggregator-0-2")
		if late {
			w.wantRunning("certifier-0", 6)
		}
		thin := w.latest(9)
		thin.Round.Roots = nil
		w.add(proven, thin, "aggregator-0-2")
		if w.askVote("certifier-0", rivalChain().Latest().Block) {
			t.Errorf("a certifier votes for a rival of round 7; the holder came late: %v", late)
		}
		if !w.askVote("certifier-0", w.chain.Rounds[9].Block) {
			t.Error("it does not vote for the holder's own round, which may be locked")
		}
		if !late {
			w.wantRunning(replica, 9)
		}
	}
}

func TestALaterRoundThatCannotBeVerifiedIsNoAnswer(t *testing.T) {
	w := coldWorld(t, proven, 2, "aggregator-0-2")
	w.addLiars(wire.Latest{Round: w.chain.Rounds[9]}, "aggregator-0-2") // it has lost the handover
	w.wantHeld(replica, "aggregator-0-2 showed a later round that cannot be verified")
}

func TestEachReplicaReadsTheArchiveItself(t *testing.T) {
	w := coldWorld(t, proven, 6, "aggregator-0-2")
	w.useArchive()
	w.archive.SetDown(true)
	w.AddStub("aggregator-0-2", func(from roster.Node, m any) {
		if request, ok := m.(*Request); ok {
			w.Node("aggregator-0-2").Env.Send(from.Name, &Answer{Nonce: request.Nonce, Latest: w.latest(6), ArchiveRead: true})
		}
	})
	w.wantHeld(replica, "waits to read the newest round in the archive (")
	w.archive.SetDown(false)
	w.wantRunning(replica, 9)
}

func TestLeavesInTheArchiveShowLaterRounds(t *testing.T) {
	for _, c := range []struct {
		last     uint64
		lockedBy int // so many certifiers have locked round 10
		waivable bool
	}{{10, 3, true}, {10, 2, false}, {11, 7, false}, {30, 7, false}} {
		w, last, waivable := newWorld(t), c.last, c.waivable
		holders := certifiers(0, 1, 2, 3, 4, 5, 6)[:c.lockedBy]
		w.addAll(proven, 9, holders...)
		w.locked = 10
		w.add(proven, w.latest(9), holders...)
		_, err := w.useArchive().PutRun(t.Context(), archive.Run{Link: archive.Link{First: 1, Last: last}}, nil)
		w.check(err)
		w.wantHeld(replica, "start the nodes on their newest disks")
		if waivable { // only the lost nodes had stored it, and the certifiers have it locked
			w.resume(replica, theArchive)
			w.wantRunning(replica, 9)
		} else {
			w.resume(replica)
			w.wantHeld(replica, fmt.Sprint("waits for round ", last))
		}
	}
}

func TestDamagedRoundsInTheArchiveAreNotTakenForNone(t *testing.T) {
	for words, damage := range map[string]func([]byte) []byte{
		"waits for round 9": func(b []byte) []byte { return b[:len(b)-1] },
		"in the archive (":  func(b []byte) []byte { return b[:3] },
	} {
		w := coldWorld(t, proven, 8)
		w.useArchive()
		w.archive.Tamper(slices.Max(w.archive.Names("rounds/")), damage)
		w.wantHeld(replica, words)
	}
}

func TestAnArchiveThatWasSetSinceIsRead(t *testing.T) {
	w := coldWorld(t, proven, 6, "gateway-0")
	w.archive, w.Roster.Archive = new(buckettest.Memory), "old"
	_, err := archive.Claim(t.Context(), w.archive, w.Network.ID)
	w.check(err)
	w.wantHeld(replica, "gateway-0")
	w.useArchive()
	w.add(proven, w.latest(6), "gateway-0")
	w.wantRunning(replica, 9)
}

// hung is a loop whose jobs never end, as on a share that hangs.
type hung struct{ loop.Loop }

func (hung) Go(_, _ func()) {}

func TestTheOperatorsWordWaivesAnArchiveThatHangs(t *testing.T) {
	w := coldWorld(t, proven, 8)
	w.useArchive()
	w.gate(replica).archive.env.Loop = hung{w.Node(replica).Env.Loop}
	w.Run(slowArchive - time.Second)
	w.resume(replica) // it may yet answer
	w.wantHeld(replica, "resume --last-state")
	w.resume(replica, theArchive)
	w.wantRunning(replica, 9) // which its peers have read
}

func TestEmptyVolumesStartOnlyBesideAnEmptyArchive(t *testing.T) {
	for _, archived := range []int{0, 9} {
		w := newWorld(t)
		w.mayBeNew = true
		if archived == 0 {
			w.chain = &chaintest.Chain{Rounds: w.chain.Rounds[:1]}
		}
		w.useArchive()
		w.archive.SetDown(true)
		for _, n := range w.Roster.Servers() {
			w.add(restored, wire.Latest{Round: w.chain.Rounds[0]}, n.Name)
		}
		w.wantHeld("certifier-0", "archive")
		w.resume("aggregator-0-2") // as a routine step of a deployment might
		w.wantHeld("aggregator-0-2", "waits to read the newest round in the archive (")
		w.resume("aggregator-0-2")
		w.wantHeld("aggregator-0-2", "waits to read the newest round in the archive (")
		w.archive.SetDown(false)
		for _, name := range []string{"certifier-0", replica} {
			if !w.startedWithin(3*time.Second, name) {
				t.Fatalf("%s says: %s", name, w.gate(name).Held())
			}
		}
		if excused := w.gate("certifier-0").Excused(); excused != (archived == 0) {
			t.Errorf("with %d rounds in the archive, a certifier needs no count: %v", archived, excused)
		}
	}
}

// full is a replica that cannot store the next round.
type full struct{ *stub }

func (full) OutOfRoom() bool { return true }

func TestAFullDiskIsNotCalledAnOldOne(t *testing.T) {
	w := coldWorld(t, proven, 8)
	gate := w.gate(replica)
	gate.logic = full{w.wantRunning(replica, 8)}
	for _, peer := range w.Roster.Certifiers() {
		gate.Handle(peer, new(w.latest(9)))
	}
	w.Run(8 * time.Second)
	if held := gate.Held(); !strings.Contains(held, "disk is full") {
		t.Fatalf("it says %q", held)
	}
}
