package client

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	mathrand "math/rand/v2"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"
	jsonv1 "github.com/go-json-experiment/json/v1"
)

// VersionHeader dates an attempt at a write, with the value from an earlier
// answer. An attempt that is held up until its key is forgotten then does nothing. Nor does one dated 0.
const VersionHeader = "Palisade-Version"

// dateLife is how long a version serves to date a new write. An older one could leave no time for retries.
const dateLife = 10 * time.Second

var noDate = []string{"0"}

func (c *Client) date() []string {
	if d := c.dated.Load(); d != nil && time.Since(d.at) < dateLife {
		return d.version
	}
	return noDate
}

type dating struct {
	version []string
	at      time.Time
}

// InDoubtHeader marks an attempt at a write of which an earlier one got no answer. Its caller cannot
// take a 429 for an answer, so an overloaded controller lets it wait for its turn.
const InDoubtHeader = "Palisade-In-Doubt"

// call is one logical request, which may take several attempts.
type call struct {
	method, path string // path includes the query
	in           any    // encoded as JSON, unless it is a []byte
	contentType  string
	out          any // decoded from JSON, unless it is a *[]byte or an io.Writer
	key          string
	ifMatch      *string
	slow         time.Duration // how much longer than usual the answer may take
	follow       string        // FollowHeader
	thread       *thread       // optional
	onlyReads    bool          // though it is a POST
	noRetry      bool          // after a 429
	inDoubt      bool          // an attempt under this key may have been applied
	date         []string      // of the last attempt
	// keepsDate holds retries to the date of the first attempt that may have been applied, so that none runs if its answer may be forgotten.
	keepsDate bool
}

// doubt notes that the last attempt at a write may have been applied.
func (r *call) doubt() { r.inDoubt, r.keepsDate = true, !slices.Equal(r.date, noDate) }

// thread keeps the calls for one change on the controller that last answered.
// Taking turns would lead every slow change to a frozen one, sooner or later.
type thread struct {
	at *endpoint
	// repeated says that an answer may be the replay of an earlier attempt's.
	repeated bool
}

// Do sends any request, with the usual failover and retries. The body in is
// encoded as JSON unless it is nil or a []byte; the answer is decoded into out
// unless that is nil or a *[]byte. Do does not go on waiting after a wait_timeout.
func (c *Client) Do(ctx context.Context, method, path string, in, out any) error {
	return c.do(ctx, call{method: method, path: path, in: in, out: out, slow: MaxHold})
}

// Get is Do for a read that does not wait, so a silent controller is given up sooner.
func (c *Client) Get(ctx context.Context, path string, out any) error {
	return c.do(ctx, call{method: http.MethodGet, path: path, out: out})
}

func (c *Client) do(ctx context.Context, r call) error {
	body, raw := r.in.([]byte)
	if !raw && r.in != nil {
		var err error
		if body, err = jsonv1.Marshal(r.in); err != nil {
			return fmt.Errorf("encode the request: %w", err)
		}
	}
	write := r.method != http.MethodGet && !r.onlyReads
	// A caller's key may have been sent by an earlier call.
	callersKey := r.key != ""
	if write && !callersKey {
		r.key = rand.Text()
	}
	if r.thread == nil {
		r.thread = new(thread)
	}
	r.thread.repeated = r.thread.repeated || callersKey
	var failures []*endpoint // since the last answer
	var impostors distrust
	var said reasons
	var refused *Error // the last attempt's 429
	refusals, redated, overtaken := 0, false, false
	patient := !r.noRetry && !c.cfg.NoRetryOverloaded
	now := time.Now()
	giveUp := now.Add(c.cfg.RetryFor)
	scouting := false
	defer func() {
		if scouting {
			<-c.scouts
		}
	}()
	for attempt := 0; ; attempt++ {
		tried := func() {}
		if !scouting && (len(failures) >= len(c.endpoints) || c.parked.Load() > 0) && !c.anyWorks() {
			revokes := r.revokes()
			if revokes {
				tried = c.backlog.hold()
			}
			// An endpoint that works by then has a connection. To any other, each call would open its own.
			if scouting = c.scout(ctx, giveUp); !scouting {
				failures = nil
				if !revokes {
					c.backlog.yield(ctx, min(c.cfg.AttemptTimeout, time.Until(giveUp)))
				}
			}
		}
		to := r.thread.at
		if to == nil || attempt > 0 || to.standing.Load() != working {
			to = c.pick(failures)
		}
		err := c.holds.find(&r, c.authorization)
		if err == nil {
			to, err = c.keepPace(ctx, &r, to)
		}
		r.thread.at = to
		retry := refused != nil && !r.inDoubt
		if err == nil && retry && !c.retries.take() {
			err = refused
		}
		if err == nil {
			err = c.attempt(ctx, to, &r, body, attempt == 0)
			if refused = nil; err != nil && err.Code == CodeOverloaded {
				refused = err
			} else if retry {
				c.retries.served()
			}
		}
		tried()
		if err != nil && err.Code == CodeUntrusted && !impostors.add(to, err, len(c.endpoints)) {
			err = &Error{Code: CodeUnavailable, Message: err.Message, cause: err.cause, unsent: true}
		}
		if err == nil || err.Code != CodeUnavailable {
			to.standing.CompareAndSwap(failed, working)
			failures = nil
			if scouting {
				scouting = false
				<-c.scouts
			}
		}
		if err == nil {
			return nil
		}
		now = time.Now()
		var pause time.Duration
		owed := false // the next attempt is made even if the time is up
		// Each call that waits out a 429 comes back, so a caller that never slows down would multiply its own load.
		mayRetry := patient && c.retries.backingOff.Load() < maxBackingOff
		switch {
		case err.Code == CodeUnavailable:
			if write && !err.unsent {
				r.doubt()
			}
			failures = append(failures, to)
			said.note(to, err)
			if ctx.Err() == nil {
				to.standing.Store(failed)
			}
			// A few silent controllers must not use up the time before one that works is asked.
			owed = attempt+1 < len(c.endpoints)
			if rounds := (attempt + 1) / len(c.endpoints); rounds > 0 {
				pause = jitter(20 * time.Millisecond << min(rounds, 4))
			}
		case err.Code == CodeOutdated && err.Field != "":
			// What it would destroy has changed since its date. So no attempt with that date has been applied, or ever will be.
			r.keepsDate = false // A pause would only age the new date.
			owed, overtaken = !overtaken, true
		case err.Code == CodeOutdated && r.keepsDate:
			err.Message, err.InDoubt = "an earlier attempt got no answer, and its idempotency key may have been forgotten since: look at whether it took effect", true
			return err
		case err.Code == CodeOutdated && !redated:
			// A new client has no date until it is told one. That is no failure, so it stays on the connection that it has.
			redated, owed = true, true
			attempt--
		case err.Code == CodeOutdated:
			pause = min(time.Duration(attempt)*time.Millisecond, time.Second)
		case err.Code == CodeOverloaded && (r.inDoubt || mayRetry):
			pause, refusals = backOff(err, refusals), refusals+1
		case err.Code == CodeWindowFull && !callersKey && mayRetry:
			// That key is refused for good, with all its attempts.
			r.key, r.inDoubt, r.keepsDate = rand.Text(), false, false
			pause, refusals = backOff(err, refusals), refusals+1
		default:
			verdict := err.Code.Settles() && !err.foreign
			err.InDoubt = write && !verdict && (r.inDoubt || callersKey || err.Code == CodeInternal)
			return err
		}
		parks := !scouting && len(failures) >= len(c.endpoints)
		if now = now.Add(pause); now.After(giveUp) && !owed || !c.stayAway(ctx, pause, err, parks) {
			err = said.explain(err)
			err.InDoubt = r.inDoubt || callersKey
			impostors.mention(err)
			if ctx.Err() != nil {
				err.cause = ctx.Err()
			}
			return err
		}
	}
}

// maxBackingOff is how many of a Client's calls may wait out a 429 at once. Further ones return it.
const maxBackingOff = 1000

// backOff spreads a call's retries further with each refusal.
func backOff(refusal *Error, earlier int) time.Duration {
	return refusal.RetryAfter + jitter(250*time.Millisecond<<min(earlier, 3))
}

// stayAway reports whether ctx outlived the pause after a failure. A call that then parks is part of the backlog already.
func (c *Client) stayAway(ctx context.Context, pause time.Duration, after *Error, parks bool) bool {
	if parks {
		c.parked.Add(1)
		defer c.parked.Add(-1)
	}
	if after.Status == http.StatusTooManyRequests {
		c.retries.backingOff.Add(1)
		defer c.retries.backingOff.Add(-1)
	}
	return sleep(ctx, pause)
}

func (c *Client) attempt(ctx context.Context, to *endpoint, r *call, body []byte, first bool) (failure *Error) {
	ctx, cancel := context.WithCancel(ctx)
	began, watchdog := time.Now(), c.watch(to, c.cfg.AttemptTimeout+max(r.slow, uploadTime(body)), first, cancel)
	var resp *http.Response
	streams := false
	end := func() {
		if resp != nil {
			_ = resp.Body.Close()
		}
		watchdog.stop()
		cancel()
	}
	defer func() {
		if !streams && (failure == nil || failure.rest == nil) {
			end()
		}
	}()
	// A transport may itself send a request again, and reports only its last try.
	var tries atomic.Int32
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { tries.Add(1) }})
	unreachable := func(err error) *Error {
		if u, ok := errors.AsType[*url.Error](err); ok {
			err = u.Err
		}
		if watchdog.stop() {
			err = fmt.Errorf("no answer in %v", time.Since(began).Round(suspectAfter))
		}
		return &Error{Code: CodeUnavailable, Message: fmt.Sprintf("cannot reach %s: %v", to.base, err), cause: err, unsent: failedDial(err) && tries.Load() == 0}
	}

	req, err := http.NewRequestWithContext(ctx, r.method, to.base+r.path, bytes.NewReader(body))
	if err != nil {
		return &Error{Code: CodeMalformed, Message: err.Error(), cause: err}
	}
	r.setHeaders(req.Header, c.authorization)
	if r.key != "" {
		if !r.keepsDate {
			r.date = c.date()
		}
		req.Header[VersionHeader] = r.date
	}
	resp, err = c.send(req, r.urgent()) //nolint:bodyclose // end does
	if r.key != "" && tries.Load() > 1 {
		r.doubt()
	}
	r.thread.repeated = r.thread.repeated || r.inDoubt || tries.Load() > 1
	if err != nil {
		if e := untrusted(to, err); e != nil && tries.Load() == 0 {
			return e
		}
		return unreachable(err)
	}
	to.answeredAt.Store(int64(time.Since(c.began)))
	to.answers.Add(1)
	to.noteLag(resp.Header)
	if resp.StatusCode == http.StatusTooManyRequests {
		c.overloadedUntil.Store(int64(time.Since(c.began) + c.cfg.AttemptTimeout))
	}
	if !c.cfg.IgnoreHolds {
		c.paces.note(r, c.authorization, to, resp.Header)
	}
	// A controller with no quorum may be far behind the others, which would refuse its date.
	if version := resp.Header[VersionHeader]; version != nil && resp.StatusCode != http.StatusServiceUnavailable {
		c.dated.Store(&dating{version, time.Now()})
	}

	if r.follow != "" && resp.Header.Get("Content-Type") == LinesType {
		f := &following{client: c, from: to, lines: bufio.NewReaderSize(resp.Body, 512), watchdog: watchdog, end: end}
		if timeout := f.first(); timeout != nil {
			return timeout
		}
		return unreachable(io.ErrUnexpectedEOF)
	}
	if s, ok := r.out.(*stream); ok && resp.StatusCode == http.StatusOK {
		watchdog.stop()
		*s, streams = stream{header: resp.Header, body: resp.Body, cancel: cancel, end: end}, true
		return nil
	}
	if resp.Header.Get("Content-Type") == LinesType {
		return &Error{Code: CodeInvalid, Message: "that route's answer has no end: follow it with `palisade events`, or with the Go client's Events"}
	}
	if w, ok := r.out.(io.Writer); ok && resp.StatusCode == http.StatusOK {
		if sized, ok := w.(interface{ Expect(length int64) }); ok {
			sized.Expect(resp.ContentLength)
		}
		// Part of a stream cannot be taken back, so it is not retried.
		if _, err := io.Copy(w, watchedReader{resp.Body, watchdog}); err != nil {
			return &Error{Code: CodeInternal, Message: "the download broke off: " + err.Error(), cause: err}
		}
		return nil
	}
	answer, err := io.ReadAll(watchedReader{resp.Body, watchdog})
	if err != nil {
		return unreachable(err)
	}
	if resp.StatusCode >= http.StatusMultipleChoices {
		refused := refusal(resp, answer)
		if !c.cfg.IgnoreHolds {
			c.holds.note(r, c.authorization, resp.Header, refused)
		}
		return refused
	}
	switch out := r.out.(type) {
	case nil:
	case *[]byte:
		*out = answer
	default:
		if err := json.Unmarshal(answer, out, lenient); err != nil {
			return &Error{Status: http.StatusInternalServerError, Code: CodeInternal, Message: "cannot read the answer: " + err.Error(), cause: err}
		}
	}
	return nil
}

// lenient reads what encoding/json does, without that package's first pass over the text.
var lenient = json.JoinOptions(jsonv1.DefaultOptionsV1(), jsonv1.ReportErrorsWithLegacySemantics(false))

var jsonType = []string{"application/json"}

func (r *call) setHeaders(h http.Header, authorization []string) {
	h["User-Agent"] = nil
	if authorization != nil {
		h["Authorization"] = authorization
	}
	if r.contentType != "" {
		h["Content-Type"] = []string{r.contentType}
	} else if r.in != nil {
		h["Content-Type"] = jsonType
	}
	if r.key != "" {
		h["Idempotency-Key"] = []string{r.key}
	}
	if r.inDoubt {
		h[InDoubtHeader] = []string{"true"}
	}
	if r.follow != "" {
		h[FollowHeader] = []string{r.follow}
	}
	if r.ifMatch != nil {
		h["If-Match"] = []string{*r.ifMatch}
	}
}

// refusal reads an error's body. One that is not the API's came from a proxy on the way.
func refusal(resp *http.Response, body []byte) *Error {
	e := &Error{}
	if json.Unmarshal(body, e, lenient) != nil || e.Code == "" {
		e = &Error{Code: CodeMalformed, Message: "the server answered " + resp.Status + ", and not as Palisade's API does", foreign: true}
		if resp.StatusCode >= http.StatusInternalServerError {
			e.Code = CodeUnavailable
		} else if resp.StatusCode == http.StatusTooManyRequests {
			e.Code = CodeOverloaded
		}
	}
	e.Status = resp.StatusCode
	if seconds, err := strconv.Atoi(resp.Header.Get("Retry-After")); err == nil {
		e.RetryAfter = time.Duration(seconds) * time.Second
	}
	return e
}

func jitter(d time.Duration) time.Duration { return d/2 + mathrand.N(d/2) }

// sleep reports whether ctx outlived the pause.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

func fetch[T any](ctx context.Context, c *Client, r call) (*T, error) {
	out := new(T)
	r.out = out
	if err := c.do(ctx, r); err != nil {
		return nil, err
	}
	return out, nil
}

func get[T any](ctx context.Context, c *Client, path string) (*T, error) {
	return fetch[T](ctx, c, call{method: http.MethodGet, path: path})
}

func post[T any](ctx context.Context, c *Client, path string, in any) (*T, error) {
	return fetch[T](ctx, c, call{method: http.MethodPost, path: path, in: in})
}

// list follows a list's cursors. An item that exists throughout is seen exactly once.
func list[T any](ctx context.Context, c *Client, path string, filter url.Values) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		query := url.Values{"limit": {strconv.Itoa(MaxPage)}}
		maps.Copy(query, filter)
		for {
			page, err := get[Page[T]](ctx, c, withQuery(path, query))
			if err != nil {
				yield(*new(T), err)
				return
			}
			for _, item := range page.Items {
				if !yield(item, nil) {
					return
				}
			}
			if page.Next == "" {
				return
			}
			query.Set("cursor", page.Next)
		}
	}
}

// All collects a whole list.
func All[T any](items iter.Seq2[T, error]) ([]T, error) {
	all := []T{}
	for item, err := range items {
		if err != nil {
			return nil, err
		}
		all = append(all, item)
	}
	return all, nil
}

// withQuery appends the parameters that have a value.
func withQuery(path string, query url.Values) string {
	set := maps.Clone(query)
	maps.DeleteFunc(set, func(_ string, v []string) bool { return len(v) == 0 || v[0] == "" })
	if len(set) == 0 {
		return path
	}
	return path + "?" + set.Encode()
}

// segment keeps a caller's id or name to one element of a path.
func segment[T ~string](ref T) string {
	if strings.Trim(string(ref), ".") == "" {
		return "/%20" // not a name either, and a path cleaner leaves it in place
	}
	return "/" + url.PathEscape(string(ref))
}
