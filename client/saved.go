package client

import (
	"cmp"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"time"

	"keelstone.example/keelstone/proof"
)

// Rounds keeps a client's newest round across restarts, so that it notices a network that has gone
// back meanwhile. [Folder] is one. A client sends nothing until it has read that round: each
// call waits for it within its own timeout, and reads again if the last read failed.
type Rounds interface {
	// LoadRound returns what was last saved for the network. If nothing was,
	// it returns an error that wraps fs.ErrNotExist, or nil and no error.
	LoadRound(network proof.Hash) ([]byte, error)
	// SaveRound replaces it, whole or not at all. That need not be durable.
	SaveRound(network proof.Hash, saved []byte) error
}

// saveEvery is the least time between two saves, but for Close.
const saveEvery = 5 * time.Second

// savedRound has the binary forms, in hex. The handovers let an old network file verify the checkpoint.
type savedRound struct {
	Checkpoint string   `json:"checkpoint"`
	Handovers  []string `json:"handovers"`
}

// saver reads the round of an earlier run, and writes the held round in the background.
// No round is held before that read has succeeded, so none can replace one that was not read.
type saver struct {
	store    Rounds // nil if there is none
	network  proof.Hash
	verifier *proof.Verifier
	link     func(proof.Checkpoint) error // returns nil once a stored round is shown to be on the held chain

	loads    storeCalls
	first    *load
	loadOnce sync.Once
	loaded   chan struct{} // closed once any load has succeeded

	writing chan struct{} // held by one save at a time
	own     proof.Hash    // of the round that this client has loaded or last saved; writing guards it
	mu      sync.Mutex
	latest  *load
	unsaved *round
	timer   *time.Timer // nil unless a save is due
	savedAt time.Time
}

// load is one attempt to read the saved round. err may be read once done is closed.
type load struct {
	began time.Time
	done  chan struct{}
	err   error
}

// restore begins to read the saved round. A read that outlasts timeout is no longer waited for, but still counts if it ends.
func (c *checkpoints) restore(store Rounds, network proof.Hash, timeout time.Duration) {
	if s := &c.saver; store != nil {
		s.store, s.network, s.verifier = store, network, c.verifier
		s.loads, s.loaded, s.writing = newCalls(maxHungCalls, timeout), make(chan struct{}), make(chan struct{}, 1)
		s.first = c.joinLoad()
	}
}

// joinLoad returns the load that is under way, or begins another.
func (c *checkpoints) joinLoad() *load {
	s := &c.saver
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.latest == nil || isClosed(s.latest.done) || time.Since(s.latest.began) >= s.loads.limit {
		l := &load{began: time.Now()}
		l.done = begin(func() { l.err = s.loads.make(c.holdSaved) })
		s.latest = l
	}
	return s.latest
}

func (c *checkpoints) holdSaved() error {
	checkpoint, err := c.saver.read()
	var r *round
	if checkpoint != nil {
		r, err = c.verify(checkpoint.Append(nil))
	}
	if err != nil {
		return err
	}
	c.saver.loadOnce.Do(func() {
		if r != nil {
			c.saver.own = r.hash // no save comes before loaded is closed
			c.beginAt(r)
		}
		close(c.saver.loaded)
	})
	return nil
}

// awaitSaved returns nil once the saved round is held, or there is known to be none. Every call begins with it.
func (c *checkpoints) awaitSaved(ctx context.Context, until time.Time) error {
	if c.saver.store == nil || isClosed(c.saver.loaded) {
		return nil
	}
	ctx, cancel := context.WithDeadline(ctx, until)
	defer cancel()
	l, err := c.joinLoad(), errStoreHangs
	select {
	case <-c.saver.loaded:
	case <-l.done:
		err = l.err
	case <-ctx.Done():
	}
	switch {
	case isClosed(c.saver.loaded):
		return nil
	case errors.Is(ctx.Err(), context.Canceled):
		return ctx.Err()
	}
	return fmt.Errorf("the saved round cannot be read: %w", err)
}

// awaitHandovers gives a new client's first load a moment, for a caller that only verifies offline.
func (s *saver) awaitHandovers() {
	if s.store != nil && !isClosed(s.first.done) {
		await(context.Background(), s.first.done, recordWait-time.Since(s.first.began))
	}
}

// read teaches the verifier the saved handovers, and returns the saved checkpoint.
// That is nil if none was saved, or if its epoch has ended, as it then shows nothing.
func (s *saver) read() (*proof.Checkpoint, error) {
	text, err := s.store.LoadRound(s.network)
	if errors.Is(err, fs.ErrNotExist) || err == nil && text == nil {
		return nil, nil //nolint:nilnil // none is no failure
	}
	if err != nil {
		return nil, err
	}
	checkpoint, err := parseSaved(text, s.verifier)
	if err != nil {
		return nil, fmt.Errorf("it is damaged; delete it (round-*.json in a folder) to go on without it: %w", err)
	}
	return checkpoint, nil
}

func parseSaved(text []byte, v *proof.Verifier) (*proof.Checkpoint, error) {
	var saved savedRound
	if err := json.Unmarshal(text, &saved); err != nil {
		return nil, err
	}
	for _, digits := range saved.Handovers[min(int(v.Epoch()), len(saved.Handovers)):] {
		encoded, _ := hex.DecodeString(digits) // what is cut short does not parse
		handover, err := proof.ParseHandover(encoded)
		if err == nil {
			err = v.Learn(handover)
		}
		if err != nil {
			return nil, err
		}
	}
	encoded, _ := hex.DecodeString(saved.Checkpoint)
	checkpoint, err := proof.ParseCheckpoint(encoded)
	if err != nil || checkpoint.Epoch < v.Epoch() {
		return nil, err
	}
	if _, err := v.VerifyVotes(checkpoint); err != nil {
		return nil, err
	}
	return &checkpoint, nil
}

func (s *saver) note(r *round) {
	if s.store == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unsaved = r
	if s.timer == nil {
		s.timer = time.AfterFunc(saveEvery-min(time.Since(s.savedAt), saveEvery), s.save)
	}
}

// save leaves a round that it fails to write for the next save.
func (s *saver) save() {
	s.writing <- struct{}{}
	defer func() { <-s.writing }()
	s.mu.Lock()
	r := s.unsaved
	if s.timer != nil {
		s.timer.Stop()
	}
	s.timer, s.savedAt = nil, time.Now()
	s.mu.Unlock()
	if r == nil || s.write(r) != nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.unsaved == r {
		s.unsaved = nil
	}
}

func (s *saver) write(r *round) error {
	// Another process may share the store. A later epoch outranks any round number.
	old, err := s.read()
	if err != nil || old != nil && cmp.Or(cmp.Compare(old.Epoch, r.checkpoint.Epoch), cmp.Compare(old.Round, r.Round())) >= 0 {
		return err
	}
	if old != nil && old.Hash() != s.own {
		if err := s.link(*old); err != nil {
			return err
		}
	}
	saved := savedRound{Checkpoint: hex.EncodeToString(r.checkpoint.Append(nil)), Handovers: []string{}}
	for _, h := range s.verifier.Handovers() {
		saved.Handovers = append(saved.Handovers, hex.EncodeToString(h.Append(nil)))
	}
	text, _ := json.Marshal(saved) // strings cannot fail
	if err := s.store.SaveRound(s.network, text); err != nil {
		return err
	}
	s.own = r.hash
	return nil
}

// linkStored checks another process's round before it is replaced. If the network
// has gone back since, that round is the only evidence, so the gateway is shown it.
func (c *Client) linkStored(stored proof.Checkpoint) error {
	r, err := c.rounds.verify(stored.Append(nil))
	if err != nil {
		return err
	}
	g := c.gateway(c.route.Current())
	if err = c.link(context.Background(), g, contact{}, r); isFork(err) {
		<-c.report(g, stored, nil)
	}
	return err
}

// flush saves now, unless the store hangs.
func (s *saver) flush() {
	if s.store == nil {
		return
	}
	await(context.Background(), begin(s.save), recordWait)
}
