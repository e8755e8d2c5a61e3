package replica

import (
	"sync/atomic"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// Lane is a replica's dealings with the hosts of some racks. It sends their updates, opens what they send, and tells Step what that
// amounts to. It reads only editions, and other goroutines reach it only by its mailboxes, so lanes run side by side.
type Lane struct {
	replica *Replica
	cfg     *Config
	index   int

	// Other goroutines use these.
	arrivals arrivals
	errands  mailbox[errand]
	// sends counts the hosts whose rounds the lane runs, and trip is zero or their usual round trip.
	sends, trip atomic.Int64
	// impatient says that answers are waiting for an edition.
	impatient atomic.Bool

	// edition is the newest that the lane has taken in. All that it sends is as of that one.
	edition *edition
	logs    []*tenantLog // by their indexes
	touches touches
	locals  []recentLocals    // by slot
	slots   rollout.SlotIndex // of the lane's own hosts

	sealer  wire.Sender
	rounds  rounds
	answers answers
	reports openReports
	revoked revocations
	tidings tidings
	scratch scratch
}

// errand is work for a lane, which is void in another epoch.
type errand struct {
	epoch id.Epoch
	do    func(now time.Time)
}

// post has the lane do something in its next turn.
func (l *Lane) post(epoch id.Epoch, do func(now time.Time)) {
	l.errands.post(errand{epoch, do})
	l.cfg.WantTurn(l.index)
}

// postFor has a host's lane do something with its slot, unless the host is unknown.
func (r *Replica) postFor(e *edition, host id.Host, do func(l *Lane, slot int32)) {
	if h := e.hosts.Get(host); h != nil {
		l := r.lanes[h.lane]
		l.post(e.epoch, func(time.Time) {
			if slot, ok := l.slots.Of(host); ok {
				do(l, slot)
			}
		})
	}
}

// Turn takes in what has come, and fills the outbox with some of what is due, in place of what it had.
// One goroutine calls it again at WantTurn, or after the time returned unless that is negative.
func (l *Lane) Turn(now time.Time, out *Outbox) time.Duration {
	// The editions come last, so that they are no older than those by which the rest was addressed.
	errands, datagrams := l.errands.take(), l.arrivals.take()
	l.follow(now)
	l.rounds.setSenders(l.replica.orders.Load())
	for _, e := range errands {
		if e.epoch == l.edition.epoch {
			e.do(now)
		}
	}
	l.receiveAll(now, datagrams)
	out.reset(l.edition.sharedSecret, l.cfg.MaxUpdate)
	l.answerReports(l.rounds.clock(now), out)
	l.tellStep(now)

	wait := l.send(now, out)
	l.sends.Store(int64(l.rounds.mine))
	if l.rounds.timed {
		l.trip.Store(int64(l.rounds.trip))
	}
	l.impatient.Store(len(l.answers.confirmed)+len(l.reports.byHost) > 0)
	if l.edition.next.Load() != nil { // Release may have judged by the old values whether to wake the lane
		return 0
	}
	return wait
}

// follow takes in the editions that have been published since the last turn.
func (l *Lane) follow(now time.Time) {
	for n := 0; n < l.cfg.EditionsPerTurn && l.edition.next.Load() != nil; n++ {
		l.takeIn(now, l.edition.next.Load())
	}
}

func (l *Lane) takeIn(now time.Time, e *edition) {
	ledger := e.state.Ledger()
	l.edition = e
	if e.fresh {
		l.logs, l.touches, l.locals, l.slots = nil, touches{}, nil, rollout.SlotIndex{}
		l.rounds, l.answers, l.revoked = newRounds(now, l.cfg), answers{}, revocations{channels: map[id.Host][]wire.Channel{}}
		l.reports = openReports{}
		for tenant := range ledger.Rolling() {
			l.rounds.owedByAll[tenant] = e.version
		}
	}
	last := int32(ledger.Slots() - 1)
	l.locals = rollout.Grown(l.locals, last)
	l.rounds.grow(last)
	l.rounds.perLane = e.hosts.Len() / e.lanesInUse
	for _, log := range e.logs {
		l.logs = rollout.Grown(l.logs, log.index)
		l.logs[log.index] = log
		l.touches.set(log.index, log.touched)
	}
	for i := range e.events.Edits {
		edit := &e.events.Edits[i]
		for slot := range edit.Local.Hosts {
			if l.rounds.marks[slot]&dealt != 0 {
				l.locals[slot].add(edit.Tenant, edit.Version)
			}
		}
		if edit.Gone {
			delete(l.rounds.owedByAll, edit.Tenant)
		}
	}
	for _, h := range e.copies {
		l.followHost(h)
	}
	for i := range e.barriers {
		l.rounds.await(&e.barriers[i], e.version)
	}
	l.reports.follow(e)
	l.rounds.wake(e.prompt, true)
	for _, hosts := range e.behind {
		l.rounds.wake(hosts, false)
	}
}

// followHost takes a new copy of any host, which may have come to this lane or left it.
func (l *Lane) followHost(h *hostCopy) {
	k := &l.rounds.links[h.Slot()]
	switch {
	case h.lane != l.index && k.host == nil:
	case h.lane != l.index:
		l.slots.Remove(h.ID)
		delete(l.revoked.channels, h.ID)
		l.rounds.forget(h.Slot())
	case k.host != nil && k.host.entryAt == h.entryAt:
		k.setHost(h)
	default:
		*l.slots.At(h.ID), k.channel = h.Slot(), l.channelTo(h)
		l.locals[h.Slot()] = recentLocals{since: l.edition.version, latest: l.edition.version}
		l.rounds.follow(h)
		l.followRevoked(h)
	}
}

// channelTo makes one to a host of any lane. It is zero if the host is nil or revoked.
func (l *Lane) channelTo(h *hostCopy) wire.Channel {
	if h == nil || h.linkKey == (wire.Key{}) {
		return wire.Channel{}
	}
	return l.sealer.Channel(h.ID, h.linkKey)
}

// logsSince lists the logs that have been touched after a version, of those with some indexes. The list is valid until the next call.
func (l *Lane) logsSince(indexes []int32, from id.Version) []*tenantLog {
	l.scratch.touched = l.touches.after(l.scratch.touched[:0], indexes, from)
	return l.touchedLogs()
}

// touchedLogs lists those that scratch.touched names.
func (l *Lane) touchedLogs() []*tenantLog {
	logs := l.scratch.emptyLogs()
	for _, i := range l.scratch.touched {
		logs = append(logs, l.logs[i])
	}
	l.scratch.logs = logs
	return logs
}
