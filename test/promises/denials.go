package promises

import "time"

// unspentLag is how long after a round an honest gateway may still call its states unspent. It
// counts a silent node as heard for 1.5 s, and the rest allows for what is on its way to it.
const unspentLag = 5 * time.Second

// denial is a lookup that said unspent, or a valid spend that was refused.
type denial struct {
	sentAt  int64
	payload *Hash // of a spend
}

func (c *Checker) noteDenial(q *request) {
	d, id := denial{sentAt: q.sent.At}, q.sent.StateID
	if q.isSpend() {
		d.payload = new(q.spend().payload())
	}
	p := &c.parts[id[0]]
	p.mu.Lock()
	defer p.mu.Unlock()
	p.denials[id] = append(p.denials[id], d)
}

// checkDenials requires that none was asked for after any client had held the round that belies it.
func (c *Checker) checkDenials() {
	each(len(c.parts), func(i int) {
		for id, denials := range c.parts[i].denials {
			s := c.parts[i].states[id]
			heldAt, held := c.seenAt[s.round]
			if !s.bound || !held {
				continue
			}
			for _, d := range denials {
				switch after := time.Duration(d.sentAt-heldAt)*time.Microsecond - c.options.ClockSkew; {
				case d.payload == nil && after > unspentLag:
					c.broke(Denied, "state %v is called unspent %v after round %d bound it", id, after, s.round)
				case d.payload != nil && *d.payload == s.payload && after > 0:
					c.broke(Denied, "the spend of state %v is refused %v after round %d certified it", id, after, s.round)
				}
			}
		}
	})
}
