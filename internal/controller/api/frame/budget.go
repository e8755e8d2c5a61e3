package frame

import (
	"net/http"
	"runtime"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/meter"
)

// What a request costs in time, besides meter.Request and the work that is measured in its turns. These are round numbers from profiles.
const (
	writeTime     = 100 * time.Microsecond
	bodyByte      = 30 * time.Nanosecond // to decode, and to collect
	answerByte    = 5 * time.Nanosecond
	readByte      = 2 * time.Nanosecond
	handshakeTime = 500 * time.Microsecond

	// A write of up to smallWrite bytes is decoded before it is charged, to see whether it is a revocation.
	smallWrite = 8 << 10
)

// payFirst charges for a request before any work is done for it, unless it is a small write, for which awaitTurn does.
func (c *Caller) payFirst(write, waits, streams bool) error {
	size := c.Request.ContentLength
	if streams {
		size = 0 // it is only passed on
	}
	if write {
		c.kind = meter.Write
	}
	switch {
	case c.Token == nil:
		return nil
	case waits: // its change has been made, and a refusal would pass for that one's
		c.paid = true
		c.spend(meter.Request)
		return nil
	case write && size >= 0 && size <= smallWrite:
		return nil
	case !write:
		c.intake.rank(false)
	case c.intake.ranked():
		c.kind = meter.Revocation
	}
	return c.pay(meter.Request + time.Duration(min(max(size, 0), MaxPolicyBody))*bodyByte)
}

func (c *Caller) payer() meter.Payer { return meter.Payer{Holder: c.Payer, Kind: c.kind} }

func (c *Caller) pay(cost time.Duration) error {
	if c.paid {
		return nil
	}
	err := c.heed(c.Server.meter.Admit(time.Now(), c.payer(), cost, c.Unread))
	c.paid = err == nil
	return err
}

func (c *Caller) heed(v meter.Verdict) error {
	if v.Gap > 0 {
		c.header[client.PaceHeader] = []string{strconv.FormatInt(v.Gap.Microseconds()+1, 10)}
	}
	if v.Refused && !c.inDoubt() {
		return Overloaded()
	}
	return nil
}

// spend charges for work that is done already.
func (c *Caller) spend(cost time.Duration) {
	if c.Token != nil {
		c.Server.meter.Charge(time.Now(), c.payer(), cost)
	} else {
		c.intake.waste(cost)
	}
}

// measure charges for the processor time of some work. The time of day would count other tenants' work, and other processes'.
func (c *Caller) measure(work func() error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	began := threadTime()
	defer func() { c.spend(threadTime() - began) }()
	return work()
}

func threadTime() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t) // Linux always has that clock
	return time.Duration(t.Nano())
}

// settleTime ends a request's account. One that was refused, or that nobody paid for, counts against its connection.
func (c *Caller) settleTime() {
	if !c.paid || c.Answer.status == http.StatusTooManyRequests {
		c.intake.waste(meter.Refusal)
	}
}
