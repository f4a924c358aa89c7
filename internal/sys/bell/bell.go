// Package bell waits for a descriptor that Go does not watch.
//
// Whatever arrives on one that it does watch wakes an idle thread, even if no goroutine
// waits for it. A bell wakes one only while it is waited for. Only Linux has it.
package bell
