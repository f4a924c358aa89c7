package sim

const themeSeeds = 1_000_000_000

// Each theme has a range of seeds, which starts here. Lower seeds have no theme.
// What follows a colon is what the theme requires, beside the promises.
const (
	// Splits, with new replicas stopped and old disks lost.
	Splits = 1 * themeSeeds
	// Leaders cut off from the sequencer.
	CutLeaders = 2 * themeSeeds
	// Flipped bits in every copy of a certifier's records.
	FlippedCertifiers = 3 * themeSeeds
	// A leader whose slices reach no certifier.
	LostSlices = 4 * themeSeeds
	// Honest certifiers cut off beside two liars.
	ThinQuorums = 5 * themeSeeds
	// No faults: each step must be offered within 250 ms.
	Calm = 6 * themeSeeds
	// Replayers, retired keys and wrong clocks.
	Replays = 7 * themeSeeds
	// Shards that gain replicas, and lose two at once.
	Growth = 8 * themeSeeds
	// P-256 owners, and last rounds around the deadline.
	LastRounds = 9 * themeSeeds
	// Slow disks, links and processors: nothing may expire, and at most 1% be refused or unknown.
	Sick = 10 * themeSeeds
	// An archive that goes down: it must end with every certified leaf, and no other.
	Archives = 11 * themeSeeds
	// A sequencer that forges and replays attestations, and forges cuts: no honest seat may vote for those.
	Forgeries = 12 * themeSeeds
	// Shards that are lost and restarted, with crashes, returning replicas, a stale archive and replays.
	Restarts = 13 * themeSeeds
	// Checkers that die, lie, come and go, and an operator who plants one.
	Checkers = 14 * themeSeeds
	// Two seats down, and a failed checker in others: nothing may expire, and at most 1% be refused or unknown.
	SickCheckers = 15 * themeSeeds
	// A sequencer that forges, edits and replays checkers' licences.
	ForgedLicences = 16 * themeSeeds
	// Long runs of attempts that fail, outright or by losing one step.
	FailedAttempts = 17 * themeSeeds
	// An archive that loses, damages and drops objects, is unmounted and goes back: once it is called current, it must be
	// whole.
	LossyArchives = 18 * themeSeeds
	// Honest seats replaced one after another, and two liars who fork the past with their keys, to nodes of every role.
	RetiredKeys = 19 * themeSeeds
	// Unreadable sectors, and disks that find no room at any change, a sync included.
	BadDisks = 20 * themeSeeds
	// Lasting cuts of one replica, one way or both: a leader that cannot serve must be replaced within 3 s, splits must end,
	// and nothing may expire.
	LastingCuts = 21 * themeSeeds
	// Reads that fail for a while and change no byte, on one node or on many at once.
	FailedReads = 22 * themeSeeds
	// Every node loses power, and shards are destroyed: at each certificate, three honest seats must have on disk all that the
	// archive lacks.
	PowerCuts = 23 * themeSeeds
	// Rounds that only a few certifiers lock or commit before the sequencer stops: no honest commit vote may be left on one
	// that is abandoned.
	HalfFinishedRounds = 24 * themeSeeds
	// One replica of each shard signs false marks and cuts, as leader or follower: no shard may stop or lose a spend.
	LyingReplicas = 25 * themeSeeds
	// A leader that stops while only a replica that is loading has its last entries.
	LoadingReplicas = 26 * themeSeeds
	// A leader that sends its followers false entries: no shard may stop or lose a spend.
	FalseEntries = 30 * themeSeeds
	// A shard that is up, and gets no attestations for longer than a deadline: nothing may expire.
	HeldRounds = 31 * themeSeeds
	// A replica that speaks as a leader with no mandate: no shard may stop or lose a spend.
	FalseLeaders = 37 * themeSeeds
	// A shard that is down or cut off past its deadlines, beside two liars: each accepted spend must end with a proof.
	DeadShards = 38 * themeSeeds
	// Certifiers on old copies, beside one on a snapshot and two that missed the last rounds: no copy may sign without the
	// locks and marks.
	OldCopies = 39 * themeSeeds
	// Power cuts, and then damage to the last records of a replica's log: no entry that it acknowledged may be dropped.
	LastBatches = 46 * themeSeeds
	// A certified round, or accepted spends, hidden from the gateway or a replica beside two liars: no "unspent" may be stale,
	// unconfirmed or wrongly not pending.
	HiddenRounds = 47 * themeSeeds
	// Two liars beside a seat that is restored again and again, among peers that missed its rounds and marks. A replica loses
	// its disk too.
	RestoredSeats = 49 * themeSeeds
	// Sequencers that duel, or freeze until they are replaced.
	Duels = 50 * themeSeeds
	// Any one shard is down or cut off: the others must have a round every 2 s.
	DestroyedShards = 51 * themeSeeds
	// Candidates that change, beside two liars and a restored seat.
	ChangingCandidates = 52 * themeSeeds
	// A seat and a holder of the sequencer's record lose their disks, beside two liars.
	ForgottenRecords = 53 * themeSeeds
	// One of four sites crashes, goes silent, freezes or turns slow: with no liars, nothing may expire, and at most 1% be
	// refused or unknown.
	LostSites = 54 * themeSeeds
	// A certifier moves beside two liars, and its old instance runs on: never may both sign.
	MovedSeats = 55 * themeSeeds
	// A power cut that leaves a site dead, with liars or old disks: rounds resume only with five approving seats and the
	// archive.
	ColdStarts = 56 * themeSeeds
	// A sequencer that cannot take the roster of a split: the split must end.
	OutdatedSequencers = 58 * themeSeeds
	// Two seats down, and lasting cuts between the other five: nothing may expire, and at most 1% be refused or unknown.
	PartedSeats = 59 * themeSeeds
	// Prunes that stop halfway, beside splits and a lossy archive, with runs that gather rounds: nothing may be lost.
	Prunes = 60 * themeSeeds
	// Rounds that age within seconds, with damaged histories, new replicas, splits, and a shard or the archive down.
	OldRounds = 61 * themeSeeds
	// Splits in turn from one roster, some called off as they are offered: no round may name a shard that was dropped.
	Doublings = 62 * themeSeeds
	// Splits called off beside two liars and a restored seat, while two seats and most candidates miss the rosters and
	// sequencers change: no dropped shard may be born.
	MissedRosters = 63 * themeSeeds
	// Every node changes its program, seconds apart, beside a dead site or two liars: rounds must go on.
	Switches = 64 * themeSeeds
	// The same on old disks, or after a long sleep: no candidate may start.
	FalseSwitches = 65 * themeSeeds
	// A busy leader is lost after the seats have checked entries that were never marked: no such cut may be offered or
	// cosigned.
	UnmarkedSteps = 66 * themeSeeds
	// A cold start with six seats on snapshots: the seventh's lock must hold.
	LoneLocks = 67 * themeSeeds
	// See planMovedSeat.
	RestoredApprovers = 68 * themeSeeds
	// See planResumedSeats.
	ResumedSeats = 69 * themeSeeds
	// A seat misses rounds, and one replica shows it an unsigned rival of its last: it must report that, and nobody may stop.
	Doubts = 71 * themeSeeds
)

// themes are storms of a few faults that an ordinary storm seldom brings together.
var themes = map[uint64][]func(*run){
	Splits: {
		(*run).splitShard, (*run).splitShard, (*run).stopChildren, (*run).loseReplicaDisk, (*run).loseReplicaDisk,
		(*run).loseAllButOneDisk, (*run).loseAllButOneDisk, (*run).moveReplica, (*run).flipBits, (*run).isolate, (*run).blackout,
	},
	Doublings: {
		(*run).doubleShards, (*run).doubleShards, (*run).doubleShards, (*run).doubleShards, (*run).callOffSplits, (*run).moveReplica,
		(*run).loseReplicaDisk, (*run).stopOne, (*run).blackout, (*run).handOver, (*run).halfFinish,
	},
	Archives: {
		(*run).stopArchive, (*run).stopArchive, (*run).loseArchivesAnswers, (*run).splitShard, (*run).loseReplicaDisk, (*run).flipBits,
		(*run).stopOne, (*run).stopShard, (*run).isolate, (*run).blackout, (*run).replaceCertifier,
	},
	LossyArchives: {
		(*run).harmArchive, (*run).harmArchive, (*run).harmArchive, (*run).failArchiveOver, (*run).dropArchivesWrites, (*run).unmountArchive,
		(*run).stopArchive, (*run).loseArchivesAnswers, (*run).splitShard, (*run).stopOne, (*run).stopShard, (*run).handOver, (*run).blackout,
	},
	Prunes: {
		(*run).prune, (*run).prune, (*run).prune, (*run).prune, (*run).addBase, (*run).addBase, (*run).addBase,
		(*run).harmArchive, (*run).failArchiveOver, (*run).dropArchivesWrites, (*run).stopArchive, (*run).loseArchivesAnswers,
		(*run).splitShard, (*run).splitShard, (*run).stopOne, (*run).stopShard, (*run).handOver, (*run).blackout,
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
	OldRounds: {
		(*run).rotRounds, (*run).rotRounds, (*run).rotRounds, (*run).spoilSectors, (*run).loseReplicaDisk, (*run).moveReplica,
		(*run).splitShard, (*run).stopShard, (*run).stopArchive, (*run).blackout, (*run).replaceCertifier,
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

	RestoredApprovers:  nil, // one story: see planMovedSeat
	ResumedSeats:       nil, // and planResumedSeats
	OutdatedSequencers: nil, // and planOutdatedSequencer
	MissedRosters:      nil, // and planMissedRosters

	ForgedLicences: {(*run).plantChecker},
	CutLeaders:     {(*run).cutFromSequencer, (*run).cutFromSequencer, (*run).stopShard, (*run).isolate, (*run).stopOne, (*run).handOver},
	UnmarkedSteps:  {(*run).strandLastStep, (*run).strandLastStep, (*run).strandLastStep, (*run).strandLastStep, (*run).reorderMessages, (*run).splitShard},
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
	Switches:       nil, // planSwitches
	FalseSwitches:  nil, // planFalseSwitches
	LoneLocks:      nil, // planLoneLock
	Doubts:         nil, // planDoubts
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
