package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"keelstone.example/keelstone/internal/certifier"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/ops/operator"
	"keelstone.example/keelstone/internal/ops/recovery/lostdata"
	"keelstone.example/keelstone/internal/ops/recovery/newlog"
	"keelstone.example/keelstone/internal/ops/rollback"
	"keelstone.example/keelstone/proof"
)

// After a full stop, the certifiers may be on old disks. They start without hearing the replicas or
// the archive, because the candidates wait for those and no round is certified without them (see package rollback).
// A recovery may have rounds certified in their place, so it must hear the same holders of rounds.

const theArchive = "the archive"

// hearHolders learns how far the network has got from everything but the certifiers. It comes before they are asked.
func (r *recovery) hearHolders(ctx context.Context) error {
	r.Waiting("reading the end of the archive")
	archived, err := r.data.NewestArchived(ctx)
	if err != nil {
		return err
	}
	r.noteHolder(theArchive, archived)
	answers, err := r.askHolders(ctx, archived)
	if err != nil || answers.warm() {
		return err
	}
	for _, n := range r.survivors() {
		if a := answers.replicas[n.Name]; a != nil {
			r.noteReplica(n.Name, a)
		}
	}
	return r.hearFormerArchives(ctx, answers.round())
}

func (r *recovery) noteHolder(name string, round uint64) {
	r.holders[name] = max(r.holders[name], round)
}

// noteReplica takes a replica's word unless the operator has said to go on without it, and a certified round in any case.
func (r *recovery) noteReplica(name string, a *rollback.Answer) {
	if r.Judge.Round(a.Latest.Round) == nil {
		r.noteHolder(name, a.Latest.Round.Header.Round)
	}
	if !slices.Contains(r.Without, name) {
		r.noteHolder(fmt.Sprintf("by its own word (which --without %s sets aside), %[1]s", name), max(a.Latest.Round.Header.Round, a.Reached))
	}
}

// checkForward refuses a committee that is behind any holder. It names one that still has the rounds, if it can.
func (r *recovery) checkForward(look *newlog.Outlook) error {
	present := slices.DeleteFunc(slices.Sorted(maps.Keys(r.holders)), func(name string) bool { return name == earlierAnswer })
	for _, name := range append(present, earlierAnswer) {
		if err := lostdata.CheckForward(name, r.holders[name], look.Latest, look.Unavoidable()); err != nil {
			return err
		}
	}
	return nil
}

// explainRefusal replaces an error of checkForward if the certifiers have all the archive's whole rounds, and are only
// behind a part of a later one. To start them again on their backups would then not help.
func (r *recovery) explainRefusal(ctx context.Context, refusal error, look *newlog.Outlook) error {
	newest, reached := r.holders[theArchive], look.Latest.Header.Round
	if lostdata.CheckForward(theArchive, newest, look.Latest, look.Unavoidable()) == nil {
		return refusal
	}
	lack, whole := r.data.EndsWithinARound(ctx, newest, reached)
	if lack == "" {
		return refusal
	}
	return fmt.Errorf("%s, but the certifiers know only round %d, and to go back would fork the record: start them on their newest data; "+
		"or, if that is lost, %s", lack, reached, r.wayOn(whole))
}

// wayOn is the advice for an archive that ends within a round.
func (r *recovery) wayOn(whole uint64) string {
	advice := "see docs/tasks/every-disk-lost.md"
	if whole > 0 && len(r.survivors()) == 0 && r.givenUp == nil {
		advice += fmt.Sprintf(". Its last whole round is %d. To go on from there, and let the states that were spent since be spent again, add --give-up-after %[1]d", whole)
	}
	return advice
}

// survivors lists the replicas of the other shards.
func (r *recovery) survivors() []roster.Node {
	return slices.DeleteFunc(r.Roster.Aggregators(), func(n roster.Node) bool { return r.all || slices.Contains(r.Shards, n.Shard) })
}

// heard is the nodes' answers to the question of a cold start.
type heard struct {
	seats    [roster.Seats]*rollback.Answer
	replicas map[string]*rollback.Answer
	archived uint64        // the last round that the archive has anything of
	shown    []chain.Round // see showArchived
	warning  string        // that the archive has parts of later rounds than those
	failure  string        // why none could be shown
}

func (h *heard) saying(so func(*rollback.Answer) bool) (seats ballot.Seats) {
	for seat, a := range h.seats {
		if a != nil && so(a) {
			seats.Add(seat)
		}
	}
	return seats
}

// warm reports whether an honest certifier has seen a round certified since it started.
func (h *heard) warm() bool {
	return h.saying(func(a *rollback.Answer) bool { return a.Live }).Blocking()
}

// resumed reports, once the certifiers' doubt has ended, whether `resume` ended it, and not peers on intact data.
func (h *heard) resumed() bool {
	return len(h.shown) > 0 && h.saying(func(a *rollback.Answer) bool { return a.Proven }).Len() < certifier.IntactNeeded
}

// round is one that an honest certifier has reached.
func (h *heard) round() uint64 {
	var rounds [roster.Seats]uint64
	for seat, a := range h.seats {
		if a != nil {
			rounds[seat] = a.Latest.Round.Header.Round
		}
	}
	return fence.Vouched(rounds, cmp.Compare)
}

// askHolders waits until the certifiers are known to have kept running, or else until every survivor has answered.
func (r *recovery) askHolders(ctx context.Context, archived uint64) (*heard, error) {
	var mu sync.Mutex
	var calls sync.WaitGroup
	defer calls.Wait()
	asking, stop := context.WithCancel(ctx)
	defer stop()
	h, request := &heard{replicas: map[string]*rollback.Answer{}}, &rollback.Request{Nonce: rand.Uint64() | 1}
	for _, n := range append(r.survivors(), r.Roster.Certifiers()...) {
		calls.Go(func() {
			r.keepAsking(asking, n, request, func(a *rollback.Answer) {
				mu.Lock()
				defer mu.Unlock()
				if n.Role == roster.Certifier {
					h.seats[n.Index] = a
				} else {
					h.replicas[n.Name] = a
				}
			})
		})
	}
	for now := (&heard{archived: archived}); ; {
		time.Sleep(operator.PollEvery)
		mu.Lock()
		now.seats, now.replicas = h.seats, maps.Clone(h.replicas)
		mu.Unlock()
		r.showArchived(ctx, now)
		awaited := r.awaitedHolders(now)
		switch {
		case awaited == "":
			if now.resumed() {
				r.held = nil
			}
			return h, nil
		case ctx.Err() != nil:
			return nil, fmt.Errorf("stopped waiting for %s: %w", awaited, ctx.Err())
		}
		r.Waiting("waiting for " + awaited)
	}
}

// keepAsking passes on a node's answers until ctx ends. One that is held back replies at the next call.
func (r *recovery) keepAsking(ctx context.Context, n roster.Node, request *rollback.Request, take func(*rollback.Answer)) {
	for ctx.Err() == nil {
		replies, _ := r.Consult(ctx, n, request) // a node that is down has none
		for _, reply := range replies {
			if a, ok := reply.(*rollback.Answer); ok && a.Nonce == request.Nonce && ctx.Err() == nil {
				take(a)
			}
		}
		select {
		case <-ctx.Done():
		case <-time.After(operator.PollEvery):
		}
	}
}

// awaitedHolders says whose answers are still needed, if any.
func (r *recovery) awaitedHolders(h *heard) string {
	if h.warm() {
		return ""
	}
	if answering := h.saying(func(*rollback.Answer) bool { return true }); !answering.Quorum() {
		return fmt.Sprintf("five certifiers to answer: %d do", answering.Len())
	}
	var names []string
	for _, n := range r.survivors() {
		if a := h.replicas[n.Name]; (a == nil || a.Unreadable || a.Emptied) && !slices.Contains(r.Without, n.Name) {
			names = append(names, n.Name)
		}
	}
	if names == nil {
		return h.awaitedWord()
	}
	return fmt.Sprintf("replicas that do not answer, or cannot read or find their data. They may have later rounds, as the certifiers have seen none since they started. "+
		"Start them; or, if they are lost and the network has not run since the certifiers' data was written, add --without %s", strings.Join(names, ","))
}

// showArchived shows the archive's last round to certifiers that are back from backups, as a replica would.
// The archive may lack the network's last rounds. So it is shown only to those that will still ask whether there were any.
func (r *recovery) showArchived(ctx context.Context, h *heard) {
	asking := h.saying(func(a *rollback.Answer) bool { return a.InDoubt && !a.Proven })
	if !asking.Blocking() || h.warm() {
		return
	}
	if h.shown == nil {
		way, err := r.wayToShow(ctx, h)
		if err != nil { // and checkForward then refuses certifiers that are behind it
			if h.archived > 0 && h.failure != err.Error() && ctx.Err() == nil {
				h.failure = err.Error()
				r.Say("cannot show the certifiers the archive's last round: " + h.failure)
			}
			return
		}
		h.shown = way
		if last := way[len(way)-1].Header.Round; last < h.archived {
			if lack, whole := r.data.EndsWithinARound(ctx, h.archived, last); lack != "" {
				h.warning = fmt.Sprintf(". But %s: %s", lack, r.wayOn(whole))
			}
		}
	}
	for i, round := range h.shown {
		if i > 0 {
			time.Sleep(operator.PollEvery) // for them to verify the handover before it
		}
		r.show(ctx, slices.DeleteFunc(r.Roster.Certifiers(), func(n roster.Node) bool { return !asking.Has(n.Index) }), round)
	}
}

// wayToShow goes to the archive's last certified round, unless nothing is left that could have its leaves.
func (r *recovery) wayToShow(ctx context.Context, h *heard) ([]chain.Round, error) {
	verifier := h.verifier(r.Network)
	last, err := r.data.LastCertified(ctx)
	if err == nil && len(r.survivors()) == 0 && len(r.Backups) == 0 {
		last, err = r.data.LastToRebuild(ctx, verifier)
	}
	if err != nil {
		return nil, err
	}
	return r.data.WayTo(ctx, last, verifier, h.oldestEpoch())
}

// oldestEpoch is that of the certifier whose data is furthest back.
func (h *heard) oldestEpoch() int {
	oldest := math.MaxInt
	for _, a := range h.seats {
		if a != nil {
			oldest = min(oldest, len(a.Latest.Handovers))
		}
	}
	return oldest
}

// verifier knows the committees that the certifiers name. No quorum has vouched for them, so each certifier must judge a round for itself.
func (h *heard) verifier(network *proof.Network) *proof.Verifier {
	verifier := proof.NewVerifier(network)
	for _, a := range h.seats {
		if a != nil {
			_ = verifier.Learn(a.Latest.Handovers...)
		}
	}
	return verifier
}

// show sends certified rounds to some certifiers. The next look shows who has taken them.
func (r *recovery) show(ctx context.Context, seats []roster.Node, rounds ...chain.Round) {
	var calls sync.WaitGroup
	for _, n := range seats {
		for _, round := range rounds {
			calls.Go(func() { _, _ = r.Consult(ctx, n, &wire.Certified{Round: round}) })
		}
	}
	calls.Wait()
}

// awaitedWord says what to do if too few certifiers would vote for the recovery.
func (h *heard) awaitedWord() string {
	last := h.round()
	// Such a seat is not shown the archive's round, as its word has been shown to be untrue and it would not ask for another.
	excused := h.saying(func(a *rollback.Answer) bool { return !a.Proven && !a.InDoubt && !a.Running })
	if excused.Len() >= certifier.IntactNeeded && h.archived > last+ballot.MaxAncestors+1 {
		return fmt.Sprintf("certifiers that wait on doubtful data of round %d, while the archive has round %d. "+
			"If they were given `resume` before this command asked, stop them and start them again", last, h.archived)
	}
	if h.saying(func(a *rollback.Answer) bool { return !a.InDoubt }).Quorum() {
		return ""
	}
	if len(h.shown) > 0 {
		last = max(last, h.shown[len(h.shown)-1].Header.Round)
	}
	return fmt.Sprintf("five certifiers to trust their data, which may be an old copy, as fewer than four of them have intact data. "+
		"If no round after %d was ever certified, run `keelstone resume --last-state` on their folders%s", last, h.warning)
}

// hearFormerArchives reads the end of each place that was left, unless rounds have been certified since. So
// `archive stop` is no way past an archive that has later rounds.
func (r *recovery) hearFormerArchives(ctx context.Context, reached uint64) error {
	places, err := r.FormerArchives()
	for _, former := range places {
		if former.IsBehind(reached) {
			continue
		}
		var newest uint64
		a, unread := r.OpenArchive(ctx, former.Place)
		if unread == nil {
			newest, unread = a.NewestRound(ctx, r.Roster.Shards())
		}
		r.noteHolder("the former archive at "+former.Place, newest)
		if unread != nil && !slices.Contains(r.Without, former.Place) {
			err = errors.Join(err, fmt.Errorf("the former archive may have later rounds than the certifiers: bring it back; or, if it is lost and "+
				"the network has not run since their data was written, add --without %q: %w", former.Place, unread))
		}
	}
	return err
}
