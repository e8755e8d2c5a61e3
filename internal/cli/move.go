package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

// copyTimeout is how long a command that copies disks waits, unless it is told otherwise.
const copyTimeout = 24 * time.Hour

// copyCommand is writeCommand for a change that may take hours.
func copyCommand(use, short string, run func(s *Session, args []string) error) *cobra.Command {
	cmd := writeCommand(use, short, run)
	timeout := cmd.Flags().Lookup("timeout")
	timeout.DefValue = copyTimeout.String()
	cobra.CheckErr(timeout.Value.Set(timeout.DefValue))
	return cmd
}

const (
	coldMove  = "shut a guest down for its move, and start it again afterwards"
	forceMove = "move cold, and cut the power instead of asking for a shutdown; a guest loses what it has not yet written"
)

// noteMasqueraded comes before a live move.
func (s *Session) noteMasqueraded() {
	fmt.Fprintln(s.ErrOrStderr(), "a running guest keeps its connections to other VMs and at its floating address; those that its host masquerades will end")
}

func vmMove() *cobra.Command {
	var move client.MoveVM
	cmd := copyCommand("move VM [HOST]", "Move a VM to another host, with its disk and address (operators only)", func(s *Session, args []string) error {
		move.VM = client.VMID(args[0])
		if len(args) > 1 {
			move.Host = client.HostID(args[1])
		}
		// The move itself reports whatever keeps the VM from being read.
		v, err := s.Tenant.VM(s.Context(), move.VM)
		leaves := err == nil && move.Host != v.Host && !strings.EqualFold(string(move.Host), v.HostName)
		if leaves && v.Image != "" && v.State != client.VMStopped && !move.Cold && !move.Force && !move.DiscardDisk {
			s.noteMasqueraded()
		}
		return s.writeWatchingMoves("", func(ctx context.Context, opts []client.WriteOption) (*client.Change, error) {
			return s.Tenant.Change(ctx, []client.Edit{{MoveVM: &move}}, opts...)
		})
	})
	cmd.Long = cmd.Short + ".\n\nA running guest is moved live. If that cannot be done, it runs on where it is. The move goes on if this command ends,\n" +
		"and running the command again waits for it. To call a move off, move the VM to the host that it is on."
	cmd.Flags().BoolVar(&move.DiscardDisk, "discard-disk", false, "leave its disk behind; it then stays off until its tenant restores or resets that")
	cmd.Flags().BoolVar(&move.Cold, "cold", false, coldMove)
	cmd.Flags().BoolVar(&move.Force, "force", false, forceMove)
	return cmd
}

func hostDrain() *cobra.Command {
	request := new(client.DrainRequest)
	cmd := drainCommand("drain HOST", "Cordon a host and move its VMs elsewhere, with their disks and addresses", request)
	cmd.Flags().BoolVar(&request.DiscardDisks, "discard-disks", false, "leave their disks behind; each then stays off until its tenant restores or resets that")
	cmd.Flags().BoolVar(&request.FromSnapshots, "from-snapshots", false, "for a dead host: recover each VM from its newest sound snapshot")
	return cmd
}

func hostMaintenance() *cobra.Command {
	return drainCommand("maintenance HOST", "Empty a host, and let no tenant start a VM there until it is uncordoned", &client.DrainRequest{Maintenance: true})
}

func drainCommand(use, short string, request *client.DrainRequest) *cobra.Command {
	cmd := copyCommand(use, short, func(s *Session, args []string) error {
		host := client.HostID(args[0])
		h, err := s.Client.Host(s.Context(), host)
		if err == nil && h.Kind == "qemu" && h.VMs > 0 && !request.Cold && !request.Force && !request.DiscardDisks && !request.FromSnapshots {
			s.noteMasqueraded()
		}
		return s.writeWatchingMoves(host, func(ctx context.Context, opts []client.WriteOption) (*client.Change, error) {
			return s.Client.DrainHost(ctx, host, *request, opts...)
		})
	})
	cmd.Long = cmd.Short + ".\n\nRunning guests are moved live, two at a time. The drain goes on if this command ends, and running the command again resumes it."
	cmd.Flags().BoolVar(&request.Cold, "cold", false, coldMove)
	cmd.Flags().BoolVar(&request.Force, "force", false, forceMove)
	return cmd
}

func vmMoves() *cobra.Command {
	var host client.HostID
	cmd := Command("moves", "List the disks that are being copied between hosts (operators only)", func(s *Session, _ []string) error {
		return PrintList(s, s.Client.Moves(s.Context(), host), "TENANT VM FROM TO STEP COPIED PROBLEM", func(m client.Move) []any {
			copied := ""
			if m.Total > 0 {
				copied = bytesOf(m.Copied, m.Total)
			}
			return []any{m.TenantName, m.VMName, m.FromName, m.ToName, m.Step, copied, m.Problem}
		})
	})
	cmd.Flags().StringVar((*string)(&host), "host", "", "only those that leave or reach this host")
	cmd.Annotations[takesTenant] = "no"
	return cmd
}

// writeWatchingMoves is write, with a bar for the disks that the change copies.
func (s *Session) writeWatchingMoves(host client.HostID, do func(context.Context, []client.WriteOption) (*client.Change, error)) error {
	return s.write(func(ctx context.Context, opts []client.WriteOption) (*client.Change, error) {
		w := &moveWatch{line: newProgressLine(s)}
		defer w.line.clear()
		var watching sync.WaitGroup
		defer watching.Wait()
		watchCtx, stop := context.WithCancel(ctx)
		defer stop()
		watching.Go(func() {
			for pause.For(watchCtx, redrawEvery) == nil {
				// The wait itself reports whatever keeps this list from being read.
				if moves, err := client.All(s.Client.Moves(watchCtx, host)); err == nil {
					w.update(func() { w.moves = moves })
				}
			}
		})
		return do(ctx, append(opts, client.OnProgress(func(change *client.Change) { w.update(func() { w.change = change }) })))
	})
}

// moveWatch joins what a wait and the list of moves say into one line.
type moveWatch struct {
	mu     sync.Mutex
	line   *progressLine
	change *client.Change
	moves  []client.Move
}

func (w *moveWatch) update(note func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	note()
	if w.change == nil {
		return
	}
	if text := describeMoves(w.change.PendingVMs, w.moves); text != "" {
		w.line.print(fmt.Sprintf("%d left: %s", len(w.change.PendingVMs), text))
	} else {
		w.line.show(w.change)
	}
}

// describeMoves is empty if none of the VMs is being copied.
func describeMoves(vms []client.VMID, moves []client.Move) string {
	var parts []string
	waiting := 0
	for _, m := range moves {
		name := m.VMName + " to " + m.ToName
		switch {
		case !slices.Contains(vms, m.VM):
		case m.Problem != "" && len(parts) < 2:
			parts = append(parts, name+": "+m.Problem)
		case m.Step == client.MoveMigrating:
			parts = append(parts, "memory of "+name+" "+bar(m.Copied, m.Total))
		case m.Step == client.MoveCopying || m.Step == client.MoveMirroring:
			parts = append(parts, name+" "+bar(m.Copied, m.Total))
		case m.Step == client.MoveStopping:
			parts = append(parts, name+": shutting down")
		case m.Total > 0:
			parts = append(parts, "image of "+name+" "+bar(m.Copied, m.Total))
		default:
			waiting++
		}
	}
	if waiting > 0 {
		parts = append(parts, fmt.Sprintf("%d waiting", waiting))
	}
	return strings.Join(parts, "; ")
}
