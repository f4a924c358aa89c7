// Package manual runs the Go snippets of the manual, in steps_test.go. A test fails if a page has a line that is not there.
package manual
