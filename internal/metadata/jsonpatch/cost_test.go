package jsonpatch

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/object"
)

func measureHeapBytes() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // The second collection empties the pools.
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

func joinItems(count int, format func(index int) string) string {
	items := make([]string, count)
	for index := range items {
		items[index] = format(index)
	}
	return strings.Join(items, ",")
}

func formatZeros(count int) string { return "[" + strings.Repeat("0,", count-1) + "0]" }

func formatMembers(count int) string {
	return "{" + joinItems(count, func(index int) string { return `"` + strconv.FormatInt(int64(index), 36) + `":0` }) + "}"
}

func applyPatch(t *testing.T, document *Document, text string) *Refusal {
	patch, refusal := ParsePatch([]byte(text))
	require.Nil(t, refusal)
	return document.Apply(patch, object.MaxDocumentBytes)
}

func TestDocumentKeepsNoMemoryOfEarlierPatches(t *testing.T) {
	large := strings.Repeat("x", 100_000)
	for name, format := range map[string]string{
		"part of a copy":   `{"op":"copy","from":"/latest","path":"/#"},{"op":"remove","path":"/#/log"}`,
		"part of a value":  `{"op":"add","path":"/#","value":{"state":1,"log":"` + large + `"}},{"op":"remove","path":"/#/log"}`,
		"part of a move":   `{"op":"move","from":"/latest","path":"/#"},{"op":"move","from":"/#/log","path":"/log"},{"op":"add","path":"/latest","value":{"state":1}},{"op":"move","from":"/log","path":"/latest/log"}`,
		"whitespace":       `{"op":"add","path":"/#","value":[` + strings.Repeat(" ", len(large)) + `]}`,
		"part of a path":   `{"op":"add","path":"/` + large + `/#","value":1}`,
		"emptied elements": `{"op":"add","path":"/#","value":` + formatZeros(900) + `}` + strings.Repeat(`,{"op":"remove","path":"/#/0"}`, 899),
	} {
		t.Run(name, func(t *testing.T) {
			document := parseText(t, `{"latest":{"state":1,"log":"`+large+`"},"`+large+`":{}}`)
			initialBytes := measureHeapBytes()
			for index := range 300 {
				require.Nil(t, applyPatch(t, document, "["+strings.ReplaceAll(format, "#", strconv.Itoa(index))+"]"))
			}
			require.Less(t, measureHeapBytes()-initialBytes, 2*EstimateMemory(document.AppendText(nil)))
		})
	}
}

func TestPatchBeyondABoundIsRefused(t *testing.T) {
	expandCopies := func(text, token string, count int) string {
		cycle := `,{"op":"copy","from":"/a","path":"/b"},{"op":"test-absent","path":"/b/` + token + `"},{"op":"remove","path":"/b"}`
		return `[{"op":"add","path":"/a","value":` + text + `}` + strings.Repeat(cycle, count) + "]"
	}
	large := strings.Repeat("0", 2<<20)
	for _, test := range []struct{ document, patch, message string }{
		{`{}`, expandCopies(formatZeros(100_000), "100000", 80), "bytes of memory"},
		{`{}`, expandCopies(formatMembers(20_000), "absent", 90), "bytes of memory"},
		{`[1.` + large + `]`, repeatOperation(`{"op":"test","path":"/0","value":1}`, 40), "would read"},
		{strings.Repeat("[", 90) + `"` + large + `"` + strings.Repeat("]", 90), repeatOperation(`{"op":"test-absent","path":"`+strings.Repeat("/0", 90)+`/0"},{"op":"copy","from":"","path":""}`, 3), "that it enters"},
	} {
		document := parseText(t, test.document)
		_, refusal := applyText(t, document, test.patch)
		require.NotNil(t, refusal, "%.100s", test.patch)
		require.ErrorIs(t, refusal, object.ErrPatchLimit)
		require.Contains(t, refusal.Message, test.message)
		require.Nil(t, applyPatch(t, document, `[{"op":"replace","path":"","value":1}]`))
	}
}

func TestSmallPatchesOfTheDensestDocumentsMeetNoBound(t *testing.T) {
	for _, text := range []string{formatZeros(object.MaxDocumentBytes/2 - 100), formatMembers(470_000)} {
		document := parseText(t, text)
		for range 3 {
			require.Nil(t, applyPatch(t, document, repeatOperation(`{"op":"add","path":"/0","value":1},{"op":"remove","path":"/0"}`, object.MaxPatchOperations/2)))
		}
	}
}

func TestDeepestValueOfTheLargestDocumentCanBePatched(t *testing.T) {
	const depth = object.MaxDocumentDepth
	large := `"` + strings.Repeat("a", object.MaxDocumentBytes-1000) + `"`
	document := parseText(t, strings.Repeat(`{"a":`, depth-1)+"["+large+"]"+strings.Repeat("}", depth-1))
	actual, refusal := applyText(t, document, `[{"op":"add","path":"`+strings.Repeat("/a", depth-1)+`/-","value":1}]`)
	require.Nil(t, refusal)
	require.True(t, strings.HasSuffix(actual, `a",1]`+strings.Repeat("}", depth-1)))
}

func TestLongArrayAgreesWithASlice(t *testing.T) {
	random, expected := rand.New(rand.NewPCG(1, 0)), make([]string, 3000)
	for index := range expected {
		expected[index] = strconv.Itoa(index)
	}
	document := parseText(t, "["+strings.Join(expected, ",")+"]")
	for round := range 120 {
		changed, isGrowing, isRefused := slices.Clone(expected), round/20%2 == 1, round%4 == 3
		patch := joinItems(300, func(int) string {
			index := [...]int{0, len(changed), random.IntN(len(changed) + 1)}[random.IntN(3)]
			if isGrowing || len(changed) == 0 {
				changed = slices.Insert(changed, index, strconv.Itoa(random.Int()))
				return fmt.Sprintf(`{"op":"add","path":"/%d","value":%s}`, index, changed[index])
			}
			index = min(index, len(changed)-1)
			operations := fmt.Sprintf(`{"op":"test","path":"/%d","value":%s},{"op":"remove","path":"/%[1]d"}`, index, changed[index])
			changed = slices.Delete(changed, index, index+1)
			return operations
		})
		if isRefused {
			patch += `,{"op":"test-absent","path":""}`
		} else {
			expected = changed
		}
		actual, refusal := applyText(t, document, "["+patch+"]")
		require.Equal(t, isRefused, refusal != nil, "round %d: %v", round, refusal)
		require.Equal(t, "["+strings.Join(expected, ",")+"]", actual, "round %d", round)
	}
}

func TestCountedMemoryCoversTheHeap(t *testing.T) {
	const toleranceBytes = 64 << 10
	nested := strings.Repeat(`{"":`, 90) + "0" + strings.Repeat("}", 90)
	for _, test := range []struct{ document, patch string }{
		{formatZeros(200_000), "[" + joinItems(200, func(index int) string { return fmt.Sprintf(`{"op":"add","path":"/%d","value":0}`, index*1000) }) + "]"},
		{formatMembers(115_000), `[{"op":"add","path":"/new member","value":0}]`},
		{"{" + joinItems(900, func(index int) string { return fmt.Sprintf(`"%01100d":0`, index) }) + "}", `[{"op":"test-absent","path":"/a"}]`},
		{"[" + joinItems(100, func(int) string { return nested }) + "]", "[" + joinItems(100, func(index int) string {
			return fmt.Sprintf(`{"op":"test","path":"/%d","value":%s}`, index, nested)
		}) + "]"},
		{`{}`, "[" + joinItems(1000, func(index int) string { return fmt.Sprintf(`{"op":"add","path":"/%0200d","value":0}`, index) }) + "]"},
	} {
		initialBytes := measureHeapBytes()
		document := parseText(t, test.document)
		document.rebuildBytes = object.MaxPatchMemoryBytes
		require.Nil(t, applyPatch(t, document, test.patch))
		require.LessOrEqual(t, measureHeapBytes()-initialBytes, document.GetMemoryBytes()+toleranceBytes, "%.100s", test.patch)
		runtime.KeepAlive([]any{document, test})
	}
}

// BenchmarkLargeIndex adds a version to an index of nearly 4 MiB, and removes the oldest.
func BenchmarkLargeIndex(b *testing.B) {
	const versionCount = 40_000
	entry := `{"digest":"` + strings.Repeat("0", 64) + `"}`
	document := parseText(b, `{"versions":{`+joinItems(versionCount, func(index int) string { return fmt.Sprintf(`"%07d":%s`, index, entry) })+
		`},"newest_first":[`+joinItems(versionCount, strconv.Itoa)+`]}`)
	for index := 0; b.Loop(); index++ {
		patch, _ := ParsePatch(fmt.Appendf(nil, `[{"op":"add","path":"/versions/%07d","value":%s},{"op":"remove","path":"/versions/%07d"},`+
			`{"op":"add","path":"/newest_first/0","value":%[1]d},{"op":"remove","path":"/newest_first/%[4]d"}]`, versionCount+index, entry, index, versionCount))
		require.Nil(b, document.Apply(patch, object.MaxDocumentBytes))
	}
}
