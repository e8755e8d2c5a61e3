package frame

import (
	"context"
	"errors"
	"net/http"
	"os"
	"strconv"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/meter"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
)

// streamPiece is the most that a stream's reader must take within answerTime.
const streamPiece = 64 << 10

const sliceBytes = 3 * strconv.IntSize / 8

// A Stream is an answer of lines that has no end. Between its sends it holds no turn, and only the memory of a small request.
type Stream struct {
	caller *Caller
	// held is what the request was charged for at its start.
	held      int
	unflushed int // bytes
}

// OpenStream returns a context that also ends if this controller loses touch with the cluster, since it would then hear of nothing more.
func (s *Server) OpenStream(ctx context.Context) (_ context.Context, _ *Stream, end func()) {
	c := CallerOf(ctx)
	ctx, leave := s.streams.join(ctx)
	return ctx, &Stream{caller: c, held: c.Charged}, leave
}

// Write adds whole lines to the next Flush, if the caller may still read them. It fails if they are not taken in time.
// The texts have been charged for, or lie in what is shared.
func (st *Stream) Write(texts [][]byte, in *Shared) error {
	c, a := st.caller, &st.caller.Answer
	defer st.release()
	size := 0
	for _, text := range texts {
		size += len(text)
	}
	if size >= smallAnswer && in != nil {
		if err := c.Charge(cap(texts) * sliceBytes); err != nil {
			return err
		}
		if !in.hold(c) {
			return Overloaded()
		}
		defer in.release(c.Server)
	}
	if st.unflushed == 0 {
		if err := st.begin(); err != nil {
			return err
		}
	}
	for _, text := range texts {
		for len(text) > 0 {
			if st.unflushed%streamPiece == 0 {
				a.Allow(answerTime)
			}
			n, err := a.ResponseWriter.Write(text[:min(len(text), streamPiece-st.unflushed%streamPiece)])
			if err != nil {
				return st.cutOff(err)
			}
			text, st.unflushed = text[n:], st.unflushed+n
		}
	}
	return nil
}

func (st *Stream) begin() (err error) {
	c, a := st.caller, &st.caller.Answer
	c.EndTurn()
	if c.Server.Backend.Peek(func(v *store.View) { err = c.authenticate(v) }); err == nil && !a.following {
		a.Header().Set("Content-Type", client.LinesType)
		a.Header().Set("X-Accel-Buffering", "no") // for proxies
		a.Begin()
		a.following = true
	}
	return err
}

// Flush passes on all that has been written.
func (st *Stream) Flush() error {
	st.caller.spend(meter.Request + time.Duration(st.unflushed)*answerByte)
	st.unflushed = 0
	control := http.NewResponseController(st.caller.Answer.ResponseWriter)
	if err := control.Flush(); err != nil {
		return st.cutOff(err)
	}
	_ = control.SetWriteDeadline(time.Time{}) // only a test's writer has none
	return nil
}

// Send writes lines that have been charged for, and flushes them.
func (st *Stream) Send(texts ...[]byte) error {
	if err := st.Write(texts, nil); err != nil {
		return err
	}
	return st.Flush()
}

func (st *Stream) cutOff(err error) error {
	if st.caller.Request.Context().Err() == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		st.caller.Server.Metrics.streamsCut.Inc()
	}
	st.caller.Answer.replaced = true // nothing more can be written
	return err
}

func (st *Stream) release() {
	if c := st.caller; c.Charged > st.held {
		c.Server.Memory.Return(c.Payer, c.Charged-st.held)
		c.Charged, c.spent = st.held, st.held
	}
}

// OverShare reports whether the caller's tenant has had more than its share of a busy controller.
func (st *Stream) OverShare() bool {
	return st.caller.Server.meter.Judge(time.Now(), st.caller.payer()).Refused
}

// Fail ends the stream with an error. That is its last line, or its whole answer if nothing has been sent.
func (st *Stream) Fail(err error) {
	c := st.caller
	if c.Answer.replaced {
		return
	}
	c.Answer.Allow(answerTime)
	c.writeError(err)
}
