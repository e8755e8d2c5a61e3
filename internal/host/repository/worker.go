package repository

import (
	"io"
	"net/rpc"
	"os"
	"os/exec"
	"syscall"
)

// A child makes every call on a folder. A process that has a call on a hung file system may be unable to end, and one that merely has
// a file open there may be unable to start another, which must close that file. Neither may befall an agent.

const workerName = "palisade-folder"

type fileTask uint8

const (
	openRoot fileTask = iota
	putFile
	getFile
	listFolder
	deleteFile
	listRemains
)

// These are aliases, since package rpc refuses a type with a private name.
type (
	fileCall = struct {
		Task  fileTask
		Path  string
		Data  []byte
		Limit int
	}
	fileAnswer = struct {
		Data    []byte
		Names   []string
		Failure *workerError
	}
)

// workerError has the words of a worker's error, and the part of it that knownCause can use.
type workerError struct {
	Text  string
	Errno syscall.Errno
	Cause cause
}

func sendable(err error) *workerError {
	if err == nil {
		return nil
	}
	return &workerError{err.Error(), as[syscall.Errno](err), as[cause](err)}
}

func (e *workerError) Error() string { return e.Text }

func (e *workerError) Unwrap() error {
	switch {
	case e.Cause != "":
		return e.Cause
	case e.Errno != 0:
		return e.Errno
	}
	return nil
}

// pipes is either end of the link to a worker.
type pipes struct {
	io.Reader
	io.WriteCloser
}

// Any program that has this package can be the worker. It ends with its input, and drops the calls that are under way.
func init() {
	if os.Args[0] != workerName {
		return
	}
	serveFiles(pipes{lifeline{}, os.Stdout})
	syscall.Exit(0)
}

// lifeline is a worker's input.
type lifeline struct{}

func (lifeline) Read(p []byte) (int, error) {
	n, err := os.Stdin.Read(p)
	if err != nil {
		syscall.Exit(0)
	}
	return n, nil
}

func serveFiles(link io.ReadWriteCloser) {
	server := rpc.NewServer()
	if err := server.RegisterName(workerName, new(files)); err != nil {
		panic(err)
	}
	server.ServeConn(link)
}

// startWorker is a variable so that a test can be its own worker.
var startWorker = func() (io.ReadWriteCloser, error) {
	worker := &exec.Cmd{Path: "/proc/self/exe", Args: []string{workerName}, Env: []string{"GOGC=300"}}
	calls, err := worker.StdinPipe()
	if err != nil {
		return nil, err
	}
	answers, err := worker.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := worker.Start(); err != nil {
		return nil, err
	}
	go func() { _ = worker.Wait() }() // Its calls show that it has ended.
	return pipes{answers, calls}, nil
}
