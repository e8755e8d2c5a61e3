package repository

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/repository/repositorytest"
)

func refusing(status int, code string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) { repositorytest.Refuse(w, status, code) }
}

func raw(answer string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		conn, _, _ := http.NewResponseController(w).Hijack()
		_, _ = io.WriteString(conn, answer)
		conn.Close()
	}
}

// badAnswers are what a server, or a gateway before it, may give to any request.
var badAnswers = map[string]http.HandlerFunc{
	"a plain 404": http.NotFound,
	"a page": func(w http.ResponseWriter, r *http.Request) {
		http.ServeContent(w, r, "", time.Now(), strings.NewReader("<html><p>Back soon</p></html>"))
	},
	"no content":       func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusNoContent) },
	"NoSuchKey":        refusing(http.StatusNotFound, "NoSuchKey"),
	"SlowDown":         refusing(http.StatusServiceUnavailable, "SlowDown"),
	"a code with path": refusing(http.StatusBadRequest, "no /bucket/prefix"),
	"a hang-up":        raw(""),
	"no HTTP":          raw("/bucket/prefix\r\n\r\n"),
	"a broken body":    raw("HTTP/1.1 200 OK\r\nContent-Length: 40\r\nLast-Modified: Mon, 02 Jan 2006 15:04:05 GMT\r\n\r\n<a>"),
}

// spoil answers the requests that match.
func spoil(with http.HandlerFunc, matches func(*http.Request) bool) repositorytest.Fault {
	return func(w http.ResponseWriter, r *http.Request) bool {
		if !matches(r) {
			return false
		}
		with(w, r)
		return true
	}
}

// smallSeries has two snapshots, which share one of their two chunks. Its repository tries nothing again.
type smallSeries struct {
	*repositorytest.Bucket
	r             *Repository
	first, second vm.Object
	disk          memory // of the second
}

func newSmallSeries(t *testing.T, versioned bool) *smallSeries {
	s := &smallSeries{Bucket: repositorytest.NewBucket(t), disk: memory("shared..changed.")}
	s.Versioned = versioned
	s.reopen(t)
	s.first, _ = take(t, s.r, 1, vm.Object{}, memory("shared..original"))
	s.second, _ = take(t, s.r, 2, s.first, s.disk)
	return s
}

func (s *smallSeries) reopen(t *testing.T) {
	s.r = open(t, s.Location)
	s.r.ChunkBytes, s.r.Workers, s.r.retryFor = 8, 1, 0
}

func (s *smallSeries) read(t *testing.T, manifest vm.Object) (string, error) {
	snapshot, err := s.r.Snapshot(t.Context(), vm.SnapshotRef{Series: series, Manifest: manifest})
	var disk []byte
	for c, err := range snapshot.Chunks(t.Context()) {
		if err != nil {
			return "", err
		}
		disk = append(disk, c.Data...)
	}
	return string(disk), err
}

func (s *smallSeries) holds(t *testing.T, manifest vm.Object) {
	t.Helper()
	if got, err := s.read(t, manifest); got != string(s.disk) {
		t.Fatalf("the snapshot reads as %q: %v", got, err)
	}
}

// The sweep is that of a restored log, which does not know of the second snapshot.
func TestNoAnswerToAnyRequestMakesASweepLoseDataOrLeaveAny(t *testing.T) {
	for name, answer := range badAnswers {
		for _, versioned := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " ", versioned), func(t *testing.T) {
				t.Parallel()
				for nth, spoilt := 1, true; spoilt; nth++ {
					s := newSmallSeries(t, versioned)
					var requests int
					s.Fail(spoil(answer, func(*http.Request) bool { requests++; return requests == nth }))
					err := sweep(t, s.r, s.first)
					s.Fail(nil)
					spoilt = requests >= nth
					s.holds(t, s.second)
					if err != nil {
						fails(t, err, "")
						s.reopen(t)
						must(t, sweep(t, s.r, s.first))
					}
					if left := s.Keys(); len(left) != 4 {
						t.Fatalf("with request %d spoilt, the sweep gave %v, and left %v", nth, err, left)
					}
				}
			})
		}
	}
}

func TestNoAnswerPassesForAStoredObjectOrShowsATenantTheAddress(t *testing.T) {
	for name, answer := range badAnswers {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSmallSeries(t, false)
			s.Fail(spoil(answer, func(*http.Request) bool { return true }))
			_, err := s.r.Take(t.Context(), vm.SnapshotOrder{Series: series, Writer: 3}, s.disk)
			fails(t, err, "cannot be written")
			fails(t, s.r.Check(t.Context(), 1), "the snapshot repository")
		})
	}
}

func TestOneBadAnswerFailsNoSnapshotAndNoRestore(t *testing.T) {
	for _, name := range []string{"a plain 404", "NoSuchKey", "SlowDown", "a hang-up", "a broken body"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSmallSeries(t, false)
			s.r.retryFor = patience
			spoilt := map[string]bool{http.MethodPut: name == "NoSuchKey"}
			s.Fail(spoil(badAnswers[name], func(r *http.Request) bool {
				defer func() { spoilt[r.Method] = true }()
				return !spoilt[r.Method]
			}))
			third, _ := take(t, s.r, 3, vm.Object{}, s.disk)
			s.holds(t, third)
		})
	}
}

func TestAPassingFaultIsSatOutForHalfAMinute(t *testing.T) {
	withNoChild(t)
	synctest.Test(t, func(t *testing.T) {
		r := open(t, vm.Location{Address: t.TempDir()})
		for lasts, survived := range map[time.Duration]bool{29 * time.Second: true, 35 * time.Second: false} {
			began := time.Now()
			err := r.request(t.Context(), ErrUnread, "key", func() error {
				if time.Since(began) < lasts {
					return passingError{errHungUp}
				}
				return nil
			})
			if survived != (err == nil) {
				t.Errorf("a fault of %v gives %v", lasts, err)
			}
		}
	})
}

func TestASnapshotDoesWithoutAParentThatCannotBeRead(t *testing.T) {
	s := newSmallSeries(t, false)
	silent := &silentAbout{Backend: s.r.Backend, name: "/0/1-"}
	s.r.Backend = silent
	stored, err := s.r.Take(t.Context(), vm.SnapshotOrder{Series: series, Writer: 3, Parent: s.second}, s.disk)
	if err != nil || !stored.ParentUnread || stored.ParentDamaged || silent.readsSince > 0 {
		t.Fatalf("it gave %+v and %v, and read %d more objects of the parent", stored, err, silent.readsSince)
	}
	s.holds(t, vm.Object{Writer: 3, Sum: stored.Sum})
}

// silentAbout is a backend that gives no answer about one object.
type silentAbout struct {
	Backend
	name       string
	asked      string
	reread     bool
	readsSince int // but for one more of that object
}

func (s *silentAbout) Get(ctx context.Context, key string, into []byte) (int, error) {
	if key == s.asked && !s.reread {
		s.reread = true
	} else if s.asked != "" {
		s.readsSince++
	}
	if strings.Contains(key, s.name) {
		s.asked = key
		return 0, context.DeadlineExceeded
	}
	return s.Backend.Get(ctx, key, into)
}

func TestAnObjectIsAbsentOnceAListingLacksItToo(t *testing.T) {
	s := newSmallSeries(t, true)
	must(t, s.r.Delete(t.Context(), keyOf(manifestsDir(series), s.second)+encryptedSuffix))
	if _, err := s.read(t, s.second); !errors.Is(err, ErrDamaged) {
		t.Errorf("got %v", err)
	}
}

// The server gives no sign of its versioning in any answer to a deletion. Each sweep is cut short at one request, and then made again.
func TestASweepIsNeverConfirmedWhileAVersionRemains(t *testing.T) {
	refuse := func(status int, code string, parameters ...string) repositorytest.Fault {
		return spoil(refusing(status, code), func(r *http.Request) bool { return slices.ContainsFunc(parameters, r.URL.Query().Has) })
	}
	for name, c := range map[string]struct {
		versionedSince int // 1 before the snapshots, and 2 after them
		server         repositorytest.Fault
		says           string
	}{
		"with versioning":                {1, refuse(0, ""), ""},
		"with versioning turned on late": {2, refuse(0, ""), ""},
		"by a key for only the versions": {1, refuse(http.StatusForbidden, "AccessDenied", "versioning"), ""},
		"by a key for only the setting":  {0, refuse(http.StatusForbidden, "AccessDenied", "versions"), ""},
		"by that key, with versioning":   {2, refuse(http.StatusForbidden, "AccessDenied", "versions"), "has versioning"},
		"by a key for neither":           {2, refuse(http.StatusForbidden, "AccessDenied", "versions", "versioning"), "read its versioning"},
		"on a server that lacks both":    {0, refuse(http.StatusNotImplemented, "NotImplemented", "versions", "versioning"), ""},
		"on one that ignores the question": {0, func(_ http.ResponseWriter, r *http.Request) bool {
			r.URL.RawQuery = strings.Replace(r.URL.RawQuery, "versions=", "", 1)
			return false
		}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for nth, cut := 1, true; cut; nth++ {
				s := newSmallSeries(t, c.versionedSince == 1)
				var requests int
				s.Fail(func(w http.ResponseWriter, r *http.Request) bool {
					s.Versioned = c.versionedSince > 0
					return spoil(badAnswers["SlowDown"], func(*http.Request) bool { requests++; return requests == nth })(w, r) || c.server(w, r)
				})
				err := sweep(t, s.r, s.second)
				if cut = requests >= nth; cut && err != nil {
					s.reopen(t)
					err = sweep(t, s.r, s.second)
				}
				if c.says != "" {
					fails(t, err, c.says)
				} else if left := s.Keys(); err != nil || len(left) > 0 {
					t.Fatalf("cut at request %d, the sweep gave %v, and left %v", nth, err, left)
				}
			}
		})
	}
}

func TestASnapshotSoonGivesUpALostObjectButSitsOutAnOutage(t *testing.T) {
	for fault, c := range map[string]struct {
		of    string
		lasts time.Duration
	}{"a lost object": {"/0/1-", time.Hour}, "an outage": {"", 25 * time.Second}} {
		synctest.Test(t, func(t *testing.T) {
			r, disk, began := openInMemory(), memory("original"), time.Now()
			must(t, errors.Join(r.Mark(t.Context(), 1), r.Check(t.Context(), 1)))
			parent, _ := take(t, r, 1, vm.Object{}, disk)
			r.retryFor, r.Backend = patience, stepping{r.Backend, func(key string) error {
				if strings.Contains(key, c.of) && time.Since(began) < c.lasts {
					return passingError{errHungUp}
				}
				return nil
			}}
			stored, err := r.Take(t.Context(), vm.SnapshotOrder{Series: series, Writer: 2, Parent: parent}, disk)
			lost := c.of != ""
			if err != nil || stored.ParentUnread != lost || (stored.SentBytes > 0) != lost || lost && time.Since(began) > 20*time.Second {
				t.Errorf("with %s it gave %+v and %v after %v", fault, stored, err, time.Since(began))
			}
		})
	}
}

func TestAWatchNoticesThatItCannotWriteOrDelete(t *testing.T) {
	for says, matches := range map[string]func(*http.Request) bool{
		"cannot be written":    func(r *http.Request) bool { return r.Method == http.MethodPut },
		"answers AccessDenied": func(r *http.Request) bool { return r.Method == http.MethodDelete },
		"must list":            func(r *http.Request) bool { return r.URL.Query().Has("versions") },
		"has versioning":       func(r *http.Request) bool { return r.URL.Query().Has("versionId") },
	} {
		b := repositorytest.NewBucket(t)
		b.Versioned = true
		w := Watch{Log: slog.New(slog.DiscardHandler), version: 1}
		look := func(mark bool) vm.RepositoryStatus {
			w.look(t.Context(), vm.Repository{Location: b.Location, Mark: 1, Version: 1}, mark)
			return w.status
		}
		if found := look(true); found.Problem != "" || !slices.Equal(b.Keys(), []string{"prefix/" + markKey(1)}) {
			t.Fatalf("a look at a sound bucket found %+v, and left %v", found, b.Keys())
		}
		b.Fail(spoil(refusing(http.StatusForbidden, "AccessDenied"), matches))
		if found := look(false); !found.ReadOnly || !strings.Contains(found.Problem, says) {
			t.Errorf("it found %+v, want %q", found, says)
		}
	}
}
