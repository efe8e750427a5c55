package gateway_test

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/object"
)

// writeKind sends a write that succeeds after prepareWrites, and returns its result.
type writeKind func(f *fixture, write object.Write, upload *object.CompleteInput) (any, error)

var writeKinds = map[string]writeKind{
	"put": func(f *fixture, write object.Write, _ *object.CompleteInput) (any, error) {
		input := newPut("", "new", "", unconditional)
		input.Write = write
		return f.PutObject(input)
	},
	"replace": func(f *fixture, write object.Write, _ *object.CompleteInput) (any, error) {
		input := newPut("", "new", "", unconditional)
		input.Write, input.Conditions.IfMatch = write, computeETag("{}").String()
		return f.PutObject(input)
	},
	"patch": func(f *fixture, write object.Write, _ *object.CompleteInput) (any, error) {
		return f.PatchObject(&object.PatchInput{Write: write, Patch: []byte(`[{"op":"add","path":"/a","value":1}]`)})
	},
	"copy": func(f *fixture, write object.Write, _ *object.CompleteInput) (any, error) {
		return f.CopyObject(&object.CopyInput{Write: write, Source: object.CopySource{Name: getName("source")}})
	},
	"self-copy": func(f *fixture, write object.Write, _ *object.CompleteInput) (any, error) {
		return f.CopyObject(&object.CopyInput{Write: write, Source: object.CopySource{Name: write.Name}})
	},
	"self-copy with a checksum": func(f *fixture, write object.Write, _ *object.CompleteInput) (any, error) {
		return f.CopyObject(&object.CopyInput{Write: write, Source: object.CopySource{Name: write.Name}, ChecksumAlgorithm: "CRC32"})
	},
	"delete": func(f *fixture, write object.Write, _ *object.CompleteInput) (any, error) {
		return nil, f.DeleteObject(&write)
	},
	"create-upload": func(f *fixture, write object.Write, _ *object.CompleteInput) (any, error) {
		return f.CreateUpload(&write, object.Attributes{})
	},
	"upload-part": func(f *fixture, write object.Write, upload *object.CompleteInput) (any, error) {
		input := newPart("", "new", "", upload.UploadID, 2)
		input.Write = write
		return f.UploadPart(input)
	},
	"copy-part": func(f *fixture, write object.Write, upload *object.CompleteInput) (any, error) {
		part := object.PartName{UploadID: upload.UploadID, PartNumber: 2}
		return f.UploadPartCopy(&object.PartCopyInput{Write: write, PartName: part, Source: object.CopySource{Name: getName("source")}})
	},
	"complete": func(f *fixture, write object.Write, upload *object.CompleteInput) (any, error) {
		return f.CompleteUpload(&object.CompleteInput{Write: write, UploadID: upload.UploadID, Parts: upload.Parts})
	},
	"abort": func(f *fixture, write object.Write, upload *object.CompleteInput) (any, error) {
		return nil, f.AbortUpload(&write, upload.UploadID)
	},
}

// prepareWrites stores "key" and "source", and returns the completion of an upload of "key" with one part.
func (f *fixture) prepareWrites() *object.CompleteInput {
	f.requirePut(newPut("key", "{}", "", unconditional))
	f.requirePut(newPut("source", "source", "", unconditional))
	uploadID, err := f.CreateUpload(newWrite("key", "", unconditional), object.Attributes{})
	require.NoError(f.t, err)
	part := f.requireResult(f.UploadPart(newPart("key", "part", "", uploadID, 1)))
	return &object.CompleteInput{Write: *newWrite("key", "", unconditional), UploadID: uploadID, Parts: []object.CompletedPart{{Number: 1, ETag: part.ETag.String()}}}
}

// runForEachWriteKind gives test a function that sends the kind's write of "key".
func runForEachWriteKind(t *testing.T, test func(f *fixture, sendWrite func(object.Caller) (any, error))) {
	for _, name := range slices.Sorted(maps.Keys(writeKinds)) {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(f *fixture) {
				upload := f.prepareWrites()
				test(f, func(caller object.Caller) (any, error) {
					return writeKinds[name](f, object.Write{Caller: caller, Name: getName("key")}, upload)
				})
			})
		})
	}
}
