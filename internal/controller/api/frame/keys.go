package frame

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"io"
	"maps"
	"net/http"
	"net/url"
	"strconv"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

const keyHeader = "Idempotency-Key"

// attempt is a write that has an idempotency key. Other attempts under that key
// may reach the log at any time, so only the log may give this one a final answer.
type attempt struct {
	Key       string
	sentAfter *id.Version
	digest    hash.Hash // complete once the body has been read
	query     uint64
	Settled   bool // the log has had its say
	cutShort  bool // its body did not arrive whole, so it cannot be told what was asked
}

// digestedBody is an attempt's body.
type digestedBody struct {
	io.ReadCloser
	attempt *attempt
}

func (b digestedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	b.attempt.digest.Write(p[:n])
	b.attempt.cutShort = b.attempt.cutShort || err != nil && !errors.Is(err, io.EOF)
	return n, err
}

// queryDigest hashes the part of a query that says what to do, and not how long to wait for it. It is zero if there is none.
func queryDigest(u *url.URL) uint64 {
	if u.RawQuery == "" {
		return 0
	}
	query := u.Query()
	maps.DeleteFunc(query, func(name string, _ []string) bool { return name == "wait" || name == "timeout" })
	if len(query) == 0 {
		return 0
	}
	sum := sha256.Sum256([]byte(query.Encode()))
	return binary.BigEndian.Uint64(sum[:])
}

// beginAttempt must be called before the body is read.
func (c *Caller) beginAttempt() error {
	r := c.Request
	key := r.Header.Get(keyHeader)
	if key == "" {
		return nil
	}
	a := &attempt{Key: key, digest: sha256.New(), query: queryDigest(r.URL)}
	if text := r.Header.Get(client.VersionHeader); text != "" {
		v, err := strconv.ParseUint(text, 10, 64)
		if err != nil {
			return Fail(client.CodeInvalid, client.VersionHeader, "%.40q is not a version: send the one from an earlier answer, or 0", text)
		}
		a.sentAfter = new(id.Version(v))
	}
	_, _ = io.WriteString(a.digest, r.Method+" "+r.URL.EscapedPath()+"\n"+r.Header.Get("If-Match")+"\n")
	r.Body, c.Attempt = digestedBody{r.Body, a}, a
	return nil
}

// date gives the answer its version, and spares the log an attempt that is outdated, as a new client's first one is.
// An old state is enough: if it lacks the key's answer, its version is older than that answer too.
func (c *Caller) date(st *store.View) *client.Error {
	c.setVersion(st.Ledger().Version())
	if c.Token.ReadOnly {
		c.Attempt = nil // keys are shared with the tokens that write. It can only revoke itself, which cannot happen twice.
	}
	a := c.Attempt
	if a == nil || a.sentAfter == nil {
		return nil
	}
	if *a.sentAfter == 0 && !st.Answered(c.Token, a.Key) { // so a client that has no date knows that such an attempt did nothing
		return Fail(client.CodeOutdated, "", "nothing was changed: repeat the request with the %s header from this response", client.VersionHeader)
	}
	return nil
}

func (c *Caller) setVersion(v id.Version) {
	c.version = max(c.version, v)
	c.header[client.VersionHeader] = []string{strconv.FormatUint(uint64(c.version), 10)}
}

// inDoubt takes the client's word. One that lies only lengthens its own line.
func (c *Caller) inDoubt() bool {
	return c.Attempt != nil && c.Request.Header.Get(client.InDoubtHeader) == "true"
}

func (a *attempt) label(cmd *apply.Command) {
	cmd.IdempotencyKey, cmd.SentAfter, cmd.Digest = a.Key, a.sentAfter, binary.BigEndian.Uint64(a.digest.Sum(nil))
	cmd.QueryDigest = a.query
}

// begunKey is the key under which the log notes that an attempt went on to act outside it.
func (a *attempt) begunKey() string {
	return fmt.Sprintf("begun %x %x", sha256.Sum256([]byte(a.Key)), a.digest.Sum(nil))
}

// Begin logs that the request is about to act outside the log, so that a retry can tell that its effect is its own.
func (c *Caller) Begin(ctx context.Context, version id.Version) error {
	own := c.Attempt
	if own == nil {
		return nil
	}
	defer func() { c.Attempt = own }()
	c.Attempt = &attempt{Key: own.begunKey(), digest: own.digest, sentAfter: own.sentAfter}
	_, err := c.Server.Submit(ctx, &apply.Command{Settle: &apply.Settle{Version: version}})
	return err
}

func (c *Caller) HasBegun(st *store.View) bool {
	return c.Attempt != nil && st.Answered(c.Token, c.Attempt.begunKey())
}

// settle makes a refusal that was reached outside the log the answer of the
// request's key, and returns what to tell the caller: the key may have an answer already.
func (c *Caller) settle(err error) error {
	if c.Attempt == nil || c.Attempt.Settled || c.Attempt.cutShort {
		return err
	}
	own, ok := errors.AsType[*client.Error](err)
	if !ok || !own.Code.Settles() {
		return err
	}
	ctx := context.WithValue(c.Request.Context(), CallerKey{}, c)
	refusal := &model.Error{Code: model.Code(own.Code), Field: own.Field, Message: own.Message}
	result, err := c.Server.Submit(ctx, &apply.Command{Settle: &apply.Settle{Refusal: refusal}})
	switch {
	case err == nil:
		return c.AlreadyApplied(result.Version)
	case result.Err != nil && FromState(result.Err).Code == own.Code:
		return own
	}
	return err
}

// settleUnread is settle for a request whose body no handler will read.
func (c *Caller) settleUnread(err error) error {
	if _, failed := io.Copy(io.Discard, http.MaxBytesReader(nil, c.Request.Body, MaxPolicyBody)); failed != nil {
		return Fail(client.CodeMalformed, "", "the request's body is cut short or too large")
	}
	return c.settle(err)
}

func (c *Caller) AlreadyApplied(version id.Version) *client.Error {
	e := Fail(client.CodeAlreadyApplied, "", "the request, or an earlier attempt with its idempotency key, was applied at version %d, but its answer can no longer be given: do not send it again", version)
	e.Change = &client.Change{Version: client.Version(version), Epoch: FormatEpoch(c.Epoch), Stage: client.Committed}
	if c.Tenant != id.Fleet {
		e.Change.Tenant = client.TenantID(c.Tenant.String())
	}
	return e
}
