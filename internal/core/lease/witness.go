package lease

import (
	"maps"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// Witness is a host's side as a witness. Every host keeps one, so that any can be given a seat.
type Witness struct {
	fences fences
	// renewed says that the host has had a grant since the agent started, or has resumed. Until then the log may have its seat as off, and no wait asks an off seat.
	renewed bool

	// vouched has each host's latest vouch, and ended those for sessions that have since been fenced or followed.
	vouched map[id.Host]vouch
	ended   []vouch
	// forgotten is no earlier than any vouch that is in neither.
	forgotten time.Time
	appeals   map[id.Host]appeal
	// askedAt is when any host last asked.
	askedAt time.Time
	// unseatedAt and unseated are the version and the time of the latest Unseat.
	unseatedAt id.Version
	unseated   time.Time
}

type vouch struct {
	session id.Session
	at      time.Time
}

// appeal is a run of one host's requests, in which it has heard no replica.
type appeal struct {
	// began and first are on the host's clock: when the run began, and when it made the first request that came here.
	began, first int64
	last         time.Time
	// repeated says that the last request was not the first, and wanted a vouch.
	repeated bool
	// declined is the newest request that wanted none. It may be of an earlier run.
	declined wire.RequestID
}

// appealGap is more than a host leaves between two requests.
const appealGap = timing.Renew * 3 / 2

// mostListed keeps an acknowledgement within a datagram.
const mostListed = 256

// NewWitness returns one that knows no session. Earlier agents on this machine vouched no later than forgotten.
func NewWitness(head id.Version, forgotten time.Time) *Witness {
	return &Witness{fences: noFences(head), vouched: map[id.Host]vouch{}, appeals: map[id.Host]appeal{}, forgotten: forgotten}
}

// Informed reports whether the witness knows of enough fences to vouch.
func (w *Witness) Informed() bool { return w.fences.whole }

// Current reports whether it knows of every fence up to its host's head.
func (w *Witness) Current() bool { return w.fences.current() }

// Head is the version up to which the witness may acknowledge fences. One that is not Informed vouches for no one until it is Current.
func (w *Witness) Head() id.Version {
	if w.Informed() {
		return w.fences.at
	}
	return w.fences.head
}

// Renewed says that a replica has given the witness's own host a lease for a session.
// Until that session joined its seat may have been off, which counts as an acknowledgement of every fence.
func (w *Witness) Renewed(session id.Session) {
	if !w.renewed && w.fences.at < session.Joined() {
		w.fences.whole = false
	}
	w.renewed = true
}

// Roster returns what the next agent needs to Resume, or false if the witness cannot vouch or is not Current.
func (w *Witness) Roster() (entries []byte, ok bool) {
	if !w.Current() || !w.renewed {
		return nil, false
	}
	for host, s := range w.fences.unfenced.All() {
		if *s != (packedSession{}) {
			entries = wire.AppendEntry(entries, wire.Entry{Route: policy.Route{Host: host}, Unfenced: s.unpack()})
		}
	}
	return entries, true
}

// Resume goes on from the last agent's Roster. That agent must have had no Reset, Skip or Retire since, and an Update
// must follow with any entries that it had. The host's lease must still run, for then its seat cannot be off.
func (w *Witness) Resume(entries []wire.Entry) {
	w.Inform(w.fences.head, entries)
	w.renewed = true
}

// Retire says that the witness's own host has been revoked. It hears of no more fences, so it vouches for no one until it is Renewed.
func (w *Witness) Retire() {
	for _, v := range w.vouched {
		w.forgotten = later(w.forgotten, v.at)
	}
	w.renewed = false
	clear(w.vouched)
}

// Update takes the entries up to the host's new head. It must come before the host acknowledges that head.
func (w *Witness) Update(head id.Version, entries []wire.Entry) {
	w.fences.add(head, entries)
	for _, e := range entries {
		w.settle(e.Host)
	}
}

// Skip says that the host has reached a head without the fences on the way. The witness goes on vouching by what it knew,
// which is safe because it acknowledges no more than that.
func (w *Witness) Skip(head id.Version) { w.fences.skip(head) }

// Reset takes the witness to a new head, with the entries of all hosts.
func (w *Witness) Reset(head id.Version, entries []wire.Entry) {
	w.fences = noFences(head)
	w.Inform(head, entries)
}

// Inform gives the entries of all hosts, from a read that began after the agent started, at a version no later than the host's head.
// They are of no use if fences have been skipped since.
func (w *Witness) Inform(at id.Version, entries []wire.Entry) {
	w.fences.fill(at, entries)
	for _, host := range slices.Sorted(maps.Keys(w.vouched)) {
		w.settle(host)
	}
}

func (w *Witness) settle(host id.Host) {
	if v, ok := w.vouched[host]; ok && w.fences.has(host, v.session) {
		w.ended = append(w.ended, v)
		delete(w.vouched, host)
	}
}

// Asked reports whether to vouch for a host. That is the last resort, since it lengthens the wait for that host.
// unserved is the witness's Holder.Unserved. Otherwise the host must have gone on asking, and heard no replica, for timing.WitnessSilence.
// Before a vouch leaves, the caller must have stored a time no earlier than now for the next agent's NewWitness.
func (w *Witness) Asked(now time.Time, host id.Host, ask *wire.Ask, unserved bool) bool {
	session, waited := ask.Session, w.appealed(now, host, ask)
	if !w.renewed || !w.Informed() || session == 0 || w.fences.has(host, session) || !unserved && waited < timing.WitnessSilence {
		return false
	}
	// The network may repeat a request long after the host has found that it is deaf.
	if declined := w.appeals[host].declined; ask.Request.Salt == declined.Salt && ask.Request.At < declined.At {
		return false
	}
	if last, ok := w.vouched[host]; ok && last.session != session {
		w.ended = append(w.ended, last)
	}
	w.vouched[host] = vouch{session, now}
	return true
}

// appealed returns for how long the witness has seen a host's present run of requests. A stray copy of an old one shows no such time.
func (w *Witness) appealed(now time.Time, host id.Host, ask *wire.Ask) time.Duration {
	run, began := w.appeals[host], ask.Request.At-int64(ask.Waited)
	switch w.askedAt = now; {
	case now.Sub(run.last) > appealGap || began > run.began:
		run = appeal{began: began, first: ask.Request.At, declined: run.declined}
	case began < run.began:
		return 0
	}
	run.last, run.repeated = now, ask.Waited > 0 && ask.Session != 0
	if ask.Session == 0 && (ask.Request.Salt != run.declined.Salt || ask.Request.At > run.declined.At) {
		run.declined = ask.Request
	}
	w.appeals[host] = run
	return time.Duration(ask.Request.At - run.first)
}

// Dependants is the value of wire.Vouches.Dependants. It also lists a host that has asked twice with no answer from a replica,
// since its vouch is about to come. After a brief stall of the controllers that can be every living host. short allows only about a packet.
func (w *Witness) Dependants(now time.Time, short bool) *wire.HostList {
	hosts, most := wire.HostList{}, wire.MostHosts
	if short {
		most = mostListed
	}
	if now.Sub(w.askedAt) >= timing.Fence {
		return &hosts
	}
	for host, v := range w.vouched {
		if now.Sub(v.at) < timing.Fence {
			hosts = append(hosts, host)
		}
		if len(hosts) > most {
			return nil
		}
	}
	for host, run := range w.appeals {
		if run.repeated && now.Sub(run.last) <= 2*timing.MaxRetry {
			hosts = append(hosts, host)
		}
	}
	slices.Sort(hosts)
	hosts = slices.Compact(hosts)
	if len(hosts) > most {
		return nil
	}
	return &hosts
}

// Vouches is the witness's acknowledgement of the fences up to its Head.
func (w *Witness) Vouches(now time.Time) *wire.Vouches {
	w.ended = slices.DeleteFunc(w.ended, func(v vouch) bool { return now.Sub(v.at) > timing.Horizon })
	for ; len(w.ended) > mostListed; w.ended = w.ended[1:] {
		w.forgotten = later(w.forgotten, w.ended[0].at)
	}
	v := &wire.Vouches{At: now.UnixNano(), Others: min(max(now.Sub(w.forgotten), 0), timing.Horizon)}
	for _, e := range w.ended {
		v.Recent = append(v.Recent, wire.Vouched{Session: e.session, Ago: now.Sub(e.at)})
	}
	return v
}

// Unseat says that at a version the host has a seat no more. Every host with a lease has left its panel by then, so no later vouch
// is of use. The leader may still need the earlier ones, for a host whose word of having left was slow to come.
func (w *Witness) Unseat(now time.Time, at id.Version) {
	w.unseated, w.unseatedAt = now, at
	for _, host := range slices.Sorted(maps.Keys(w.vouched)) {
		w.ended = append(w.ended, w.vouched[host])
	}
	clear(w.vouched)
}

// LastWord takes the place of Vouches for a lease after Unseat, and is otherwise nil.
func (w *Witness) LastWord(now time.Time) *wire.Vouches {
	if w.unseatedAt == 0 || now.Sub(w.unseated) > timing.Lease {
		return nil
	}
	v := w.Vouches(now)
	v.UnseatedAt = w.unseatedAt
	return v
}
