package s3mock

import (
	"errors"
	"net/http"

	jsonpatch "github.com/evanphx/json-patch/v5"
)

func (s *Server) patchObject(key string, required condition, body []byte) outcome {
	base := s.current[key]
	if base == nil {
		return outcome{status: http.StatusNotFound}
	}
	if s.previous[key] != nil && s.injectDefect(DefectStalePatch) {
		base = s.previous[key]
	}
	patch, err := jsonpatch.DecodePatch(body)
	if err != nil {
		return outcome{status: http.StatusBadRequest}
	}
	patched, err := patch.Apply(base.body)
	if err == nil && s.injectDefect(DefectRepeatedPatch) {
		patched, err = patch.Apply(patched)
	}
	switch {
	case errors.Is(err, jsonpatch.ErrTestFailed):
		return outcome{status: http.StatusPreconditionFailed}
	case err != nil:
		return outcome{status: http.StatusUnprocessableEntity}
	}
	return s.writeObject(key, required, &version{patched, computeDigest(patched), base.metadata})
}
