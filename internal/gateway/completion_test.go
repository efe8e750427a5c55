package gateway_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/object"
)

func TestSelfCopyWithAChecksumKeepsTheETagAndParts(t *testing.T) {
	runFixture(t, func(f *fixture) {
		completed := f.requireResult(f.CompleteUpload(f.prepareWrites()))
		before := f.requireContent("key", "part")
		input := &object.CopyInput{Write: *newWrite("key", "", unconditional), Source: object.CopySource{Name: getName("key")}, ChecksumAlgorithm: "SHA256"}
		require.Equal(t, completed.ETag, f.requireResult(f.CopyObject(input)).ETag)
		after := f.requireContent("key", "part")
		require.Equal(t, []any{before.ETag, before.Parts, "SHA256"}, []any{after.ETag, after.Parts, after.Attributes.Checksum.Algorithm})
	})
}

func TestCompletionIsRepeatableOnlyWhileItsAnswerIsTrue(t *testing.T) {
	removeID := func(_ *fixture, input *object.CompleteInput) { input.IdempotencyKey = "" }
	for name, test := range map[string]struct {
		uploadConditions, conditions object.Conditions
		// edit runs after the first completion.
		edit     func(*fixture, *object.CompleteInput)
		expected error
	}{
		"no ID":                                   {edit: removeID},
		"no ID, with a condition (bug 1320)":      {conditions: ifAbsent, edit: removeID, expected: object.ErrNoSuchUpload},
		"no ID, with the upload's condition":      {uploadConditions: ifAbsent, edit: removeID, expected: object.ErrNoSuchUpload},
		"another ID":                              {},
		"another ID, with a condition":            {conditions: ifAbsent, expected: object.ErrNoSuchUpload},
		"another ID, with the upload's condition": {uploadConditions: ifAbsent, expected: object.ErrNoSuchUpload},
		"another size": {edit: func(_ *fixture, input *object.CompleteInput) {
			input.ExpectedSize = 99
		}, expected: object.ErrNoSuchUpload},
		"another checksum": {edit: func(_ *fixture, input *object.CompleteInput) {
			input.ExpectedChecksum = object.Checksum{Algorithm: "CRC32", Value: make([]byte, 4)}
		}, expected: object.ErrNoSuchUpload},
		"after a put": {edit: func(f *fixture, input *object.CompleteInput) {
			input.IdempotencyKey = ""
			f.requirePut(newPut("key", "other", "", unconditional))
		}, expected: object.ErrNoSuchUpload},
		"after a delete": {edit: func(f *fixture, input *object.CompleteInput) {
			input.IdempotencyKey = ""
			require.NoError(f.t, f.DeleteObject(newWrite("key", "", unconditional)))
		}, expected: object.ErrNoSuchUpload},
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(f *fixture) {
				uploadID, err := f.CreateUpload(newWrite("key", "", test.uploadConditions), object.Attributes{})
				require.NoError(t, err)
				parts := []object.CompletedPart{{Number: 1, ETag: f.requireResult(f.UploadPart(newPart("key", "part", "", uploadID, 1))).ETag.String()}}
				first := object.CompleteInput{Write: *newWrite("key", "first", test.conditions), UploadID: uploadID, Parts: parts}
				completed, second := f.requireResult(f.CompleteUpload(&first)), first
				if second.IdempotencyKey = "second"; test.edit != nil {
					test.edit(f, &second)
				}
				repeated, err := f.CompleteUpload(&second)
				if require.ErrorIs(t, err, test.expected); err == nil {
					require.Equal(t, completed, repeated)
				}
				require.Equal(t, completed, f.requireResult(f.CompleteUpload(&first)), "a retry gets its outcome")
			})
		})
	}
}
