package jsonpatch

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	reference "github.com/evanphx/json-patch/v5"
	"github.com/stretchr/testify/require"

	"tenure/internal/object"
)

// applyText parses patch and applies it, and checks that the document's size stays exact and that a refusal changes nothing.
func applyText(t testing.TB, document *Document, patch string) (string, *Refusal) {
	before := string(document.AppendText(nil))
	parsed, refusal := ParsePatch([]byte(patch))
	if refusal == nil {
		refusal = document.Apply(parsed, object.MaxDocumentBytes)
	}
	after := string(document.AppendText(nil))
	require.Len(t, after, document.size)
	if refusal != nil {
		require.Equal(t, before, after)
	}
	return after, refusal
}

func parseText(t testing.TB, text string) *Document {
	document, refusal := ParseDocument([]byte(text))
	require.Nil(t, refusal)
	return document
}

func TestOperations(t *testing.T) {
	for _, test := range []struct{ document, patch, expected string }{
		{`{"a":1}`, `[]`, `{"a":1}`},
		{`{"b":1,"a":2}`, `[{"op":"add","path":"/0","value": [ null ] }]`, `{"b":1,"a":2,"0":[null]}`},
		{`{"b":1,"a":2}`, `[{"op":"add","path":"/b","value":null,"from":7,"other":true}]`, `{"b":null,"a":2}`},
		{`[1,2]`, `[{"op":"add","path":"/-","value":3},{"op":"add","path":"/0","value":0},{"op":"add","path":"/4","value":4}]`, `[0,1,2,3,4]`},
		{`{"a":1,"b":2}`, `[{"op":"remove","path":"/a"},{"op":"add","path":"/a","value":3},{"op":"remove","path":"/b"}]`, `{"a":3}`},
		{`{"a/b":{"m~n":1},"":2}`, `[{"op":"replace","path":"/a~1b/m~0n","value":"x"},{"op":"remove","path":"/"}]`, `{"a/b":{"m~n":"x"}}`},
		{`{"a":{"b":1},"c":[0]}`, `[{"op":"test-absent","path":"/a/c"},{"op":"test-absent","path":"/x/y"},{"op":"test-absent","path":"/c/1"},{"op":"add","path":"/a/c","value":2}]`, `{"a":{"b":1,"c":2},"c":[0]}`},
		{`{"a":1}`, `[{"op":"remove","path":"/a"},{"op":"test-absent","path":"/a"}]`, `{}`},
		{`[1,2,3,4]`, `[{"op":"move","from":"/1","path":"/3"}]`, `[1,3,4,2]`},
		{`{"a":1,"b":2}`, `[{"op":"move","from":"/a","path":"/a"}]`, `{"a":1,"b":2}`},
		{`{"a":{"b":1}}`, `[{"op":"move","from":"/a","path":""}]`, `{"b":1}`},
		{`{"a":[1]}`, `[{"op":"copy","from":"","path":"/b"},{"op":"add","path":"/b/a/-","value":2}]`, `{"a":[1],"b":{"a":[1,2]}}`},
		{`7`, `[{"op":"replace","path":"","value":{}},{"op":"add","path":"/<\"\n","value":1}]`, `{"<\"\n":1}`},
		{`{"a":{"x":1.0,"y":["\u0041",-0]}}`, `[{"op":"test","path":"/a","value":{"y":["A",0e5],"\u0078":10E-1}}]`, `{"a":{"x":1.0,"y":["\u0041",-0]}}`},
		{
			"{\n \"z\": 12345678901234567890.10e+2, \"\\u00e9\": \"\\/ é <\", \"n\": 1 }", `[{"op":"test","path":"/é","value":"/ é <"},{"op":"replace","path":"/n","value":1.50}]`,
			`{"z":12345678901234567890.10e+2,"\u00e9":"\/ é <","n":1.50}`,
		},
	} {
		actual, refusal := applyText(t, parseText(t, test.document), test.patch)
		require.Nil(t, refusal, test.patch)
		require.Equal(t, test.expected, actual)
	}
}

func repeatOperation(operation string, count int) string {
	return "[" + strings.Repeat(operation+",", count-1) + operation + "]"
}

func nestArrays(depth int) string { return strings.Repeat("[", depth) + strings.Repeat("]", depth) }

func TestRefusalsNameTheirCause(t *testing.T) {
	const document = `{"n":9007199254740993,"list":[1,2],"text":"1"}`
	for _, test := range []struct {
		patch   string
		cause   error
		message string
	}{
		{``, object.ErrMalformedPatch, "array"},
		{"\ufeff[]", object.ErrMalformedPatch, "byte order mark"},
		{"\xff\xfe[\x00]\x00", object.ErrMalformedPatch, "UTF-16"},
		{"[\x00]\x00", object.ErrMalformedPatch, "UTF-16"},
		{"\x1f\x8b\x08", object.ErrMalformedPatch, "gzip"},
		{`[{"op":"test-absent","path":"/list/-","value":1}]`, object.ErrMalformedPatch, `takes no member "value"`},
		{`[{"op":"test-absent","path":"/list/1"}]`, object.ErrPreconditionFailed, `operation 0 (test-absent "/list/1"): the document has a value`},
		{`[{"op":"add","path":"/new","value":null},{"op":"test-absent","path":"/new"}]`, object.ErrPreconditionFailed, "operation 1"},
		{`null`, object.ErrMalformedPatch, "array"},
		{`[{"op":"add"`, object.ErrMalformedPatch, "at byte 12"},
		{`[] []`, object.ErrMalformedPatch, "at byte 3"},
		{`[1]`, object.ErrMalformedPatch, `"/0" has the wrong type`},
		{`[null]`, object.ErrMalformedPatch, `"op" is ""`},
		{`[{"op":"add","op":"remove","path":"/n"}]`, object.ErrMalformedPatch, "duplicate"},
		{`[{"op":"add","path":"/a","value":{"x":1,"x":2}}]`, object.ErrMalformedPatch, "duplicate"},
		{`[{"op":"ADD","path":"/n","value":1}]`, object.ErrMalformedPatch, `"op" is "ADD"`},
		{`[{"op":"add","path":"/n"}]`, object.ErrMalformedPatch, `"value"`},
		{`[{"op":"add","path":null,"value":1}]`, object.ErrMalformedPatch, `"path" must be a string`},
		{`[{"op":"copy","path":"/a"}]`, object.ErrMalformedPatch, `"from" must be a string`},
		{`[{"op":"remove","path":"n"}]`, object.ErrMalformedPatch, "not a JSON Pointer"},
		{`[{"op":"remove","path":"/~2"}]`, object.ErrMalformedPatch, "not a JSON Pointer"},
		{`[{"op":"remove","path":""}]`, object.ErrMalformedPatch, "whole document"},
		{`[{"op":"move","from":"/list","path":"/list/0"}]`, object.ErrMalformedPatch, "into itself"},
		{`[{"op":"remove","path":"/n"},{"op":"remove","path":"/n"}]`, object.ErrPatchPathNotFound, `operation 1 (remove "/n")`},
		{`[{"op":"add","path":"/text/a","value":1}]`, object.ErrPatchPathNotFound, "parent"},
		{`[{"op":"add","path":"/list/3","value":1}]`, object.ErrPatchPathNotFound, "from 0 to 2"},
		{`[{"op":"replace","path":"/list/01","value":1}]`, object.ErrPatchPathNotFound, "no value"},
		{`[{"op":"remove","path":"/list/-"}]`, object.ErrPatchPathNotFound, "no value"},
		{`[{"op":"move","from":"/absent","path":"/absent"}]`, object.ErrPatchPathNotFound, `"from"`},
		{`[{"op":"test","path":"/n","value":9007199254740992}]`, object.ErrPreconditionFailed, "differs"},
		{`[{"op":"test","path":"/text","value":1}]`, object.ErrPreconditionFailed, "differs"},
		{`[{"op":"test","path":"/list","value":{"0":1,"1":2}}]`, object.ErrPreconditionFailed, "differs"},
		{`[{"op":"test","path":"/absent","value":null}]`, object.ErrPreconditionFailed, "no value"},
		{repeatOperation(`{"op":"test","path":"/text","value":"1"}`, object.MaxPatchOperations+1), object.ErrPatchLimit, "1001 operations"},
		{repeatOperation(`{"op":"copy","from":"","path":"/list/-"}`, 40), object.ErrPatchLimit, "would have"},
		{`[{"op":"add","path":"/a","value":` + nestArrays(object.MaxDocumentDepth) + `}]`, object.ErrPatchLimit, "nested 101 deep"},
		{
			`[{"op":"add","path":"/a","value":` + nestArrays(object.MaxDocumentDepth-1) + `},{"op":"move","from":"/a","path":"/list/0"}]`,
			object.ErrPatchLimit, "operation 1",
		},
	} {
		_, refusal := applyText(t, parseText(t, document), test.patch)
		require.NotNil(t, refusal, "%.100s", test.patch)
		require.ErrorIs(t, refusal, test.cause, "%.100s", test.patch)
		require.Contains(t, refusal.Message, test.message)
	}
}

func TestLimitsHoldAfterEachOperation(t *testing.T) {
	document := parseText(t, `["`+strings.Repeat("x", object.MaxDocumentBytes-6)+`"]`)
	_, refusal := applyText(t, document, `[{"op":"add","path":"/-","value":10},{"op":"remove","path":"/1"}]`)
	require.ErrorIs(t, refusal, object.ErrPatchLimit)
	_, refusal = applyText(t, document, `[{"op":"add","path":"/-","value":1}]`)
	require.Nil(t, refusal)
	_, refusal = applyText(t, document, repeatOperation(`{"op":"move","from":"/0","path":"/1"}`, 10))
	require.ErrorContains(t, refusal, "move and copy")
}

func TestDocumentsThatCannotBePatched(t *testing.T) {
	for _, text := range []string{"", " ", "text", `{"a":1} 2`, `{"a":1,"\u0061":2}`, "\"\xff\"", `{"a":`, "\xef\xbb\xbf{}"} {
		_, refusal := ParseDocument([]byte(text))
		require.NotNil(t, refusal, "%q", text)
		require.ErrorIs(t, refusal, object.ErrNotJSON)
	}
	parseText(t, nestArrays(object.MaxDocumentDepth))
	_, refusal := ParseDocument([]byte(nestArrays(object.MaxDocumentDepth + 1)))
	require.ErrorIs(t, refusal, object.ErrPatchLimit)
}

func TestRemovedMembersAreFreed(t *testing.T) {
	document := parseText(t, `{"kept":0,"0":0}`)
	for index := range 100 {
		_, refusal := applyText(t, document, fmt.Sprintf(`[{"op":"move","from":"/%d","path":"/%d"}]`, index, index+1))
		require.Nil(t, refusal)
	}
	require.Equal(t, `{"kept":0,"100":0}`, string(document.AppendText(nil)))
	require.LessOrEqual(t, len(document.root.container.children), 4)
}

func generateOperation(random *rand.Rand) string {
	choose := func(options ...string) string { return options[random.IntN(len(options))] }
	generatePath := func() string {
		path := choose("/a", "/b", "/c")
		for range random.IntN(3) {
			path += choose("/a", "/b", "/0", "/1", "/-")
		}
		return path
	}
	return fmt.Sprintf(`{"op":%q,"path":%q,"from":%q,"value":%s}`, choose("add", "add", "add", "remove", "replace", "move", "copy", "test"),
		generatePath(), generatePath(), choose(`1`, `"s"`, `[]`, `{}`, `[1,{"a":1}]`, `{"b":[1],"a":{}}`))
}

// The reference parses the whole document for each patch, so it also checks the state that earlier rollbacks left.
func TestRandomPatchesAgreeWithAnotherImplementation(t *testing.T) {
	options := reference.NewApplyOptions()
	options.SupportNegativeIndices = false
	appliedCount := 0
	for seed := range uint64(200) {
		random, text := rand.New(rand.NewPCG(seed, 0)), `{"a":[1],"b":{"a":1}}`
		document := parseText(t, text)
		for range 100 {
			patch := "[" + generateOperation(random)
			for range random.IntN(3) {
				patch += "," + generateOperation(random)
			}
			patch += "]"
			actual, refusal := applyText(t, document, patch)
			if refusal != nil && refusal.Cause == object.ErrMalformedPatch { //nolint:errorlint // Cause is never wrapped.
				continue // The reference accepts some moves of a value into itself.
			}
			decoded, err := reference.DecodePatch([]byte(patch))
			require.NoError(t, err)
			expected, err := decoded.ApplyWithOptions([]byte(text), options)
			require.Equal(t, err == nil, refusal == nil, "seed %d: %s on %s: %v, %v", seed, patch, text, err, refusal)
			if err == nil {
				require.JSONEq(t, string(expected), actual, "seed %d: %s on %s", seed, patch, text)
				appliedCount++
			}
			text = actual
		}
	}
	require.Greater(t, appliedCount, 1000)
}

func FuzzApply(f *testing.F) {
	f.Add(`{"a":[1,{"b":2.0}]}`, `[{"op":"test","path":"/a/1","value":{"b":2}},{"op":"move","from":"/a/0","path":"/c"},{"op":"remove","path":"/a"}]`)
	f.Fuzz(func(t *testing.T, text, patch string) {
		if document, refusal := ParseDocument([]byte(text)); refusal == nil {
			for range 2 {
				after, _ := applyText(t, document, patch)
				require.True(t, json.Valid([]byte(after)), after)
			}
		}
	})
}

// BenchmarkPatch changes one member of a 64 KiB manifest, here and with the reference library.
func BenchmarkPatch(b *testing.B) {
	var members []string
	for index := range 1024 {
		members = append(members, fmt.Sprintf(`"artifact-%04d":"%045d"`, index, index))
	}
	text, patch := "{"+strings.Join(members, ",")+"}", []byte(`[{"op":"replace","path":"/artifact-0500","value":"new"}]`)
	b.Run("apply", func(b *testing.B) {
		document := parseText(b, text)
		for b.Loop() {
			if parsed, _ := ParsePatch(patch); document.Apply(parsed, object.MaxDocumentBytes) != nil {
				b.Fatal("the patch was refused")
			}
		}
	})
	b.Run("encode", func(b *testing.B) {
		document := parseText(b, text)
		document.root.expand(&document.costs)
		var encoded []byte
		for b.Loop() {
			encoded = document.AppendText(encoded[:0])
		}
	})
	b.Run("reference", func(b *testing.B) {
		for b.Loop() {
			decoded, _ := reference.DecodePatch(patch)
			_, err := decoded.Apply([]byte(text))
			require.NoError(b, err)
		}
	})
}
