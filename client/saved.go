package client

import (
	"cmp"
	"context"
	"encoding/hex"
	"encoding/json"
	"sync"
	"sync/atomic"
	"time"

	"keelstone.example/keelstone/proof"
)

// Rounds keeps a client's newest round across restarts, so that it notices a network that has gone
// back meanwhile. [Folder] is one. A failure costs only that, so the client goes on without.
type Rounds interface {
	// LoadRound returns what was last saved for the network.
	LoadRound(network proof.Hash) ([]byte, error)
	// SaveRound replaces it. That need not be durable.
	SaveRound(network proof.Hash, saved []byte) error
}

// saveEvery is the least time between two saves, but for Close.
const saveEvery = 5 * time.Second

// savedRound has the binary forms, in hex. The handovers let an old network file verify the checkpoint.
type savedRound struct {
	Checkpoint string   `json:"checkpoint"`
	Handovers  []string `json:"handovers"`
}

// saver writes the held round in the background.
type saver struct {
	store    Rounds // nil if there is none
	network  proof.Hash
	verifier *proof.Verifier
	loaded   chan struct{} // no save may replace the earlier run's round before it has been read
	// unlinked is that round, if it came after a later one, until an answer has shown whether they share a chain. Nor is it replaced meanwhile.
	unlinked atomic.Pointer[round]
	linkAt   atomic.Int64 // when that is next tried, on the client's clock

	writing sync.Mutex
	mu      sync.Mutex
	unsaved *round
	timer   *time.Timer // nil unless a save is due
	savedAt time.Time
}

// restore holds the saved round, if there is one that verifies, and saves later ones from now on.
// If the store is slow, the client starts without that round, and takes it when it comes.
func (c *checkpoints) restore(store Rounds, network proof.Hash) {
	if store == nil {
		return
	}
	c.saver.network, c.saver.verifier = network, c.verifier
	c.saver.store = store
	c.saver.loaded = begin(func() {
		if checkpoint, ok := parseSaved(readSaved(store, network), c.verifier); ok {
			if r, err := c.verify(checkpoint.Append(nil)); err == nil && c.checkCurrent(r) == nil {
				c.holdSaved(r)
			}
		}
	})
	await(context.Background(), c.saver.loaded, recordWait)
}

// readSaved returns nothing if the store fails.
func readSaved(store Rounds, network proof.Hash) []byte {
	text, err := store.LoadRound(network)
	if err != nil {
		return nil
	}
	return text
}

// parseSaved teaches v the saved handovers, and returns the saved checkpoint if its votes verify.
func parseSaved(text []byte, v *proof.Verifier) (proof.Checkpoint, bool) {
	var saved savedRound
	if json.Unmarshal(text, &saved) != nil {
		return proof.Checkpoint{}, false
	}
	for _, digits := range saved.Handovers[min(int(v.Epoch()), len(saved.Handovers)):] {
		encoded, _ := hex.DecodeString(digits) // what is cut short does not parse
		if handover, err := proof.ParseHandover(encoded); err != nil || v.Learn(handover) != nil {
			return proof.Checkpoint{}, false
		}
	}
	encoded, _ := hex.DecodeString(saved.Checkpoint)
	checkpoint, err := proof.ParseCheckpoint(encoded)
	if err == nil {
		_, err = v.VerifyVotes(checkpoint)
	}
	return checkpoint, err == nil
}

func (s *saver) note(r *round) {
	if s.store == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.schedule(r)
}

// resume ends the wait for a link. tip takes the place of any round that was noted meanwhile.
func (s *saver) resume(tip *round) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unlinked.Store(nil)
	s.schedule(tip)
}

// The caller of schedule holds mu.
func (s *saver) schedule(r *round) {
	s.unsaved = r
	if s.timer == nil {
		s.timer = time.AfterFunc(saveEvery-min(time.Since(s.savedAt), saveEvery), s.save)
	}
}

func (s *saver) save() {
	<-s.loaded
	s.writing.Lock()
	defer s.writing.Unlock()
	s.mu.Lock()
	r, awaitsLink := s.unsaved, s.unlinked.Load() != nil
	if s.timer != nil {
		s.timer.Stop()
	}
	s.unsaved, s.timer, s.savedAt = nil, nil, time.Now()
	s.mu.Unlock()
	if r == nil || awaitsLink {
		return
	}
	// Another process may share the store. A later epoch outranks any round number.
	if old, ok := parseSaved(readSaved(s.store, s.network), s.verifier); ok && cmp.Or(cmp.Compare(old.Epoch, r.checkpoint.Epoch), cmp.Compare(old.Round, r.Round())) >= 0 {
		return
	}
	saved := savedRound{Checkpoint: hex.EncodeToString(r.checkpoint.Append(nil)), Handovers: []string{}}
	for _, h := range s.verifier.Handovers() {
		saved.Handovers = append(saved.Handovers, hex.EncodeToString(h.Append(nil)))
	}
	text, _ := json.Marshal(saved) // strings cannot fail
	_ = s.store.SaveRound(s.network, text)
}

// flush saves now, unless the store hangs.
func (s *saver) flush() {
	if s.store == nil {
		return
	}
	await(context.Background(), begin(s.save), recordWait)
}
