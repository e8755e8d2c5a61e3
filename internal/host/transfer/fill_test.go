package transfer

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/store"
	"github.com/palisade-cloud/palisade/internal/node/bulk"
)

const (
	layerBytes = 24 << 20
	// shortPatience is only for tests of giving up. A copy that has to resume could use it up on a busy machine.
	shortPatience = 200 * time.Millisecond
	// onImage makes a disk whose layer overwrites some of its base with data, and some with zeros.
	onImage = `qemu-img create -q -f qcow2 base 8M; qemu-io -c 'write -q -P 1 0 8M' -c 'write -q -P 0x55 510 1' -c 'write -q -P 0xaa 511 1' base
		qemu-img create -q -f qcow2 incoming.qcow2 1G; qemu-io -c 'write -q -P 2 1M 1M' -c 'write -q -z 4M 1M' -c 'write -q -P 3 500M 23M' incoming.qcow2`
)

func TestAMoveBringsItsImageOnceAndNeedsNoURL(t *testing.T) {
	t.Parallel()
	from, to := newHost(t), newHost(t)
	base, err := os.ReadFile(from.give(9, "", onImage).Path(store.BaseFile))
	must(t, err)
	for i, wantSent := range []int64{8 << 20, 0} {
		original, staged := id.Disk(1+i), id.Disk(11+i)
		d := from.give(original, fmt.Sprintf("%x", sha256.Sum256(base)), onImage)
		from.sent.Store(0)
		orderCopy(from, original, to, staged, false)
		must(t, to.Fill(t.Context(), staged))
		if sent := from.sent.Load(); sent < wantSent || sent > wantSent+1<<20 || !to.disk(staged).Blank {
			t.Errorf("disk %d: preparing sent %d bytes, want %d and no layer", i, sent, wantSent)
		}
		orderCopy(from, original, to, staged, true)
		must(t, to.Fill(t.Context(), staged))
		same(t, chain(d), chain(to.disk(staged)))
	}
}

func TestAMoveKeepsItsImagesBytesWhateverTheTargetHasCached(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"qemu-img resize -q --shrink base 7M", "qemu-io -c 'write -q -P 9 7M 512' base"} {
		from, to, image := newHost(t), newHost(t), strings.Repeat("a", 64)
		neighbour := to.give(9, image, onImage+"; "+fault+"; cp base before")
		to.Images.Offer(image, neighbour.Path(store.BaseFile), true)
		d := from.give(1, image, onImage)
		orderCopy(from, 1, to, 2, true)
		must(t, to.Fill(t.Context(), 2))
		same(t, chain(d), chain(to.disk(2)))
		must(t, exec.Command("cmp", neighbour.Path(store.BaseFile), neighbour.Path("before")).Run())
	}
}

func TestASourceThatCannotReadItsDiskSaysSo(t *testing.T) {
	file, err := os.OpenFile(filepath.Join(t.TempDir(), "disk"), os.O_WRONLY|os.O_CREATE, 0o600)
	must(t, err)
	defer file.Close()
	_, err = file.WriteString("data")
	must(t, err)
	var stream bytes.Buffer
	if send(t.Context(), &stream, file, nil, func() error { return nil }) == nil {
		t.Fatal("the file was read")
	}
	err = (&receiver{file: file}).receive(t.Context(), &stream)
	if done, _ := (&copying{Service: new(Service)}).judge(t.Context(), new(vm.Source), err); !done || !strings.Contains(fmt.Sprint(err), "cannot read the disk: bad file descriptor") {
		t.Errorf("the target got %v, and gives up: %v", err, done)
	}
}

func TestARescueDiskMovesWithItsVMsOwn(t *testing.T) {
	t.Parallel()
	from, to := newHost(t), newHost(t)
	d := from.give(1, "", "qemu-img create -q -f qcow2 incoming.qcow2 1M; mkdir rescue; cd rescue; "+onImage+"; mv incoming.qcow2 disk.qcow2")
	must(t, d.CommitRescue(5, 1<<30, 8<<20))
	image := strings.Repeat("a", 64)
	from.Images.Offer(image, d.RescuePath(store.BaseFile), true)
	orderCopy(from, 1, to, 2, true)
	from.cutAt.Store(layerBytes)
	must(t, to.Fill(t.Context(), 2))
	if got, want := to.disk(2).Rescue, from.disk(1).Rescue; got != want || to.Images.Paths()[image] == "" {
		t.Fatalf("the target has the rescue disk %+v and the images %v, want %+v", got, to.Images.Paths(), want)
	}
	same(t, chain(&store.Disk{Dir: d.RescuePath("")}), chain(&store.Disk{Dir: to.disk(2).RescuePath("")}))
}

func TestACopyThatBreaksOffGoesOnFromThere(t *testing.T) {
	t.Parallel()
	from, to := newHost(t), newHost(t)
	d := from.give(1, "", onImage+"; rm base")
	orderCopy(from, 1, to, 2, true)
	from.cutAt.Store(layerBytes * 2 / 3)
	must(t, to.Fill(t.Context(), 2))
	same(t, chain(d), chain(to.disk(2)))
	if sent := from.sent.Load(); from.cutAt.Load() != 0 || sent > layerBytes+2*chunkBytes {
		t.Errorf("%d bytes were sent for a layer of %d", sent, layerBytes)
	}
}

// A power cut may leave any of an attempt's writes undone, and the file at any length.
func TestWhateverAnEarlierAttemptLeftGivesTheSameFile(t *testing.T) {
	t.Parallel()
	for seed := range uint64(25) {
		random, dir := rand.New(rand.NewPCG(seed, 0)), t.TempDir()
		source, errSource := os.Create(filepath.Join(dir, "source"))
		must(t, errSource)
		target, errTarget := os.Create(filepath.Join(dir, "target"))
		must(t, errTarget)
		scribble := func(files ...*os.File) {
			for range random.IntN(6) {
				data, at := bytes.Repeat([]byte{byte(random.IntN(3))}, random.IntN(chunkBytes)), random.Int64N(6*chunkBytes)
				for _, file := range files {
					_, err := file.WriteAt(data, at)
					must(t, err)
				}
			}
		}
		scribble(source, target)
		scribble(source)
		scribble(target)
		must(t, source.Truncate(random.Int64N(8*chunkBytes)))
		must(t, target.Truncate(random.Int64N(8*chunkBytes)*random.Int64N(2)))

		r := receiver{file: target, progress: func(int64, int64) {}}
		must(t, r.survey(t.Context()))
		var stream bytes.Buffer
		must(t, send(t.Context(), &stream, source, r.have, func() error { return nil }))
		if r.receive(t.Context(), bytes.NewReader(stream.Bytes()[:random.IntN(stream.Len())])) == nil {
			t.Fatalf("seed %d: a part of the stream passed for the whole", seed)
		}
		must(t, r.receive(t.Context(), &stream))
		if out, err := exec.Command("cmp", source.Name(), target.Name()).CombinedOutput(); err != nil {
			t.Fatalf("seed %d: %s", seed, out)
		}
		source.Close()
		target.Close()
	}
}

func TestBytesThatReadBackWronglyFailTheCopy(t *testing.T) {
	source, err := os.Open(made(t, "cp disk.raw out"))
	must(t, err)
	defer source.Close()
	var stream bytes.Buffer
	must(t, send(t.Context(), &stream, source, nil, func() error { return nil }))
	stream.Bytes()[1000] ^= 1
	target, err := os.Create(filepath.Join(t.TempDir(), "target"))
	must(t, err)
	defer target.Close()
	r := receiver{file: target, progress: func(int64, int64) {}}
	if err := r.receive(t.Context(), &stream); err == nil || !strings.Contains(err.Error(), "read back wrongly") {
		t.Error(err)
	}
}

func TestAFileThatChangesWhileItIsSentIsNotTaken(t *testing.T) {
	t.Parallel()
	from, to := newHost(t), newHost(t)
	d := from.give(1, "", onImage+"; rm base; qemu-io -c 'write -q -P 4 600M 64M' incoming.qcow2")
	source := orderCopy(from, 1, to, 2, true)
	target, err := os.Create(filepath.Join(t.TempDir(), "target"))
	must(t, err)
	defer target.Close()
	// The sender is still at work by then, since the layer is larger than its buffers and the connection's.
	change := sync.OnceValue(func() error { return os.Chtimes(d.Path(store.LayerFile), time.Time{}, time.Now().Add(time.Hour)) })
	r := receiver{file: target, progress: func(int64, int64) { _ = change() }}
	disk := remote{from.peer(to.Credentials.DiskClientTLS(from.key)), bulk.DiskRequest{Disk: 1, Generation: source.Generation}}
	if err := disk.pull(t.Context(), bulk.LayerPath, &r); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("the copy gave %v", err)
	}
	must(t, change())
}

// hold has QEMU's own driver open a disk for writing until the test ends.
func hold(t *testing.T, d *store.Disk) {
	qemu := exec.CommandContext(t.Context(), "qemu-io", d.Path(store.LayerFile))
	_, err := qemu.StdinPipe()
	must(t, err)
	prompt, err := qemu.StdoutPipe()
	must(t, err)
	must(t, qemu.Start())
	t.Cleanup(func() { _ = qemu.Wait() })
	_, err = io.ReadFull(prompt, make([]byte, 1))
	must(t, err)
}

func TestOnlyTheNamedHostGetsOnlyASoundDiskThatIsAtRest(t *testing.T) {
	for want, spoil := range map[string]func(*testing.T, *host, *vm.Source){
		"no order":        func(t *testing.T, from *host, _ *vm.Source) { from.Assign([]vm.DiskSpec{{ID: 1, Reader: from.key}}) },
		"no order to":     func(t *testing.T, from *host, _ *vm.Source) { from.Assign([]vm.DiskSpec{{ID: 1}}) },
		"another machine": func(_ *testing.T, _ *host, source *vm.Source) { source.Key[0]++ },
		"old copy":        func(_ *testing.T, _ *host, source *vm.Source) { source.Generation++ },
		"guest is using":  func(t *testing.T, from *host, _ *vm.Source) { hold(t, from.disk(1)) },
		"cut short": func(t *testing.T, from *host, _ *vm.Source) {
			must(t, os.Truncate(from.disk(1).Path(store.LayerFile), 1<<20))
		},
		"lost its file": func(t *testing.T, from *host, _ *vm.Source) { must(t, os.Remove(from.disk(1).Path(store.BaseFile))) },
	} {
		t.Run(want, func(t *testing.T) {
			t.Parallel()
			from, to := newHost(t), newHost(t)
			from.give(1, strings.Repeat("a", 64), onImage)
			to.patience = shortPatience
			spoil(t, from, orderCopy(from, 1, to, 2, true))
			if err := to.Fill(t.Context(), 2); err == nil || !strings.Contains(err.Error(), want) || !to.disk(2).Blank {
				t.Errorf("got %v", err)
			}
		})
	}
}

func TestAHostCanNeitherExportNorUpload(t *testing.T) {
	from, other := newHost(t), newHost(t)
	from.give(1, "", onImage)
	orderCopy(from, 1, other, 2, true)
	for _, path := range []string{bulk.ExportPath, bulk.UploadPath, bulk.ProgressPath} {
		err := from.peer(other.Credentials.DiskClientTLS(from.key)).Call(t.Context(), path, bulk.DiskRequest{Disk: 1}, nil, nil)
		if bulk.StatusOf(err) != http.StatusForbidden {
			t.Errorf("%s gave %v", path, err)
		}
	}
}

func TestACopyOutwaitsASourceThatTheLogHasAsDown(t *testing.T) {
	t.Parallel()
	from, to := newHost(t), newHost(t)
	from.give(1, "", onImage)
	orderCopy(from, 1, to, 2, true).Addr = policy.Endpoint{}
	to.patience = shortPatience
	time.AfterFunc(6*to.patience, func() { orderCopy(from, 1, to, 2, true) })
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	must(t, to.Fill(ctx, 2))
}
