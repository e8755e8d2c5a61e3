package bulk

import "github.com/palisade-cloud/palisade/internal/core/id"

// ConsolePath is for controllers. It takes a ConsoleRequest, and turns its connection into a Stream of ConsoleMessages in JSON.
const ConsolePath = "/console"

// ConsoleRequest asks for the serial console of the guest that runs on a disk.
type ConsoleRequest struct {
	VM   id.VM
	Disk id.Disk
	// Session is the version that logged it. A later session ends an earlier one.
	Session id.Version
	// Replay is how many bytes of earlier output to begin with.
	Replay int64
}

// ConsoleMessage has one field set. A controller sends only Data, and waits for it to be Taken before it sends more.
type ConsoleMessage struct {
	Data []byte `json:",omitempty"`
	// Taken counts the bytes of the last input, once the guest's port has them.
	Taken int `json:",omitempty"`
	// Ended is why the host ends the session.
	Ended string `json:",omitempty"`
}

// ConsoleTakenOver is why a session ends when its VM gets another.
const ConsoleTakenOver = "another session has taken the console over"
