package vms

import (
	"context"
	"encoding/hex"
	"strings"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/api/view"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/fold"
)

func (s routes) imageRoutes() {
	frame.Route(s.Server, frame.Op("list-images", "GET /v1/images", frame.Members, "List the images that VMs can boot from"),
		func(ctx context.Context, in *frame.Paged) (*frame.Reply[client.Page[client.Image]], error) {
			return frame.Show(ctx, s.Server, func(st *store.View, c *frame.Caller) (client.Page[client.Image], error) {
				return frame.Page(c, st, st.Images(in.Last, in.Limit), func(image *model.Image) client.Image { return describeImage(c, image) }), nil
			})
		})
	frame.Route(s.Server, frame.Op("add-image", "POST /v1/images", frame.Operators, "Register an image, which hosts fetch and verify, or give one with the same checksum a new URL"),
		func(ctx context.Context, in *struct {
			frame.Keyed
			Body client.Image
		}) (*frame.Reply[client.Image], error) {
			sum, err := view.ParseSHA256("sha256", in.Body.SHA256)
			if err != nil {
				return nil, err
			}
			image := model.Image{Name: strings.TrimSpace(string(in.Body.Name)), URL: strings.TrimSpace(in.Body.URL), SHA256: sum}
			out := &frame.Reply[client.Image]{Body: describeImage(frame.CallerOf(ctx), &image)}
			_, err = s.Submit(ctx, &apply.Command{AddImage: &image})
			return out, err
		})
	frame.Route(s.Server, frame.Op("remove-image", "DELETE /v1/images/{image}", frame.Operators, "Forget an image that no VM uses"),
		func(ctx context.Context, in *struct {
			frame.Keyed
			Image string `path:"image"`
		}) (*struct{}, error) {
			_, err := s.Submit(ctx, &apply.Command{RemoveImage: &apply.RemoveImage{Name: fold.Text(in.Image)}})
			return nil, err
		})
}

func describeImage(c *frame.Caller, image *model.Image) client.Image {
	out := client.Image{Name: client.ImageID(image.Name), SHA256: hex.EncodeToString(image.SHA256[:])}
	if c.IsOperator() && !c.Token.ReadOnly {
		out.URL = image.URL // it may hold a credential
	}
	return out
}
