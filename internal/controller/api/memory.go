package api

import (
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"net"
	"net/http"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/share"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// A request is charged for the memory that it holds, before it takes it. journal/decisions/exhaustion.md has the measurements.
const (
	requestMemory = 480 << 20
	// openCost is that of a small request: mostly its goroutine's stack.
	openCost = 12 << 10
	// mostCharged lets the largest request that the limits allow through a controller that is not busy.
	mostCharged = requestMemory / 4

	// smallAnswer fits the HTTP server's buffer, and so is sent after the handler has returned.
	smallAnswer = 4 << 10
	// An answer must be read within answerTime, and a second more for each slowestReader bytes.
	answerTime    = 10 * time.Second
	slowestReader = 256 << 10
	// One small answer in watchEvery is followed until it is sent. To follow all would cost a frame each.
	watchEvery = 32
)

type connKey struct{}

// conn returns the TCP connection of the request, or nil in a test that has none.
func (c *caller) conn() net.Conn {
	if conn, ok := c.request.Context().Value(connKey{}).(*tls.Conn); ok {
		if accepted, ok := conn.NetConn().(*intakeConn); ok {
			return accepted.shared
		}
		return conn.NetConn()
	}
	return nil
}

// holder keeps an operator apart from the tenant that it acts on, so that it can always reach a runaway.
func (c *caller) holder() share.Holder {
	switch {
	case c.token == nil:
		return share.Stranger(c.request.RemoteAddr)
	case c.token.Role == state.RoleTenant:
		return share.Holder{Tenant: c.token.Tenant, Token: uint64(c.token.ID)}
	}
	return share.Holder{Tenant: c.tenant | 1<<id.TenantBits, Token: uint64(c.token.ID)}
}

// reserve charges for the request itself, in place of any charge that was made before its token was known.
func (c *caller) reserve() error {
	c.refund()
	c.payer = c.holder()
	if conn, ok := c.conn().(*share.Conn); ok && c.token != nil {
		conn.Claim(c.payer)
	}
	headers := len(c.request.RequestURI)
	for _, values := range c.request.Header {
		for _, value := range values {
			headers += 64 + len(value)
		}
	}
	return c.charge(openCost + 2*headers)
}

// charge adds to what the request holds until it ends.
func (c *caller) charge(bytes int) error {
	err := c.expect(bytes)
	if err == nil {
		c.spent += bytes
	}
	return err
}

// expect takes memory for charges to come. Without it, many large requests would
// each get part of what they need, do that part of the work, and all be refused.
func (c *caller) expect(bytes int) error {
	more := min(c.spent+bytes, mostCharged) - c.charged
	if more <= 0 {
		return nil
	}
	if !c.server.memory.Take(c.payer, more) {
		return overloaded()
	}
	c.charged += more
	return nil
}

func (c *caller) refund() {
	if c.charged > 0 {
		c.server.memory.Return(c.payer, c.charged)
		c.charged, c.spent = 0, 0
	}
}

// answer is the caller's http.ResponseWriter. It holds the status back until the body's size is known.
type answer struct {
	http.ResponseWriter
	caller       *caller
	status       int
	begun, large bool
	// replaced says that a refusal went in its place.
	replaced bool
}

var errAnswerRefused = errors.New("a refusal has replaced the answer")

func (a *answer) WriteHeader(status int) { a.status = status }

func (a *answer) Write(p []byte) (int, error) {
	if err := a.send(p); err != nil {
		return 0, err
	}
	return len(p), nil
}

func (a *answer) send(parts ...[]byte) error {
	size := 0
	for _, p := range parts {
		size += len(p)
	}
	if size >= smallAnswer {
		// What a write has done must be told, and its body was charged for more than this.
		if c := a.caller; !a.begun && c.request.Method == http.MethodGet && a.status == http.StatusOK {
			if err := c.charge(2 * size); err != nil {
				clear(c.header)
				c.writeError(err)
				return errAnswerRefused
			}
		}
		a.large = true
		a.allow(answerTime + time.Duration(size)*time.Second/slowestReader)
	}
	if !a.begin() {
		return errAnswerRefused
	}
	for _, p := range parts {
		if _, err := a.ResponseWriter.Write(p); err != nil {
			return err
		}
	}
	return nil
}

// begin reports whether the body may follow.
func (a *answer) begin() bool {
	if !a.begun && a.release() {
		a.begun = true
		a.ResponseWriter.WriteHeader(a.status)
	}
	return !a.replaced
}

func (a *answer) allow(d time.Duration) {
	_ = http.NewResponseController(a.ResponseWriter).SetWriteDeadline(time.Now().Add(d)) // only a test's writer has none
}

// finish ends a request. HTTP/2 lets a client ask for thousands of small answers and take none,
// so a sample of those is waited for, and charged for all that it stands for.
func (a *answer) finish() {
	c := a.caller
	a.begin()
	c.refund()
	if a.large || c.request.ProtoMajor != 2 || rand.N(watchEvery) != 0 {
		return
	}
	who, began := c.holder(), time.Now()
	if c.server.memory.Overdraw(who, watchEvery*openCost) {
		a.allow(answerTime)
		err := http.NewResponseController(a.ResponseWriter).Flush()
		c.server.memory.Return(who, watchEvery*openCost)
		if err == nil || time.Since(began) < answerTime {
			return
		}
	}
	if conn := c.conn(); conn != nil {
		_ = conn.Close()
	}
}

func overloaded() *client.Error {
	return fail(client.CodeOverloaded, "", "the controller has more of your requests than it can serve, and did not act on this one: send fewer, and retry in a second")
}
