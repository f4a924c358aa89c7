//go:build !faults

package disk

func withFaults(fs FS) FS { return fs }
