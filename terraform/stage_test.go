package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"time"
)

// stage is a proxy that plays what the tests' one cluster cannot do: correct its date, and keep schedules for VMs that have no disks.
// It stores a schedule in two labels, so that the cluster makes each change of one, and a test can too.
type stage struct {
	// offset is how many seconds the date has been moved by.
	offset atomic.Int64
}

const (
	everyLabel = "schedule-every"
	keepLabel  = "schedule-keep"
)

type jsonObject = map[string]any

// rewriteJSON shows edit each object in a body.
func rewriteJSON(body io.ReadCloser, edit func(jsonObject)) (string, error) {
	defer body.Close()
	raw, err := io.ReadAll(body)
	var root any
	decoder := json.NewDecoder(bytes.NewReader(raw))
	if decoder.UseNumber(); err != nil || decoder.Decode(&root) != nil {
		return string(raw), err
	}
	var walk func(any)
	walk = func(value any) {
		switch value := value.(type) {
		case jsonObject:
			edit(value)
			for _, each := range value {
				walk(each)
			}
		case []any:
			for _, each := range value {
				walk(each)
			}
		}
	}
	walk(root)
	return string(must(json.Marshal(root))), nil
}

func moveDates(o jsonObject, seconds int64, keys ...string) {
	for _, key := range keys {
		if date, has := o[key].(string); has {
			o[key] = must(time.Parse(time.RFC3339Nano, date)).Add(time.Duration(seconds) * time.Second)
		}
	}
}

func storeSchedule(o jsonObject, labelsKey string) {
	every, keep := o["snapshot_every_seconds"], o["snapshot_keep"]
	delete(o, "snapshot_every_seconds")
	delete(o, "snapshot_keep")
	if every == json.Number("0") {
		keep = json.Number(fmt.Sprint(defaultKeep))
	}
	for _, setting := range []struct {
		label, unset string
		value        any
	}{{everyLabel, "0", every}, {keepLabel, fmt.Sprint(defaultKeep), keep}} {
		switch {
		case setting.value == nil:
		case setting.value != json.Number(setting.unset):
			labels := o[labelsKey]
			if labels == nil {
				labels = jsonObject{}
			}
			labels.(jsonObject)[setting.label], o[labelsKey] = fmt.Sprint(setting.value), labels
		case labelsKey == "set_labels":
			removed, _ := o["remove_labels"].([]any)
			o["remove_labels"] = append(removed, setting.label)
		}
	}
}

func showSchedule(o jsonObject) {
	labels, _ := o["labels"].(jsonObject)
	if every, has := labels[everyLabel].(string); has {
		keep, _ := labels[keepLabel].(string)
		o["snapshot_schedule"] = jsonObject{"every_seconds": json.Number(every), "keep": json.Number(cmp.Or(keep, fmt.Sprint(defaultKeep)))}
	}
	delete(labels, everyLabel)
	delete(labels, keepLabel)
}

func (s *stage) through(next http.RoundTripper) http.RoundTripper {
	return roundTripper(func(r *http.Request) (*http.Response, error) {
		r.Header.Del("Accept-Encoding")
		if r.Body != nil {
			body, err := rewriteJSON(r.Body, func(o jsonObject) {
				moveDates(o, -s.offset.Load(), "if_taken")
				for edit, labelsKey := range map[string]string{"create_vm": "labels", "update_vm": "set_labels"} {
					if spec, is := o[edit].(jsonObject); is {
						storeSchedule(spec, labelsKey)
					}
				}
			})
			if err != nil {
				return nil, err
			}
			r.Body, r.ContentLength = io.NopCloser(bytes.NewBufferString(body)), int64(len(body))
		}
		answer, err := next.RoundTrip(r)
		if err != nil {
			return nil, err
		}
		body, err := rewriteJSON(answer.Body, func(o jsonObject) {
			moveDates(o, s.offset.Load(), "created", "taken")
			showSchedule(o)
		})
		replace(answer, body)
		return answer, err
	})
}
