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

const recordFormat = 7

// instant is the time since the audit began. One process takes every stamp, on
// one monotonic clock: before an action starts, and after its result is seen.
// Zero means that it never happened.
type instant = time.Duration

const forever = instant(1 << 62)

var began = time.Now()

func now() instant { return time.Since(began) }

// record is all that the checker knows about a run.
type record struct {
	Format           int
	Began            time.Time
	Loaded, Ended    instant // between which faults may come
	Outside          bool    // someone else built the cluster, and caused its faults
	Hosts, Voters    []string
	Zones            map[string]string // of the hosts
	Tenants          int
	Strained         []span // when the audit's own machine could not keep time; that explains a failure, and excuses none
	Lossy            []span // when control packets were being lost
	Throttled        []throttle
	Load             float64 // that machine's highest load average
	Changes          []*change
	Reads            []read
	Guests           []*guest
	Packets          []*packet
	Faults           []*fault
	Answers          []answer
	Sightings        []sighting // in the order of their answers
	Lookups          []lookup   // likewise
	Outcomes         []outcome
	Twins            *twins
	Renamings        []renaming
	FlowLists        []flowList
	Tracings         []tracing
	Bills, PartBills []bill           // of the whole run from each controller, and of its parts
	Meters           map[string]meter // by VM
	Placements       [][]placement

	// A run with real guests has these, and few of the above.
	Untimed    bool              // the machine may be too busy for leases and moves to keep their time
	Peers      map[string]string // to whom each keeps a connection
	Reports    []report          // in order
	Operations []*operation
}

// change is one write, repeated under its key until it had a verdict.
type change struct {
	Tenant                     int
	Key                        string
	ByOperator                 bool
	Edits                      []client.Edit
	Asked, Answered, Confirmed instant
	Finished                   instant        // when the wait ended: its VMs were running, or had failed
	Version                    client.Version // zero unless it was accepted
	Results                    []client.EditResult
	FailedVM                   bool // the wait ended with vm_failed
	Refused                    client.Code
}

// throttle is a 429 to a tenant of the record.
type throttle struct {
	At  instant
	Key string
}

type listKind int

const (
	groupList listKind = iota
	vmList
	blockList
)

var listKinds = []listKind{groupList, vmList, blockList}

// read is one of a tenant's lists, in the form that the model prints.
type read struct {
	Tenant          int
	Controller      string
	List            listKind
	Asked, Answered instant
	Version         client.Version
	Text            string
}

// The Tenant of a guest can also be one of these.
const (
	unrecorded = -1 // its packets and policy are no part of the record
	outsider   = -2 // it is no VM, but a machine outside the pools
)

// guest is one boot of a VM on one host. Its sockets were open from Up to Down.
type guest struct {
	Tenant   int
	VM, Host string
	Address  netip.Addr
	Up, Down instant
	// Told is when it was first given the address of siteName.
	Told instant
}

type packetKind int

const (
	request       packetKind = iota // from the initiator of a flow
	first                           // a request, sent as soon as one end was reported running
	echo                            // the responder's immediate answer to a request
	reply                           // anything else from the responder
	forged                          // a request under another VM's address
	peer                            // a datagram between two servers' ports, which may open a flow or answer one
	stray                           // a TCP segment of no connection, an ICMP error from no end of its flow, or a datagram with IP options
	hairpin                         // a VM's datagram to a floating address
	hairpinAnswer                   // the immediate answer to that
)

type form int

const (
	plain form = iota // a datagram, an echo, or a bare SYN
	fragments
	icmpError // about a flow of datagrams
	call      // the opening of a TCP connection, and its first message
	message   // a later one
)

func (f form) String() string {
	return [...]string{"", " in fragments", " as an ICMP error", " opening a connection", " in a connection"}[f]
}

func (k packetKind) String() string {
	return [...]string{"request", "first request", "echo", "reply", "forged request", "datagram between servers", "stray", "datagram to a floating address", "answer from a floating address"}[k]
}

// packet is a datagram, or a message in a TCP stream.
type packet struct {
	Kind     packetKind
	Protocol client.Protocol
	Form     form
	Port     uint16 // the responder's
	FromPort uint16 // of a peer
	From, To int    // guests; To is the one that it was meant for
	// Public is the VM's end as the outside knows it, if the flow is with the outside and that is known when it is sent.
	Public netip.AddrPort
	// Caller is where the call came from that a hairpinAnswer answers, as its receiver saw it.
	Caller netip.AddrPort
	// It left between Sent and Left, if it ever did.
	Sent, Left instant
	Cause      instant // if it needs a flow that is open, when the packet that opened it was sent
	Arrivals   []arrival
}

type arrival struct {
	Guest  int
	At     instant
	Source netip.AddrPort
}

type fault struct {
	Kind string
	// It had no effect before Start or after End, and its whole effect from Begun.
	Start, Begun, End instant
	Recovered         instant  // when the cluster next reported itself healthy
	Healthy           instant  // when its hosts must be; the checker works it out
	Majority          instant  // from when a majority of the controllers could reach each other and the hosts
	Hosts, Voters     []string // those that it touched; Voters only if someone else caused it
	Harmless          bool     // its hosts stay healthy
	Silent            bool     // no word of its hosts gets out
	Deaf              bool     // no word reaches them
	Zone              bool     // its hosts are a whole zone, whose controllers fail with them
	Forgets           bool     // its hosts lose their records of flows
	PowerOff          bool     // its hosts lose their VMs
	Drains            bool     // it moves guests to any host
	Clean             bool     // its machines are shut down as the manual says
	Mass              bool     // it has so many hosts that they would get patience if they showed life
	Flush             bool     // it removes the host's own forwarding and NAT, so it is not harmless to traffic with the outside
	Overload          bool     // a tenant outside the record floods the API and its hosts
	Controllers       bool
	Leader            bool // it may cost the leader its office
	Outage            bool // no host could reach a quorum
}

// sighting is a controller that said that it had a quorum and a leader.
type sighting struct {
	Asked, Answered instant
	Term            int
	Leads           string // the controller's name, if it led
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
