package certifier

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
)

func TestAFloodOfInquiriesGetsFewAnswers(t *testing.T) {
	r := newRig(t, Config{})
	r.Run(time.Second)
	answers := map[string]int{}
	r.Hook = func(p *simloop.Packet) {
		if _, ok := p.Message.(*Knowledge); ok {
			answers[p.To.Name]++
		}
	}
	for i := range 1000 {
		r.Node("certifier-2").Env.Send(subject, &Inquiry{})
		if i%200 == 0 {
			r.Node("certifier-1").Env.Send(subject, &Inquiry{})
		}
		r.Run(time.Millisecond)
	}
	if answers["certifier-2"] > 15 || answers["certifier-1"] != 5 {
		t.Fatalf("1,000 inquiries of a liar and 5 of an honest peer got the answers %v", answers)
	}
}
