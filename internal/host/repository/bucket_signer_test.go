package repository

import (
	"context"
	"io"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/node/signing"
)

func TestAnOutageOfTheControllersIsNoFaultOfTheRepository(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		at, back := vm.Location{Address: "http://127.0.0.1:1/bucket"}, time.Now().Add(time.Hour) // No request is ever signed, and so none is sent.
		sign := func(context.Context, signing.Request) (signing.Answer, error) {
			if time.Now().Before(back) {
				return signing.Answer{}, io.EOF
			}
			return signing.Answer{Refusal: "the host has been revoked"}, nil
		}
		w := Watch{Log: slog.New(slog.DiscardHandler), Sign: sign, version: 1}
		w.look(t.Context(), vm.Repository{Location: at, Version: 1}, false)
		if w.status != (vm.RepositoryStatus{}) {
			t.Errorf("a look found %+v", w.status)
		}
		fails(t, openSigned(t, at, sign).Mark(t.Context(), 1), "has been revoked")
		if late := time.Since(back); late > 3*time.Second {
			t.Errorf("the refusal took %v", late)
		}
	})
}
