package config

import (
	"bytes"
	"fmt"
	"os"
	"reflect"
	"slices"

	"tenure/internal/node/datadir"
)

// PrepareClusterIDChange returns a function that atomically sets cluster.id in the file that Load(path) reads.
// Every other byte of the file stays, and so do its owner and mode.
func PrepareClusterIDChange(path, clusterID string) (save func() error, err error) {
	path = resolvePath(path)
	document, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	expected := getDefaults()
	_, err = decodeDocument(path, document, expected)
	if err != nil {
		return nil, err
	}
	previousID := expected.Cluster.ID
	if previousID == clusterID {
		return func() error { return nil }, nil
	}
	expected.Cluster.ID = clusterID
	// The parser tells the key's value from other occurrences of the ID, in every syntax of TOML.
	for offset := range document {
		if rest, isOccurrence := bytes.CutPrefix(document[offset:], []byte(previousID)); isOccurrence {
			edited := slices.Concat(document[:offset], []byte(clusterID), rest)
			found := getDefaults()
			if _, err := decodeDocument(path, edited, found); err == nil && reflect.DeepEqual(found, expected) {
				return func() error {
					if err := datadir.RewriteFile(path, edited); err != nil {
						return fmt.Errorf("set cluster.id to %q in %s: %w; repeat this command, or edit the file", clusterID, path, err)
					}
					return nil
				}, nil
			}
		}
	}
	return nil, fmt.Errorf("%s: write cluster.id %q without escape sequences, so that it can be replaced", path, previousID)
}
