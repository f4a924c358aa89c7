package client

import "testing"

// It can fail only where an int has 32 bits. The package's other tests do not build there, so run:
//
//	GOARCH=386 go test $(go list -f '{{join .GoFiles " "}}') slots_test.go
func TestAnAnswerWithAnyUnknownTagMatchesNothing(t *testing.T) {
	s := &Stream{slots: []*slot{{}}}
	for _, tag := range []uint64{1, 1 << 31, 1<<32 - 1, 1<<64 - 1} {
		if p, _, _ := s.owner(nil, tag); p != nil {
			t.Errorf("tag %#x has an owner", tag)
		}
	}
}
