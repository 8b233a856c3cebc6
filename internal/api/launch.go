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
	// ConfigurationVersion is a pointer, because 0 is valid and the field is required.
	ConfigurationVersion *uint64 `json:"configuration_version"`
}

func (s *Server) postLaunch(writer http.ResponseWriter, request *http.Request) error {
	var body launchRequest
	if err := readJSON(writer, request, `{"registry_version": N, "configuration_version": M}`, &body); err != nil {
		return err
	}
	if body.RegistryVersion == 0 {
		return newBadRequest("registry_version is 0, expected the version of the newest registry")
	}
	if body.ConfigurationVersion == nil {
		return newBadRequest("configuration_version is missing, expected the version of the newest update, or 0 without one")
	}
	if err := s.node.ConfirmLaunch(request.Context(), body.RegistryVersion, *body.ConfigurationVersion); err != nil {
		return err
	}
	return s.getPublisher(writer, request)
}

// GetPublisher returns the state of the node's publisher.
func (c Client) GetPublisher(ctx context.Context) (status node.PublisherStatus, err error) {
	err = c.GetJSON(ctx, "/v1/publisher", &status)
	return status, err
}

// ConfirmLaunch confirms the publisher's pending launch, unless it has an older registry or configuration than these versions.
func (c Client) ConfirmLaunch(ctx context.Context, registryVersion, configurationVersion uint64) error {
	ctx, cancel := context.WithTimeout(ctx, clientTimeout)
	defer cancel()
	body, err := json.Marshal(launchRequest{RegistryVersion: registryVersion, ConfigurationVersion: &configurationVersion})
	if err != nil {
		return err
	}
	return c.Call(ctx, http.MethodPost, launchPath, bytes.NewReader(body), new(node.PublisherStatus))
}
