package nftables

import (
	"encoding/binary"
	"time"

	"github.com/palisade-cloud/palisade/internal/host/filter/nftables/nft"
	"github.com/palisade-cloud/palisade/internal/node/boottime"
)

// leaseChain accepts while the lease lasts. It is the last step of every VM's packet.
const leaseChain = "lease"

// The kernel counts timeouts in ticks of up to 10 ms, and rounds up twice.
const tickMargin = 20 * time.Millisecond

func sinceBoot() time.Duration { return time.Duration(boottime.Now().UnixNano()) }

// Extend implements filter.Filter. The rule tests both the ticket, whose timeout
// stands still while the machine is suspended, and the wall clock, which can be set back.
func (f *Filter) Extend(until time.Time) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if err := f.check(); err != nil {
		return err
	}
	deadline := time.Duration(until.UnixNano())
	left := deadline - sinceBoot()
	// A timeout that rounds to zero would be none at all.
	if deadline <= f.record.deadline || left < 2*tickMargin {
		return nil
	}
	f.record.ticket++
	const metaTime = 30 // NFT_META_TIME_NS
	inTime := nft.Meta(metaTime, 8).BigEndian().Below(binary.BigEndian.AppendUint64(nil, uint64(time.Now().Add(left).UnixNano())))
	var b nft.Batch
	b.Put(table, tickets, nft.Element{Key: nft.U32(f.record.ticket), Timeout: left - tickMargin})
	b.SetRules(table, (&nft.Chain{Name: leaseChain}).Rule(inTime, constant(f.record.ticket).In(tickets), nft.Accept))
	f.record.deadline = deadline
	return f.commit(&b)
}

// LeaseLeft is how much longer packets pass if nothing extends the lease. It still answers after Close.
func (f *Filter) LeaseLeft() time.Duration {
	f.mu.Lock()
	defer f.mu.Unlock()
	return max(0, f.record.deadline-tickMargin-sinceBoot())
}
