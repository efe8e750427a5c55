package archiverestore

import (
	"testing"
	"time"
	_ "time/tzdata"

	"github.com/stretchr/testify/require"
)

var testNow = time.Date(2030, 1, 31, 15, 0, 0, 0, time.FixedZone("CET", 3600))

func TestTimesAsPeopleTypeThem(t *testing.T) {
	for expected, texts := range map[string][]string{
		"2030-01-31T13:05:00.000Z": {
			"2030-01-31 14:05", " 2030-01-31T14:05:00 ", "2030-1-31t14:05", "2030/01/31 14:05", "2030-01-31T13:05:00Z", "2030-01-31 13:05 utc", "2030-01-31T15:05+02:00",
			"2030-01-31 08:05:00 -0500", "2030-01-31 18:35 +05:30", "2030-01-31 14:05+01", "2030-01-31 13:05:00 +0000 UTC", "14:05", "13:05 UTC",
			"13:05Z", "today 14:05", "2:05pm",
			"Today at 2:05 PM", "Thu, 31 Jan 2030 13:05:00 GMT", "Thu Jan 31 14:05:00 CET 2030", "Thu Jan 31 01:05:00 PM UTC 2030",
			"55 minutes ago", "55m ago", "-55m", "55min", "0.5h 25m ago", "@1896095100",
		},
		"2030-01-31T13:05:07.250Z": {"2030-01-31T13:05:07.250Z", "14:05:07.25", "2030-01-31 14:05:07,250"},
		"2030-01-30T23:00:00.000Z": {"2030-01-31", "15 hours ago"},
		"2030-01-30T14:00:00.000Z": {"yesterday 15:00", "a day ago", "1d"},
		"0001-01-01T00:00:00.000Z": {"latest", "NOW"},
	} {
		for _, text := range texts {
			parsed, err := ParseTime(text, testNow)
			require.NoError(t, err)
			require.Equal(t, expected, parsed.UTC().Format(TimeLayout), text)
		}
	}
}

func TestAmbiguousOrFutureTimeIsRefused(t *testing.T) {
	for _, text := range []string{
		"", "ago", "5", "yesterday", "01/02/2030", "2030-02-30", "25:00", "2 months ago", "14:05 PST", "Thu Jan 31 05:05:00 PST 2030", "14:05 +99",
		"99999999999 days ago", "0001-01-01T00:00:00Z",
	} {
		_, err := ParseTime(text, testNow)
		require.ErrorContains(t, err, "is no time", text)
	}
	for _, text := range []string{"15:30", "2030-01-31 14:30Z", "2031-01-01"} {
		_, err := ParseTime(text, testNow)
		require.ErrorContains(t, err, "is in the future", text)
	}
}

func FuzzParseTime(f *testing.F) {
	for _, text := range []string{"2030-01-31T13:05:07.250+02:00", "1h 30 minutes ago", "yesterday at 2:05 pm", "@1", "Thu Jan 31 14:05:00 CET 2030"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		parsed, err := ParseTime(text, testNow)
		if err != nil || parsed.UTC().Year() <= 1 {
			return
		}
		require.LessOrEqual(t, parsed.Sub(testNow), maxClockSkew)
		reparsed, err := ParseTime(parsed.UTC().Format(TimeLayout), testNow)
		require.NoError(t, err)
		require.True(t, reparsed.Equal(parsed.Truncate(time.Millisecond)))
	})
}

// Bug 1343. In 2030, summer time begins on March 31, and ends on October 27.
func TestTimeAroundAChangeOfZoneIsExactOrRefused(t *testing.T) {
	zone, err := time.LoadLocation("Europe/Berlin")
	require.NoError(t, err)
	parsed, err := ParseTime("yesterday 02:30", time.Date(2030, time.March, 31, 12, 0, 0, 0, zone))
	require.NoError(t, err)
	require.Equal(t, "2030-03-30T01:30:00.000Z", parsed.UTC().Format(TimeLayout))
	now := time.Date(2030, time.October, 27, 12, 0, 0, 0, zone)
	for _, text := range []string{"02:30", "2030-10-27 02:30", "2030-03-31 02:30"} {
		_, err := ParseTime(text, now)
		require.ErrorContains(t, err, "add an offset", text)
	}
	for _, text := range []string{"03:00", "02:30 +01:00", "Sun Oct 27 02:30:00 CEST 2030", "1 hour ago"} {
		_, err := ParseTime(text, now)
		require.NoError(t, err, text)
	}
}
