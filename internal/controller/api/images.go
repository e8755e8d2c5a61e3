package api

import (
	"context"
	"encoding/hex"
	"strings"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/fold"
)

func (s *Server) imageRoutes() {
	route(s, op("list-images", "GET /v1/images", members, "List the images that VMs can boot from"),
		func(ctx context.Context, in *Paged) (*reply[client.Page[client.Image]], error) {
			return view(ctx, s, func(st *state.State, c *caller) (client.Page[client.Image], error) {
				return page(c, st, st.Images(in.last, in.Limit), c.describeImage), nil
			})
		})
	route(s, op("add-image", "POST /v1/images", operators, "Register an image, which hosts fetch and verify, or give one with the same checksum a new URL"),
		func(ctx context.Context, in *struct {
			Keyed
			Body client.Image
		}) (*reply[client.Image], error) {
			sum, err := parseSHA256("sha256", in.Body.SHA256)
			if err != nil {
				return nil, err
			}
			image := state.Image{Name: strings.TrimSpace(string(in.Body.Name)), URL: strings.TrimSpace(in.Body.URL), SHA256: sum}
			out := &reply[client.Image]{Body: callerOf(ctx).describeImage(&image)}
			_, err = s.submit(ctx, &state.Command{AddImage: &image})
			return out, err
		})
	route(s, op("remove-image", "DELETE /v1/images/{image}", operators, "Forget an image that no VM uses"),
		func(ctx context.Context, in *struct {
			Keyed
			Image string `path:"image"`
		}) (*struct{}, error) {
			_, err := s.submit(ctx, &state.Command{RemoveImage: &state.RemoveImage{Name: fold.Text(in.Image)}})
			return nil, err
		})
}

func (c *caller) describeImage(image *state.Image) client.Image {
	out := client.Image{Name: client.ImageID(image.Name), SHA256: hex.EncodeToString(image.SHA256[:])}
	if c.isOperator() && !c.token.ReadOnly {
		out.URL = image.URL // it may hold a credential
	}
	return out
}
