package main

import (
	"slices"

	"keelstone.example/keelstone/test/sim"
	"keelstone.example/keelstone/test/sim/overlay"
)

// bug is a change to the product that the simulation must catch.
type bug struct {
	name  string
	edits []overlay.Edit
	theme uint64 // of the seeds that it gets

	scenario     string // if set, the one of package load that must miss a target
	folder, test string // if set, the direct test that catches it in the simulation's place
	script       string // if set, the TypeScript file that has that test
}

func (b bug) by(folder, test string) bug {
	b.folder, b.test = folder, test
	return b
}

func (b bug) under(scenario string) bug {
	b.scenario = scenario
	return b
}

func (b bug) in(theme uint64) bug {
	b.theme = theme
	return b
}

// plant makes a bug from triples: a file, some text in it, and what replaces that text.
func plant(name string, triples ...string) bug {
	b := bug{name: name}
	for ; len(triples) > 0; triples = triples[3:] {
		b.edits = append(b.edits, overlay.Edit{File: triples[0], Old: triples[1], New: triples[2]})
	}
	return b
}

var bugs = append([]bug{
	// Durability.
	plant("log-sync-skipped",
		"internal/consensus/shardlog/wal/write.go", `return file.Sync()`, `return nil`),
	plant("failed-log-sync-ignored",
		"internal/consensus/shardlog/wal/write.go", `return file.Sync()`, `_ = file.Sync(); return nil`),
	plant("entry-acknowledged-before-sync",
		"internal/consensus/shardlog/disk.go", `case len(d.held) == 0 && l.wal.Synced() == l.wal.Changes():`, `case true:`).in(sim.LastBatches),
	plant("certifier-sync-skipped",
		"internal/sys/disk/cell.go", `c.failed = c.file.Sync()`, ``),
	plant("certifier-signs-before-sync",
		"internal/certifier/store.go", `s.waiting = append(s.waiting, f)`, `f()`),
	plant("log-trimmed-past-the-stored-tree",
		"internal/shard/ledger/upkeep.go", `Compact(l.SpanIn(durable).Position)`, `Compact(l.Span().Position)`),
	plant("log-checksums-not-checked",
		"internal/consensus/shardlog/wal/read.go", `n < end || disk.Checksum(0, buf[start:end]) != r.sum`, `n < end`).
		by("internal/consensus/shardlog/wal", "TestAnyFlippedBit"),

	// Certification.
	plant("timer-outlives-its-attempt",
		"internal/sequencer/attempt.go", `if a != nil && s.attempt == a {`, `if s.attempt == a && !s.stopped {`).in(sim.FailedAttempts),
	plant("quorum-of-four",
		"proof/certificate.go", `Quorum        = 5`, `Quorum        = 4`),
	plant("locks-ignored",
		"internal/consensus/ballot/voter.go", `if s.Lock.Compare(base) > 0 {`, `if false {`).in(sim.Forgeries),
	plant("tip-not-kept",
		"internal/consensus/ballot/voter.go", `v.State.Tip, vote.Changed = tipOf(header), true`, `vote.Changed = true`,
		"internal/consensus/ballot/voter.go", `if p.Parent != nil {
		return ErrEarly
	}`, `if p.Parent != nil {
		return v.checkChild(*p.Parent, p, judge)
	}`).in(sim.Forgeries),
	plant("votes-not-verified",
		"internal/consensus/ballot/proposer.go", `if !t.epoch.signed(proof.Vote{Signer: uint8(seat), Signature: signature}, t.statements[i]) {`, `if _, _ = i, signature; false {`),
	plant("attestations-not-checked",
		"internal/certifier/vote.go", `return attest.CheckChild(c.voter.Epoch.Committee, parent, p.Block, p.Evidence)`, `_ = attest.CheckChild; return nil`,
		moveFile, `if o.Added > 0 {
		if err := b.addQuorum(`, `if false {
		if err := b.addQuorum(`),
	plant("owner-signatures-not-checked",
		"internal/crypto/sigcheck/sigcheck.go", `ok[slot] = s.valid[i]`, `ok[slot] = i >= 0`),
	plant("p256-signatures-not-checked",
		"internal/crypto/sigcheck/sigcheck.go", `p256.Verify(s.p256, s.valid)`, `for i := range s.valid { s.valid[i] = true }`).in(sim.LastRounds),
	plant("last-round-not-signed",
		"proof/signed.go", `	return binary.BigEndian.AppendUint64(dst, s.LastRound)
}

// Append appends`, `	return dst
}

// Append appends`).in(sim.LastRounds),
	plant("last-round-inside-the-deadline",
		"internal/shard/admit/admit.go", `case s.raw.LastRound() < b.Deadline:`, `case false:`).in(sim.LastRounds),
	plant("spend-joins-an-entry-that-outlives-it",
		"internal/shard/admit/admit.go", `late := s.raw.LastRound() < b.Deadline`, `late := false`).in(sim.LastRounds),
	plant("spend-called-dead-a-round-early",
		"internal/shard/admit/screen.go", `v.Checkpoint.Round >= s.raw.LastRound()`, `v.Checkpoint.Round+1 >= s.raw.LastRound()`).in(sim.LastRounds),

	// Steps. The simulation's leaders forge none, so the verifier's refusals have direct tests.
	plant("steps-chained-in-the-order-sent",
		"internal/crypto/insert/insert.go", `added = w.added`, `added = append(slices.Clone(earlier), leaves...)`),
	plant("later-steps-never-attested",
		"internal/certifier/check/attest.go", `if c.brief.Attesting {`, `if c.brief.Attesting && step.Step == 0 {`).in(sim.Calm),
	plant("later-steps-refused",
		"internal/certifier/check/slices.go", `leaves, m.Data, true)`, `leaves, m.Data, false)`).in(sim.Calm),
	plant("only-the-first-step-counted",
		"internal/certifier/check/slices.go", `	b.added += p.leaves()`, `	if p.Step == 0 {
		b.added += p.leaves()
	}`).in(sim.Calm),

	// Claims and marks.
	plant("accepted-before-the-mark",
		"internal/consensus/shardlog/lead.go", `marker.Commit(l.commit)`, `marker.Commit(l.commit)
		l.mark(l.commit)`),
	plant("mark-ignored-in-elections",
		"internal/consensus/fence/candidacy.go", ` && covers(*c.grants[seat])`, ``,
		"internal/consensus/fence/signed.go", `case g.Mark.Compare(last) > 0:`, `case false:`,
		linksFile, `!isNew || l.agreesWithGrants(leader, e)`, `true`),
	plant("no-claims",
		"internal/consensus/fence/registry.go", `if c != rec.Claim && c.Term <= rec.Claim.Term {`, `if false {`,
		"internal/consensus/fence/registry.go", `case n.Mark.Term < rec.Claim.Term:`, `case false:`),

	// True statements in the wrong place, and retired keys.
	plant("any-peers-lock-adopted",
		"internal/certifier/lock.go", `c.voter.Epoch.CheckEndorsement(lock, c.env.Roster()) != nil`, `lock == nil`,
		"internal/certifier/lock.go", `c.voter.Epoch.Stranded(lock, c.latestRound().Header)`, `false`,
		"internal/certifier/catchup.go", `c.releaseStrandedLock()`, ``).
		by("internal/certifier", "TestAPeersLockIsAdoptedOnlyAsItWasEndorsed"),
	plant("former-keys-claim-any-term",
		"internal/cluster/roster/roster.go", `{ return verifies(n.Key, message, sig) }`, `{ return n.Signed(message, sig) }`,
		"internal/consensus/fence/terms.go", `uint64(max(now.UnixMilli(), leastCeiling))`, `uint64(math.MaxUint64)`).in(sim.Replays),
	plant("former-keys-count",
		"internal/cluster/roster/roster.go", `{ return verifies(n.Key, message, sig) }`, `{ return n.Signed(message, sig) }`).in(sim.Replays),
	plant("terms-have-no-ceiling",
		"internal/consensus/fence/terms.go", `return term <= max(leastCeiling/2, known) ||`, `return true ||`,
		"internal/consensus/fence/terms.go", `uint64(max(now.UnixMilli(), leastCeiling))`, `uint64(math.MaxUint64)`).
		by("internal/consensus/shardlog", "TestAPresentKeyCannotUseUpTheTerms"),
	plant("one-certifier-vouches",
		"internal/consensus/fence/terms.go", `bySeat[roster.Seats-vouchers]`, `bySeat[roster.Seats-1]`).in(sim.Replays),
	plant("answer-below-the-first-mark-counted",
		"internal/consensus/fence/marker.go", ` || n.Index < m.first`, ``).by(fenceFolder, "TestALiarsLowAnswerIsNoFirstMark"),

	// Speculation and proofs.
	plant("proof-from-an-overlay",
		"internal/shard/ledger/overlay.go", `		l.overlays = append(l.overlays[:depth], o)
`, `		l.overlays = append(l.overlays[:depth], o)
		if roots := *l.applied.Roots; len(l.overlays) == 1 && o.Witness != nil && l.Loaded() {
			for s := range l.Span().Subtrees {
				roots[s] = o.Root(s)
			}
			l.view.Snapshot, _ = l.tree.Certify(o.Overlay, &roots)
		}
`, "internal/shard/ledger/apply.go", `		snapshot, err = l.tree.Certify(o.Overlay, round.Roots)`, `		if snapshot = l.view.Snapshot; snapshot.Round() < o.Round() {
			snapshot, err = l.tree.Certify(o.Overlay, round.Roots)
		}`),
	plant("requeue-dropped",
		"internal/shard/ledger/overlay.go", `		if !o.Open() {`, `		for _, e := range l.Between(l.tail.after, o.Cut.Index) {
			e.Deadline = 0
		}
		if !o.Open() {`),
	plant("overlay-known-by-round-alone",
		"internal/shard/ledger/apply.go", ` && l.overlays[0].Cut == span.Position`, ``),
	plant("expired-spend-certified",
		"internal/shard/ledger/overlay.go", `if e.Deadline < round {`, `if false {`).in(sim.DeadShards),
	plant("expires-a-round-early",
		"internal/shard/ledger/tail.go", `e.Deadline <= l.Round()`, `e.Deadline <= l.Round()+1`),

	// Admission and answers.
	plant("rival-accepted",
		"internal/shard/admit/admit.go", `case pending && !first.batch.decided:`, `case pending && !first.batch.decided && first.batch.Leaves[first.index].Payload == s.raw.Payload():`),
	plant("screened-against-an-old-round",
		"internal/shard/admit/admit.go", `case s.unspent != snapshot || s.unspent == nil:`, `case s.unspent == nil || snapshot == nil:`),
	plant("conflict-called-success",
		"internal/shard/answer/ask.go", `case spent && leaf.Payload == a.Payload:`, `case spent && leaf.Round < 1<<60:`),
	plant("unknown-called-refused",
		"internal/shard/answer/ask.go", `wire.Unknown`, `wire.Again`),
	plant("answers-before-catching-up",
		"internal/shard/ledger/standing.go", `if l.atNewestRound() {`, `if true {`),
	plant("admits-a-range-it-gave-away",
		"internal/shard/admit/admit.go", `case s.id[0] > a.last || !born:`, `case !born:`),

	// Bugs that the simulation found in the product, put back. Those that take
	// thousands of seeds to show are left to its regression seeds.
	plant("round-dropped-on-a-full-disk",
		"internal/consensus/rounds/store.go", `		k.keep(candidates)
`, ``).by("internal/consensus/rounds", "TestRoundsThatMeetAFullDiskAreStoredOnceThereIsRoom"),
	plant("copy-stuck-across-a-split",
		"internal/shard/load/fetch/fetch.go", `t.Gone || m.Gone`, `false`,
		"internal/shard/load/loader.go", `!l.Loaded() && p.Misses > 0`, `false`).in(sim.Splits),
	plant("log-trimmed-past-a-copying-follower",
		"internal/consensus/shardlog/disk.go", `min(upTo, l.awaitedAfter())`, `upTo`).
		by("internal/shard", "TestAReplicaCopiesOnceThoughTheLogMovesOnFarMeanwhile"),
	plant("certifier-stops-on-a-full-disk",
		"internal/certifier/store.go", `return errNoRoom`, `return err`),
	plant("leader-stays-when-left-out",
		"internal/shard/lead.go", `if why != lead.Stay {`, `if false {`,
		"internal/shard/lead.go", `challenge := r.lead.TakeOver(`, `challenge := false && r.lead.TakeOver(`).in(sim.LastingCuts),
	plant("rebuilt-without-the-range-it-gave-away",
		"internal/shard/split/ceded.go", `if c.roots == nil || s.cfg.Children.isReleased(c.Shard) {`, `if true {`).in(sim.Splits),
	plant("nothing-relayed",
		"internal/shard/relay.go", `		return true
	}
	return false`, `	}
	return false`).in(sim.LastingCuts),
	plant("last-audit-page-never-served",
		"internal/shard/prove/pages.go", `if !p.owns(m.Start[0]) || m.To >`, `if m.Start[0] == 255 || !p.owns(m.Start[0]) || m.To >`),
	plant("debt-without-bound",
		"internal/shard/flow/bucket.go", `max(b.credit, -b.depth())`, `b.credit`).
		by("internal/shard/flow", "TestABurstOfCostlySpendsShutsTheDoorOnlyBriefly"),
	plant("flipped-bits-not-corrected",
		"internal/sys/disk/protected.go", `correct([blockSize]byte(buf))...`, `buf[:blockData]...`).in(sim.FlippedCertifiers),
}, slices.Concat(rollbackBugs, witnessBugs, confirmationBugs, sequencerBugs, splitBugs, attestationBugs, cutBugs, holdBugs, shortRoundBugs, checkerBugs, restartBugs, diskBugs, archiveBugs, retiredKeyBugs, moveBugs, coldStartBugs, switchBugs, dealBugs, rules)...)
