package index

import (
	"fmt"
	"strconv"
	"strings"

	"tenure/internal/cluster/clustermap"
)

// The name of a run or manifest is "<prefix>-<epoch>-<nonce>-<sequence>", and the
// backend key of one of its values is "<name>/<number>". Numbers are hexadecimal.
const (
	manifestNamePrefix = "manifest"
	runNamePrefix      = "run"
	// afterValuesSuffix, appended to a name, sorts after each of that name's keys and before those of other names.
	afterValuesSuffix = "/~"
)

func formatName(prefix string, epoch clustermap.Version, nonce uint64, sequence uint32) string {
	return fmt.Sprintf("%s-%016x-%016x-%08x", prefix, uint64(epoch), nonce, sequence)
}

// getValueKey pads number to six digits. It is on the path of a lookup, where package fmt would grow the task's stack.
func getValueKey(name string, number uint32) string {
	digits := strconv.FormatUint(uint64(number), 16)
	return name + "/000000"[:7-min(len(digits), 6)] + digits
}

// parseValueKey returns the name and the epoch in key, or ok == false if key has another form.
func parseValueKey(key string) (name string, epoch clustermap.Version, ok bool) {
	name, _, hasNumber := strings.Cut(key, "/")
	fields := strings.Split(name, "-")
	if !hasNumber || len(fields) != 4 {
		return "", 0, false
	}
	number, err := strconv.ParseUint(fields[1], 16, 64)
	return name, clustermap.Version(number), err == nil
}
