package kernel

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"
	"unsafe"

	"github.com/cilium/ebpf"
	"github.com/google/nftables"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/node/pause"
)

// One table ends with the agent and the other with a flush, so each is filled again from the other.
// Tenants and outsiders decide how large the sets are, so a start or a repair copies only a few elements, and an end waits for none.

const mostInAMessage, mostInARepair = 1000, 2000

var errTooMany = errors.New("it has too many elements to copy now")

type adder func(*nftables.Set, []nftables.SetElement) error

// A refill is the state of the table that was made last.
type refill struct {
	newer, older *nftables.Table
	// learning says that the newer may lack some of the host's own flows. It then leaves to the older whatever could be one.
	learning bool
	// lacksListed says that no copy of the VMs' flows to it has begun.
	lacksListed bool
	// crowded says that the copy has not fitted. Until the newer has learnt, it then leaves new flows of receivedSet to the older.
	crowded bool
}

func setOf(table *nftables.Table, name string) *nftables.Set {
	sets := setsOf(table)
	return sets[slices.IndexFunc(sets, func(s *nftables.Set) bool { return s.Name == name })]
}

// findNewTable looks for one that has not been noting the host's flows.
func (r *natRules) findNewTable() error {
	var fresh []*nftables.Table
	for _, table := range bothTables {
		for _, name := range []string{"sort", "receive", "leave"} {
			rules, err := r.conn.GetRules(table, &nftables.Chain{Name: name})
			if err != nil && !errors.Is(err, unix.ENOENT) {
				return err
			}
			if len(rules) == 0 {
				fresh = append(fresh, table)
				break
			}
		}
	}
	if len(fresh) > 0 {
		r.stopSharing()
		r.refill = refill{newer: fresh[0], older: bothTables[1-slices.Index(bothTables, fresh[0])], learning: len(fresh) == 1, lacksListed: true}
	}
	return nil
}

// shareSet gives each table's set what only the other's has, for the time that is left of it. It gives up after reading most of either.
func (r *natRules) shareSet(ctx context.Context, to refill, name string, most int, add adder) error {
	newer, older := setOf(to.newer, name), setOf(to.older, name)
	// A full set notes no more flows. But a table that is learning must not steer without one that the other knows.
	fill := func(set *nftables.Set, elements []nftables.SetElement) error {
		err := inMessages(set, elements, func(set *nftables.Set, some []nftables.SetElement) error {
			if err := ctx.Err(); err != nil {
				return err
			}
			return add(set, some)
		})
		if errors.Is(err, unix.ENFILE) && (set == older || !to.learning) {
			return nil
		}
		return err
	}
	return withSetReader(r.host, func(reader *setReader) error {
		read := func(set *nftables.Set, visit func([]nftables.SetElement) error) error {
			left := most
			return reader.readAll(ctx, set, func(some []nftables.SetElement) error {
				if left -= len(some); left < 0 {
					return errTooMany
				}
				return visit(some)
			})
		}
		onlyNewer := map[string]nftables.SetElement{}
		if err := read(newer, func(some []nftables.SetElement) error {
			for _, e := range some {
				onlyNewer[string(e.Key)] = e
			}
			return nil
		}); err != nil {
			return err
		}
		if err := read(older, func(some []nftables.SetElement) error {
			return fill(newer, slices.DeleteFunc(some, func(e nftables.SetElement) bool {
				_, has := onlyNewer[string(e.Key)]
				delete(onlyNewer, string(e.Key))
				return has
			}))
		}); err != nil {
			return err
		}
		return fill(older, slices.Collect(maps.Values(onlyNewer)))
	})
}

func (r *natRules) shareHostsFlows(ctx context.Context, to refill, most int, add adder) (err error) {
	for _, name := range []string{hostsSet, receivedSet} {
		err = errors.Join(err, r.shareSet(ctx, to, name, most, add))
	}
	return err
}

// shareFewHostsFlows is for a caller that has the lock. If it fails, shareSets does the work, and reports any error.
func (r *natRules) shareFewHostsFlows() bool {
	return r.shareHostsFlows(context.Background(), r.refill, mostInARepair, r.addToSet) == nil
}

func inMessages(set *nftables.Set, elements []nftables.SetElement, add adder) error {
	for some := range slices.Chunk(elements, mostInAMessage) {
		if err := add(set, some); err != nil {
			return fmt.Errorf("filling the set %s of %s: %w", set.Name, set.Table.Name, err)
		}
	}
	return nil
}

// addToSet is for a caller that has the lock, and lockAndAdd for any other.
func (r *natRules) addToSet(set *nftables.Set, elements []nftables.SetElement) error {
	return errors.Join(r.conn.SetAddElements(set, elements), r.conn.Flush())
}

func (r *natRules) lockAndAdd(set *nftables.Set, elements []nftables.SetElement) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.addToSet(set, elements)
}

// shareSets runs beside all other work. Meanwhile the table that has a flow steers it.
func (f *Filter) shareSets(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-f.net.rules.written:
			f.shareOnce(ctx)
		}
	}
}

// shareOnce ends early if a table is made meanwhile.
func (f *Filter) shareOnce(ctx context.Context) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	r := f.net.rules
	r.mu.Lock()
	to := r.refill
	r.stopSharing, r.refill.lacksListed = stop, false
	r.mu.Unlock()
	var copies sync.WaitGroup
	defer copies.Wait()
	start := func(share func() error) {
		copies.Go(func() {
			for err := share(); err != nil && pause.For(ctx, time.Second) == nil; err = share() {
				f.cfg.Log.Error("cannot copy flows between the tables of rules", "err", err)
			}
		})
	}
	start(func() error { return r.learnHostsFlows(ctx, to) })
	start(func() error { return r.shareSet(ctx, to, listedSet, math.MaxInt, r.lockAndAdd) })
	if to.lacksListed {
		start(func() error { return f.copyMapped(ctx, to) })
	}
}

// learnHostsFlows copies them all, and then lets the newer table steer.
func (r *natRules) learnHostsFlows(ctx context.Context, to refill) error {
	for range 2 { // A reading skips some elements if others go meanwhile.
		err := r.shareHostsFlows(ctx, to, math.MaxInt, r.lockAndAdd)
		if errors.Is(err, unix.ENFILE) {
			return errors.Join(err, r.makeRoom(ctx))
		}
		if err != nil || !to.learning {
			return err
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if ctx.Err() != nil || !r.refill.learning || r.installed == nil { // In the last case a repair is due, and another copy after it.
		return nil
	}
	r.refill.learning = false
	return r.writeChains()
}

// makeRoom empties the newer table's receivedSet for the next copy. The older has seen the same packets, so only what it had no room for is lost.
func (r *natRules) makeRoom(ctx context.Context) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if ctx.Err() != nil || !r.refill.learning || r.refill.crowded || r.installed == nil {
		return nil
	}
	r.refill.crowded = true
	err := r.writeChains()
	if err == nil {
		r.conn.FlushSet(setOf(r.refill.newer, receivedSet))
		err = r.conn.Flush()
	}
	r.refill.crowded = err == nil
	return err
}

// copyMapped copies the listed flows that have mappings. Asking for each by its key is far quicker than reading a large set.
func (f *Filter) copyMapped(ctx context.Context, to refill) error {
	keys, err := f.mappedOutOfRange(ctx)
	if err != nil {
		return err
	}
	newer, older := setOf(to.newer, listedSet), setOf(to.older, listedSet)
	return withSetReader(f.net.hostNet, func(reader *setReader) error {
		for some := range slices.Chunk(keys, mostInAMessage) {
			var elements []nftables.SetElement
			for _, k := range some {
				found, err := reader.find(older, k.inSets())
				if err != nil {
					return err
				}
				elements = append(elements, found...)
			}
			if err := errors.Join(inMessages(newer, elements, f.net.rules.lockAndAdd), ctx.Err()); err != nil {
				return err
			}
		}
		return nil
	})
}

// mappedOutOfRange gives the flows that no port in the range tells apart. Connections come first,
// since the host resets one that no table lists, while any other flow is listed again when its VM next sends.
func (f *Filter) mappedOutOfRange(ctx context.Context) (_ []mappingKey, err error) {
	var mappings *ebpf.Map
	if err := f.wire(func() error { mappings, err = f.instance.nat.Mappings.Clone(); return err }); err != nil {
		return nil, err
	}
	defer mappings.Close()
	var k mappingKey
	var connections, others []mappingKey
	var last []byte
	for err = mappings.NextKey(nil, unsafe.Pointer(&k)); err == nil && ctx.Err() == nil; err = mappings.NextKey(unsafe.Pointer(&k), unsafe.Pointer(&k)) {
		// A trie gives its keys in order, but starts again if the last has gone.
		if isNATPort(binary.BigEndian.Uint16(k.port[:])) || bytes.Compare(k.inSets(), last) <= 0 {
			continue
		}
		if last = k.inSets(); k.proto[1] == unix.IPPROTO_TCP {
			connections = append(connections, k)
		} else {
			others = append(others, k)
		}
	}
	if errors.Is(err, ebpf.ErrKeyNotExist) {
		err = nil
	}
	return append(connections, others...), errors.Join(err, ctx.Err())
}

func (k mappingKey) inSets() []byte {
	return slices.Concat(k.peer[:], []byte{k.proto[1], 0, 0, 0}, k.service[:], []byte{0, 0}, k.port[:], []byte{0, 0})
}
