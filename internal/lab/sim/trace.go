package sim

import (
	"fmt"
	"log/slog"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

func (w *world) tracef(format string, args ...any) {
	if w.trace != nil {
		_, _ = fmt.Fprintf(w.trace, "%10.6f %s\n", time.Duration(w.now).Seconds(), fmt.Sprintf(format, args...))
	}
}

func (w *world) traceCommand(c *apply.Command, r *model.Result) {
	switch {
	case w.trace == nil || c.Reports != nil:
	case r.Err != nil:
		w.tracef("v%d refused: %s", r.Version, r.Err.Code)
	case c.Rollout != nil:
		w.traceRollout(c.Rollout, r.Version)
	case c.Change == nil:
		w.tracef("v%d administration", r.Version)
	}
}

func (w *world) traceRollout(c *rollout.Command, v id.Version) {
	if j := c.Join; j != nil {
		w.tracef("v%d join %s at %v after session %d with token %x", v, w.hostByID(j.Host).name, j.Tunnel.Addr, j.After, j.Token)
	}
	for _, ref := range c.Fences {
		w.tracef("v%d fence %s session %d", v, w.hostByID(ref.Host).name, ref.Session)
	}
	for _, ref := range c.Losses {
		w.tracef("v%d lose %s session %d", v, w.hostByID(ref.Host).name, ref.Session)
	}
	for _, a := range c.Advances {
		w.tracef("v%d advance tenant %d: cleared %d, opened %d", v, a.Tenant, a.Cleared, a.Opened)
	}
	if c.Panel != nil {
		var names []string
		for _, seat := range c.Panel.Seats {
			names = append(names, w.machines[seat.Addr.Addr-firstMachine].name)
		}
		w.tracef("v%d panel %v replaces %d", v, names, c.Panel.Replaces)
	}
}

// logger gives an agent's log a place in the trace.
func (w *world) logger(name string) *slog.Logger {
	if w.trace == nil {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(w.trace, &slog.HandlerOptions{ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
		switch a.Key {
		case slog.TimeKey:
			return slog.String("at", fmt.Sprintf("%.6f", time.Duration(w.now).Seconds()))
		case slog.LevelKey:
			return slog.String("agent", name)
		}
		return a
	}}))
}
