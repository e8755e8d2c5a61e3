package check

import (
	"fmt"
	"time"

	"github.com/palisade-cloud/palisade/internal/lab/record"
)

// flight is a packet and one end of it.
type flight struct {
	*record.Send
	fate *record.Fate // nil if it vanished
	// The true flight lies within [start, end], whatever the clocks' errors.
	start, end record.Time
	// These link the flights on the same ports, in the order of their ends.
	first, previous, next *flight
	// opened says whether a datagram made a record. It is maybe until the flight has been judged.
	opened certainty
	// duplicate marks a second delivery, which is judged but not counted.
	duplicate bool
}

func (f *flight) ended(v record.Verdict) bool { return f.fate != nil && f.fate.Verdict == v }
func (f *flight) delivered() bool             { return f.ended(record.Delivered) }

func (f *flight) sender() end { return end{f.From, f.Src, f.Host, f.Floating, f.Masqueraded} }

// receiver is the end that got the packet, or else the one that it was meant for.
func (f *flight) receiver() end {
	if f.delivered() {
		return end{f.fate.VM, f.Dst, f.fate.Host, f.Floating, f.Masqueraded}
	}
	return end{vm: f.To, addr: f.Dst, floating: f.Floating, masqueraded: f.Masqueraded}
}

// opening is the flow that the packet would open, and answering the flow that it would answer.
func (f *flight) opening(receiver end) flow {
	if f.Proto == record.ICMP && f.Role == record.Replies {
		return flow{f.sender(), receiver, f.Proto, 0} // the type of an echo reply
	}
	return flow{f.sender(), receiver, f.Proto, f.DstPort}
}

func (f *flight) answering(receiver end) flow { return flow{receiver, f.sender(), f.Proto, f.SrcPort} }

func (c *checker) describeFlight(f *flight) string {
	text := fmt.Sprintf("%s %d (%v from VM %d at %v:%d on host %d to VM %d at %v:%d), sent at %s",
		[...]string{"packet", "packet", "reply", "SYN-ACK"}[f.Role], f.Tag, f.Proto,
		f.From, f.Src, f.SrcPort, f.Host, f.receiver().vm, f.Dst, f.DstPort, c.when(f.At))
	if f.Asks != 0 {
		text += " to ask for " + f.Asks.String()
	}
	if f.fate == nil {
		return text + " and vanished"
	}
	if f.delivered() {
		return fmt.Sprintf("%s and delivered on host %d at %s", text, f.fate.Host, c.when(f.fate.At))
	}
	return fmt.Sprintf("%s and dropped on host %d at %s for reason %d", text, f.fate.Host, c.when(f.fate.At), f.fate.Reason)
}

// splitPackets joins sends with fates, and gives each flight to its tenant.
func (c *checker) splitPackets() {
	sends := c.rec.Sends
	index := make(map[record.Tag]int32, len(sends))
	for i := range sends {
		index[sends[i].Tag] = int32(i)
	}
	if len(index) < len(sends) {
		c.report(SoundRecord, 0, c.rec.Start, "%d packets share their tag with another", len(sends)-len(index))
	}
	fates := make([]*record.Fate, len(sends))
	for i := range c.rec.Fates {
		fate := &c.rec.Fates[i]
		switch at, known := index[fate.Tag]; {
		case !known:
			c.report(SoundRecord, 0, fate.At, "packet %d has a fate but was never sent", fate.Tag)
		case fates[at] != nil && fate.Verdict == record.DroppedAtSource: // It got further: a kernel host notes each stage.
		case fates[at] == nil || fates[at].Verdict != record.Delivered:
			fates[at] = fate
		case fate.Verdict == record.Delivered:
			c.assign(flight{Send: &sends[at], fate: fate, duplicate: true})
		}
	}
	for i := range sends {
		c.assign(flight{Send: &sends[i], fate: fates[i]})
	}
}

// transit is how long a packet that vanished may have been on its way.
const transit = time.Second

func (c *checker) assign(f flight) {
	margin := c.hosts.errors[f.Host]
	f.start, f.end = f.At.Add(-margin), f.At.Add(margin+transit)
	if f.fate != nil {
		f.end = f.fate.At.Add(c.hosts.errors[f.fate.Host])
	}
	vm := f.From
	if vm == 0 {
		vm = f.receiver().vm
	}
	switch t := c.owners[vm]; {
	case t == nil:
		c.report(SoundRecord, 0, f.At, "packet %d belongs to VM %d, which no change created", f.Tag, vm)
	case f.end < f.start:
		c.report(SoundRecord, t.id, f.At, "%s: the clocks differ by more than the record says", c.describeFlight(&f))
		// It is still judged. Were it a SYN and left out, all its connection would seem to have had none.
		f.start, f.end = f.end, f.start
		fallthrough
	default:
		t.flights = append(t.flights, f)
	}
}
