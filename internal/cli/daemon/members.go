package daemon

import (
	"errors"
	"slices"

	"github.com/spf13/cobra"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/cli"
	"github.com/palisade-cloud/palisade/internal/node/access"
)

// apiAddresses lists the controllers' own API addresses, for an Access that is to hold them.
func apiAddresses(s *cli.Session, a access.Access) (endpoints []string, err error) {
	if a.CA == "" {
		return nil, errors.New("your config file lacks the cluster's authority, without which no controller is trusted at its own address: " +
			"use an operator's file that was saved without --public-endpoint")
	}
	for c, err := range s.Client.Controllers(s.Context()) {
		if err != nil {
			return nil, err
		}
		if c.Addresses.API != "" {
			endpoints = append(endpoints, c.Addresses.API)
		}
	}
	slices.Sort(endpoints)
	return endpoints, nil
}

func controllerListCommand() *cobra.Command {
	var save bool
	cmd := cli.Command("list", "List the controllers", func(s *cli.Session, _ []string) error {
		if save {
			if err := saveEndpoints(s); err != nil {
				return err
			}
		}
		return cli.PrintList(s, s.Client.Controllers(s.Context()), "NAME ID ROLE API HOSTS PEERS ZONE", func(c client.Controller) []any {
			role := "non-voting"
			if c.Leader {
				role = "leader"
			} else if c.Voter {
				role = "voter"
			}
			return []any{c.Name, c.ID, role, c.Addresses.API, c.Addresses.Hosts, c.Addresses.Peers, c.Zone}
		})
	})
	cmd.Flags().BoolVar(&save, "save", false, "write their addresses to your config file, so that the CLI works while any of them is up")
	return cmd
}

func saveEndpoints(s *cli.Session) error {
	path := cli.ConfigPath(s.Command)
	saved, err := access.Load(path) // as it is on disk: a token from the environment stays there
	if err != nil {
		return err
	}
	if saved.Endpoints, err = apiAddresses(s, saved); err != nil {
		return err
	}
	return saved.Save(path)
}

func controllerUpdateCommand() *cobra.Command {
	var patch client.ControllerPatch
	cmd := cli.Command("update CONTROLLER", "Give a controller a zone", func(s *cli.Session, args []string) error {
		c, err := s.Client.UpdateController(s.Context(), client.ControllerID(args[0]), patch)
		if err != nil {
			return err
		}
		return s.Print(c, func(t cli.Table) { t.Line("Controller %s is in zone %s.", c.Name, c.Zone) })
	})
	cmd.Flags().StringVar(&patch.Zone, "zone", "", zoneUsage)
	cobra.CheckErr(cmd.MarkFlagRequired("zone"))
	return cmd
}

func controllerRemoveCommand() *cobra.Command {
	return cli.Command("remove CONTROLLER", "Take a controller out of the cluster, for good", func(s *cli.Session, args []string) error {
		if err := s.Client.RemoveController(s.Context(), client.ControllerID(args[0])); err != nil && client.CodeOf(err) != client.CodeAlreadyApplied {
			return err
		}
		return s.Print(struct{}{}, func(t cli.Table) {
			t.Line("Removed %s. Its folder still holds the cluster's keys: erase it.", args[0])
		})
	})
}
