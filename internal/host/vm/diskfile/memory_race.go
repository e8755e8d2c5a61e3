//go:build race

package diskfile

// maxMemory leaves room for the race detector's shadow of the heap.
const maxMemory = 16 << 30
