package rollback

import (
	"io/fs"
	"strings"
	"syscall"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/internal/store/archive"
	"keelstone.example/keelstone/internal/store/bucket/buckettest"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// addMemory starts a gateway or checker that knows only what its disk holds.
func (w *world) addMemory(name string) {
	folder := disk.NewMem()
	w.Add(name, func(env loop.Env) (loop.Handler, error) {
		gate, _ := OpenMemory(env, Disks{Folder: folder}, nil)
		return gate, nil
	})
}

func (w *world) restartAll() {
	for _, n := range w.Nodes() {
		n.Kill()
		n.Restart()
	}
}

// certify moves the logic of some nodes on to a round. At their next start they are back where they were added.
func (w *world) certify(round int, names ...string) {
	for _, name := range names {
		w.gate(name).logic.(*stub).latest = w.latest(round)
	}
	w.Run(time.Second)
}

func TestACheckerRemembersItsVotersRound(t *testing.T) {
	w := newWorld(t)
	checker := w.AddChecker(3).Name
	w.addAll(proven, 6, checker)
	w.wantHeld(replica, checker+" did not answer yet")
	w.addMemory(checker)
	w.wantRunning("certifier-3", 6)
	w.certify(9, "certifier-3")
	w.restartAll()
	w.wantRunning(replica, 9)
	w.wantRunning("certifier-0", 9)
}

func TestANodeThatFindsItsDiskEmptyIsWaitedFor(t *testing.T) {
	for _, holder := range []string{"certifier-6", "aggregator-0-2", "gateway-0"} {
		w := coldWorld(t, proven, 6, "gateway-0")
		w.addMemory("gateway-0")
		w.check(w.gate("gateway-0").logic.Learn(new(w.latest(6))))
		w.wantRunning(replica, 6)
		n := w.Node(holder)
		n.Kill()
		mounted := n.Disk
		n.Disk = disk.NewMem()
		for range 2 { // the second start finds what the first has written
			w.restartAll()
			w.wantHeld(replica, holder+" "+emptyDisk)
		}
		if holder == "gateway-0" {
			n.Kill()
			n.Disk = mounted
			n.Restart()
		} else {
			w.resume(holder, holder) // its own operator's word is enough
		}
		w.wantRunning(replica, 6)
	}
}

func TestAGatewayThatMayNotOpenItsDataHoldsNoFirstStart(t *testing.T) {
	for _, round := range []int{0, 6} {
		w := coldWorld(t, unproven, round, "gateway-0")
		w.addMemory("gateway-0")
		w.Node("gateway-0").Disk.SetHook(func(disk.Op, string) error { return fs.ErrPermission })
		w.restartAll()
		if round == 0 {
			w.wantRunning(replica, 0)
		} else {
			w.wantHeld(replica, "gateway-0 "+cannotRead)
		}
	}
}

func TestOneReplicaCannotLeadOldCertifiersPastASilentHolder(t *testing.T) {
	w := coldWorld(t, proven, 6, replica, "aggregator-0-2")
	w.AddStub(replica, func(from roster.Node, m any) {
		if request, ok := m.(*Request); ok {
			w.Node(replica).Env.Send(from.Name, &Answer{Nonce: request.Nonce, Latest: w.latest(6), Proven: true, Live: true, Running: true})
		}
	})
	rival := rivalChain().Latest().Block
	logic := w.wantRunning("certifier-0", 6)
	if w.askVote("certifier-0", rival) {
		t.Fatal("it votes, though the honest replica still waits")
	}
	w.gate("certifier-0").Handle(roster.NewNode(roster.Operator, 0, 0), &ballot.Prepare{Proposal: ballot.Proposal{Block: rival}})
	if len(logic.asked) == 0 {
		t.Fatal("it would not help to recover a shard")
	}
	w.resume("aggregator-0-1", "aggregator-0-2")
	if !w.askVote("certifier-0", rival) {
		t.Fatal("it does not vote, though most of shard 0 has its operator's word")
	}
}

func TestAStrangersRoundCountsByItsSignatures(t *testing.T) {
	w := coldWorld(t, proven, 6)
	forged := w.latest(9)
	forged.Round.Header.Round++
	for _, shown := range []wire.Latest{{Round: retiredChain().Latest()}, forged, w.latest(9), w.latest(7)} {
		w.gate(replica).TakeFromStranger(shown)
		w.Run(2 * tickEvery)
	}
	w.wantRunning(replica, 9)
	w.wantRunning("certifier-0", 9)
}

func TestALateStrangerStopsAFork(t *testing.T) {
	w := coldWorld(t, proven, 7)
	w.wantRunning("certifier-0", 7)
	w.gate(replica).TakeFromStranger(wire.Latest{Round: rivalChain().Latest(), Handovers: w.latest(7).Handovers})
	w.wantForked()
}

func (w *world) wantForked() {
	w.t.Helper()
	if !w.RunUntil(2*lookEvery, func() bool { return strings.Contains(w.gate("certifier-0").Held(), "forked") }) {
		w.t.Fatal("the certifiers go on")
	}
}

func TestEmptyVolumesAreNotNewBesideAnArchiveThatGotNoRound(t *testing.T) {
	w := newWorld(t)
	w.mayBeNew, w.archive, w.Roster.Archive = true, new(buckettest.Memory), "memory"
	_, err := archive.Claim(t.Context(), w.archive, w.Network.ID)
	w.check(err)
	w.addAll(restored, 0, "gateway-0")
	w.wantHeld(replica, "gateway-0")
	w.add(restored, w.latest(0), "gateway-0")
	w.restartAll() // an interrupted first start is still one
	w.wantRunning(replica, 0)
	w.wantRunning("certifier-0", 0)
	for _, n := range w.Nodes() {
		n.Kill()
		n.Disk = disk.NewMem()
		w.check(MarkRestored(n.Disk))
		n.Restart()
	}
	w.wantHeld("certifier-0", "waits for the replicas to find the archive unused")
	w.resume("certifier-0", theArchive)
	w.wantRunning("certifier-0", 0)
}

func TestSignedSpendsInTheArchiveShowLaterRounds(t *testing.T) {
	w := coldWorld(t, proven, 9)
	w.useArchive()
	w.check(w.archive.Create(t.Context(), archive.Run{Link: archive.Link{First: 10, Last: 12}}.SpendsName(), []byte("spends")))
	w.wantHeld(replica, "waits for round 12")
}

// runningWorld has seen round 8 certified, and so is warm.
func runningWorld(t *testing.T) (w *world, voters []string) {
	w, voters = coldWorld(t, proven, 7), append(certifiers(0, 1, 2, 3, 4, 5, 6), shardZero...)
	w.wantRunning(replica, 7)
	w.certify(8, voters...)
	return w, voters
}

func TestNodesThatWakeTogetherAskAgain(t *testing.T) {
	for _, holder := range []string{"gateway-0", theArchive} {
		w, voters := runningWorld(t)
		if holder == theArchive {
			w.useArchive()
			w.archive.SetDown(true)
		} else {
			w.Node(holder).Pause()
			w.check(w.gate(holder).logic.Learn(new(w.latest(9))))
		}
		for _, name := range voters {
			w.wakings[name]++
		}
		w.Run(8 * time.Second)
		if held := w.gate(replica).Held(); !strings.Contains(held, holder) {
			t.Fatalf("a replica that has slept says %q", held)
		}
		if holder == theArchive {
			w.archive.SetDown(false)
		} else {
			if w.askVote("certifier-0", w.chain.Rounds[9].Block) {
				t.Fatal("a certifier votes before it has heard the holder")
			}
			w.Node(holder).Resume()
		}
		w.Run(3 * time.Second)
		if w.gate(replica).poll != nil || w.gate(replica).Newest().Round.Header.Round != 9 {
			t.Fatalf("the replica has not learned the round of %s: %s", holder, w.gate(replica).Held())
		}
		if w.askVote("certifier-0", w.chain.Rounds[8].Block) || !w.askVote("certifier-0", w.chain.Rounds[9].Block) {
			t.Fatalf("a certifier does not go on from the round of %s", holder)
		}
	}
}

func TestANodeThatWakesInARunningNetworkWaitsForNothing(t *testing.T) {
	w, _ := runningWorld(t)
	w.useArchive()
	w.archive.SetDown(true)
	for _, name := range []string{"gateway-0", "certifier-5", "certifier-6"} {
		w.Node(name).Kill()
	}
	for _, name := range []string{replica, "certifier-0"} {
		w.wakings[name]++
		if w.Run(3 * tickEvery); w.gate(name).wakings != 1 || w.gate(name).Held() != "" {
			t.Errorf("%s says %q", name, w.gate(name).Held())
		}
	}
}

func TestARivalRoundInTheArchiveStopsARunningNetwork(t *testing.T) {
	w, _ := runningWorld(t)
	w.chain = &chaintest.Chain{Rounds: w.chain.Rounds[:7]}
	w.useArchive()
	w.Run(time.Second)
	w.chain = rivalChain()
	roots := *w.chain.Latest().Roots
	roots[0] = proof.Hash{1}
	w.chain.Add(&roots, 1)
	w.archive = w.archived()
	w.wantForked()
}

func TestAGatewayReadsItsRoundFromAReadOnlyDisk(t *testing.T) {
	w := coldWorld(t, proven, 6, "gateway-0")
	var disks Disks
	n := w.Add("gateway-0", func(env loop.Env) (loop.Handler, error) {
		gate, _ := OpenMemory(env, disks, nil)
		return gate, nil
	})
	w.check(w.gate("gateway-0").logic.Learn(new(w.latest(9))))
	w.Run(listenFor / 2)
	disks.Reader = n.Disk.Clone()
	n.Disk.SetHook(func(disk.Op, string) error { return syscall.EROFS })
	w.restartAll()
	w.wantRunning(replica, 9)
}
