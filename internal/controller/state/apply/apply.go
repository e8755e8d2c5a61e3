package apply

import (
	"slices"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Applier applies the log's commands to a state.
type Applier struct {
	txn        *store.Txn
	writing    write // used again for each command
	planner    change.Planner
	prefetcher prefetcher
}

// NewApplier returns the only writer of a state.
// In a test's program it lets planning panic, so that no test takes a bug for a refusal.
func NewApplier(txn *store.Txn) *Applier {
	return &Applier{txn: txn, planner: change.Planner{Guarded: !testing.Testing()}}
}

// Apply runs the next command of the log. A refused command uses up its version,
// its request id and its idempotency key, and its stamp moves the clock. It changes nothing else.
func (a *Applier) Apply(c *Command) model.Result {
	s := a.txn
	s.Begin()
	a.planner.Panic = ""
	w := &a.writing
	*w = write{Txn: s, planner: &a.planner, nonce: c.Request.Nonce, version: s.Ledger().Next()}
	w.result.Version = w.version
	w.readClock(c)
	var before *objects
	if c.administers() {
		before = w.keepObjects()
	}
	if err := w.run(c); err != nil {
		w.hashRefusal(err)
		return model.Result{Version: w.result.Version, Err: err, Replayed: w.result.Replayed, Panic: a.planner.Panic}
	}
	for len(w.toAdvance)+len(w.toWake)+len(w.toNote) > 0 { // A transfer ends in a note, and a census may end a transfer.
		w.advanceNotes()
		w.advanceTransfers()
	}
	w.tellTidings()
	if before != nil {
		w.recordObjects(before)
	}
	w.settleOperations()
	w.announceVMs()
	w.result.Touched = model.SortedSet(w.result.Touched)
	w.result.Reassigned = model.SortedSet(w.result.Reassigned)
	w.hashResult()
	return w.result
}

// write is one command being applied. Each handler checks all that can refuse
// the command before it stores anything.
type write struct {
	*store.Txn
	version id.Version
	at      model.Time
	nonce   uint64       // the proposer's randomness, if it gave any
	actor   *model.Token // nil if the controllers act by themselves
	result  model.Result
	// toReview are the VMs whose conditions the command may have met.
	toReview []id.VM
	// toAdvance are the hosts whose transfers may be able to take a step.
	toAdvance []id.Host
	// toWake are single VMs of which the same holds.
	toWake []id.VM
	// toNote are the VMs whose disks' notes or doubts may have come a step further.
	toNote []id.VM
	toTell []tiding
	// toAnnounce are the VMs whose statuses the command may have changed.
	toAnnounce []ownedVM
	// forsaken is for each tenant's Record.
	forsaken map[id.Tenant][]policy.Addr
	// forsaking are the doubted addresses that the change in hand lets return to no VM.
	forsaking []policy.Addr
	planner   *change.Planner
}

func (w *write) run(c *Command) *model.Error {
	switch {
	case c.Genesis != nil:
		return w.genesis(c.Genesis)
	case w.Ledger().Epoch() == 0:
		return model.Refuse(model.CodeNotReady, "", "the cluster has not started yet; try again in a moment")
	case c.Restore != nil:
		return w.restore(c.Restore)
	case c.Rollout != nil:
		w.upgrade(c.Revision)
		w.result.Records = slices.Grow(w.result.Records, len(c.Rollout.Advances))
		w.result.Touched = slices.Grow(w.result.Touched, len(c.Rollout.Advances))
		w.rollOut(c.Rollout)
		return nil
	case c.Reports != nil:
		w.report(c.Reports)
		return nil
	case c.DiskReports != nil:
		w.reportDisks(c.DiskReports)
		return nil
	case c.SnapshotReports != nil:
		w.reportSnapshots(c.SnapshotReports)
		return nil
	case c.BeginChores != nil:
		w.beginChores()
		return nil
	case c.RunSchedules != nil:
		w.runSchedules()
		return nil
	case c.Note != nil:
		w.note(c.Note)
		return nil
	case c.SlowHosts != nil:
		w.setSlowHosts(c.SlowHosts)
		return nil
	case c.Expired != nil:
		w.expireTokens(c.Expired)
		return nil
	case c.Expire != nil:
		w.expire(c.Expire)
		return nil
	case c.PowerSweep != 0:
		w.continueSweep(c.PowerSweep)
		return nil
	case c.ConfirmExpiry != 0:
		return w.confirmExpiry(c.ConfirmExpiry)
	case c.CloseConsole != nil:
		w.closeConsole(c.CloseConsole)
		return nil
	case c.SetClock != nil:
		w.setClock(c)
		return nil
	case c.ReturnFloating != nil:
		w.returnFloating()
		return nil
	case c.FormerEpochs != nil:
		w.noteEpochs(c.FormerEpochs...)
		return nil
	case c.Suspend != nil:
		w.suspendAll(c.Suspend)
		return nil
	case c.Revision != 0:
		w.upgrade(c.Revision)
		return nil
	}

	repeated := w.Requests().Admit(c.Request, w.version)
	var barred *model.Error
	w.actor, barred = Authorise(w.View, c, w.at)
	if c.IdempotencyKey != "" && w.actor != nil && (barred == nil || !w.actor.ReadOnly) {
		return w.once(c, repeated, barred)
	}
	if barred != nil {
		return barred
	}
	if repeated != nil {
		return repeated
	}
	return w.dispatch(c)
}

func (w *write) dispatch(c *Command) *model.Error {
	switch {
	case c.Change != nil:
		return w.change(c.Change)
	case c.Settle != nil:
		return w.settleKey(c.Settle)
	case c.CreateToken != nil:
		return w.createToken(c.CreateToken)
	case c.RevokeToken != nil:
		return w.revokeToken(c.RevokeToken)
	case c.SessionStep != nil:
		return w.stepSession(c.SessionStep)
	case c.SignIn != nil:
		return w.signIn(c.SignIn)
	case c.OpenConsole != nil:
		return w.openConsole(c.OpenConsole)
	case c.RootToken != nil:
		return w.createRootToken(c.RootToken)
	case c.Resume != nil:
		return w.resume(c.Resume)
	case c.EnrolHost != nil:
		if err := w.enrolHost(c.EnrolHost); err != nil {
			return err
		}
		w.barNewHost(w.result.Host, c.EnrolHost.Tunnel)
		return nil
	case c.PutController != nil:
		return w.putController(*c.PutController)
	case c.RemoveController != nil:
		return w.removeController(c.RemoveController.Node)
	case c.UpdateController != nil:
		return w.updateController(c.UpdateController)
	case c.CreateTenant != nil:
		return w.createTenant(c.CreateTenant)
	case c.SetQuotas != nil:
		return w.setQuotas(c.SetQuotas)
	case c.DefaultQuotas != nil:
		return w.setDefaultQuotas(c.DefaultQuotas)
	case c.LabelTenant != nil:
		return w.labelTenant(c.LabelTenant)
	case c.DeleteTenant != nil:
		return w.deleteTenant(c.DeleteTenant)
	case c.CordonHost != nil:
		return w.onHost(c.CordonHost.Host, func(h *store.HostEntry) *model.Error { return w.cordonHost(h, c.CordonHost.Cordoned) })
	case c.UpdateHost != nil:
		return w.onHost(c.UpdateHost.Host, func(h *store.HostEntry) *model.Error { return w.updateHostOffer(h, c.UpdateHost) })
	case c.CutPowerOnDisk != 0:
		return w.cutPowerOnDisk(c.CutPowerOnDisk)
	case c.AcceptDisk != 0:
		return w.acceptDisk(c.AcceptDisk)
	case c.DeleteDisk != nil:
		return w.deleteDisk(c.DeleteDisk)
	case c.DefaultLimits != nil:
		return w.setDefaultLimits(c.DefaultLimits)
	case c.StartClock != 0:
		return w.startClock(c)
	case c.SetAPICertificate != nil:
		return w.setAPICertificate(c.SetAPICertificate)
	case c.SetRepository != nil:
		return w.setRepository(c.SetRepository)
	case c.CreateSnapshot != nil:
		return w.createSnapshot(c.CreateSnapshot)
	case c.DeleteSnapshot != nil:
		return w.deleteSnapshot(c.DeleteSnapshot)
	case c.DrainHost != nil:
		return w.onHost(c.DrainHost.Host, func(h *store.HostEntry) *model.Error { return w.drainHost(h, c.DrainHost) })
	case c.RevokeHost != nil:
		return w.onHost(c.RevokeHost.Host, w.revokeHost)
	case c.DeclareHostOff != nil:
		return w.onHost(c.DeclareHostOff.Host, w.declareHostOff)
	case c.RemoveHost != nil:
		return w.onHost(c.RemoveHost.Host, w.removeHost)
	case c.DecideNetwork != nil:
		return w.decideNetwork(c.DecideNetwork)
	case c.SetNetwork != nil:
		return w.setNetwork(c.SetNetwork)
	case c.DefaultBlocks != nil:
		return w.editDefaultBlocks(c.DefaultBlocks)
	case c.AddPool != nil:
		return w.addPool(c.AddPool.Prefix, c.AddPool.Floating)
	case c.RemovePool != nil:
		return w.removePool(c.RemovePool.Prefix)
	case c.AddImage != nil:
		return w.addImage(*c.AddImage)
	case c.RemoveImage != nil:
		return w.removeImage(c.RemoveImage.Name)
	}
	return model.Refuse(model.CodeInvalid, "", "the command asks for nothing")
}

func (w *write) genesis(g *Genesis) *model.Error {
	if w.Ledger().Epoch() != 0 {
		return nil
	}
	if g.Epoch == 0 {
		return model.Refuse(model.CodeInvalid, "epoch", "the epoch cannot be zero")
	}
	w.Ledger().Begin(g.Epoch, g.Secret, g.Revision)
	w.mintToken(model.Token{Name: firstOperator, Role: model.RoleOperator, Hash: g.OperatorToken})
	w.record(id.Fleet, "start the cluster")
	return nil
}

func (w *write) restore(r *Restore) *model.Error {
	if r.Epoch == 0 {
		return model.Refuse(model.CodeInvalid, "epoch", "the epoch cannot be zero")
	}
	if r.Epoch == w.Ledger().Epoch() {
		return nil
	}
	w.raise(r.Revision)
	stillResting := w.Settings().Network.PoolsAfter != 0 && (w.Ledger().Restoring() || w.RestAfterRestore(w.at) > 0)
	backup := w.version - 1
	w.noteEpochs(w.Ledger().Epoch())
	w.Ledger().Restore(r.Epoch, r.AtLeast)
	w.version = w.Ledger().Version()
	if !stillResting {
		w.Settings().Network.PoolsAfter = w.version
	}
	w.result.Version = w.version
	if r.OperatorToken != [32]byte{} && w.TokenWithHash(r.OperatorToken) == nil {
		w.mintToken(model.Token{Name: "restore-operator", Role: model.RoleOperator, Hash: r.OperatorToken})
	}
	barred := w.ControllerIPs()
	w.Settings().Clock.Restore(w.Controllers())
	w.setControllers(nil)
	if r.Successor != nil { // Hosts are served before it has recorded itself, which ends this.
		w.Ledger().SetControllers(model.SortedSet(append(barred, r.Successor.IPs()...)))
	}
	w.forgetSnapshotsUnderWay()
	w.softenSweeps()
	w.endAllSessions()
	w.forgetIdentities(true)
	w.restAll()
	w.doubtFloating()
	w.beginCensus(backup)
	for _, h := range w.HostsByName() {
		w.followLease(w.EditHost(h))
		w.restoreVMs(w.EditHost(h))
		w.Ledger().SetUnlisted(h, true)
	}
	w.toAnnounce = nil // Every status is now unknown, which the entries imply.
	const what = "restore from a backup, which undid every change made since it was taken"
	for _, t := range w.TenantsByName() {
		w.record(t, what)
	}
	w.record(id.Fleet, what, id.Fleet).Resumes = r.Resumes
	return nil
}

func (w *write) touch(t id.Tenant) {
	if n := len(w.result.Touched); n == 0 || w.result.Touched[n-1] != t {
		w.result.Touched = append(w.result.Touched, t)
	}
}
