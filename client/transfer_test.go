package client_test

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-cloud/palisade/client"
)

func TestAnUploadLastsForAsLongAsItsControllerLives(t *testing.T) {
	for name, freezes := range map[string]bool{"slow": false, "frozen": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var frozen atomic.Bool
				tenant, _ := connect(t, client.Config{}, func(w http.ResponseWriter, r *http.Request) {
					if r.Method == http.MethodPut {
						frozen.Store(freezes)
					}
					if r.Method == http.MethodPut || frozen.Load() {
						select {
						case <-time.After(time.Hour):
						case <-r.Context().Done():
							return
						}
					}
					answering(http.StatusOK, client.Change{})(w, r)
				})
				began := time.Now()
				_, err := tenant.ImportDisk(t.Context(), "a", client.DiskImport{File: strings.NewReader("disk")}, client.NoWait())
				if took := time.Since(began); (err != nil) != freezes || freezes && took > time.Minute {
					t.Errorf("after %v: %v", took, err)
				}
				time.Sleep(time.Minute) // The last question for a sign of life ends.
			})
		})
	}
}
