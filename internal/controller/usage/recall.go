package usage

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// A leader that has only just started has not watched all the time since the last sheet. It asks the others for the rest.

// recollection is what a controller has watched of a period, up to its end.
type recollection struct {
	From      Second    `cbor:"1,keyasint"`
	Rows      []byte    `cbor:"2,keyasint"`
	Questions questions `cbor:"3,keyasint"`
}

func (k *Keeper) recall(in Period) recollection {
	m := k.latest.Load()
	if m == nil || m.watched.To < in.To || !m.watched.overlaps(in) {
		return recollection{From: in.To}
	}
	in = in.within(m.watched)
	c := recollection{From: in.From, Questions: m.questions(in)}
	m.rows(in, nil, func(r *row) { c.Rows = r.append(c.Rows, in.From) })
	return c
}

// borrow returns the recollection that goes back furthest.
func (k *Keeper) borrow(ctx context.Context, in Period) recollection {
	peers, _ := k.Peers()
	all := slices.Repeat([]recollection{{From: in.To}}, 1+len(peers))
	var calls sync.WaitGroup
	for i := 0; i < len(peers) && in.length() > 0; i++ {
		calls.Go(func() {
			var answer bytes.Buffer
			var c recollection
			_, err := k.ask(ctx, peers[i], pollEvery, fmt.Sprintf("do=recall&from=%d&to=%d", in.From, in.To), &answer)
			if err == nil && wire.Unmarshal(answer.Bytes(), &c) == nil {
				all[i] = c
			}
		})
	}
	calls.Wait()
	return slices.MinFunc(all, func(a, b recollection) int { return cmp.Compare(a.From, b.From) })
}

func (c recollection) rows() (rows []row) {
	for rest := c.Rows; len(rest) > 0; {
		var r row
		rest = r.parse(rest, c.From, format3)
		rows = append(rows, r)
	}
	return rows
}
