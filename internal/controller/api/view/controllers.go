package view

import (
	"slices"
	"strings"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/consensus"
	"github.com/palisade-cloud/palisade/internal/controller/home"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
)

// Controllers joins the consensus layer's members with their records in the state, and their answers to a roll call.
func Controllers(st *store.View, cluster consensus.Status, rollCall ...consensus.Peer) []client.Controller {
	out := make([]client.Controller, len(cluster.Members))
	for i, m := range cluster.Members {
		out[i] = client.Controller{
			ID: home.FormatID(m.ID), Name: ControllerName(st, m.ID),
			Addresses: client.Addresses{Peers: m.Addr}, Voter: m.Voter, Leader: m.ID == cluster.Leader,
		}
		if record := ControllerRecord(st, m.ID); record != nil {
			out[i].Addresses.API, out[i].Addresses.Hosts, out[i].Zone = record.APIAddr, record.HostsAddr, record.Zone
		}
		for _, p := range rollCall {
			if p.ID == m.ID {
				out[i].Unreachable, out[i].Release = !p.Reachable, p.Release
			}
		}
	}
	slices.SortFunc(out, func(a, b client.Controller) int { return strings.Compare(a.Name, b.Name) })
	return out
}

func ControllerRecord(st *store.View, member consensus.NodeID) *model.Controller {
	for _, c := range st.Controllers() {
		if c.Node == uint64(member) {
			return c
		}
	}
	return nil
}

func ControllerName(st *store.View, member consensus.NodeID) string {
	if record := ControllerRecord(st, member); record != nil {
		return record.Name
	}
	return string(home.FormatID(member))
}
