package s3

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/gateway/http1"
	"tenure/internal/gateway/sigv4"
)

func FuzzDatesAgreeWithPackageTime(f *testing.F) {
	for index, text := range []string{"20270108T093750Z", "20240229T235959Z", "20270229T000000Z", "20271301T000000Z", "20270100T000000Z", "20270101T240000Z", "20270101T006000Z", "+0270101T000000Z"} {
		f.Add(text, int64(index-2)*7_654_321_987*int64(index))
	}
	f.Fuzz(func(t *testing.T, text string, unixSeconds int64) {
		require.Equal(t, time.Unix(unixSeconds, 0).UTC().Format(http.TimeFormat), string(appendHTTPDate(nil, unixSeconds)))
		expected, err := time.Parse(sigv4.TimeFormat, text)
		actual, isValid := parseTimestamp([]byte(text))
		require.Equal(t, err == nil && expected.Format(sigv4.TimeFormat) == text, isValid)
		require.True(t, !isValid || actual.Equal(expected))
	})
}

func TestControlCharactersAreFoundAtEveryIndex(t *testing.T) {
	for _, filler := range []byte{' ', '\t', '~', 0x80, 0xff} {
		for character := range 256 {
			for index := range 20 {
				text, expected := slices.Repeat([]byte{filler}, 20), 20
				if text[index] = byte(character); character < ' ' && character != '\t' || character == 0x7f {
					expected = index
				}
				require.Equal(t, expected, http1.FindControlCharacter(text), "%q", text)
			}
		}
	}
}
