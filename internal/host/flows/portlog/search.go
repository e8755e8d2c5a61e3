package portlog

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/nat"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// Shadow is how long after a record's end its flow may have sent without another.
const Shadow = policy.Time(nat.NoteEvery / time.Millisecond)

// Search answers from what has been added and covered.
func (l *Log) Search(ctx context.Context, q *vm.PortQuery) (out vm.PortUsers, _ error) {
	for _, folder := range l.folders(vm.Period{From: q.During.From - Shadow, Until: q.During.Until}) {
		entries, err := os.ReadDir(folder)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return out, err
		}
		readRecords(filepath.Join(folder, coveredFile), func(r record) {
			if r.Public.Addr == q.Public.Addr && r.Overlaps(q.During) {
				out.Covered = append(out.Covered, r.Period)
			}
		})
		for _, e := range entries {
			if ctx.Err() != nil {
				return out, ctx.Err()
			}
			if s, ok := senderOf(e.Name()); ok {
				searchFile(filepath.Join(folder, e.Name()), s, q, &out)
			}
		}
	}
	out.Covered = q.During.Without(q.During.Without(out.Covered)) // This joins neighbours.
	return out, nil
}

func searchFile(path string, s vm.Sender, q *vm.PortQuery, out *vm.PortUsers) {
	// A file can have a quarter of a million matches. Each is compared with this VM's few flows, and not with the whole answer.
	own := vm.PortUsers{Flows: slices.DeleteFunc(slices.Clone(out.Flows), func(f vm.PortUse) bool { return f.Sender != s })}
	whole := readRecords(path, func(r record) {
		if q.Matches(r.Use) && q.During.Overlaps(vm.Period{From: r.From, Until: r.Until + Shadow}) {
			own.Add(vm.PortUse{Sender: s, Use: r.Use, Period: r.Period})
		}
	})
	for _, f := range own.Flows {
		out.Add(f)
	}
	out.More = out.More || own.More
	if (!whole || strings.HasSuffix(path, lostSuffix)) && !slices.Contains(out.Unlogged, s) {
		out.Unlogged = append(out.Unlogged, s)
	}
}
