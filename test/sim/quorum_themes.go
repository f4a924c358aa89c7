package sim

import (
	"time"

	"keelstone.example/keelstone/internal/certifier/tenure"
)

// The themes of the sequencer's quorums and lease. Each is one story.
const (
	LostHolders = (72 + iota) * themeSeeds
	LostRecords
	LostMinorities
	UnstartedSplits
	WipedBesideDead
	RecoveriesBesideDead
	SlowCommittees
	HungCandidates
	GivenUpReplicas
	MovedHolders
	KeptRecords
	MissedRecords
	ForgottenRecoveries
	ForgottenGrowths
	OutdatedOperators
)

func init() {
	for theme := uint64(LostHolders); theme <= OutdatedOperators; theme += themeSeeds {
		themes[theme] = nil
	}
}

// planQuorumTheme does nothing for a seed of another theme.
func (p *plan) planQuorumTheme(seed uint64) {
	switch seed / themeSeeds * themeSeeds {
	case LostHolders:
		p.planLostHolders()
	case LostRecords:
		p.planLostRecords()
	case KeptRecords:
		p.planKeptRecords()
	case MissedRecords:
		p.planMissedRecords()
	case LostMinorities:
		p.planSound(7*time.Second, (*run).loseMinorities)
		p.shards = 3 + int(seed%4)
	case UnstartedSplits:
		p.planSound(11*time.Second, (*run).loseMinoritiesInASplit)
		p.shards = []int{2, 2, 3, 4}[seed%4]
	case WipedBesideDead:
		p.planSound(2*tenure.Lease, (*run).wipeSeatBesideTheDead)
		p.shards = 3
	case RecoveriesBesideDead:
		p.planSound(20*time.Second, (*run).recoverBesideTheDead)
		p.shards, p.roundLength = 3, 500*time.Millisecond
	case SlowCommittees:
		p.planSound(20*time.Second, (*run).slowThreeSeats)
		p.certifyTimeout = time.Second
	case HungCandidates:
		p.planSound(12*time.Second, (*run).hangSuccessors)
		p.shards = 3
	case GivenUpReplicas, ForgottenRecoveries:
		p.planOldSide((*oldSide).giveUpReplicas)
	case ForgottenGrowths:
		p.planOldSide((*oldSide).forgetGrowth)
		p.shards = 1
	case OutdatedOperators:
		p.planOutdatedOperator()
	case MovedHolders:
		p.planOldSide((*oldSide).moveHolder)
		p.shards = 1
	}
}
