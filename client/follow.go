package client

import (
	"bufio"
	"errors"
	"io"
	"net/http"
	"time"

	"github.com/go-json-experiment/json"
)

// FollowHeader asks that a wait go on past its timeout, for up to MaxHold. In place of a wait_timeout the controller then begins
// an answer of LinesType. Each line is the Change as it stands, and the last is what the answer would have been: a Change or an Error.
const FollowHeader = "Palisade-Follow"

// The values of FollowHeader.
const (
	// FollowStages asks for a line only when the stage changes.
	FollowStages = "stages"
	// FollowProgress asks for a few lines a second, or fewer while many clients wait.
	FollowProgress = "progress"
)

// LinesType is the media type of a followed answer.
const LinesType = "application/x-ndjson"

// following is an answer whose lines are still coming. It has taken over its attempt.
type following struct {
	client   *Client
	from     *endpoint
	lines    *bufio.Reader
	watchdog *watchdog
	end      func()
}

// errBrokenOff says that the answer ended early, or that its controller can no longer speak for the cluster.
var errBrokenOff = errors.New("the answer broke off")

// next returns the next line. After an error, or a Change that is done, there are no more.
func (f *following) next() (*Change, error) {
	text, err := f.lines.ReadBytes('\n')
	var line struct {
		Change
		Code Code `json:"code"`
	}
	if err != nil || json.Unmarshal(text, &line, lenient) != nil || line.Code == CodeUnavailable {
		if f.watchdog.stop() || line.Code == CodeUnavailable {
			f.from.standing.Store(failed)
		}
		return nil, errBrokenOff
	}
	f.from.answeredAt.Store(int64(time.Since(f.client.began)))
	if line.Code == "" && !line.Done() {
		return &line.Change, nil
	}
	_, _ = io.Copy(io.Discard, f.lines) // so that the connection is kept, and no stream is reset
	if line.Code == "" {
		return &line.Change, nil
	}
	e := &Error{}
	if json.Unmarshal(text, e, lenient) != nil {
		return nil, errBrokenOff
	}
	return e.Change, e
}

// first reads the first line, and words it as the wait_timeout that it stands for. It returns nil if that line broke off.
func (f *following) first() *Error {
	f.watchdog.follow()
	change, err := f.next()
	if err != nil {
		e, _ := errors.AsType[*Error](err)
		return e
	}
	return &Error{Status: http.StatusGatewayTimeout, Code: CodeWaitTimeout, Change: change, rest: f}
}
