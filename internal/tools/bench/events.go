package bench

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"
)

// Event is a fault, or any other moment to mark on a timeline.
type Event struct {
	Time        time.Time `json:"time"`
	Description string    `json:"description"`
}

// ReadEvents reads a file in which each line has a time that ParseTime accepts, a space and a description.
func ReadEvents(path string) ([]Event, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var events []Event
	for index, line := range strings.Split(string(content), "\n") {
		timeText, description, _ := strings.Cut(strings.TrimSpace(line), " ")
		if timeText == "" {
			continue
		}
		eventTime, err := ParseTime(timeText)
		if err != nil {
			return nil, fmt.Errorf("%s:%d: %w", path, index+1, err)
		}
		events = append(events, Event{Time: eventTime, Description: description})
	}
	return events, nil
}

// ParseTime accepts Unix seconds, with an optional fraction, and RFC 3339.
func ParseTime(text string) (time.Time, error) {
	if seconds, err := strconv.ParseFloat(text, 64); err == nil && seconds > 0 && seconds < 1<<33 {
		return time.UnixMicro(int64(seconds * 1e6)), nil
	}
	parsed, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return parsed, fmt.Errorf("time %q must be Unix seconds or RFC 3339", text)
	}
	return parsed, nil
}
