package nftables

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/host/filter/nftables/nft"
)

var errTampered = errors.New("another program has changed or removed Palisade's nftables tables")

// patiently repeats a listing that other programs' transactions interrupt.
func patiently(list func() error) (err error) {
	for range 10 {
		if err = list(); !errors.Is(err, nft.ErrInterrupted) {
			break
		}
	}
	return err
}

// begin replaces whatever tables there are with empty ones, under a new token.
func (f *Filter) begin() error {
	r := record{
		format: format, boot: f.boot, host: f.cfg.Host, token: id.Token(rand.Uint64() | 1),
		stamp: 1 + rand.Uint32N(stampBits), zone: f.zones.last,
	}
	var b nft.Batch
	b.DeleteTable(table)
	b.DeleteTable(gate)
	b.AddTable(table)
	for _, s := range slices.Concat(sets[:], []*nft.Set{stampOf, currentStamp, tickets, flowCounts, calls, notes}) {
		b.AddSet(table, s)
	}
	f.install(&b)
	putStamp(&b, r.stamp)
	note(&b, noteLife, r.life())
	note(&b, noteProgress, r.progress())
	if err := f.conn.Commit(&b); err != nil {
		return explain(f.conn, err)
	}
	f.resume(r, nil, newMirror())
	// The zones start over, so the old flows must be gone before any is given out.
	return errors.Join(f.zones.clean(f.conn), f.describe())
}

// install writes the rules, and leaves the lease and the pools as they are.
// Packets see a change of rules alone as one step.
func (f *Filter) install(b *nft.Batch) {
	// Tables of this format may lack these.
	b.AddSet(table, strays)
	b.AddSet(table, dials)
	chains := buildChains(f.tunnel, f.flowLimit)
	b.AddChains(table, slices.Concat(chains, poolChains(nil), []*nft.Chain{{Name: leaseChain}})...)
	b.SetRules(table, chains...)
	b.AddTable(gate)
	b.AddChains(gate, gateChain())
	b.SetRules(gate, gateChain())
}

// adopt takes over the tables that an earlier agent left, and gives them this version's rules.
func (f *Filter) adopt() error {
	if err := patiently(f.read); err != nil {
		return err
	}
	var b nft.Batch
	b.AddTable(table)
	f.install(&b)
	if err := f.conn.Commit(&b); err != nil {
		return err
	}
	return f.describe()
}

// read forgets what the filter thinks that the kernel has, and asks it.
func (f *Filter) read() error {
	r, memo, err := readRecord(f.conn)
	if err != nil {
		return err
	}
	if r.format != format || r.boot != f.boot || r.host != f.cfg.Host || (f.record.token != 0 && r.token != f.record.token) {
		return fmt.Errorf("the tables are another's: %s", r.life())
	}
	m, err := readMirror(f.conn)
	if err != nil {
		return err
	}
	f.resume(r, memo, m)
	return nil
}

func (f *Filter) resume(r record, memo []byte, m *mirror) {
	f.record, f.memo, f.unsure = r, memo, false
	f.zones.restore(m, r.zone)
	f.compiler = newCompiler(m, f.cfg.Host, &f.zones, r.epoch, r.head)
}

// describe notes what the rules look like, just after the filter has written them.
func (f *Filter) describe() (err error) {
	f.generation, f.rules, err = f.listRules()
	return err
}

func (f *Filter) listRules() (generation uint32, rules []byte, err error) {
	err = patiently(func() (err error) {
		if generation, err = f.conn.Generation(); err != nil {
			return err
		}
		main, mainErr := f.conn.Describe(table, leaseChain)
		other, otherErr := f.conn.Describe(gate, leaseChain)
		rules = slices.Concat(main, other)
		return errors.Join(mainErr, otherErr)
	})
	return generation, rules, err
}

// check makes sure that the tables are as the filter left them. That costs one question unless
// another program has committed something, in any table, or a transaction of the filter's has failed.
func (f *Filter) check() error {
	generation, err := f.conn.Generation()
	if err != nil || generation == f.generation && !f.unsure {
		return err
	}
	generation, rules, err := f.listRules()
	if err == nil && !bytes.Equal(rules, f.rules) {
		err = errors.New("the rules differ")
	}
	if err == nil && f.unsure {
		err = patiently(f.read)
	}
	if err == nil {
		err = errors.Join(f.compiler.spotCheck(f.conn),
			f.conn.Has(table, stampOf, nft.U32(latest)), f.conn.Has(table, currentStamp, nft.U32(f.record.stamp)),
			f.conn.Has(table, notes, nft.U32(noteLife)))
	}
	if errors.Is(err, nft.ErrInterrupted) {
		return err
	} else if err != nil {
		return fmt.Errorf("%w: %w", errTampered, err)
	}
	f.generation = generation
	return nil
}

// commit makes a batch, with the record as it now is.
func (f *Filter) commit(b *nft.Batch) error {
	f.record.zone = f.zones.last
	b.Delete(table, notes, nft.U32(noteProgress))
	note(b, noteProgress, f.record.progress())
	if err := f.conn.Commit(b); err != nil {
		f.unsure = true
		return fmt.Errorf("changing the nftables tables: %w", err)
	}
	f.generation++
	return nil
}

func putStamp(b *nft.Batch, stamp uint32) {
	b.Put(table, stampOf, nft.Element{Key: nft.U32(latest), Value: nft.U32(stamp & shortStamp)})
	b.Put(table, stampOf, nft.Element{Key: nft.U32(stamp & shortStamp), Value: nft.U32(stamp)})
	b.Put(table, currentStamp, nft.Element{Key: nft.U32(stamp)})
}

// restamp voids every verdict made so far, and those under way.
func (f *Filter) restamp(b *nft.Batch) {
	b.Delete(table, stampOf, nft.U32(latest))
	b.Delete(table, stampOf, nft.U32(f.record.stamp&shortStamp))
	b.Delete(table, currentStamp, nft.U32(f.record.stamp))
	f.record.stamp = f.record.stamp%stampBits + 1
	putStamp(b, f.record.stamp)
}
