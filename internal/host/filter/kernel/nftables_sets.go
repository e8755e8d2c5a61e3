package kernel

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/google/nftables"

	"github.com/palisade-cloud/palisade/internal/node/pause"
)

// One table ends with the agent and the other with a flush, so each is filled again from the other.

func setOf(table *nftables.Table, name string) *nftables.Set {
	sets := setsOf(table)
	return sets[slices.IndexFunc(sets, func(s *nftables.Set) bool { return s.Name == name })]
}

// shareSet gives each table's set what only the other's has, for the time that is left of it.
func shareSet(conn *nftables.Conn, name string, add func(*nftables.Set, []nftables.SetElement) error) error {
	var held [2]map[string]time.Duration
	for i, table := range bothTables {
		elements, err := conn.GetSetElements(setOf(table, name))
		if err != nil {
			return fmt.Errorf("reading the set %s of %s: %w", name, table.Name, err)
		}
		held[i] = map[string]time.Duration{}
		for _, e := range elements {
			held[i][string(e.Key)] = e.Expires
		}
	}
	for i, table := range bothTables {
		var missing []nftables.SetElement
		for key, left := range held[1-i] {
			if left > 0 && held[i][key] == 0 {
				missing = append(missing, nftables.SetElement{Key: []byte(key), Timeout: left})
			}
		}
		if err := inMessages(setOf(table, name), missing, add); err != nil {
			return err
		}
	}
	return nil
}

func inMessages(set *nftables.Set, elements []nftables.SetElement, add func(*nftables.Set, []nftables.SetElement) error) error {
	const mostInAMessage = 1000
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

// shareListed runs beside all other work, since the VMs may have many flows listed. Meanwhile the table that has one steers it.
func (f *Filter) shareListed(ctx context.Context) {
	rules := f.net.rules
	share := func() error { return shareSet(new(nftables.Conn), listedSet, rules.lockAndAdd) }
	for {
		select {
		case <-ctx.Done():
			return
		case <-rules.written:
		}
		for err := f.net.hostNet.Do(share); err != nil && pause.For(ctx, time.Second) == nil; err = f.net.hostNet.Do(share) {
			f.cfg.Log.Error("cannot copy the masqueraded flows between the tables of rules", "err", err)
		}
	}
}
