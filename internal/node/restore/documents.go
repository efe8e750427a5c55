package restore

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"

	"tenure/internal/node/config"
	"tenure/internal/node/datadir"
)

// document is a file that operators carry between hosts. Checksum detects an edit, and ignores white space.
type document struct {
	Checksum string          `json:"checksum"`
	Content  json.RawMessage `json:"content"`
}

func computeChecksum(content []byte) (string, error) {
	var compact bytes.Buffer
	err := json.Compact(&compact, content)
	return fmt.Sprintf("%08x", crc32.Checksum(compact.Bytes(), crc32.MakeTable(crc32.Castagnoli))), err
}

// WriteDocument atomically writes value to path for ReadDocument, and creates the parent directory.
func WriteDocument(path string, value any) error {
	content, err := json.Marshal(value)
	if err != nil {
		return err
	}
	checksum, err := computeChecksum(content)
	if err = errors.Join(err, os.MkdirAll(filepath.Dir(path), 0o700)); err != nil {
		return err
	}
	return datadir.WriteJSON(path, document{Checksum: checksum, Content: content})
}

// ReadDocument decodes the file that WriteDocument wrote into value. It refuses an edited file, and one with fields that value lacks.
func ReadDocument(path string, value any) error {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := decodeDocument(encoded, value); err != nil {
		return fmt.Errorf("%s is damaged, edited or from another command or release (%w); copy it again unchanged, or repeat the step that wrote it", path, err)
	}
	return nil
}

func decodeDocument(encoded []byte, value any) error {
	var found document
	if err := json.Unmarshal(bytes.TrimPrefix(encoded, []byte("\ufeff")), &found); err != nil {
		return err
	}
	if checksum, err := computeChecksum(found.Content); err != nil || checksum != found.Checksum {
		return errors.New("its checksum does not match")
	}
	decoder := json.NewDecoder(bytes.NewReader(found.Content))
	decoder.DisallowUnknownFields()
	return decoder.Decode(value)
}

func getDescriptionPath(directory, name string) string {
	return filepath.Join(directory, name+".directory.json")
}

// WriteDescriptions writes one file for each description into directory.
func WriteDescriptions(directory string, descriptions []datadir.Description) (err error) {
	for _, description := range descriptions {
		err = errors.Join(err, WriteDocument(getDescriptionPath(directory, description.Node), description))
	}
	return err
}

// ReadDescriptions returns the descriptions that directory has for the nodes of settings.
func ReadDescriptions(directory string, settings *config.Config) (descriptions []datadir.Description, err error) {
	if _, err := os.Stat(directory); err != nil {
		return nil, fmt.Errorf("%w; inspect every host first", err)
	}
	for _, node := range settings.Nodes {
		var description datadir.Description
		if err := ReadDocument(getDescriptionPath(directory, node.Name), &description); err == nil {
			descriptions = append(descriptions, description)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return descriptions, nil
}
