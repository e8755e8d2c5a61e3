package nftables

import (
	"encoding/binary"
	"maps"
	"time"

	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/host/filter"
	"github.com/palisade-cloud/palisade/internal/host/filter/nftables/nft"
)

// leaseChain accepts while the lease lasts. It is the last step of every VM's packet.
const leaseChain = "lease"

// The kernel counts timeouts in ticks of up to 10 ms, and rounds up twice.
const tickMargin = 20 * time.Millisecond

// armed is a lease whose ticket is running down in the kernel.
type armed struct {
	wall     time.Time
	deadline time.Duration // since boot
}

func sinceBoot() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &now) // It fails only for an unknown clock.
	return time.Duration(now.Nano())
}

// Arm implements filter.Filter. The kernel counts the lease down from here on,
// so nothing that happens to the agent afterwards can lengthen it.
func (f *Filter) Arm(length time.Duration) (filter.Ticket, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if err := f.check(); err != nil {
		return 0, err
	}
	now := sinceBoot()
	maps.DeleteFunc(f.armed, func(_ filter.Ticket, a armed) bool { return a.deadline <= max(now, f.record.deadline) })
	// A timeout that rounds to zero would be none at all.
	if length < 2*tickMargin {
		return 0, nil
	}
	f.record.ticket++
	ticket := filter.Ticket(f.record.token)<<32 | filter.Ticket(f.record.ticket)
	f.armed[ticket] = armed{wall: time.Now().Add(length), deadline: now + length}
	var b nft.Batch
	b.Put(table, tickets, nft.Element{Key: nft.U32(f.record.ticket), Timeout: length - tickMargin})
	return ticket, f.commit(&b)
}

// Extend implements filter.Filter. The rule tests both the ticket, whose timeout
// stands still while the machine is suspended, and the wall clock, which can be set back.
func (f *Filter) Extend(ticket filter.Ticket) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if err := f.check(); err != nil {
		return err
	}
	a, ok := f.armed[ticket]
	if !ok || a.deadline <= f.record.deadline {
		return nil
	}
	const metaTime = 30 // NFT_META_TIME_NS
	inTime := nft.Meta(metaTime, 8).BigEndian().Below(binary.BigEndian.AppendUint64(nil, uint64(a.wall.UnixNano())))
	var b nft.Batch
	b.SetRules(table, (&nft.Chain{Name: leaseChain}).Rule(inTime, constant(uint32(ticket)).In(tickets), nft.Accept))
	f.record.deadline = a.deadline
	return f.commit(&b)
}

// LeaseLeft is how much longer packets pass if nothing extends the lease. It still answers after Close.
func (f *Filter) LeaseLeft() time.Duration {
	f.mu.Lock()
	defer f.mu.Unlock()
	return max(0, f.record.deadline-tickMargin-sinceBoot())
}
