// Package hugeheap backs Go's heap and the program with huge pages, on machines that give them
// only on request, which is Linux's usual setting.
//
// A burst of single calls grows a heap by a gigabyte in a few seconds. In pages
// of 4 KiB that is 260,000 faults, and on a virtual machine each can cost enough
// to slow the answers, which leaves more calls waiting and grows the heap further.
package hugeheap
