package frame

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/api/admission"
)

func answerWith(w http.ResponseWriter, text string) {
	c := &Caller{Server: &Server{Writes: admission.Alone()}, Request: httptest.NewRequest(http.MethodPost, "/", nil)}
	_ = marshal(&answer{ResponseWriter: w, caller: c, status: http.StatusOK}, text)
}

func TestAnswersOfEverySizeComeWholeFromUsedPieces(t *testing.T) {
	for size := 1; size < 8*pieceSize; size *= 2 {
		for short := range min(size, 6) {
			w, text := httptest.NewRecorder(), strings.Repeat("abcdefg", size)[short:size]
			answerWith(w, text)
			if w.Body.String() != `"`+text+"\"\n" {
				t.Fatalf("an answer of %d bytes came altered", len(text))
			}
		}
	}
}

// resetStream keeps what it was given, as HTTP/2's writer may when a client resets the stream.
type resetStream struct {
	http.ResponseWriter
	sending []byte
}

func (s *resetStream) Write(p []byte) (int, error) {
	s.sending = p
	return 0, errors.New("stream closed")
}

func TestAFailedAnswerIsNotOverwrittenWithAnothers(t *testing.T) {
	failed := &resetStream{ResponseWriter: httptest.NewRecorder()}
	answerWith(failed, "mine")
	answerWith(httptest.NewRecorder(), "secret")
	if got := string(failed.sending); got != "\"mine\"\n" {
		t.Errorf("the first client may be sent %q", got)
	}
}
