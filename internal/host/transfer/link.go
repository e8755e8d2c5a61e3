package transfer

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/internal/node/bulk"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

// Lane is one of a Link's connections.
type Lane int

// The agents talk over the first lane, and the two QEMUs over the others.
const (
	agentsLane Lane = iota
	DiskLane
	MemoryLane
	laneCount = iota
)

const (
	beatEvery = 250 * time.Millisecond
	// silenceLimit ends a link whose other end has stopped. The guest's writes wait for that end, so it is short.
	silenceLimit = 5 * time.Second
)

type lanes []io.ReadWriteCloser

func (l lanes) close() {
	for _, lane := range l {
		lane.Close()
	}
}

// A Link joins the two hosts of a live move for one attempt.
type Link struct {
	lanes  lanes
	ctx    context.Context
	cancel context.CancelCauseFunc
	work   sync.WaitGroup
	ended  func()
	// heard has room for a message that comes before it is wanted, so that a failure or a silence after it is still noticed.
	heard chan []byte

	sending sync.Mutex
	encoder *gob.Encoder

	mu       sync.Mutex
	progress bulk.Progress
}

// A word with no Message and no Failure shows only that its sender lives.
type word struct {
	Message  []byte
	Failure  string
	Progress bulk.Progress
}

func newLink(ctx context.Context, lanes lanes, peer string, progressed func(bulk.Progress)) *Link {
	l := &Link{lanes: lanes, heard: make(chan []byte, 1), encoder: gob.NewEncoder(lanes[agentsLane]), ended: func() {}}
	l.ctx, l.cancel = context.WithCancelCause(ctx)
	for _, lane := range lanes {
		context.AfterFunc(l.ctx, func() { lane.Close() })
	}
	l.work.Go(func() {
		l.cancel(l.listen(peer, progressed))
		close(l.heard)
	})
	l.work.Go(func() {
		for pause.For(l.ctx, beatEvery) == nil {
			_ = l.send(word{}) // listen notices a connection that is broken.
		}
	})
	return l
}

// Context ends when the link does, with the cause.
func (l *Link) Context() context.Context { return l.ctx }

func (l *Link) listen(peer string, progressed func(bulk.Progress)) error {
	silence := time.AfterFunc(silenceLimit, func() { l.cancel(fmt.Errorf("%s said nothing for %v", peer, silenceLimit)) })
	defer silence.Stop()
	for words := gob.NewDecoder(watched{l.lanes[agentsLane], silence, silenceLimit}); ; {
		var w word
		if err := words.Decode(&w); err != nil {
			return fmt.Errorf("the connection to %s broke off", peer)
		}
		progressed(w.Progress)
		switch {
		case w.Failure != "":
			return errors.New(w.Failure)
		case w.Message != nil:
			select {
			case l.heard <- w.Message:
			case <-l.ctx.Done():
				return nil
			}
		}
	}
}

func (l *Link) send(w word) error {
	l.mu.Lock()
	w.Progress = l.progress
	l.mu.Unlock()
	l.sending.Lock()
	defer l.sending.Unlock()
	return Cause(l.encoder.Encode(w))
}

// Progressed has the other end told how far the guest has come.
func (l *Link) Progressed(p bulk.Progress) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.progress = p
}

// Send gives the other agent a message, for its next Receive.
func (l *Link) Send(message any) error {
	var encoded bytes.Buffer
	if err := gob.NewEncoder(&encoded).Encode(message); err != nil {
		return err
	}
	return l.send(word{Message: encoded.Bytes()})
}

// Receive waits for the other agent's next message. One that came before the link's end is still given.
func (l *Link) Receive(message any) error {
	encoded, ok := <-l.heard
	if !ok {
		return context.Cause(l.ctx)
	}
	return gob.NewDecoder(bytes.NewReader(encoded)).Decode(message)
}

// Join copies both ways between a lane and a QEMU's socket, and closes both when either ends.
func (l *Link) Join(lane Lane, qemu io.ReadWriteCloser) {
	pair := lanes{qemu, l.lanes[lane]}
	context.AfterFunc(l.ctx, func() { qemu.Close() })
	for i := range pair {
		l.work.Go(func() {
			defer pair.close()
			_, _ = io.Copy(pair[i], pair[1-i]) // The QEMUs notice a stream that is cut short.
		})
	}
}

// Break ends the link with a cause. It tells the other agent of that, unless that would take longer than a beat.
func (l *Link) Break(why error) {
	defer time.AfterFunc(beatEvery, func() { l.cancel(why) }).Stop()
	_ = l.send(word{Failure: why.Error()})
	l.cancel(why)
}

// End tells the other agent of any failure, and closes the link. It returns the first cause, if the link had ended before the failure.
func (l *Link) End(failure error) error {
	switch {
	case failure == nil:
	case l.ctx.Err() != nil:
		failure = context.Cause(l.ctx)
	default:
		failure = Cause(failure)
		l.Break(failure)
	}
	l.cancel(failure)
	l.work.Wait()
	l.ended()
	return failure
}
