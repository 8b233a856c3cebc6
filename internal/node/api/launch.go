package api

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"

	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/protocol/election"
	"github.com/cobalt-relay/colonnade/internal/web/httpserver"
)

const (
	launchPath = "/v1/publisher/launch"
	// launchSecretHeader replaces the token, which a wiped publisher cannot verify before the election that awaits the launch.
	launchSecretHeader = "Launch-Secret" //nolint:gosec // This is a header's name.
)

type launchRequest struct {
	RegistryVersion uint64 `json:"registry_version"`
	// ConfigurationVersion is a pointer, because 0 is valid and the field is required.
	ConfigurationVersion *uint64 `json:"configuration_version"`
	// LaunchNonce shows that the caller has signed an update for this launch; see registrar.SignLaunchUpdate.
	LaunchNonce string `json:"launch_nonce,omitempty"`
}

// isFromLaunchSigner reports whether request confirms a launch, and has the secret of the last one that the registry key has signed.
func (s *Server) isFromLaunchSigner(request *http.Request) bool {
	secret := request.Header.Get(launchSecretHeader)
	return request.Pattern == "POST "+launchPath && secret != "" && network.HashLaunchSecret(secret) == s.node.GetNetwork().LaunchNonce
}

func (s *Server) postLaunch(writer http.ResponseWriter, request *http.Request) error {
	var body launchRequest
	if err := readJSON(writer, request, `{"registry_version": N, "configuration_version": M}`, &body); err != nil {
		return err
	}
	if body.RegistryVersion == 0 {
		return httpserver.NewBadRequest("registry_version is 0, expected the version of the newest registry")
	}
	if body.ConfigurationVersion == nil {
		return httpserver.NewBadRequest("configuration_version is missing, expected the version of the newest update, or 0 without one")
	}
	if err := s.checkLaunchUpdate(request.Context(), body); err != nil {
		return err
	}
	if err := s.node.ConfirmLaunch(request.Context(), body.RegistryVersion, *body.ConfigurationVersion); err != nil {
		return err
	}
	return s.getPublisher(writer, request)
}

// checkLaunchUpdate requires the nonce of the last launch update, unless the publisher is active and only readmits voters.
func (s *Server) checkLaunchUpdate(ctx context.Context, body launchRequest) error {
	file, nonce := s.node.GetNetwork(), body.LaunchNonce
	status, err := s.node.GetPublisherStatus(ctx)
	if err != nil || status.State == election.StateActive || nonce != "" && nonce == file.LaunchNonce {
		return err
	}
	return cmp.Or(election.CheckConfigurationVersion(file.GetConfigurationVersion(), *body.ConfigurationVersion),
		fmt.Errorf("%w: it has no update with launch_nonce %q; run 'colonnade network launch', which signs one", election.ErrLaunchRefused, nonce))
}

// GetPublisher returns the state of the node's publisher.
func (c Client) GetPublisher(ctx context.Context) (status node.PublisherStatus, err error) {
	err = c.GetJSON(ctx, "/v1/publisher", &status)
	return status, err
}

// ConfirmLaunch confirms the publisher's pending launch, unless it has an older registry or configuration than these versions.
// launchSecret is that of registrar.Registrar.GetLaunchSecret. It may be empty only if the publisher is active.
func (c Client) ConfirmLaunch(ctx context.Context, registryVersion, configurationVersion uint64, launchSecret string) error {
	ctx, cancel := context.WithTimeout(ctx, clientTimeout)
	defer cancel()
	request, header := launchRequest{RegistryVersion: registryVersion, ConfigurationVersion: &configurationVersion}, http.Header{}
	if launchSecret != "" {
		request.LaunchNonce = network.HashLaunchSecret(launchSecret)
		header.Set(launchSecretHeader, launchSecret)
	}
	body, err := json.Marshal(request)
	if err != nil {
		return err
	}
	err = c.callWithHeader(ctx, http.MethodPost, launchPath, header, bytes.NewReader(body), new(node.PublisherStatus))
	if errors.Is(err, context.DeadlineExceeded) && launchSecret == "" {
		return fmt.Errorf("%w; a publisher that has lost its disk can verify only its own token before the launch, "+
			"so repeat the command with the api-token of its directory as --token-file", err)
	}
	return err
}
