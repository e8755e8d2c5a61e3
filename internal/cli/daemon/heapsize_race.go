//go:build race

package daemon

// largestHeap is small under the race detector, which reads its record of every word that is freed: for 8 GiB that takes seconds.
const largestHeap = 256 << 20
