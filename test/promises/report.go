package promises

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"keelstone.example/keelstone/test/known"
)

// Rule names one check. The comments say what breaks it.
type Rule string

// An accepted request survives, and is certified or rejected within ten rounds.
const (
	Deadline    Rule = "deadline"        // a deadline is over ten rounds after the acceptance
	Lost        Rule = "lost"            // an accepted spend is not in the round that covers its log position
	Unanswered  Rule = "unanswered"      // an accepted spend missed its deadline, and its client was not told in time
	FalseExpiry Rule = "false-expiry"    // a spend was called expired too early or by an old proof, or was in fact certified
	Revived     Rule = "revived"         // a spend was called expired, and a later round certifies it though nobody sent it again
	Unsettled   Rule = "unsettled"       // an accepted spend's client waited for its deadline, and got no proof then
	Repeated    Rule = "repeat-unproven" // a repeat of a spend heard of its expiry within six rounds, which a client cannot believe
	Needless    Rule = "needless-expiry" // an accepted spend missed its deadline, and its shard was up
)

// A state binds to at most one payload, for ever.
const (
	Rebound   Rule = "rebound"    // a state has two bindings, or is unspent after it was spent
	Unsigned  Rule = "unsigned"   // a binding is not that of a signed spend which may have been logged
	LastRound Rule = "last-round" // a spend is bound, or given a deadline, after its last round
	Verdict   Rule = "verdict"    // an outcome does not fit its request and its binding
	Denied    Rule = "denied"     // a spend is refused though accepted or certified
	Stale     Rule = "stale"      // an unspent is from before a round that some client held when the lookup began
	Leaves    Rule = "leaves"     // the certified tree holds other leaves than the record explains
)

// One root a round, chained, and proofs of certified state only.
const (
	Fork        Rule = "fork"        // a round has two headers
	Chain       Rule = "chain"       // a header does not follow from the one before
	Consistency Rule = "consistency" // a consistency proof fails
	Certificate Rule = "certificate" // a checkpoint is not certified
	Proof       Rule = "proof"       // a state proof fails, is stale, or shows something else than was claimed
	Paused      Rule = "paused"      // a spend was accepted or a round certified without a quorum
	Client      Rule = "client"      // the client itself saw a wrong answer
)

// KnownBroken are the rules that the product does not keep yet.
var KnownBroken = func() (rules []Rule) {
	for _, miss := range known.Of(known.Rule) {
		rules = append(rules, Rule(miss.Name))
	}
	return rules
}()

const maxExamples = 5

// Report is the verdict on a record.
type Report struct {
	// Broken counts the violations of each rule. It is empty if the promises hold.
	Broken   map[Rule]int `json:"broken"`
	Examples []string     `json:"examples"`
	// Known counts the violations that Options.AllowKnown let pass.
	Known     map[Rule]int `json:"known"`
	lastKnown string

	Spends   int            `json:"spends"`
	Limited  int            `json:"limited"` // spends with a last round
	Lookups  int            `json:"lookups"`
	Accepted int            `json:"accepted"`
	Outcomes map[string]int `json:"outcomes"` // of the spends
	Expiries int            `json:"expiries"` // spends whose client was told of one, with a proof or without
	Proofs   int            `json:"proofs"`
	// HungUp counts the unknown spends whose clients hung up on purpose.
	HungUp int `json:"hung_up"`
	// Missed counts, by deadline, the accepted spends that no round up to it took,
	// but for those that were lost with their log.
	Missed map[uint64]int `json:"missed"`

	// What the read-back checked.
	Rounds            uint64 `json:"rounds"`
	ConsistencyProofs int    `json:"consistency_proofs"`
	States            int    `json:"states"`
	RootRebuilt       bool   `json:"root_rebuilt"`
}

// Clean reports whether every promise held.
func (r *Report) Clean() bool { return len(r.Broken) == 0 }

func (r *Report) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "record: %d spends (%d accepted", r.Spends, r.Accepted)
	for _, outcome := range slices.Sorted(maps.Keys(r.Outcomes)) {
		fmt.Fprintf(&b, ", %d %s", r.Outcomes[outcome], outcome)
	}
	fmt.Fprintf(&b, "), %d lookups, %d proofs\n", r.Lookups, r.Proofs)
	fmt.Fprintf(&b, "read back: %d rounds, %d consistency proofs, %d states", r.Rounds, r.ConsistencyProofs, r.States)
	if r.RootRebuilt {
		b.WriteString(", and the root rebuilt from them")
	}
	for _, rule := range slices.Sorted(maps.Keys(r.Known)) {
		fmt.Fprintf(&b, "\nknown to be broken, %s: %d times", rule, r.Known[rule])
	}
	if r.lastKnown != "" {
		b.WriteString("\n  the last: " + r.lastKnown)
	}
	if r.Clean() && len(r.Known) > 0 {
		return b.String() + "\nno other promise was broken"
	} else if r.Clean() {
		return b.String() + "\nno promise was broken"
	}
	for _, rule := range slices.Sorted(maps.Keys(r.Broken)) {
		fmt.Fprintf(&b, "\nBROKEN %s: %d times", rule, r.Broken[rule])
	}
	return b.String() + "\n  " + strings.Join(r.Examples, "\n  ")
}

func (c *Checker) broke(rule Rule, format string, args ...any) {
	c.reportMu.Lock()
	defer c.reportMu.Unlock()
	if c.options.AllowKnown && slices.Contains(KnownBroken, rule) {
		c.report.Known[rule]++
		c.report.lastKnown = fmt.Sprintf(format, args...)
		return
	}
	c.report.Broken[rule]++
	if c.report.Broken[rule] <= maxExamples {
		c.report.Examples = append(c.report.Examples, string(rule)+": "+fmt.Sprintf(format, args...))
	}
}
