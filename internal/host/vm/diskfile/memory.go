//go:build !race

package diskfile

// maxMemory bounds each of the worker's processes. A hostile header can make qemu-img ask for any amount.
const maxMemory = 1 << 30
