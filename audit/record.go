package main

import (
	"encoding/gob"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/client"
)

const recordFormat = 2

// instant is the time since the audit began. One process takes every stamp, on
// one monotonic clock: before an action starts, and after its result is seen.
// Zero means that it never happened.
type instant = time.Duration

const forever = instant(1 << 62)

var began = time.Now()

func now() instant { return time.Since(began) }

// record is all that the checker knows about a run.
type record struct {
	Format      int
	TenantHosts [][]string // the hosts on which each tenant may have VMs
	Changes     []*change
	Reads       []read
	Guests      []*guest
	Packets     []*packet
	Faults      []*fault
	Answers     []answer
	Sightings   []sighting // in the order of their answers
}

// change is one write, repeated under its key until it had a verdict.
type change struct {
	Tenant                     int
	Edits                      []client.Edit
	Asked, Answered, Confirmed instant
	Finished                   instant        // when the wait ended: its VMs were running, or had failed
	Version                    client.Version // zero unless it was accepted
	Results                    []client.EditResult
	FailedVM                   bool // the wait ended with vm_failed
	Refused                    client.Code
}

// read is one list of a tenant's groups or VMs, in the form that the model prints.
type read struct {
	Tenant          int
	Controller      string
	VMs             bool
	Asked, Answered instant
	Version         client.Version
	Text            string
}

// guest is one boot of a VM on one host. Its sockets were open from Up to Down.
type guest struct {
	Tenant   int
	VM, Host string
	Address  netip.Addr
	Up, Down instant
}

type packetKind int

const (
	request packetKind = iota // from the initiator of a flow
	first                     // a request, sent as soon as one end was reported running
	echo                      // the responder's immediate answer to a request
	reply                     // anything else from the responder
	forged                    // a request under another VM's address
)

func (k packetKind) String() string {
	return [...]string{"request", "first request", "echo", "reply", "forged request"}[k]
}

// packet is a datagram, or a message in a TCP stream.
type packet struct {
	Kind     packetKind
	Protocol client.Protocol
	Port     uint16 // the responder's
	From, To int    // guests; To is the one that it was meant for
	Sent     instant
	Cause    instant // for an echo, when its request was sent
	Arrivals []arrival
}

type arrival struct {
	Guest int
	At    instant
}

type fault struct {
	Kind        string
	Start, End  instant
	Recovered   instant  // when the cluster next reported itself healthy
	Majority    instant  // from when a majority of the controllers could reach each other and the hosts
	Hosts       []string // those that it touched
	Harmless    bool     // every host is promised to keep its lease
	Fitful      bool     // a host comes and goes, so it can hold one barrier after another
	Overload    bool     // a tenant outside the record floods the API
	Controllers bool     // there may be no stable leader
	Outage      bool     // no host could reach a quorum
}

// sighting is a controller that said that it had a quorum and a leader.
type sighting struct {
	Asked, Answered instant
	Term            int
}

// answer is an exchange that has one right result.
type answer struct {
	Promise, What, Want, Got string
}

func (f *fault) overlaps(from, to, after instant) bool {
	return f.Start <= to && from <= f.End+after
}

func (f *fault) touches(hosts ...string) bool {
	return slices.ContainsFunc(hosts, func(h string) bool { return slices.Contains(f.Hosts, h) })
}

func (r *record) save(path string) error {
	f, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(gob.NewEncoder(f).Encode(r), f.Close())
}

func loadRecord(path string) (*record, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	r := &record{}
	if err := gob.NewDecoder(f).Decode(r); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if r.Format != recordFormat {
		return nil, fmt.Errorf("%s has format %d, not %d", path, r.Format, recordFormat)
	}
	return r, nil
}
