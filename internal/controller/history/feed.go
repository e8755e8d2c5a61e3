package history

import (
	"slices"
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

const (
	// roundGap lets most changes and their confirmations reach a reader together.
	roundGap = 20 * time.Millisecond
	// maxUnread is about how many bytes wait for one reader, beside its largest batch. Past that it must read the files.
	maxUnread = 4 << 20
)

// AnyTenant subscribes to the records of all tenants, and of the fleet.
const AnyTenant = ^id.Tenant(0)

// feed hands new records to those who subscribe. The applier only lists them, and a goroutine of the feed's own does the rest.
type feed struct {
	// The queue's lock guards these.
	undealt []run
	wanted  bool

	mu sync.Mutex
	// dealt is the version up to which subscribers have been given their records.
	dealt    id.Version
	byTenant map[id.Tenant]map[*Subscription]struct{}
	wake     chan struct{} // nil with no subscriber
}

// A Batch is some new records of one tenant, in order, with all those of their versions. Its subscribers share it.
type Batch struct {
	Records []*model.Record
	weight  int
	forms   [2]struct {
		once sync.Once
		made any
	}
}

// FormOf makes each of two forms of a batch once, whoever asks.
func FormOf[T any](b *Batch, forOperator bool, describe func() T) T {
	form := &b.forms[model.CountTrue(forOperator)]
	form.once.Do(func() { form.made = describe() })
	return form.made.(T)
}

// A Subscription collects records until they are taken. It is for one goroutine, which closes it.
type Subscription struct {
	// Ready is signalled when there is something to take.
	Ready chan struct{}

	store  *Store
	tenant id.Tenant
	// The feed's lock guards these. unread has every record after the version from.
	from   id.Version
	unread []*Batch
	// weight is theirs in all, and heaviest that of one. Otherwise a large change's own confirmation would send every reader to the files for it.
	weight, heaviest int
}

// offer is for the holder of the queue's lock. A run that begins where it ends stands for a snapshot.
func (f *feed) offer(r run) {
	if !f.wanted {
		return
	}
	f.undealt = append(f.undealt, r)
	select {
	case f.wake <- struct{}{}:
	default:
	}
}

// Subscribe collects a tenant's records from about now on.
func (s *Store) Subscribe(t id.Tenant) *Subscription {
	f := &s.feed
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.wake == nil {
		s.queue.mu.Lock()
		f.wake, f.byTenant = make(chan struct{}, 1), map[id.Tenant]map[*Subscription]struct{}{}
		f.wanted, f.dealt = true, s.queue.applied
		s.queue.mu.Unlock()
		go s.dealWhile(f.wake)
	}
	sub := &Subscription{Ready: make(chan struct{}, 1), store: s, tenant: t, from: f.dealt}
	if f.byTenant[t] == nil {
		f.byTenant[t] = map[*Subscription]struct{}{}
	}
	f.byTenant[t][sub] = struct{}{}
	return sub
}

// Close ends the feed's work with its last subscription.
func (sub *Subscription) Close() {
	s, f := sub.store, &sub.store.feed
	f.mu.Lock()
	defer f.mu.Unlock()
	if delete(f.byTenant[sub.tenant], sub); len(f.byTenant[sub.tenant]) == 0 {
		delete(f.byTenant, sub.tenant)
	}
	if len(f.byTenant) == 0 {
		s.queue.mu.Lock()
		defer s.queue.mu.Unlock()
		close(f.wake)
		f.wanted, f.undealt, f.wake, f.byTenant = false, nil, nil, nil
	}
}

// Unread is what a subscription has collected: all its records with versions above After, up to Through. Any earlier ones are in the files.
type Unread struct {
	After, Through id.Version
	Batches        []*Batch
	// Subscribers counts those to the same tenant.
	Subscribers int
}

// Take does not wait.
func (sub *Subscription) Take() Unread {
	f := &sub.store.feed
	f.mu.Lock()
	defer f.mu.Unlock()
	u := Unread{After: sub.from, Through: f.dealt, Batches: sub.unread, Subscribers: len(f.byTenant[sub.tenant])}
	sub.skipTo(f.dealt)
	return u
}

func (s *Store) dealWhile(wake chan struct{}) {
	for range wake {
		s.deal()
		time.Sleep(roundGap)
	}
}

func (s *Store) deal() {
	f := &s.feed
	f.mu.Lock()
	defer f.mu.Unlock()
	s.queue.mu.Lock()
	runs := f.undealt
	f.undealt = nil
	s.queue.mu.Unlock()

	batches, toAny := map[id.Tenant]*Batch{}, f.byTenant[AnyTenant] != nil
	add := func(t id.Tenant, r *model.Record) {
		if batches[t] == nil {
			batches[t] = new(Batch)
		}
		batches[t].Records = append(batches[t].Records, r)
	}
	for _, r := range runs {
		if f.dealt = r.through; r.after == r.through {
			clear(batches)
			f.skipAll()
		}
		for _, record := range r.records {
			if f.byTenant[record.Tenant] != nil {
				add(record.Tenant, record)
			}
			if toAny {
				add(AnyTenant, record)
			}
		}
	}
	for t, b := range batches {
		b.Records, b.weight = slices.Clip(b.Records), weigh(0, b.Records)
		for sub := range f.byTenant[t] {
			if sub.weight-sub.heaviest > maxUnread {
				sub.skipTo(b.Records[0].Version - 1)
			}
			sub.unread, sub.weight, sub.heaviest = append(sub.unread, b), sub.weight+b.weight, max(sub.heaviest, b.weight)
			sub.signal()
		}
	}
}

func (f *feed) skipAll() {
	for _, subs := range f.byTenant {
		for sub := range subs {
			sub.skipTo(f.dealt)
			sub.signal()
		}
	}
}

func (sub *Subscription) skipTo(v id.Version) {
	sub.from, sub.unread, sub.weight, sub.heaviest = v, nil, 0, 0
}

func (sub *Subscription) signal() {
	select {
	case sub.Ready <- struct{}{}:
	default:
	}
}
