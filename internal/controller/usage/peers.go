package usage

import (
	"bytes"
	"cmp"
	"context"
	"crypto/subtle"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/wire"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

// Path is where a controller serves its sheets to the others. It is on the API's port, so that a long copy delays no vote.
const Path = "/internal/usage"

const (
	pollEvery = 5 * time.Second
	// pollPatience is for a list of sheets, and piecePatience for each pieceSize bytes of one.
	pollPatience, piecePatience = 2 * time.Second, 30 * time.Second
	pieceSize                   = 4 << 20
)

// Peer is another controller.
type Peer struct {
	// Addr is that of its API, as host:port.
	Addr  string
	Voter bool
}

// ServeHTTP serves Path to those who know the secret.
func (k *Keeper) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if subtle.ConstantTimeCompare([]byte(r.Header.Get("Authorization")), []byte("Bearer "+k.Secret)) != 1 {
		http.Error(w, "this is for the controllers alone", http.StatusUnauthorized)
	} else if err := k.serve(w, r); err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable) // If a piece has begun, its checksums fail.
	}
}

func (k *Keeper) serve(w io.Writer, r *http.Request) error {
	query := r.URL.Query()
	one, _ := parseSheet(query.Get("sheet"))
	switch query.Get("do") {
	case "read":
		f, err := os.Open(k.path(one))
		if err != nil {
			return err
		}
		defer f.Close()
		at, _ := strconv.ParseInt(query.Get("at"), 10, 64)
		_, err = io.Copy(w, io.NewSectionReader(f, at, pieceSize))
		return err
	case "verify":
		return k.verify(one)
	case "record":
		k.wanted.Store(true)
		return nil
	case "recall":
		from, _ := strconv.ParseInt(query.Get("from"), 10, 64)
		to, _ := strconv.ParseInt(query.Get("to"), 10, 64)
		_, err := w.Write(wire.Marshal(k.recall(Period{Second(from), Second(to)})))
		return err
	case "trouble":
		_, err := io.WriteString(w, k.Problem())
		return err
	case "obtain":
		found, _ := k.poll(r.Context()) // It needs only the caller's answer.
		return k.obtain(r.Context(), found, one)
	}
	own, err := k.list()
	if err != nil {
		return err
	}
	for _, s := range own {
		fmt.Fprintln(w, s.name())
	}
	return nil
}

// ask copies a peer's answer, and returns its length.
func (k *Keeper) ask(ctx context.Context, p Peer, patience time.Duration, query string, to io.Writer) (int64, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	r, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+p.Addr+Path+"?"+query, nil)
	if err != nil {
		return 0, err
	}
	r.Header.Set("Authorization", "Bearer "+k.Secret)
	answer, err := k.Client.Do(r)
	if err != nil {
		return 0, err
	}
	defer answer.Body.Close()
	if answer.StatusCode != http.StatusOK {
		why, _ := io.ReadAll(io.LimitReader(answer.Body, 300))
		return 0, fmt.Errorf("%s answered: %s", p.Addr, bytes.TrimSpace(why))
	}
	return io.Copy(to, answer.Body)
}

// askAll returns the peers' answers, and an error unless they and this controller are most of the voters.
// Once they are, it waits only a moment for the rest, whose calls go on.
func (k *Keeper) askAll(ctx context.Context, patience time.Duration, query string) (map[Peer]string, error) {
	type answer struct {
		from Peer
		text string
		err  error
	}
	peers, needed := k.Peers()
	answers, texts := make(chan answer, len(peers)), map[Peer]string{}
	for _, p := range peers {
		go func() {
			var text strings.Builder
			_, err := k.ask(context.WithoutCancel(ctx), p, patience, query, &text)
			answers <- answer{p, text.String(), err}
		}()
	}
	failures := []error{errors.New("too few controllers took part")}
	for range peers {
		var enough <-chan time.Time
		if needed <= 0 {
			enough = time.After(pollPatience / 10)
		}
		var a answer
		select {
		case a = <-answers:
		case <-enough:
			return texts, nil
		case <-ctx.Done():
			return texts, ctx.Err()
		}
		if a.err != nil {
			failures = append(failures, a.err)
			continue
		}
		texts[a.from] = a.text
		if a.from.Voter {
			needed--
		}
	}
	if needed > 0 {
		return texts, errors.Join(failures...)
	}
	return texts, nil
}

// census says who has which sheets.
type census struct {
	own, others []sheet
	holders     map[sheet][]Peer
}

func (c census) counted() []sheet { return tile(c.own, c.others) }

// poll fails unless most voters have answered.
func (k *Keeper) poll(ctx context.Context) (census, error) {
	lists, err := k.askAll(ctx, pollPatience, "do=list")
	own, ownErr := k.list()
	found := census{own: own, holders: map[sheet][]Peer{}}
	for p, list := range lists {
		for _, s := range parseSheets(strings.Fields(list)) {
			found.others, found.holders[s] = append(found.others, s), append(found.holders[s], p)
		}
	}
	return found, errors.Join(err, ownErr)
}

// obtain copies a sheet, unless this controller has it.
func (k *Keeper) obtain(ctx context.Context, found census, one sheet) error {
	if slices.Contains(found.own, one) {
		return nil
	}
	err := fmt.Errorf("no controller that answers has %s", one.name())
	for _, p := range found.holders[one] {
		err = k.put(one, func(w io.Writer) error {
			for at := 0; ; at += pieceSize {
				n, err := k.ask(ctx, p, piecePatience, fmt.Sprintf("do=read&sheet=%s&at=%d", one.name(), at), w)
				if err != nil || n < pieceSize {
					return err
				}
			}
		})
		if err == nil {
			break
		}
		if errors.Is(err, errDamaged) {
			_, _ = k.ask(ctx, p, pollPatience, "do=verify&sheet="+one.name(), io.Discard) // The peer sets it aside if the damage is there.
		}
	}
	return err
}

// spread returns once most voters have a sheet.
func (k *Keeper) spread(ctx context.Context, one sheet) error {
	patience := pollEvery + time.Duration(one.recorded)*time.Second/4
	_, err := k.askAll(ctx, patience, "do=obtain&sheet="+one.name())
	return err
}

// Lacks reports whether another controller has a time's usage that this one has yet to copy. It first reads all of its own, to find any damage.
func (k *Keeper) Lacks(ctx context.Context, addr string) (bool, error) {
	var list strings.Builder
	if _, err := k.ask(ctx, Peer{Addr: addr}, pollPatience, "do=list", &list); err != nil {
		return false, err
	}
	if err := k.verifyAll(ctx); err != nil {
		return false, err
	}
	own, _ := k.list() // It lacks what it cannot list.
	theirs := tile(parseSheets(strings.Fields(list.String())))
	return lacks(tile(own), theirs, Period{horizon(tile(own, theirs)), newest(theirs, SecondOf(k.Time())).From}), nil
}

// lacks reports whether others claim some of a period that these sheets do not.
func lacks(counted, others []sheet, in Period) bool {
	return slices.ContainsFunc(holes(counted, in), func(hole Period) bool {
		return slices.ContainsFunc(others, func(s sheet) bool { return s.overlaps(hole) })
	})
}

func (k *Keeper) copyLoop(ctx context.Context) {
	for wait := time.Duration(0); pause.For(ctx, wait) == nil; {
		wait = pollEvery / 10 // A controller that has just started or joined must not keep reports waiting.
		found, err := k.poll(ctx)
		if err == nil {
			wait, err = pollEvery, k.copyAndTidy(ctx, found)
		}
		k.copying.note(err)
	}
}

func (k *Keeper) copyAndTidy(ctx context.Context, found census) (err error) {
	counted := found.counted()
	oldest := horizon(counted)
	k.catchingUp.Store(lacks(tile(found.own), counted, Period{oldest, SecondOf(k.Time()) - settling}))
	for _, one := range slices.Backward(counted) {
		if one.To > oldest {
			err = cmp.Or(k.obtain(ctx, found, one), err)
		}
	}
	if err == nil {
		k.catchingUp.Store(false)
	}
	// A merge that lacked a later leader's sheet would keep the one that it displaces.
	err = cmp.Or(err, k.tidy(ctx, SecondOf(k.Time()), err == nil))
	if err != nil && ctx.Err() == nil {
		k.log.Warn("cannot copy or merge usage", "err", err)
	}
	return err
}
