//go:build !linux

package tree

func (r *region) remap(size int) error { return r.mapAnew(size) }

func (r *region) preferHugePages() {}
