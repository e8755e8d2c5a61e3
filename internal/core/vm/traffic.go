package vm

import "github.com/palisade-cloud/palisade/internal/core/id"

// Traffic counts the bytes of the IP packets that a VM's host has let it send, or has delivered to it.
type Traffic [4]uint64

// The places in a Traffic. Inside is the tenant's own VMs at their private addresses.
const (
	SentInside = iota
	SentOutside
	ReceivedInside
	ReceivedOutside
)

// Plus returns the sum.
func (t Traffic) Plus(more Traffic) Traffic {
	for i := range t {
		t[i] += more[i]
	}
	return t
}

// Since returns what has come after an earlier reading of the same counters.
func (t Traffic) Since(earlier Traffic) Traffic {
	for i := range t {
		t[i] -= min(earlier[i], t[i])
	}
	return t
}

// A Book is one unbroken record of usage. The controllers begin another when they cannot know all that the last one has.
type Book uint64

// BatchID names one of the batches in which a host hands its counts over.
type BatchID struct {
	// Tally is random, and lasts as long as the host's file.
	Tally  uint64 `cbor:"1,keyasint"`
	Number uint64 `cbor:"2,keyasint"`
}

// Collect asks a host for its next batch. It offers the same one until that is Booked.
type Collect struct {
	Book   Book    `cbor:"1,keyasint"`
	Booked BatchID `cbor:"2,keyasint,omitzero"`
	// Now is the controllers' Unix time. RunsSince, unless zero, asks for the runs from that time on.
	Now       int64 `cbor:"3,keyasint"`
	RunsSince int64 `cbor:"4,keyasint,omitempty"`
}

// Batch is what a host has counted since its last one. It has no ID if that is nothing.
type Batch struct {
	ID     BatchID `cbor:"1,keyasint,omitzero"`
	Counts []Count `cbor:"2,keyasint,omitempty"`
	// Counting has the VMs for which a later batch may have more.
	Counting []id.VM `cbor:"3,keyasint,omitempty"`
	// Runs has each VM's in order.
	Runs []Run `cbor:"4,keyasint,omitempty"`
	// WholeSince is the controllers' Unix time since which the host has lost nothing that Counts does not mark.
	WholeSince int64 `cbor:"5,keyasint,omitempty"`
}

// Run is a time in which a host saw a VM stay as it was. Its Size is zero if the VM did not run, or the host had no lease.
type Run struct {
	Tenant id.Tenant `cbor:"1,keyasint"`
	VM     id.VM     `cbor:"2,keyasint"`
	Size   Size      `cbor:"3,keyasint,omitzero"`
	// From and To are Unix times.
	From int64 `cbor:"4,keyasint"`
	To   int64 `cbor:"5,keyasint"`
	// Name and DiskMiB are for controllers that do not know the VM.
	Name    string `cbor:"6,keyasint,omitempty"`
	DiskMiB uint32 `cbor:"7,keyasint,omitempty"`
}

// Unlisted is the VM of a run in which the host may have had VMs that it cannot describe.
const Unlisted id.VM = 0

// MaxBatch is the most counts in a batch.
const MaxBatch = 8192

// Count is one VM's part of a batch.
type Count struct {
	Tenant  id.Tenant `cbor:"1,keyasint"`
	VM      id.VM     `cbor:"2,keyasint"`
	Traffic Traffic   `cbor:"3,keyasint"`
	// Incomplete says that the host may have lost some of its count.
	Incomplete bool `cbor:"4,keyasint,omitempty"`
}
