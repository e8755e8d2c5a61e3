//go:build !race

package daemon

// largestHeap is as much as a region's controller has use for.
const largestHeap = 8 << 30
