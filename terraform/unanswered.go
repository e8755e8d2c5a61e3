package main

import (
	"context"
	"encoding/json"
	"errors"
	"strconv"

	"github.com/hashicorp/terraform-plugin-framework/diag"
)

// unansweredKey holds, in a resource's private state, the stand-in of an update or a delete that got no answer.
const unansweredKey = "unanswered"

func noteUnanswered(ctx context.Context, private privateState, err error) diag.Diagnostics {
	if e, ok := errors.AsType[unansweredError](err); ok {
		return private.SetKey(ctx, unansweredKey, []byte(strconv.Quote(e.standIn)))
	}
	return nil
}

func (c *connection) settleUnanswered(ctx context.Context, private privateState) diag.Diagnostics {
	noted, diagnostics := private.GetKey(ctx, unansweredKey)
	if noted == nil {
		return diagnostics
	}
	var standIn string
	err := json.Unmarshal(noted, &standIn)
	if err == nil {
		_, err = c.spend(ctx, standIn, defaultGroup)
	}
	if err == nil {
		return private.SetKey(ctx, unansweredKey, nil)
	}
	report(&diagnostics, "Cannot settle a change that got no answer", err)
	return diagnostics
}
