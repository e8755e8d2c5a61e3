package qemu

import (
	"cmp"
	"context"
	"fmt"
	"time"
)

const (
	// shutdownGrace is how long a guest may take to obey the button before it is said to have ignored it.
	shutdownGrace = time.Minute
	// bootTime is how long after its start a guest may still be booting.
	bootTime = 3 * time.Minute
	// handlerDelay is the time that a booting guest gets between enabling the button and the first press.
	handlerDelay = 3 * time.Second
	// repeatDelay comes before the second and last press, which only a booting guest gets.
	repeatDelay = 20 * time.Second
)

// powerButton is one request that a guest shut down.
//
// Some systems take a second press as an order to cancel the shutdown or to force it, so a guest that is up gets exactly one.
// A booting guest can lose a press, because its kernel enables the button before any program handles it. Nothing outside
// the guest shows when that has changed, so it gets one more.
type powerButton struct {
	grace    time.Duration
	deadline time.Time
	due      time.Time // of the next press
	left     int       // presses
	pressed  bool
}

func mayBeBooting(now, started time.Time) bool { return now.Sub(started).Abs() < bootTime }

// newPowerButton takes the time at which a booting guest was first seen to have enabled the button, or zero.
func newPowerButton(now, started, enabled time.Time, grace time.Duration) *powerButton {
	b := &powerButton{grace: grace, deadline: now.Add(grace), left: 1}
	if mayBeBooting(now, started) {
		b.left, b.due = 2, cmp.Or(enabled, now).Add(handlerDelay)
	}
	return b
}

// ignored reports whether the guest has had its time.
func (b *powerButton) ignored(now time.Time) bool { return now.After(b.deadline) }

// press reports whether to press the button now. enabled says whether the guest's kernel listens to it.
func (b *powerButton) press(now time.Time, enabled func() bool) bool {
	if b.left == 0 || now.Before(b.due) || b.ignored(now) {
		return false
	}
	if !b.pressed {
		if !enabled() {
			b.left, b.due = 2, now.Add(handlerDelay)
			return false
		}
		b.pressed, b.deadline = true, now.Add(b.grace)
	}
	b.left, b.due = b.left-1, now.Add(repeatDelay)
	return true
}

// operate makes the press that is due, if any. The button's deadline covers a QEMU that does not answer.
func (g *guest) operate(ctx context.Context, b *powerButton) {
	if b.press(time.Now(), func() bool { return g.buttonEnabled(ctx) }) {
		_, _ = g.monitor(ctx, monitorTimeout, "system_powerdown")
	}
}

// noteButton watches a booting guest until it has enabled the button.
func (g *guest) noteButton(ctx context.Context) {
	if g.buttonEnabledAt.IsZero() && mayBeBooting(time.Now(), g.record.Load().Started) && g.buttonEnabled(ctx) {
		g.buttonEnabledAt = time.Now()
	}
}

// The ACPI register PM1_EN of the q35 machine, and its bit PWRBTN_EN. QEMU discards a press while that bit is clear.
const (
	pm1EnablePort   = 0x602
	powerButtonBit  = 0x100
	portNotAssigned = 0xffff // as it reads until the firmware has set it up
)

func (g *guest) buttonEnabled(ctx context.Context) bool {
	var text string
	line := map[string]string{"command-line": fmt.Sprintf("i /h %#x", pm1EnablePort)}
	if g.execute(ctx, monitorTimeout, "human-monitor-command", line, &text) != nil {
		return false
	}
	var port, value uint16
	_, err := fmt.Sscanf(text, "portw[%v] = %v", &port, &value)
	return err == nil && value != portNotAssigned && value&powerButtonBit != 0
}
