package sim

import (
	"bytes"
	"path"
	"strings"
	"time"

	"keelstone.example/keelstone/internal/certifier/check/kept"
	"keelstone.example/keelstone/internal/certifier/check/stash"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/sys/disk"
)

// LongFailures has certification fail for 100 s while the seats still attest. Leaders and seats keep restarting, and on
// even seeds the archive is down too. Once the failure has settled, what the seats store must stop growing.
const LongFailures = 151 * themeSeeds

func init() {
	addStory(LongFailures, story{archived: true, plan: func(p *plan, seed uint64) { p.planLongFailure(seed, 100*time.Second) }})
}

func (p *plan) planLongFailure(seed uint64, lasts time.Duration) {
	const begins, settles = 5 * time.Second, 30 * time.Second
	p.mode, p.replicas, p.maxRate, p.minStep = rolling, max(p.replicas, 3), 0, 1
	p.roundLength, p.certifyTimeout, p.sendGap, p.stormTime = time.Second, 0, 50*time.Millisecond, begins+lasts
	p.story = func(r *run) {
		if seed%3 == 0 { // its entry may wait in the log, with spends on both sides
			r.later(begins-r.between(0, 2*time.Second), r.splitShard)
		}
		var before int64
		r.later(begins, func() {
			before = r.mostEvidence()
			r.failCertification(lasts)
			if seed%2 == 0 {
				r.injected("archive-down", lasts)
				r.archive.SetDown(true)
				r.lasting(lasts, func() { r.archive.SetDown(false) })
			}
		})
		// Clients are only refused meanwhile, which would take most of the run's time. Their retries come at this pace too.
		gap := r.plan.sendGap
		r.later(begins+settles/3, func() { r.plan.sendGap = 2 * time.Second })
		r.later(p.stormTime-4*time.Second, func() { r.plan.sendGap = gap })
		for at := begins + settles; at < p.stormTime-10*time.Second; at += 5 * time.Second {
			r.later(at, r.restartALeaderAndASeat)
		}
		r.later(begins+settles, func() {
			settled := r.mostEvidence()
			r.later(lasts-settles-time.Second, func() {
				// A seat that had been in reserve may yet get its first copy, and one that restarts stores a few receipts again.
				if most := r.mostEvidence(); most-settled > settled-before+before/10 {
					r.failf("evidence-grows", "the fullest seat held %d bytes of evidence at the failure, %d after %v, and %d now", before, settled, settles, most)
				}
			})
		})
	}
}

// failCertification lets ballots open and rounds be sealed, and then loses a later step at three seats.
func (r *run) failCertification(d time.Duration) {
	deaf, prepares := r.some(3, r.certifiers()), r.Chance(0.75)
	r.injected("ballots-lose-one-step", deaf, prepares, d)
	r.disrupt(d, func(p *simloop.Packet) {
		switch p.Message.(type) {
		case *ballot.Prepare:
			p.Drop = p.Drop || prepares && has(deaf, p.To)
		case *ballot.Commit:
			p.Drop = p.Drop || has(deaf, p.To)
		}
	})
}

func (r *run) restartALeaderAndASeat() {
	for _, m := range []*machine{r.leader(r.anyShard()), oneOf(r.Rand(), r.certifiers()...)} {
		if m != nil && m.Up() {
			power, d := r.Chance(0.5), r.between(0, 2*time.Second)
			r.injected(either(power, "power-loss", "kill"), m, d)
			r.stop(m, power, d)
		}
	}
}

// mostEvidence returns the bytes of witnesses, receipts and kept spends at the seat that has the most.
// It leaves out the certificates, of which each start of a seat stores the newest again.
func (r *run) mostEvidence() (most int64) {
	for _, m := range r.certifiers() {
		files, size := m.Disk.Clone(), int64(0)
		for _, name := range files.Files() {
			if dir := path.Dir(name); dir != stash.Dir && dir != kept.Dir || strings.Contains(name, ".rounds.") {
				continue
			}
			if f, err := files.Open(name); err == nil {
				data, _ := disk.ReadAll(f)
				size += int64(len(bytes.TrimRight(data, "\x00"))) // a file of the stash is padded to whole blocks
			}
		}
		most = max(most, size)
	}
	return most
}
