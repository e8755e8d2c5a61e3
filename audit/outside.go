package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log"
	"maps"
	"net"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/palisade-cloud/palisade/client"
)

// adopt takes on a cluster that someone else has built, and will injure.
func (a *audit) adopt(ctx context.Context) error {
	listener, err := net.Listen("tcp", *listen)
	if err != nil {
		return err
	}
	go serveEach(listener, a.serveHelper)
	cfg, err := operatorConfig()
	if err != nil {
		return err
	}
	api, err := client.New(cfg)
	if err != nil {
		return err
	}
	status, err := api.Status(ctx)
	if err != nil {
		return err
	}
	for _, c := range status.Controllers {
		a.controllers = append(a.controllers, &machine{name: c.Name, api: c.Addresses.API})
		if c.Voter {
			a.record.Voters = append(a.record.Voters, c.Name)
		}
	}
	want := status.Hosts[client.LeaseHeld]
	if want < tenantHosts || status.Addresses.Total > 0 || status.Tenants > 0 {
		return fmt.Errorf("the cluster needs %d leased hosts or more, no pool and no tenant; it has %d, %d addresses and %d", tenantHosts, want, status.Addresses.Total, status.Tenants)
	}
	log.Printf("waiting at %s for a helper on each of %d hosts", *listen, want)
	for len(a.record.Hosts) < want && sleep(ctx, brief/10) {
		a.note(func(r *record) { r.Hosts = slices.Sorted(maps.Keys(a.links)) })
	}
	for _, name := range a.record.Hosts {
		a.hosts = append(a.hosts, &machine{name: name})
	}
	log.Print("adding a pool, and waiting until the cluster is healthy")
	return a.open(ctx)
}

// A toldFault is one entry in the list of what someone else did.
type toldFault struct {
	// From and To are Unix seconds, by the clock of the audit's machine: before it was begun, and after it was undone.
	From, To float64
	// Within is how many seconds it may have taken to begin. Zero means one.
	Within   float64
	Kind     string
	Machines []string
}

var toldKinds = []string{"power-cut", "kill", "pause", "cut", "partition", "one-way", "slow", "starve", "loss", "clock"}

// readFaults adds a file's list of faults to the record.
func (r *record) readFaults(path string) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var list []toldFault
	in := json.NewDecoder(strings.NewReader(strings.TrimPrefix(string(text), "\ufeff")))
	in.DisallowUnknownFields()
	if err := in.Decode(&list); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	for i, told := range list {
		if err := r.addTold(told); err != nil {
			return fmt.Errorf("%s: fault %d: %w", path, i+1, err)
		}
	}
	slices.SortFunc(r.Faults, func(a, b *fault) int { return int(a.Start - b.Start) })
	// Controllers that fail at once may cost the quorum, though each alone would not.
	for _, f := range r.Faults {
		out := map[string]bool{}
		for _, other := range r.Faults {
			for _, name := range other.Voters {
				if other.overlaps(f.Start, f.End, 0) {
					out[name] = true
				}
			}
		}
		if len(f.Voters) > 0 && 2*len(out) >= len(r.Voters) {
			f.Leader, f.Outage, f.Majority = true, true, f.End
		}
	}
	return nil
}

func (r *record) addTold(told toldFault) error {
	at := func(unix float64) instant { return time.Unix(0, int64(unix*1e9)).Sub(r.Began) }
	f := fault{Kind: told.Kind, Start: at(told.From), End: at(told.To)}
	if told.Within == 0 {
		told.Within = 1
	}
	f.Begun, f.Recovered = min(f.End, at(told.From+told.Within)), f.End+healing
	switch {
	case !slices.Contains(toldKinds, told.Kind):
		return fmt.Errorf("kind %q is not one of %s", told.Kind, strings.Join(toldKinds, ", "))
	case f.Start < r.Loaded || f.End < f.Start || f.Start > r.Ended:
		return fmt.Errorf("from and to must be in order, and within the run: %d to %d", r.Began.Add(r.Loaded).Unix()+1, r.Began.Add(r.Ended).Unix())
	case told.Kind == "loss": // With this and the next, hosts stay healthy.
		r.Lossy = append(r.Lossy, span{f.Start, f.End})
		return nil
	case told.Kind == "clock":
		return nil
	}
	ofHosts, ofControllers := f, f
	for _, name := range told.Machines {
		switch {
		case slices.Contains(r.Hosts, name):
			ofHosts.Hosts = append(ofHosts.Hosts, name)
		case slices.Contains(r.Voters, name):
			ofControllers.Voters = append(ofControllers.Voters, name)
			ofControllers.Leader = ofControllers.Leader || r.led(name, f.Start-brief, f.End)
		default:
			return fmt.Errorf("%q is neither a host nor a voter of the run", name)
		}
	}
	ofControllers.Controllers, ofControllers.Majority = true, f.Begun
	if ofControllers.Voters != nil {
		r.Faults = append(r.Faults, &ofControllers)
	}
	switch stopped := told.Kind == "kill" || told.Kind == "pause"; {
	case ofHosts.Hosts == nil:
	case told.Kind == "partition" && len(ofHosts.Hosts) == len(r.Hosts):
		f.Controllers, f.Leader, f.Outage, f.Majority = true, true, true, f.End
		r.Faults = append(r.Faults, &f)
	default:
		ofHosts.Harmless = stopped && f.End-f.Start <= 2*time.Second || told.Kind == "starve"
		ofHosts.Silent = stopped || told.Kind == "power-cut" || told.Kind == "cut"
		r.Faults = append(r.Faults, &ofHosts)
	}
	return nil
}

// led reports whether a controller was seen to lead between two times.
func (r *record) led(name string, from, to instant) bool {
	return slices.ContainsFunc(r.Sightings, func(s sighting) bool { return s.Leads == name && from <= s.Answered && s.Asked <= to })
}
