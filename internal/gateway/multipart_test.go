package gateway_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/metadata"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
)

func (f *fixture) uploadParts(key string, contents ...string) *object.CompleteInput {
	uploadID, err := f.CreateUpload(newWrite(key, "", unconditional), object.Attributes{})
	require.NoError(f.t, err)
	completion := &object.CompleteInput{Write: *newWrite(key, "", ifAbsent), UploadID: uploadID}
	for position, content := range contents {
		part := newPart(key, content, "", uploadID, int32(position+1))
		completion.Parts = append(completion.Parts, object.CompletedPart{Number: part.PartNumber, ETag: f.requireResult(f.UploadPart(part)).ETag.String()})
	}
	return completion
}

func TestCompletionIsConditionalAndRepeatable(t *testing.T) {
	runFixture(t, func(f *fixture) {
		large := strings.Repeat("x", object.MinPartBytes)
		winner, loser := f.uploadParts("key", large, "tail", "unlisted"), f.uploadParts("key", "other")
		_, parts, truncated, err := f.ListParts(object.LookupInput{Name: getName("key")}, winner.UploadID, 1, 1)
		require.NoError(t, err)
		require.True(t, truncated)
		require.EqualValues(t, 2, parts[0].Number)

		_, err = f.CompleteUpload(winner)
		require.ErrorIs(t, err, object.ErrPartTooSmall)
		winner.Parts, winner.IdempotencyKey = winner.Parts[:2], "winner"
		result, err := f.CompleteUpload(winner)
		require.NoError(t, err)
		require.EqualValues(t, 2, result.ETag.Suffix)
		_, err = f.CompleteUpload(loser)
		require.ErrorIs(t, err, object.ErrPreconditionFailed)
		require.NoError(t, f.AbortUpload(newWrite("key", "", unconditional), loser.UploadID))
		_, err = f.CompleteUpload(loser)
		require.ErrorIs(t, err, object.ErrNoSuchUpload)

		f.takeOver("key")
		repeated, err := f.CompleteUpload(winner)
		require.NoError(t, err)
		require.Equal(t, result, repeated)
		f.requireContent("key", large+"tail")
		require.Len(t, f.scanEntries("key"), 1, "no upload or part remains")
	})
}

func TestPartSizesSurviveRelocationAndTakeover(t *testing.T) {
	runFixture(t, func(f *fixture) {
		large := strings.Repeat("x", object.MinPartBytes)
		_, err := f.CompleteUpload(f.uploadParts("key", large, "tail"))
		require.NoError(t, err)
		var replacement []object.Piece
		for _, content := range []string{"ta", "il"} {
			f.requirePut(newPut("source", content, "", unconditional))
			replacement = append(replacement, f.requireContent("source", content).Pieces...)
		}
		owner, _ := f.findOwner("key")
		entries := f.scanEntries("key")
		entry := &entries[slices.IndexFunc(entries, func(entry metadatarpc.Entry) bool { return entry.Key == "key" })]
		f.requirePut(newPut("source", large, "", unconditional))
		moved := f.requireContent("source", large).Pieces
		require.NoError(t, owner.Relocate(entry, metadata.PieceMove{Old: entry.Object.Pieces[0], Replacement: moved},
			metadata.PieceMove{Old: replacement[0], Replacement: moved}, // The entry lacks this piece.
			metadata.PieceMove{Old: entry.Object.Pieces[1], Replacement: replacement}))
		f.takeOver("key")
		version := f.requireContent("key", large+"tail")
		require.Equal(t, slices.Concat(moved, replacement), version.Pieces)
		require.Len(t, version.Parts, 2)
		require.Equal(t, []int64{object.MinPartBytes, 4}, []int64{version.Parts[0].Size, version.Parts[1].Size})
	})
}

func TestCompletionRejectsWrongPart(t *testing.T) {
	runFixture(t, func(f *fixture) {
		completion := f.uploadParts("key", "content")
		completion.Parts[0].ETag = strings.Repeat("0", 32)
		_, err := f.CompleteUpload(completion)
		require.ErrorIs(t, err, object.ErrInvalidPart)
		completion.Key = "another key"
		_, err = f.CompleteUpload(completion)
		require.ErrorIs(t, err, object.ErrNoSuchUpload)
	})
}
