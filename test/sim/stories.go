package sim

// story is a theme that plays one sequence of faults. Its own file registers it.
type story struct {
	plan     func(p *plan, seed uint64)
	guarded  bool // its nodes run behind the rollback guard
	archived bool // its network has an archive
	assents  bool // its liars say yes to whatever they are asked, always or at times
}

var stories = map[uint64]story{}

// addStory makes s the theme of the seeds from first on.
func addStory(first uint64, s story) {
	themes[first], stories[first] = nil, s
}

// storyOf returns the zero story for a seed of any other kind of theme.
func storyOf(seed uint64) story { return stories[seed/themeSeeds*themeSeeds] }
