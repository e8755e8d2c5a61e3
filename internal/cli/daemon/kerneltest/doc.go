// Package kerneltest tries the whole product on the kernel filter, with unmodified programs in its VMs.
// It is apart from the other tests of the program because it runs in a network namespace of its own.
package kerneltest
