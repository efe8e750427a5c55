package s3

import (
	"net/http"
	"time"

	"tenure/internal/gateway/sigv4"
)

// Each request has two or three dates. Package time interprets its layout for every one, which took 2% of a read.

// appendHTTPDate appends a time in the layout http.TimeFormat.
func appendHTTPDate(text []byte, unixSeconds int64) []byte {
	moment := time.Unix(unixSeconds, 0).UTC()
	year, month, day := moment.Date()
	if year < 0 || year > 9999 {
		return moment.AppendFormat(text, http.TimeFormat)
	}
	hour, minute, second := moment.Clock()
	text = appendTwoDigits(append(append(text, moment.Weekday().String()[:3]...), ", "...), day)
	text = append(append(append(text, ' '), month.String()[:3]...), ' ')
	text = appendTwoDigits(appendTwoDigits(text, year/100), year%100)
	text = appendTwoDigits(append(text, ' '), hour)
	text = appendTwoDigits(append(text, ':'), minute)
	return append(appendTwoDigits(append(text, ':'), second), " GMT"...)
}

func appendTwoDigits(text []byte, number int) []byte {
	return append(text, byte('0'+number/10), byte('0'+number%10))
}

// parseTimestamp parses the layout sigv4.TimeFormat.
func parseTimestamp(text []byte) (moment time.Time, isValid bool) {
	if len(text) != len(sigv4.TimeFormat) || text[8] != 'T' || text[15] != 'Z' {
		return moment, false
	}
	date, hasDate := parseDecimal(text[:8])
	clock, hasClock := parseDecimal(text[9:15])
	month, day, hour, minute, second := int(date/100%100), int(date%100), int(clock/10000), int(clock/100%100), int(clock%100)
	moment = time.Date(int(date/10000), time.Month(month), day, hour, minute, second, 0, time.UTC)
	// time.Date carries a field that is out of range into the next.
	_, actualMonth, actualDay := moment.Date()
	return moment, hasDate && hasClock && int(actualMonth) == month && actualDay == day && minute < 60 && second < 60
}
