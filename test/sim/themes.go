package sim

// Each theme has a range of seeds, which starts here. Lower seeds have no theme.
const (
	Splits = (iota + 1) * themeSeeds
	CutLeaders
	FlippedCertifiers
	LostSlices
	ThinQuorums
	Calm
	Replays
	Growth
	LastRounds // with P-256 owners too
	Sick
	Archives
	Forgeries
	Restarts
	Checkers
	SickCheckers
	ForgedLicences
	FailedAttempts
	LossyArchives
	RetiredKeys
	BadDisks
	LastingCuts
	FailedReads
	PowerCuts
	HalfFinishedRounds
	LyingReplicas

	themeSeeds = 1_000_000_000

	DeadShards      = 38 * themeSeeds
	LoadingReplicas = 26 * themeSeeds
	HeldRounds      = 31 * themeSeeds
	FalseEntries    = 30 * themeSeeds
	FalseLeaders    = 37 * themeSeeds
	LastBatches     = 46 * themeSeeds
	OldCopies       = 39 * themeSeeds
	HiddenRounds    = 47 * themeSeeds
	RestoredSeats   = 49 * themeSeeds
	MovedSeats      = 55 * themeSeeds
	PartedSeats     = 59 * themeSeeds
	ColdStarts      = 56 * themeSeeds
	LoneLocks       = 67 * themeSeeds
	LostSites       = 54 * themeSeeds

	RestoredApprovers = 68 * themeSeeds
	ResumedSeats      = 69 * themeSeeds

	Duels              = 50 * themeSeeds
	DestroyedShards    = 51 * themeSeeds
	ChangingCandidates = 52 * themeSeeds
	ForgottenRecords   = 53 * themeSeeds
)

// themes are storms of a few faults that an ordinary storm seldom brings together.
var themes = map[uint64][]func(*run){
	Splits: {
		(*run).splitShard, (*run).splitShard, (*run).stopChildren, (*run).loseReplicaDisk, (*run).loseReplicaDisk,
		(*run).loseAllButOneDisk, (*run).loseAllButOneDisk, (*run).moveReplica, (*run).flipBits, (*run).isolate, (*run).blackout,
	},
	Archives: {
		(*run).stopArchive, (*run).stopArchive, (*run).loseArchivesAnswers, (*run).splitShard, (*run).loseReplicaDisk, (*run).flipBits,
		(*run).stopOne, (*run).stopShard, (*run).isolate, (*run).blackout, (*run).replaceCertifier,
	},
	LossyArchives: {
		(*run).harmArchive, (*run).harmArchive, (*run).harmArchive, (*run).failArchiveOver, (*run).dropArchivesWrites, (*run).unmountArchive,
		(*run).stopArchive, (*run).loseArchivesAnswers, (*run).splitShard, (*run).stopOne, (*run).stopShard, (*run).handOver, (*run).blackout,
	},
	Restarts: {
		(*run).loseShards, (*run).replayRestart, (*run).replayRestart, (*run).stopArchive, (*run).stopOne, (*run).stopMidStep, (*run).isolate,
		(*run).loseMessages, (*run).reorderMessages, (*run).starveOneKind, (*run).loseCertifierDisk, (*run).replaceCertifier,
		(*run).splitShard, (*run).loseReplicaDisk, (*run).jumpClock,
	},
	PowerCuts: {
		(*run).loseShards, (*run).cutAllPower, (*run).stopArchive, (*run).stopArchive, (*run).stopOne, (*run).stopMidStep, (*run).loseChecker,
		(*run).splitShard, (*run).isolate, (*run).loseMessages, (*run).reorderMessages, (*run).starveCertification, (*run).fillDisk,
	},
	FailedAttempts: {
		(*run).failAttempts, (*run).failAttempts, (*run).starveCertification, (*run).starveCertification,
		(*run).stopOne, (*run).handOver, (*run).splitShard, (*run).replaceCertifier,
	},
	HalfFinishedRounds: {
		(*run).halfFinish, (*run).halfFinish, (*run).halfFinish, (*run).replaceCertifier, (*run).replaceCertifier,
		(*run).isolateCertifier, (*run).stopMidStep, (*run).blackout, (*run).duplicateMessages,
	},
	HiddenRounds: {
		(*run).hideRound, (*run).hideRound, (*run).hideRound, (*run).hideMarks, (*run).hideMarks, (*run).halfFinish,
		(*run).replaceCertifier, (*run).stopOne,
	},
	RetiredKeys: {
		(*run).replaceHonestSeat, (*run).replaceHonestSeat, (*run).replaceHonestSeat, (*run).replaceHonestSeat, (*run).replaceHonestSeat,
		(*run).loseReplicaDisk, (*run).loseReplicaDisk, (*run).moveReplica, (*run).splitShard, (*run).stopOne, (*run).isolate, (*run).handOver,
	},
	Checkers: {
		(*run).loseChecker, (*run).loseChecker, (*run).failChecker, (*run).addChecker, (*run).dismissChecker, (*run).plantChecker,
		(*run).stopOne, (*run).blackout, (*run).isolate, (*run).loseMessages, (*run).reorderMessages, (*run).duplicateMessages,
		(*run).splitShard, (*run).replaceCertifier, (*run).loseCertifierDisk, (*run).handOver,
	},
	SickCheckers: {
		(*run).loseTwoSeats, (*run).loseTwoSeats, (*run).loseChecker, (*run).loseChecker, (*run).failChecker, (*run).failChecker,
		(*run).addChecker, (*run).dismissChecker, (*run).plantChecker,
	},
	BadDisks: {
		(*run).spoilSectors, (*run).spoilSectors, (*run).spoilSectors, (*run).failForLackOfRoom, (*run).failForLackOfRoom, (*run).flipBits,
		(*run).fillDisk, (*run).stopOne, (*run).stopMidStep, (*run).blackout, (*run).replaceCertifier, (*run).splitShard,
	},
	LastBatches: {
		(*run).damageLastBatch, (*run).damageLastBatch, (*run).damageLastBatch, (*run).damageLastBatch,
		(*run).stopMidStep, (*run).blackout, (*run).handOver, (*run).isolate, (*run).fillDisk,
	},
	FailedReads: {
		(*run).failReads, (*run).failReads, (*run).failReads, (*run).failReads, (*run).stopArchive, (*run).stopOne, (*run).blackout, (*run).splitShard,
	},
	LyingReplicas: {
		(*run).markFalsely, (*run).markFalsely, (*run).offerFalsely, (*run).offerFalsely, (*run).offerFalsely, (*run).spoilSignatures,
		(*run).stopOne, (*run).handOver, (*run).splitShard, (*run).duplicateMessages,
	},
	FalseLeaders: {
		(*run).leadFalsely, (*run).leadFalsely, (*run).leadFalsely, (*run).handOver, (*run).stopOne, (*run).replaceCertifier,
	},
	OldCopies: {
		(*run).putBackCopies, (*run).putBackCopies, (*run).putBackCopies, (*run).putBackCopies,
		(*run).stopOne, (*run).blackout, (*run).handOver, (*run).loseReplicaDisk, (*run).reorderMessages,
	},
	FalseEntries: {
		(*run).logFalsely, (*run).logFalsely, (*run).logFalsely, (*run).handOver, (*run).splitShard, (*run).duplicateMessages,
	},
	Duels: {
		(*run).provokeDuel, (*run).provokeDuel, (*run).provokeDuel, (*run).freezeSequencer, (*run).freezeSequencer, (*run).halfFinish,
		(*run).partition, (*run).loseCertifierDisk, (*run).replaceCertifier, (*run).reorderMessages,
	},
	ChangingCandidates: {
		(*run).renameSites, (*run).renameSites, (*run).growShard, (*run).splitShard, (*run).moveReplica,
		(*run).forgetRecord, (*run).freezeSequencer, (*run).provokeDuel,
	},
	ForgottenRecords: {(*run).forgetRecord, (*run).forgetRecord, (*run).forgetRecord, (*run).forgetRounds, (*run).freezeSequencer},
	DestroyedShards:  {(*run).destroyShard},

	RestoredApprovers: nil, // one story: see planMovedSeat
	ResumedSeats:      nil, // and planResumedSeats

	ForgedLicences: {(*run).plantChecker},
	CutLeaders:     {(*run).cutFromSequencer, (*run).cutFromSequencer, (*run).stopShard, (*run).isolate, (*run).stopOne, (*run).handOver},
	LostSites:      {(*run).loseSite},
	LastingCuts:    {(*run).cutForLong},
	Sick:           {(*run).sicken},
	Calm:           nil, // no faults, whatever mode the seed draws
	HeldRounds:     {(*run).starveShard, (*run).starveShard, (*run).splitStarved, (*run).handOver, (*run).duplicateMessages},
	DeadShards:     {(*run).stopShard},
	LostSlices:     {(*run).loseLeadersSlices},
	RestoredSeats:  {(*run).forgetRounds, (*run).forgetEntries, (*run).forgetEntries, (*run).forgetEntries, (*run).handOver, (*run).reorderMessages},
	MovedSeats:     nil, // one story: see planMovedSeat
	PartedSeats:    nil, // and planPartedSeats
	ColdStarts:     nil, // one story: see planColdStart
	LoneLocks:      nil, // and planLoneLock
	Forgeries:      {(*run).duplicateMessages},
	ThinQuorums:    {(*run).isolateCertifier, (*run).duplicateMessages},
	Replays: {
		(*run).strandEntries, (*run).strandEntries, (*run).strandEntries, (*run).moveReplica, (*run).replaceCertifier,
		(*run).blackout, (*run).starveOneKind, (*run).jumpClock,
	},
	LoadingReplicas: {
		(*run).leaveLogAtLoadingReplica, (*run).leaveLogAtLoadingReplica, (*run).leaveLogAtLoadingReplica,
		(*run).splitShard, (*run).stopOne, (*run).loseMessages,
	},
	Growth: {
		(*run).growShard, (*run).growShard, (*run).stopTwoOfShardZero, (*run).loseReplicaDisk, (*run).moveReplica, (*run).splitShard,
		(*run).isolate, (*run).partition, (*run).stopMidStep, (*run).handOver, (*run).flipBits,
	},
	LastRounds:        {(*run).stopShard, (*run).stopShard, (*run).stopOne, (*run).isolate, (*run).handOver, (*run).blackout, (*run).loseReplicaDisk, (*run).splitShard},
	FlippedCertifiers: {(*run).flipCertifierBits, (*run).flipCertifierBits, (*run).replaceCertifier, (*run).blackout, (*run).stopMidStep},
}

func (r *run) inTheme(first uint64) bool { return r.result.Seed/themeSeeds*themeSeeds == first }

// forging reports whether the run is about a rogue sequencer's evidence.
func (r *run) forging() bool { return r.inTheme(Forgeries) || r.inTheme(ForgedLicences) }

// theme returns the faults of the run's theme, or nil if it has none.
func (r *run) theme() []func(*run) { return themes[r.result.Seed/themeSeeds*themeSeeds] }
