package api

import (
	"bytes"
	"cmp"
	"net/http"
	"runtime/pprof"
	"strconv"
	"time"

	"github.com/cobalt-relay/colonnade/internal/web/httpserver"
)

const (
	profilePath                              = "/v1/profiles/{kind}"
	defaultProfileSeconds, maxProfileSeconds = 30, 300
)

var errProfileInProgress = httpserver.NewError(http.StatusConflict, "profile_in_progress", "another CPU profile is being recorded")

// getProfile needs the operator's token, because profiling costs CPU time and shows the node's internals.
func (s *Server) getProfile(writer http.ResponseWriter, request *http.Request) (err error) {
	if err := s.checkToken(writer, request); err != nil {
		return err
	}
	var profile bytes.Buffer
	switch kind := request.PathValue("kind"); kind {
	case "cpu":
		err = recordCPUProfile(request, &profile)
	case "heap", "goroutine":
		err = pprof.Lookup(kind).WriteTo(&profile, 0)
	default:
		err = httpserver.NewError(http.StatusNotFound, "not_found", "profile kind is %.40q, expected cpu, heap or goroutine", kind)
	}
	if err != nil {
		return err
	}
	return httpserver.WriteBody(writer, httpserver.ContentTypeBytes, profile.Bytes())
}

func recordCPUProfile(request *http.Request, profile *bytes.Buffer) error {
	text := cmp.Or(request.URL.Query().Get("seconds"), strconv.Itoa(defaultProfileSeconds))
	seconds, err := strconv.Atoi(text)
	if err != nil || seconds < 1 || seconds > maxProfileSeconds {
		return httpserver.NewBadRequest("seconds is %.40q, expected 1 to %d", text, maxProfileSeconds)
	}
	if pprof.StartCPUProfile(profile) != nil {
		return errProfileInProgress
	}
	defer pprof.StopCPUProfile()
	select {
	case <-time.After(time.Duration(seconds) * time.Second):
		return nil
	case <-request.Context().Done():
		return request.Context().Err()
	}
}
