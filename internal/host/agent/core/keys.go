package core

import (
	"errors"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// KeyRequest asks a replica, over TLS, for the keys of the host's datagrams.
type KeyRequest struct{ From policy.Endpoint }

// keyring has the host's newest keys, and asks for new ones after a boot, or when a replica cannot open its datagrams.
//
// A request has no deadline, since another handshake would only add to the load that made the first one slow.
// Pings tell a slow replica from a lost one: a replica answers them before any handshake.
type keyring struct {
	// The keys may be of a later epoch than the memo's, until a pull has brought that epoch's reset.
	wire.EpochKeys
	doubted bool
	// failures and abandoned count since the last success.
	failures, abandoned int
	// due is when to ping or, between tries, when the next may begin.
	due time.Time
	try
}

// try is the dealings with one replica. It is zero between tries.
type try struct {
	from policy.Endpoint
	// open is nil while a try that follows a failure waits for an answer to its ping, which TCP's back-off would miss.
	open *KeyRequest
	// heard is when the replica last answered a ping, or else began.
	began, heard time.Time
	// missed is when the first ping since then left, and rivalled when another replica first answered. Either may be zero.
	missed, rivalled time.Time
	pings            int // since missed
	slack            time.Duration
}

func (k *keyring) trying() bool { return !k.began.IsZero() }

func (k *keyring) begin(now time.Time, from policy.Endpoint) {
	k.try, k.due = try{from: from, began: now, heard: now}, now.Add(timing.Retry)
}

// pingWithin waits the longer, the longer the try has taken.
func (k *keyring) pingWithin(now time.Time, most time.Duration) {
	k.due = now.Add(k.slack + min(max(now.Sub(k.began)/4, timing.Retry), most))
}

func (c *Core) needsKeys() bool {
	return c.replica != policy.Endpoint{} && (c.keys.Epoch == 0 || c.keys.doubted)
}

// useKeys ends the pulls under any other keys.
func (c *Core) useKeys(keys wire.EpochKeys) {
	if keys != c.keys.EpochKeys {
		c.cancelPulls(func(*Pull) bool { return true })
		c.keys.EpochKeys, c.pulls.channel = keys, c.sealer.Channel(c.Host, keys.Keys.Link)
	}
}

func (c *Core) askForKeys() {
	c.keys.open = &KeyRequest{From: c.keys.from}
	c.Env.AskForKeys(c.keys.open)
}

func (c *Core) tickKeys(now time.Time) {
	k := &c.keys
	if !k.trying() {
		k.begin(now, c.NthReplica(k.failures))
		if k.failures == 0 {
			c.askForKeys()
			return
		}
	} else {
		k.slack = slack(now, k.due)
	}
	k.pingWithin(now, timing.MaxRetry) // so that it takes many lost in a row to look like a cut
	ping := []byte{byte(wire.KindPing)}
	c.Env.Send(k.from, ping)
	k.pings++
	if k.missed.IsZero() {
		k.missed = now
		return
	}
	for _, other := range c.controllers {
		if other != k.from {
			c.Env.Send(other, ping)
		}
	}
}

var errSilent = errors.New("it has stopped answering")

// pinged takes a replica's answer to a ping, and moves to that replica if the try is getting nowhere.
func (c *Core) pinged(now time.Time, from policy.Endpoint) {
	k := &c.keys
	if !k.trying() || !k.movesTo(now, from) {
		return
	}
	if k.open != nil {
		c.Env.Abandon(k.open)
		c.keysFailed(errSilent)
		k.abandoned++
	}
	k.begin(now, from)
	c.askForKeys()
}

func (k *keyring) movesTo(now time.Time, answered policy.Endpoint) bool {
	switch {
	case k.missed.IsZero():
	case answered == k.from:
		// After so long a cut, TCP has backed off as long again. A host that has sent few pings meanwhile was only held up itself.
		if k.open == nil || k.pings > 2 && now.Sub(k.missed) >= timing.Backoff(timing.Renew, k.abandoned, timing.MassFence) {
			return true
		}
		k.heard, k.missed, k.rivalled, k.pings = now, time.Time{}, time.Time{}, 0
		k.pingWithin(now, timing.Renew)
	case k.open == nil:
		return true
	case k.pings <= 2: // as above, and a busy replica answers some pings before others
	case k.rivalled.IsZero():
		k.rivalled = now
	default:
		// If the rival too was slow to answer, all may be busy. And the longer a request has waited, the more there is to lose.
		patience := timing.Retry + 4*max(k.rivalled.Sub(k.missed)-timing.Retry, 0) + k.heard.Sub(k.began)
		return now.Sub(k.rivalled) >= timing.Backoff(patience, k.abandoned, timing.Fence)
	}
	return false
}

// keysFailed ends the try. The pause counts from its start, so none follows one that took long.
func (c *Core) keysFailed(err error) {
	k := &c.keys
	if k.failures&(k.failures+1) == 0 { // ever more seldom
		c.Log.Warn("cannot get the host's keys from a controller", "controller", k.from.String(), "err", err)
	}
	k.due = k.began.Add(c.pauseAfter(k.failures))
	k.try, k.failures = try{}, k.failures+1
}

// pauseAfter is how long to wait after so many earlier failures. It is jittered, since thousands of hosts may have failed together.
func (c *Core) pauseAfter(failures int) time.Duration {
	pause := timing.Backoff(timing.Retry, failures/2, timing.Renew)
	return pause/2 + time.Duration(c.Rand.Int64N(int64(pause/2)))
}

// Keyed takes the outcome of a request for keys.
func (c *Core) Keyed(request *KeyRequest, keys wire.EpochKeys, err error) {
	if c.keys.open != request {
		return
	}
	if err == nil {
		err = c.enter(keys.Epoch)
	}
	if m := c.memo; err == nil && keys.Epoch == m.Epoch && keys.Keys != m.Keys {
		m.Keys = keys.Keys
		err = c.remember(m)
	}
	if err != nil {
		c.keysFailed(err)
		return
	}
	c.useKeys(keys)
	c.keys, c.replica, c.pulls.wantsUpdate = keyring{EpochKeys: keys}, request.From, true
}

var errOldEpoch = errors.New("the controller is of an epoch that a restore has replaced: shut it down")

// enter records an epoch, unless the host has left it.
func (c *Core) enter(epoch id.Epoch) error {
	seen := c.Saved.Epochs
	switch i := slices.Index(seen, epoch); {
	case i >= 0 && i == len(seen)-1:
		return nil
	case i >= 0:
		return errOldEpoch
	}
	c.Saved.Epochs = append(slices.Clone(seen), epoch)
	c.Env.Save(c.Saved)
	return nil
}
