package admit

import (
	"errors"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/sigcheck"
	"keelstone.example/keelstone/internal/shard/answer"
	"keelstone.example/keelstone/internal/shard/flow"
	"keelstone.example/keelstone/internal/shard/ledger"
	"keelstone.example/keelstone/internal/store/tree"
	"keelstone.example/keelstone/internal/sys/spare"
	"keelstone.example/keelstone/proof"
)

// screen checks signatures and looks the states up, in a job. It answers
// forgeries, spent states and dead spends there, and hands the rest to admit.
func (a *Admitter) screen(spends []spend) {
	q, n, paid := &a.arrivals, len(spends), paidFor(spends)
	view, start := a.ledger.View(), a.env.Elapsed()
	a.tempo.cutAt = start
	q.jobs++
	q.inJobs += n
	refusing := a.ReviewHealth() != 0
	if !refusing {
		a.askCommittee(spends)
	}
	var unread []spend
	a.ledger.Run(func() error {
		out := a.cfg.Outlet.Replies()
		var unchecked []spend
		if refusing {
			spends, unchecked = glance(view, spends)
		}
		spends = checkSignatures(a.env.Network.ID, spends, out)
		spends, unread = sift(view, spends, out)
		spends = append(spends, unchecked...)
		out.Send()
		return nil
	}, func(error) {
		q.jobs--
		q.inJobs -= n
		took := a.env.Elapsed() - start
		a.flow.Screening.NoteJob(n, took)
		a.tempo.screening.note(took)
		for _, s := range unread {
			a.readBucket(s)
		}
		a.flow.Settle(paid, 0, a.env.Elapsed()) // those that are logged pay by their weight instead
		a.admit(spends)
		if !a.stopped {
			a.gather(false)
		}
	})
}

// glance is for a leader that logs nothing. It sets aside the spends whose states memory shows to be unspent. Unless
// they are pending, those are refused with no signature check, which clients who try again
// would otherwise multiply. That such a spend is not logged is true whoever signed it, and only its sender is told.
func glance(v ledger.View, spends []spend) (rest, unchecked []spend) {
	rest = spends[:0]
	for _, s := range spends {
		if !s.signed && !s.glanced && !s.dead(v) {
			s.id, s.glanced = s.raw.StateID(), true
			if v.Span.Has(s.id[0]) && !clashes(v, s.id) {
				s.unspent = v.Snapshot
				unchecked = append(unchecked, s)
				continue
			}
		}
		rest = append(rest, s)
	}
	return rest, unchecked
}

func clashes(v ledger.View, id proof.Hash) bool {
	clash, _ := v.Snapshot.Peek(id)
	return clash
}

type signatureScratch struct {
	spends  [flow.MaxBatch * proof.MaxSpendSize]byte
	ids     [flow.MaxBatch]proof.Hash
	ok      [flow.MaxBatch]bool
	members [flow.MaxBatch]int
}

var signatureScratches spare.List[signatureScratch]

// checkSignatures returns the spends that their owners signed, and refuses the rest. One forgery
// makes its whole batch dear, so the suspects' spends make a batch of their own.
func checkSignatures(network proof.Hash, spends []spend, out *answer.Replies) []spend {
	checkBatch(network, spends, false)
	checkBatch(network, spends, true)
	good := spends[:0]
	for _, s := range spends {
		if s.signed {
			good = append(good, s)
		} else {
			out.Refuse(s.Origin, wire.Invalid)
		}
	}
	return good
}

// checkBatch checks the spends that are not known to be signed, of the suspects or of the others.
func checkBatch(network proof.Hash, spends []spend, suspects bool) {
	scratch := signatureScratches.Get()
	defer signatureScratches.Put(scratch)
	batch, members := scratch.spends[:0], scratch.members[:0]
	for i := range spends {
		if s := &spends[i]; !s.signed && s.suspect == suspects {
			batch, members = append(batch, s.raw...), append(members, i)
		}
	}
	xs := sigcheck.SpendsFindingXs(network, batch, scratch.ids[:], scratch.ok[:])
	for slot, i := range members {
		spends[i].id, spends[i].signed = scratch.ids[slot], scratch.ok[slot]
		spends[i].receipt = wire.ReceiptOf(spends[i].raw)
		if xs != nil {
			spends[i].xs = (*[sigcheck.XsSize]byte)(xs[slot*sigcheck.XsSize:])
		}
	}
}

// dead reports whether a view is from the spend's last round or later. If its state
// is unspent there, no round can certify it, and the proof of that is its answer.
func (s *spend) dead(v ledger.View) bool { return v.Checkpoint.Round >= s.raw.LastRound() }

// settle answers a spend if its state is spent or it is dead, and reports whether it has.
func (s *spend) settle(v ledger.View, out *answer.Replies, batch *tree.Batch) (settled bool, err error) {
	if !s.dead(v) {
		return out.Prove(v, s.ask(answer.Screened), batch)
	}
	_, err = out.Prove(v, s.ask(answer.Dead), batch)
	return err == nil, err
}

// sift answers the spends that settle can. It returns those that memory
// shows to be unspent, or that the view is too old for, and those that need a read.
func sift(v ledger.View, spends []spend, out *answer.Replies) (rest, unread []spend) {
	rest = spends[:0]
	for _, s := range tree.Peeking(v.Snapshot, spends, func(s *spend) *proof.Hash { return &s.id }) {
		if !v.Span.Has(s.id[0]) {
			out.Add(s.Origin, wire.Again, nil)
			continue
		}
		clash, full := v.Snapshot.Peek(s.id)
		s.costly = clash || full
		var settled bool
		var err error
		if s.dead(v) || clash && s.unspent != v.Snapshot {
			settled, err = s.settle(v, out, nil)
		}
		switch {
		case settled:
		case errors.Is(err, tree.ErrNeedsRead):
			unread = append(unread, s)
		case err != nil: // admit has it screened again
			rest = append(rest, s)
		default:
			s.unspent = v.Snapshot
			rest = append(rest, s)
		}
	}
	return rest, unread
}

// readBucket settles from the disk whether a state with a clashing tag is spent.
func (a *Admitter) readBucket(s spend) {
	var settled bool
	queued := a.cfg.Prover.Read(s.id, func(v ledger.View, batch *tree.Batch, out *answer.Replies) (err error) {
		settled, err = s.settle(v, out, batch)
		if err == nil && !settled {
			s.unspent = v.Snapshot
		}
		return err
	}, func(error) {
		if !settled {
			a.screenAgain(s)
		}
	})
	if !queued {
		out := a.cfg.Outlet.Replies()
		out.Shed(s.Origin, flow.ReadsBehind)
		out.Send()
	}
}
