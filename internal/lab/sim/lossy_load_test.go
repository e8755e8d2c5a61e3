package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// addGroups gives a tenant so many more groups of 200 rules, or 3.2 KB, each. They are egress rules, which every host is sent.
func (w *world) addGroups(tenant *tenant, groups int) {
	for i := range groups {
		g := &change.CreateGroup{Name: fmt.Sprint("unused-", i)}
		for _, e := range bulk(tenant, 200, true).edits {
			e.AddRule.Rule.Rule.Direction = policy.Egress
			g.Rules = append(g.Rules, e.AddRule.Rule)
		}
		w.send(tenant, draft{edits: []change.Edit{{CreateGroup: g}}})
		w.pass(timing.Retry)
	}
}

func allParts(b []byte) bool { return wire.KindOf(b) == wire.KindParts }

// losingParts loses the datagrams of pulls that have these numbers, counted from one.
func losingParts(numbers ...int) func([]byte) bool {
	count := 0
	return func(b []byte) bool {
		if wire.KindOf(b) != wire.KindParts {
			return false
		}
		count++
		return slices.Contains(numbers, count)
	}
}

// The audit gives a grant 250 ms. Two packets lost in a row would stop TCP for 400 ms.
func TestAGrantDoesNotWaitForALoadThatLostPackets(t *testing.T) {
	for _, groups := range []int{0, 5, 25} {
		for _, lost := range [][]int{{1, 2, 3, 4}, {16, 17, 18, 19, 20}, {3, 22, 23, 60, 77, 78, 79}} {
			t.Run(fmt.Sprint(groups, lost), func(t *testing.T) {
				scriptOn(t, func(w *world) { ideal(w); w.tenantCount = 1 }, func(w *world) {
					h, tenant := w.alone()
					w.addGroups(tenant, groups)
					w.evict(tenant, h)
					h.noStreams, h.losesDatagram = true, losingParts(lost...)
					w.bring(tenant, h)
					w.pass(20 * time.Millisecond)
					w.expectConfirmed(250 * time.Millisecond)
					h.noStreams, h.losesDatagram = false, nil
				})
			})
		}
	}
}

func TestALoadOnASlowLinkIsSentOnlyOnce(t *testing.T) {
	const groups, size = 50, 50 * 3200
	scriptOn(t, func(w *world) { ideal(w); w.tenantCount = 1 }, func(w *world) {
		h, tenant := w.alone()
		w.addGroups(tenant, groups)
		w.evict(tenant, h)
		end, sent := w.begin("scripted", false, h), 0
		h.lag, h.byteTime = 60*time.Millisecond, 4*time.Second/size
		h.losesDatagram = func(b []byte) bool {
			if wire.KindOf(b) == wire.KindParts {
				sent += len(b)
			}
			return false
		}
		w.bring(tenant, h)
		w.await(10*time.Second, "the load", func() bool { return h.holds(tenant.id) })
		if sent < size || sent > size*5/4 {
			w.fail(Progress, "%d bytes were sent for %d", sent, size)
		}
		h.lag, h.byteTime = 0, 0
		end()
	})
}

func TestALoadWaitsForNoUserData(t *testing.T) {
	scriptOn(t, func(w *world) { ideal(w); w.tenantCount = 1 }, func(w *world) {
		h, tenant := w.alone()
		w.evict(tenant, h)
		end := w.begin("scripted", true, h)
		h.losesDatagram = func(b []byte) bool { return wire.KindOf(b) == wire.KindParts && len(b) > wire.PartSize }
		create := &change.CreateVM{Host: h.id, Groups: []model.GroupRef{{ID: tenant.groups[0]}}, UserData: strings.Repeat("x", model.MaxUserData)}
		w.send(tenant, draft{edits: []change.Edit{{CreateVM: create}}})
		w.await(250*time.Millisecond, "the tenant to be loaded", func() bool { return h.holds(tenant.id) })
		h.losesDatagram = nil
		end()
	})
}

// The replica forgets the pull of a paused host, and a late copy of the first request makes it answer afresh.
// That answer leaves the tenant out, and so has none of the parts that the host still lacks of the first.
func TestAPullBeginsAgainIfItsReplicaHasAShorterAnswer(t *testing.T) {
	const groups, partsTaken = 5, 4
	scriptOn(t, oneTenant, func(w *world) {
		h, tenant := w.withoutTenant(), w.tenants[0]
		w.addGroups(tenant, groups)
		var requests [][]byte
		h.tap = func(b []byte) {
			if wire.KindOf(b) == wire.KindPull {
				requests = append(requests, slices.Clone(b))
			}
		}
		var wake func()
		parts := 0
		h.losesDatagram = func(b []byte) bool {
			if !allParts(b) {
				return false
			}
			parts++
			if parts == partsTaken {
				w.after(timing.Step, func() { wake = h.pause() })
			}
			return parts > partsTaken
		}
		end := w.begin("pause", true, h)
		w.giveTenant(h)
		w.pass(timing.Retry)
		var d draft
		for _, v := range w.vmsOf(tenant.id) {
			if v.Host == h.id {
				d.deleteVM(v.ID)
			}
		}
		w.send(tenant, d)
		w.pass(timing.Lease + 3*timing.Renew)
		w.sendDatagram(h.node, h.endpoint(), h.partsFrom, requests[0])
		w.pass(timing.Retry)
		h.tap, h.losesDatagram = nil, nil
		w.giveTenant(h)
		wake()
		end()
		w.await(timing.Renew, "the tenant to be loaded", func() bool { return h.holds(tenant.id) })
	})
}
