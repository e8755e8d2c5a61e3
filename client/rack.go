package client

// Racks is a short account of every host, for a map of the fleet.
type Racks struct {
	Racks []Rack `json:"racks"`
}

// Rack has the hosts that share a zone and a rack's name. Either may be empty.
type Rack struct {
	Zone string    `json:"zone"`
	Name string    `json:"name"`
	Sets []HostSet `json:"sets"`
}

// HostSet is the hosts of a rack that are in one condition.
type HostSet struct {
	HostCondition
	Hosts []string `json:"hosts" doc:"Their names."`
}

// HostCondition is what a map shows of a host. The fields that Host has too mean the same there.
type HostCondition struct {
	Lease    Lease `json:"lease" enum:"none,off,held,quiet,fenced,unknown"`
	Lagging  bool  `json:"lagging,omitempty" doc:"It is at least 250 ms behind."`
	Slow     bool  `json:"slow,omitempty"`
	Witness  bool  `json:"witness,omitempty"`
	Cordoned bool  `json:"cordoned,omitempty"`
	Revoked  bool  `json:"revoked,omitempty"`
	Cloned   bool  `json:"cloned,omitempty"`
	Awaited  bool  `json:"awaited,omitempty"`
}
