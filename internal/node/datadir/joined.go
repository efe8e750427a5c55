package datadir

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
)

// JoinedNodesFileName holds a JSON object with the name of each joined node that a backend server has last heard, by address.
const JoinedNodesFileName = "joined-nodes.json"

// SaveJoinedNodes implements roster.Store.
func (d *Directory) SaveJoinedNodes(names map[string]string, isComplete bool) error {
	path, saved := filepath.Join(filepath.Dir(d.identityPath), JoinedNodesFileName), map[string]string{}
	if !isComplete {
		if err := readOptionalJSON(path, &saved); err != nil {
			return err
		}
	}
	if maps.Copy(saved, names); len(saved) == 0 {
		return removeIfPresent(path)
	}
	return WriteJSON(path, saved)
}

// ReadJoinedNodes returns the names of SaveJoinedNodes by address. A copy has none, since those nodes belong to its original.
func (s *Stopped) ReadJoinedNodes() (names map[string]string, err error) {
	if !s.Description.IsCopy {
		err = readOptionalJSON(filepath.Join(s.Path, JoinedNodesFileName), &names)
	}
	return names, err
}

// RemoveJoinedNodes records that none of those nodes runs.
func (s *Stopped) RemoveJoinedNodes() error {
	return removeIfPresent(filepath.Join(s.Path, JoinedNodesFileName))
}

func removeIfPresent(path string) error {
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
