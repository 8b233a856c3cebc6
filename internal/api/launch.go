package api

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"

	"github.com/cobalt-relay/colonnade/internal/node"
)

const launchPath = "/v1/publisher/launch"

type launchRequest struct {
	RegistryVersion uint64 `json:"registry_version"`
}

func (s *Server) postLaunch(writer http.ResponseWriter, request *http.Request) error {
	var body launchRequest
	if err := readJSON(writer, request, `{"registry_version": N}`, &body); err != nil {
		return err
	}
	if body.RegistryVersion == 0 {
		return newBadRequest("registry_version is 0, expected the version of the newest registry")
	}
	if err := s.node.ConfirmLaunch(request.Context(), body.RegistryVersion); err != nil {
		return err
	}
	return s.getPublisher(writer, request)
}

// GetPublisher returns the state of the node's publisher.
func (c Client) GetPublisher(ctx context.Context) (status node.PublisherStatus, err error) {
	err = c.GetJSON(ctx, "/v1/publisher", &status)
	return status, err
}

// ConfirmLaunch confirms the publisher's pending launch, unless its registry is older than registryVersion.
func (c Client) ConfirmLaunch(ctx context.Context, registryVersion uint64) error {
	ctx, cancel := context.WithTimeout(ctx, clientTimeout)
	defer cancel()
	body, err := json.Marshal(launchRequest{RegistryVersion: registryVersion})
	if err != nil {
		return err
	}
	return c.Call(ctx, http.MethodPost, launchPath, bytes.NewReader(body), new(node.PublisherStatus))
}
