package archiverestore

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// TimeExamples describes what ParseTime accepts.
const TimeExamples = `"2030-01-31 14:05", 2030-01-31T14:05:00Z, 14:05, "yesterday 23:00", "90 minutes ago" or latest`

// maxClockSkew is how far a time may be in the future. A later one is more likely in the wrong zone than meant as the newest restore point.
const maxClockSkew = time.Minute

var (
	agePattern     = regexp.MustCompile(`^(\d+(?:\.\d+)?|an?) ?([a-z]+)[ ,]*`)
	zonePattern    = regexp.MustCompile(`^(.*:\d\d(?:[.,]\d+)?(?: ?[AP]M)?) ?(Z|UTC|GMT|[+-]\d\d(?::?\d\d)?(?: UTC)?)$`)
	dayPattern     = regexp.MustCompile(`^(TODAY|YESTERDAY) (?:AT )?`)
	unitsBySuffix  = buildUnits()
	timeOfDayForms = []string{"15:04:05", "15:04", "3:04:05PM", "3:04PM", "3:04:05 PM", "3:04 PM"}
	// In datedForms, "@" stands for one of timeOfDayForms. The last two are those of HTTP and of date(1).
	datedForms = []string{"2006-1-2T@", "2006-1-2 @", "2006/1/2 @", "2006-1-2", "2006/1/2", "MON, 2 JAN 2006 @", "MON JAN 2 @ MST 2006"}
)

func buildUnits() map[string]time.Duration {
	units := map[string]time.Duration{}
	for names, unit := range map[string]time.Duration{
		"s sec secs second seconds": time.Second, "m min mins minute minutes": time.Minute, "h hr hrs hour hours": time.Hour,
		"d day days": 24 * time.Hour, "w week weeks": 7 * 24 * time.Hour,
	} {
		for name := range strings.FieldsSeq(names) {
			units[name] = unit
		}
	}
	return units
}

// ParseTime returns the moment that text describes, or the zero time for the latest. A time without a zone is in that of now.
func ParseTime(text string, now time.Time) (time.Time, error) {
	normalized := strings.Join(strings.Fields(strings.ToLower(text)), " ")
	if normalized == "latest" || normalized == "now" {
		return time.Time{}, nil
	}
	moment, isValid := parseAge(normalized, now)
	var wallTime time.Time
	if !isValid {
		moment, wallTime, isValid = parseCalendarTime(strings.ToUpper(normalized), now)
	}
	switch {
	case !isValid || moment.IsZero():
		return time.Time{}, fmt.Errorf("%q is no time; write it like %s. A zone must be UTC or an offset such as +02:00", text, TimeExamples)
	case !wallTime.IsZero() && !isOnlyInstant(moment, wallTime):
		return time.Time{}, fmt.Errorf("%q is skipped or repeated by a change of this machine's zone; add an offset such as +02:00, or UTC", text)
	case moment.Sub(now) > maxClockSkew:
		return time.Time{}, fmt.Errorf("%q is in the future: it is %s, and this machine's clock shows %s",
			text, moment.Format(time.RFC3339), now.Format(time.RFC3339))
	}
	return moment, nil
}

// parseAge parses "2 hours ago", "1h30m ago", "-2h", "2h" and "@" followed by Unix seconds.
func parseAge(text string, now time.Time) (moment time.Time, isValid bool) {
	if digits, isUnixTime := strings.CutPrefix(text, "@"); isUnixTime {
		seconds, err := strconv.ParseUint(digits, 10, 40)
		return time.Unix(int64(seconds), 0), err == nil
	}
	const maxAge = 100 * 365 * 24 * time.Hour
	var age float64
	for text = strings.TrimPrefix(strings.TrimSuffix(text, " ago"), "-"); text != ""; isValid = true {
		match := agePattern.FindStringSubmatch(text)
		if match == nil || unitsBySuffix[match[2]] == 0 {
			return time.Time{}, false
		}
		count, err := strconv.ParseFloat(match[1], 64)
		if err != nil { // "a" or "an"
			count = 1
		}
		age, text = age+count*float64(unitsBySuffix[match[2]]), text[len(match[0]):]
	}
	return now.Add(-time.Duration(age)), isValid && age <= float64(maxAge)
}

// isOnlyInstant reports whether moment, and no other instant, is wallTime in the zone of moment. wallTime has the zone UTC.
func isOnlyInstant(moment, wallTime time.Time) bool {
	isFound := false
	for _, distance := range []time.Duration{-24 * time.Hour, 0, 24 * time.Hour} {
		_, offsetSeconds := moment.Add(distance).Zone()
		candidate := wallTime.Add(-time.Duration(offsetSeconds) * time.Second).In(moment.Location())
		if _, actualSeconds := candidate.Zone(); actualSeconds == offsetSeconds {
			if isFound = true; !candidate.Equal(moment) {
				return false
			}
		}
	}
	return isFound
}

// parseCalendarTime also returns the date and time of text in the zone UTC, unless text has the abbreviation of a zone.
func parseCalendarTime(text string, now time.Time) (moment, wallTime time.Time, isValid bool) {
	if match := zonePattern.FindStringSubmatch(text); match != nil {
		zone, isValid := parseZone(match[2])
		if !isValid {
			return time.Time{}, time.Time{}, false
		}
		text, now = match[1], now.In(zone)
	}
	day := dayPattern.FindStringSubmatch(text)
	for _, timeOfDay := range timeOfDayForms {
		if parsed, err := time.Parse(timeOfDay, dayPattern.ReplaceAllString(text, "")); err == nil {
			year, month, dayOfMonth := now.Date()
			if day != nil && day[1] == "YESTERDAY" {
				dayOfMonth--
			}
			buildTime := func(zone *time.Location) time.Time {
				return time.Date(year, month, dayOfMonth, parsed.Hour(), parsed.Minute(), parsed.Second(), parsed.Nanosecond(), zone)
			}
			return buildTime(now.Location()), buildTime(time.UTC), true
		}
		for _, form := range datedForms {
			layout := strings.NewReplacer("@", timeOfDay, "MON", "Mon", "JAN", "Jan").Replace(form)
			// Package time takes an abbreviation that it does not know for UTC.
			if moment, err := time.ParseInLocation(layout, text, now.Location()); err == nil {
				name, _ := moment.Zone()
				if !strings.Contains(form, "MST") {
					wallTime, _ = time.Parse(layout, text)
				}
				return moment, wallTime, moment.Location() == now.Location() || name == "UTC" || name == "GMT"
			}
		}
	}
	return time.Time{}, time.Time{}, false
}

func parseZone(text string) (zone *time.Location, isValid bool) {
	if text == "Z" || text == "UTC" || text == "GMT" {
		return time.UTC, true
	}
	parsed, err := time.Parse("-0700", (strings.ReplaceAll(strings.TrimSuffix(text, " UTC"), ":", "") + "00")[:len("-0700")])
	_, offsetSeconds := parsed.Zone()
	return time.FixedZone("", offsetSeconds), err == nil
}

// ParseZoneRule returns the zone of a POSIX rule, such as JST-9. Package time reads one only as the footer of a zone file (RFC 8536).
func ParseZoneRule(rule string) (zone *time.Location, isValid bool) {
	// A header of version 2, counts for no transition and one type, and that type, whose name is "?". It applies if the rule is invalid.
	section := "TZif2" + strings.Repeat("\x00", 15+16) + "\x00\x00\x00\x01\x00\x00\x00\x02" + strings.Repeat("\x00", 6) + "?\x00"
	zone, err := time.LoadLocationFromTZData(rule, []byte(section+section+"\n"+rule+"\n"))
	if err != nil {
		return nil, false
	}
	name, _ := time.Now().In(zone).Zone()
	return zone, name != "?"
}
