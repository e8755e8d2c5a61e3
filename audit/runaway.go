package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/client"
)

const floodWriters = 4000

// writer renames a group of its own, again and again. So if a refused write
// takes effect, the next finds no group, or the last name is the wrong one.
type writer struct {
	Name              string
	Accepted, Refused int
	NoRetryAfter      int    // refusals that lacked it
	Failure           string // any other verdict; it ends the writer
	InDoubt           bool   // a write got no verdict; so does this
	renames           []rename
}

// floodReport is what the flood's process prints.
type floodReport struct {
	Writers []writer
	Bulk    map[string]*bulkTally
}

func firstName(writer int) string { return fmt.Sprint("w", writer) }

// unleash has a new tenant, with a VM beside each of the others, write and read as fast as it can and heed no 429,
// while its VMs open flows without end.
// The flood comes from a process of its own, so that it does not delay the audit's time stamps.
func (a *audit) unleash(ctx context.Context) error {
	made, err := a.operator.CreateTenant(ctx, client.TenantSpec{Name: fmt.Sprint("runaway", now().Milliseconds())})
	if err != nil {
		return err
	}
	api := a.operator.Tenant(made.ID)
	var edits, cleanUp []client.Edit
	for i := range floodWriters {
		edits = append(edits, client.Edit{CreateGroup: &client.GroupSpec{Name: firstName(i)}})
	}
	joined := []client.GroupID{"w0", "w2", "w4", "w6", "default"}
	for i := range bulkGroups {
		edits, joined = append(edits, client.Edit{CreateGroup: &client.GroupSpec{Name: string(bulkGroup(i))}}), append(joined, bulkGroup(i))
	}
	edits = append(edits, client.Edit{AddRule: &client.AddRule{Group: "default", Rule: client.Rule{Direction: client.Ingress, Protocol: client.UDP, PeerGroup: "default"}}})
	if _, err := api.Change(ctx, edits); err != nil {
		return err
	}
	var guests []guest
	for i := 1; i < len(a.hosts); i += 2 {
		spec := &client.VMSpec{Name: a.hosts[i].name, Host: client.HostID(a.hosts[i].name), Groups: joined}
		switch made, err := api.Change(ctx, []client.Edit{{CreateVM: spec}}); {
		case err == nil:
			guests = append(guests, guest{Tenant: unrecorded, VM: spec.Name, Host: spec.Name, Address: netip.MustParseAddr(made.Results[0].Address)})
			cleanUp = append(cleanUp, client.Edit{DeleteVM: client.VMID(spec.Name)})
		case client.CodeOf(err) != client.CodeNoAddress || len(cleanUp) == 0:
			return err
		}
	}
	for i := 1; i < len(guests); i++ {
		if s := a.attach(a.linkTo(guests[i].Host), made.Name, guests[i]); s != nil {
			defer a.detach(s)
			s.link.post(order{Verb: spray, Guest: s.handle, To: netip.AddrPortFrom(guests[i-1].Address, closedPort)})
		}
	}
	token, err1 := a.operator.CreateToken(ctx, client.TokenSpec{Role: client.RoleTenant, Tenant: made.ID})
	bulkToken, err2 := a.operator.CreateToken(ctx, client.TokenSpec{Role: client.RoleTenant, Tenant: made.ID})
	self, err3 := os.Executable()
	if err := errors.Join(err1, err2, err3); err != nil {
		return err
	}
	cmd := exec.Command(self, "run-away")
	cmd.Env = append(os.Environ(), "GOMAXPROCS=2", "PALISADE_TOKEN="+token.Secret, "BULK_TOKEN="+bulkToken.Secret)
	text, err := output(cmd)
	if err != nil {
		return err
	}
	var flood floodReport
	if err := json.Unmarshal([]byte(text), &flood); err != nil {
		return err
	}
	if _, err := api.Change(ctx, cleanUp); err != nil {
		return err
	}
	groups, err := client.All(api.Groups(ctx))
	if err == nil {
		a.note(func(r *record) {
			r.Answers = slices.Concat(r.Answers, floodAnswers(flood.Writers, groups), bulkAnswers(flood.Bulk))
		})
	}
	return err
}

// runaway records an unleashed tenant as a fault of its own.
func (a *audit) runaway(ctx context.Context) error {
	f := &fault{Kind: "runaway-tenant", Overload: true, Start: now()}
	err := a.unleash(ctx)
	f.End, f.Recovered = now(), now()
	a.note(func(r *record) { r.Faults = append(r.Faults, f) })
	return err
}

// floodAnswers credits the promise about 429s only to writers that got one.
func floodAnswers(writers []writer, groups []client.Group) (answers []answer) {
	exists := map[string]bool{}
	for _, g := range groups {
		exists[g.Name] = true
	}
	var accepted, refused, inDoubt int
	for _, w := range writers {
		accepted, refused = accepted+w.Accepted, refused+w.Refused
		promise := nothingLost
		if w.Refused > 0 {
			promise = overloadRefused
		}
		if w.InDoubt {
			inDoubt++
		}
		answers = append(answers, answer{promise, w.Name + ": whether it exists, its refusals without Retry-After, any other error",
			`true 0 ""`, fmt.Sprintf("%t %d %q", exists[w.Name] || w.InDoubt, w.NoRetryAfter, w.Failure)})
	}
	log.Printf("the runaway had %d writes accepted, %d refused and %d left in doubt", accepted, refused, inDoubt)
	return answers
}

// runAway is the flood's process.
func runAway() error {
	cfg, err := operatorConfig()
	if err != nil {
		return err
	}
	cfg.Token, cfg.NoRetryOverloaded = os.Getenv("PALISADE_TOKEN"), true
	api, err := client.New(cfg)
	if err != nil {
		return err
	}
	cfg.Token = os.Getenv("BULK_TOKEN") // with connections of its own, or it would stand behind the writers
	bulk, err := client.New(cfg)
	if err != nil {
		return err
	}
	writers, until := make([]writer, floodWriters), time.Now().Add(long)
	var all sync.WaitGroup
	for i := range writers {
		all.Go(func() { writers[i].flood(api.Tenant(client.Self), i, until) })
	}
	tallies := floodInBulk(bulk, until)
	all.Wait()
	for _, t := range tallies {
		for _, list := range t.broken {
			if err := list.unexplained(writers); err != nil {
				t.Failure = err.Error()
			}
		}
	}
	return json.NewEncoder(os.Stdout).Encode(floodReport{writers, tallies})
}

// flood also swaps the group's rule if the writer's number is even. That is a revocation, and work for the hosts.
func (w *writer) flood(api *client.TenantClient, number int, until time.Time) {
	w.Name = firstName(number)
	for n := 1; time.Now().Before(until) && w.Failure == "" && !w.InDoubt; n++ {
		patch := client.GroupPatch{Name: new(fmt.Sprint(firstName(number), "-", n))}
		if number%2 == 0 {
			patch.Rules = &[]client.Rule{{Direction: client.Ingress, Protocol: client.UDP, Ports: client.Ports(fmt.Sprint(n)), CIDR: pool}}
		}
		edit := client.Edit{UpdateGroup: &client.UpdateGroup{Group: client.GroupID(w.Name), GroupPatch: patch}}
		sent := time.Now()
		made, err := api.Change(context.Background(), []client.Edit{edit}, client.NoWait())
		switch e, known := errors.AsType[*client.Error](err); {
		case err == nil:
			w.Name, w.Accepted = *patch.Name, w.Accepted+1
			w.renames = append(w.renames, rename{sent, made.Version})
		case known && e.InDoubt:
			w.InDoubt, w.renames = true, append(w.renames, rename{sent: sent})
		case known && (e.Code == client.CodeOverloaded || e.Code == client.CodeWindowFull):
			w.Refused++
			if e.RetryAfter == 0 {
				w.NoRetryAfter++
			}
		default:
			w.Failure = err.Error()
		}
	}
}
