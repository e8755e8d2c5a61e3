package client

import (
	"context"
	"net/http"
)

// ProbeRequest asks a simulated VM to send real packets, all of one flow.
type ProbeRequest struct {
	From       VMID   `json:"from"`
	To         string `json:"to" doc:"A VM of the same tenant, or an IPv4 address."`
	Traffic    string `json:"traffic" example:"tcp/443" doc:"tcp/PORT, udp/PORT, or icmp for an echo request."`
	Count      int    `json:"count,omitempty" doc:"Packets to send; 1 by default. They must all leave within 5 seconds."`
	IntervalMS int    `json:"interval_ms,omitempty" doc:"Between packets; 10 by default."`
}

// Probe says what became of the packets.
type Probe struct {
	Address   string      `json:"address" doc:"Where they were sent."`
	Sent      int         `json:"sent"`
	Delivered int         `json:"delivered" doc:"Known to have reached the other VM."`
	Answered  int         `json:"answered"`
	RTTMS     float64     `json:"rtt_ms,omitempty" doc:"Of the first answer."`
	Drops     []ProbeDrop `json:"drops,omitempty" doc:"Only the userspace filter reports them."`
	Summary   string      `json:"summary" doc:"All of this in a sentence."`
}

// ProbeDrop counts the packets that one host dropped for one reason.
type ProbeDrop struct {
	Count    int    `json:"count"`
	Reply    bool   `json:"reply,omitempty" doc:"They were answers."`
	AtVM     VMID   `json:"at_vm" doc:"The end whose host dropped them."`
	HostName string `json:"host_name,omitempty" doc:"Shown to operators only."`
	Reason   string `json:"reason"`
}

// Probe sends packets from a VM and reports their fate. It returns when all are
// answered, or half a second after the last was sent.
func (t *TenantClient) Probe(ctx context.Context, p ProbeRequest) (*Probe, error) {
	return fetch[Probe](ctx, t.c, call{method: http.MethodPost, path: t.path + "/probe", in: p, onlyReads: true, slow: hostCallTime})
}
