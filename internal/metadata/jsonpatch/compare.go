package jsonpatch

import (
	"bytes"
	"strconv"
	"strings"
)

// isEqual compares as the operation "test" does: objects in any order, strings by their characters, and numbers by their value.
func isEqual(actual, expected *value, budget *costs) bool {
	if actual.container == nil && bytes.Equal(actual.text, expected.text) {
		return true
	}
	actualChildren, expectedChildren := actual.expand(budget), expected.expand(budget)
	switch {
	case actualChildren != nil && expectedChildren != nil:
		return hasEqualChildren(actualChildren, expectedChildren, budget)
	case actualChildren != nil || expectedChildren != nil || !budget.chargeRead(len(actual.text)):
		return false
	case actual.text[0] == '"' && expected.text[0] == '"':
		return unquote(actual.text) == unquote(expected.text)
	}
	actualNumber, isNumber := parseNumber(actual.text)
	expectedNumber, isExpectedNumber := parseNumber(expected.text)
	return isNumber && isExpectedNumber && actualNumber == expectedNumber
}

// hasEqualChildren requires that no member of expected has been removed.
func hasEqualChildren(actual, expected *container, budget *costs) bool {
	if actual.isObject() != expected.isObject() || actual.getCount() != expected.getCount() {
		return false
	}
	for index := range expected.getCount() {
		entry, actualIndex, found := expected.getChild(index), index, true
		if expected.isObject() {
			actualIndex, found = actual.indexes[unquote(entry.quotedName)]
		}
		if !found || !isEqual(actual.getChild(actualIndex).value, entry.value, budget) {
			return false
		}
	}
	return true
}

// number is digits × 10^exponent. digits has no leading or trailing zero, and zero is the zero value.
// It is exact, whereas float64 would equate integers that differ beyond 2^53.
type number struct {
	isNegative bool
	digits     string
	exponent   int64
}

// parseNumber returns false if valid JSON text is no number, or has an exponent beyond 62 bits.
func parseNumber(text []byte) (number, bool) {
	unsigned, isNegative := strings.CutPrefix(strings.ToLower(string(text)), "-")
	if unsigned[0] < '0' || unsigned[0] > '9' {
		return number{}, false
	}
	mantissa, exponentText, hasExponent := strings.Cut(unsigned, "e")
	integer, fraction, _ := strings.Cut(mantissa, ".")
	padded := strings.TrimLeft(integer+fraction, "0")
	parsed := number{isNegative: isNegative, digits: strings.TrimRight(padded, "0")}
	if parsed.digits == "" {
		return number{}, true
	}
	var err error
	if hasExponent {
		parsed.exponent, err = strconv.ParseInt(exponentText, 10, 63)
	}
	parsed.exponent += int64(len(padded) - len(parsed.digits) - len(fraction))
	return parsed, err == nil
}
