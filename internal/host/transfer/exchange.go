package transfer

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"io/fs"
	"net/http"
	"path/filepath"
	"strings"
	"time"

	"github.com/palisade-cloud/palisade/internal/node/bulk"
)

// idleTimeout frees what a request holds once its other end has stopped reading or sending.
const idleTimeout = time.Minute

// An exchange is a request's body and its answer.
type exchange struct {
	ctx      context.Context
	request  *http.Request
	response http.ResponseWriter
	control  *http.ResponseController
	answered bool
}

func (x *exchange) Read(p []byte) (int, error) {
	if err := x.control.SetReadDeadline(time.Now().Add(idleTimeout)); err != nil {
		return 0, err
	}
	// After the body's end the server itself reads on, and would take a deadline for a client that has gone.
	defer func() { _ = x.control.SetReadDeadline(time.Time{}) }()
	return x.request.Body.Read(p)
}

// Write sends at once, so that the other end sees progress even where only checksums flow.
func (x *exchange) Write(p []byte) (int, error) {
	x.answered = true
	if err := x.control.SetWriteDeadline(time.Now().Add(idleTimeout)); err != nil {
		return 0, err
	}
	n, err := x.response.Write(p)
	if err != nil {
		return n, err
	}
	return n, x.control.Flush()
}

func (x *exchange) answer(body any) error { return json.NewEncoder(x).Encode(body) }

// refuseFor leaves a file's folder out, since a tenant may come to see the refusal.
func refuseFor(status int, err error) *bulk.Error {
	text := err.Error()
	if file, ok := errors.AsType[*fs.PathError](err); ok {
		text = strings.ReplaceAll(text, file.Path, filepath.Base(file.Path))
	}
	return bulk.Refuse(status, "%s", text)
}

func handle[T any](mux *http.ServeMux, path string, allowed func(tls.ConnectionState, T) bool, serve func(*exchange, T) error) {
	mux.HandleFunc("POST "+path, func(w http.ResponseWriter, r *http.Request) {
		x := &exchange{ctx: r.Context(), request: r, response: w, control: http.NewResponseController(w)}
		var request T
		err := json.Unmarshal([]byte(r.URL.Query().Get(bulk.RequestParameter)), &request)
		if err == nil && !allowed(*r.TLS, request) {
			err = bulk.Refuse(http.StatusForbidden, "the host has no order to serve that")
		}
		if err == nil {
			err = serve(x, request)
		}
		if err == nil {
			return
		}
		if x.answered {
			panic(http.ErrAbortHandler) // The other end must not take a part for the whole.
		}
		refusal, ok := errors.AsType[*bulk.Error](err)
		if !ok {
			refusal = refuseFor(http.StatusInternalServerError, err)
		}
		w.WriteHeader(refusal.Status)
		_ = x.answer(refusal) // the other end has gone
	})
}
