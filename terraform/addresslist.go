package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/hashicorp/terraform-plugin-framework/resource/schema"
	"github.com/hashicorp/terraform-plugin-framework/types"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/ruletext"
)

// addressList is one list with all its entries. Its id is its name.
type addressList struct {
	common
	Name        types.String `tfsdk:"name"`
	Description types.String `tfsdk:"description"`
	Entries     types.Map    `tfsdk:"entries"`
	Keeper      types.String `tfsdk:"keeper"`
}

func (*addressList) schema() schema.Schema {
	return schema.Schema{
		Description: "An address list, which rules name as in \"ingress tcp/22 from @office\". Its entries change at once.",
		Attributes: map[string]schema.Attribute{
			"id":          constant("Its name, as the cluster spells it."),
			"name":        schema.StringAttribute{Required: true, Description: "A new one replaces the list."},
			"description": schema.StringAttribute{Optional: true},
			"entries":     entriesSchema,
			"keeper":      constant("The word that marks the list as this resource's."),
		},
	}
}

func (l *addressList) name() string { return ruletext.ListName(l.Name.ValueString()) }

func (l *addressList) written() writtenList {
	return writtenList{l.Name.ValueString(), l.Description, l.Entries}
}

func (l *addressList) plan(ctx context.Context, p *planning, was *addressList) error {
	formerName := types.StringNull()
	if was != nil {
		formerName = was.ID
		p.replaceIf(l.name() != was.name(), "name")
	}
	if err := p.listNames.give(formerName, types.StringValue(l.name())); err != nil || !p.changes || l.Name.IsUnknown() {
		return err
	}
	// As the cluster does, this lets a list shrink that is over the quota already.
	if n := len(l.written().prefixes()); n > *p.quota.ListEntries && (was == nil || n > len(was.written().prefixes())) {
		return fmt.Errorf("the list has %d entries, and the quota is %d; remove some, or ask the operator for more", n, *p.quota.ListEntries)
	}
	return sureRefusal(p.Check(ctx, []client.Edit{{PutAddressList: l.written().put(nil)}}), client.CodeForbidden)
}

// create marks the list, and so can tell it from a namesake even if it gets no answer.
func (l *addressList) create(ctx context.Context, c *call) error {
	l.Keeper = types.StringValue(keeperPrefix + drawnWord() + drawnWord())
	put := l.written().put(nil)
	put.IfAbsent, put.Keeper = true, l.Keeper.ValueStringPointer()
	_, err := c.submit(ctx, client.Edit{PutAddressList: put}) // No rule names it yet, so there is nothing to wait for.
	if mayBeMade(err) {
		l.ID = types.StringValue(l.name())
	} else if client.CodeOf(err) == client.CodeNameTaken {
		return fmt.Errorf("%w\n\nIf that is this resource's list, import it by its name", err)
	}
	return err
}

// held takes a list that someone else has made under the same name for missing, so that this resource neither alters nor deletes it.
func (l *addressList) held(ctx context.Context, c *call) (*client.AddressList, error) {
	held, err := c.AddressList(ctx, l.ID.ValueString())
	switch {
	case err != nil:
		return nil, err
	case isPolicy(held.Keeper):
		return nil, fmt.Errorf("address list %s is in a palisade_policy: take this resource out of the state, with a removed block or `state rm`", held.Name)
	case !l.Keeper.IsNull() && held.Keeper != l.Keeper.ValueString():
		return nil, errMissing
	}
	return held, nil
}

func (l *addressList) read(ctx context.Context, c *call) error {
	held, err := l.held(ctx, c)
	if err != nil {
		return err
	}
	if l.name() != held.Name {
		l.Name = types.StringValue(held.Name)
	}
	shown := l.written().showing(held)
	l.ID, l.Keeper, l.Description, l.Entries = types.StringValue(held.Name), types.StringValue(held.Keeper), shown.description, shown.entries
	return nil
}

// update refuses a change that its plan did not show, since to undo someone's removal of an entry would let that address in again.
func (l *addressList) update(ctx context.Context, c *call, was *addressList) error {
	held, err := was.held(ctx, c)
	if err != nil {
		return err
	}
	if err := checkListShown(held, was.written(), l.written()); err != nil {
		return err
	}
	err = c.change(ctx, client.Edit{PutAddressList: l.written().put(held)})
	if client.CodeOf(err) == client.CodeStale {
		return errors.New("nothing was applied, since the list has just been changed elsewhere: plan again")
	}
	return err
}

func (l *addressList) delete(ctx context.Context, c *call) error {
	held, err := l.held(ctx, c)
	if err == nil {
		err = c.change(ctx, client.Edit{DeleteAddressList: &client.DeleteAddressList{Name: held.Name, IfMatch: held.ETag}})
	}
	if client.CodeOf(err) == client.CodeInUse {
		return fmt.Errorf("%w\n\nTerraform deletes before it updates. If this plan also removes those rules, keep the list for one apply; "+
			"a list that has create_before_destroy = true in its lifecycle needs no such step", err)
	}
	return err
}
