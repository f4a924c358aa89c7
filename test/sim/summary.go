package sim

// Summary is what a range of seeds came to.
type Summary struct {
	From     uint64    `json:"from"`
	Seeds    int       `json:"seeds"`
	Failed   int       `json:"failed"`
	Failures []Failure `json:"failures"`
	// Digest is the sum of the traces. One build gives one digest for one range, on any machine.
	Digest        uint64         `json:"digest,string"`
	SlowestResume float64        `json:"slowest_resume_seconds"`
	Seconds       float64        `json:"seconds"`
	CPUSeconds    float64        `json:"cpu_seconds"`
	Counts        map[string]int `json:"counts"`
}

// Failure is a seed that failed.
type Failure struct {
	Seed   uint64 `json:"seed"`
	Check  string `json:"check"`
	Detail string `json:"detail"`
}

// Add counts one seed. Counts must not be nil.
func (s *Summary) Add(r Result) {
	s.Seeds++
	s.Digest += r.Trace
	s.SlowestResume = max(s.SlowestResume, r.Resumed.Seconds())
	for name, n := range r.Counts {
		s.Counts[name] += n
	}
	if r.Check != "" {
		s.Failed++
		s.Failures = append(s.Failures, Failure{r.Seed, r.Check, r.Detail})
	}
}
