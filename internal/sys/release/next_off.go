//go:build !nextrelease

package release

// Ahead is 1 in a build with the tag nextrelease, which tests upgrade to.
const Ahead = 0
