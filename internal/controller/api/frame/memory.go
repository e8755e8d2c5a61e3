package frame

import (
	"errors"
	"math/rand/v2"
	"net/http"
	"strconv"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/share"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// A request is charged for the memory that it holds, before it takes it. journal/decisions/exhaustion.md has the measurements.
const (
	requestMemory = 480 << 20
	// openCost is that of a small request: mostly its goroutine's stack.
	openCost = 12 << 10
	// MostCharged lets the largest request that the limits allow through a controller that is not busy.
	MostCharged = requestMemory / 4

	// smallAnswer fits the HTTP server's buffer, and so is sent after the handler has returned.
	smallAnswer = 4 << 10
	// An answer must be read within answerTime, and a second more for each slowestReader bytes.
	answerTime    = 10 * time.Second
	slowestReader = 256 << 10
	// One small answer in watchEvery is followed until it is sent. To follow all would cost a frame each.
	watchEvery = 32
)

type connKey struct{}

// holder keeps an operator apart from the tenant that it acts on, so that it can always reach a runaway.
func (c *Caller) holder() share.Holder {
	switch {
	case c.Token == nil && c.VMsTenant() != 0:
		return share.Holder{Tenant: c.VMsTenant()}
	case c.Token == nil:
		return share.Stranger(c.Request.RemoteAddr)
	case c.Token.Role == model.RoleTenant:
		return share.Holder{Tenant: c.Token.Tenant, Token: uint64(c.Token.ID)}
	}
	return share.Holder{Tenant: c.Tenant | 1<<id.TenantBits, Token: uint64(c.Token.ID)}
}

// reserve charges for the request itself, in place of any charge that was made before its token was known.
func (c *Caller) reserve() error {
	c.refund()
	c.Payer = c.holder()
	if c.intake != nil && c.Token != nil {
		c.intake.shared.Claim(c.Payer)
	}
	headers := len(c.Request.RequestURI)
	for _, values := range c.Request.Header {
		for _, value := range values {
			headers += 64 + len(value)
		}
	}
	return c.Charge(openCost + 2*headers)
}

// Charge adds to what the request holds until it ends.
func (c *Caller) Charge(bytes int) error {
	err := c.Expect(bytes)
	if err == nil {
		c.spent += bytes
	}
	return err
}

// Expect takes memory for charges to come. Without it, many large requests would
// each get part of what they need, do that part of the work, and all be refused.
func (c *Caller) Expect(bytes int) error {
	more := min(c.spent+bytes, MostCharged) - c.Charged
	if more <= 0 {
		return nil
	}
	if !c.Server.Memory.Take(c.Payer, more) {
		return Overloaded()
	}
	c.Charged += more
	return nil
}

func (c *Caller) refund() {
	if c.Charged > 0 {
		c.Server.Memory.Return(c.Payer, c.Charged)
		c.Charged, c.spent = 0, 0
	}
}

// answer is the caller's http.ResponseWriter. It holds the status back until the body's size is known.
type answer struct {
	http.ResponseWriter
	caller       *Caller
	status       int
	Begun, Large bool
	// replaced says that a refusal went in its place.
	replaced bool
	// following says that lines have gone before it, and the status with them.
	following bool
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
		if c := a.caller; !a.Begun && c.Request.Method == http.MethodGet && a.status == http.StatusOK {
			if err := c.Charge(2 * size); err != nil {
				clear(c.header)
				c.writeError(err)
				return errAnswerRefused
			}
		}
		a.Large = true
		a.caller.spend(time.Duration(size) * answerByte)
		a.Allow(answerTime + time.Duration(size)*time.Second/slowestReader)
	}
	if !a.Begin() {
		return errAnswerRefused
	}
	for _, p := range parts {
		if _, err := a.ResponseWriter.Write(p); err != nil {
			return err
		}
	}
	return nil
}

// Begin reports whether the body may follow.
func (a *answer) Begin() bool {
	if !a.Begun && a.Release() {
		a.Begun = true
		if !a.following {
			a.tellLag()
			a.ResponseWriter.WriteHeader(a.status)
		}
	}
	return !a.replaced
}

// tellLag lets a client that knows other controllers use those meanwhile.
func (a *answer) tellLag() {
	if lag := a.caller.Server.Writes.Lag(); lag >= timing.StepIn {
		a.Header().Set(client.LagHeader, strconv.FormatInt(lag.Milliseconds(), 10))
	}
}

func (a *answer) Allow(d time.Duration) {
	_ = http.NewResponseController(a.ResponseWriter).SetWriteDeadline(time.Now().Add(d)) // only a test's writer has none
}

// finish ends a request. HTTP/2 lets a client ask for thousands of small answers and take none,
// so a sample of those is waited for, and charged for all that it stands for.
func (a *answer) finish() {
	c := a.caller
	a.Begin()
	c.refund()
	if a.Large || c.Request.ProtoMajor != 2 || rand.N(watchEvery) != 0 {
		return
	}
	who, began := c.holder(), time.Now()
	if c.Server.Memory.Overdraw(who, watchEvery*openCost) {
		a.Allow(answerTime)
		err := http.NewResponseController(a.ResponseWriter).Flush()
		c.Server.Memory.Return(who, watchEvery*openCost)
		if err == nil || time.Since(began) < answerTime {
			return
		}
	}
	if c.intake != nil {
		_ = c.intake.shared.Close()
	}
}

func Overloaded() *client.Error {
	return &client.Error{
		Status: http.StatusTooManyRequests, Code: client.CodeOverloaded,
		Message: "the controller has more of your requests than it can serve, and did not act on this one: send fewer, and retry in a second",
	}
}
