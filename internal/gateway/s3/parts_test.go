package s3

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/object"
)

// countingUploadStore counts the calls that reach an owner without passing the flow control.
type countingUploadStore struct {
	*memoryStore
	listCount int
}

func (s *countingUploadStore) ListParts(object.LookupInput, string, int32, int) (*object.Upload, []object.Part, bool, error) {
	s.listCount++
	return &object.Upload{}, nil, false, nil
}

func (*countingUploadStore) UploadPart(*object.PartInput) (object.WriteResult, error) {
	return object.WriteResult{}, object.ErrOverloaded
}

func TestPartMakesNoCallBeforeItsAdmission(t *testing.T) {
	store := &countingUploadStore{memoryStore: newMemoryStore()}
	r := newStoreRequest(store, "PUT", "/bucket/key?uploadId=u&partNumber=1", "body")
	require.NoError(t, r.route())
	r.authenticateAsRoot(t)
	require.ErrorIs(t, uploadPart(r), object.ErrOverloaded)
	require.Zero(t, store.listCount)
}
