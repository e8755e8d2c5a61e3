package repository

import (
	"context"
	"net/rpc"
	"sync"
)

// folder is a Backend in a file system, which only its worker touches.
type folder struct {
	*mount
	worker *rpc.Client
	// calling is read-locked by each call, also once that has been given up.
	calling sync.RWMutex
}

func openFolder(ctx context.Context, dir string) (Backend, error) {
	worker, err := startWorker()
	if err != nil {
		return nil, err
	}
	f := &folder{mount: mountAt(dir), worker: rpc.NewClient(worker)}
	if _, err := f.ask(ctx, fileCall{Task: openRoot, Path: dir}); err != nil {
		f.Close()
		return nil, err
	}
	return f, nil
}

// Close lets the worker finish its calls, since only their answers show that no write can still arrive.
func (f *folder) Close() error {
	go func() {
		f.calling.Lock()
		defer f.calling.Unlock()
		f.worker.Close()
	}()
	return nil
}

func (f *folder) call(c fileCall) (a fileAnswer, _ error) {
	f.calling.RLock()
	defer f.calling.RUnlock()
	if err := f.worker.Call(workerName+".Do", c, &a); err != nil || a.Failure == nil {
		return a, err
	}
	return a, a.Failure
}

func (f *folder) ask(ctx context.Context, c fileCall) (fileAnswer, error) {
	return abandonable(ctx, f.mount, func() (fileAnswer, error) { return f.call(c) })
}

func (f *folder) Put(ctx context.Context, key string, data []byte) error {
	_, err := abandonable(ctx, f.mount, func() (fileAnswer, error) {
		f.writes.Store(&key, true)
		defer f.writes.Delete(&key)
		return f.call(fileCall{Task: putFile, Path: key, Data: data})
	})
	return err
}

func (f *folder) Get(ctx context.Context, key string, into []byte) (int, error) {
	a, err := f.ask(ctx, fileCall{Task: getFile, Path: key, Limit: len(into)})
	return copy(into, a.Data), err
}

func (f *folder) List(ctx context.Context, dir string) ([]string, error) {
	a, err := f.ask(ctx, fileCall{Task: listFolder, Path: dir})
	return a.Names, err
}

func (f *folder) Delete(ctx context.Context, key string) error {
	_, err := f.ask(ctx, fileCall{Task: deleteFile, Path: key})
	return err
}

func (f *folder) Remains(ctx context.Context, dir string) ([]string, error) {
	if f.isWriting(dir) {
		return nil, cause("it has yet to answer a write that was given up, and may still store that")
	}
	a, err := f.ask(ctx, fileCall{Task: listRemains, Path: dir})
	return a.Names, err
}
