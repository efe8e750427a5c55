package s3

import (
	"math"
	"strconv"
)

// parameterList holds the decoded query parameters, in their order of transmission.
type parameterList []pair

func (l parameterList) findParameter(name string) (value []byte, found bool) {
	for _, parameter := range l {
		if string(parameter.Name) == name {
			return parameter.Value, true
		}
	}
	return nil, false
}

func (l parameterList) hasParameter(name string) bool {
	_, found := l.findParameter(name)
	return found
}

func (l parameterList) getParameter(name string) string {
	value, _ := l.findParameter(name)
	return string(value)
}

// parseCountParameter returns a non-negative parameter, clipped to maximum.
func (l parameterList) parseCountParameter(name string, defaultValue, maximum int) (int, error) {
	text, _ := l.findParameter(name)
	return parseCount(name, text, defaultValue, maximum)
}

// parseCount parses the parameter or header name, whose value is text, and clips it to maximum.
func parseCount(name string, text []byte, defaultValue, maximum int) (int, error) {
	if len(text) == 0 {
		return defaultValue, nil
	}
	value, ok := parseDecimal(text)
	if !ok {
		return 0, newArgumentError("%s must be a non-negative integer, not %.100q.", name, text)
	}
	return int(min(value, int64(maximum))), nil
}

// parseDecimal parses unsigned decimal digits, and saturates at math.MaxInt64.
func parseDecimal(text []byte) (int64, bool) {
	if len(text) == 0 {
		return 0, false
	}
	for _, character := range text {
		if character-'0' > 9 {
			return 0, false
		}
	}
	value, _ := strconv.ParseUint(string(text), 10, 64)
	return int64(min(value, math.MaxInt64)), true
}
