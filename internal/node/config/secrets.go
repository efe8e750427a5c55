package config

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"unicode/utf8"

	"tenure/internal/node/datadir"
)

// This file moves the secrets between a Config and a directory with one file for each, as Kubernetes, Docker and systemd provide them.

// secretField is a string field of a table of Config that has the tag secret:"true".
type secretField struct {
	// key, such as "cluster.secret", is also the name of its file.
	key   string
	value *string
}

func (c *Config) listSecrets() (secrets []secretField) {
	for table, values := range reflect.ValueOf(c).Elem().Fields() {
		if values.Kind() != reflect.Struct {
			continue
		}
		for field, value := range values.Fields() {
			if pointer, isString := value.Addr().Interface().(*string); isString && field.Tag.Get("secret") != "" {
				secrets = append(secrets, secretField{key: getKeyName(table) + "." + getKeyName(field), value: pointer})
			}
		}
	}
	return secrets
}

// IsSecret reports whether key, such as "s3.secret_key", names a secret.
func IsSecret(key string) bool {
	return slices.ContainsFunc(new(Config).listSecrets(), func(secret secretField) bool { return secret.key == key })
}

// getSecretsDirectory resolves cluster.secrets_directory for the configuration file at path.
func (c *Config) getSecretsDirectory(path string) string {
	return resolveRelativePath(path, c.Cluster.SecretsDirectory)
}

// readSecrets sets each secret that has a file in cluster.secrets_directory. path is that of the configuration file.
func (c *Config) readSecrets(path string) error {
	directory, fileCount := c.getSecretsDirectory(path), 0
	if directory == "" {
		return nil
	}
	for _, secret := range c.listSecrets() {
		switch stored, err := readSecret(directory, secret.key); {
		case errors.Is(err, fs.ErrNotExist):
			continue
		case err != nil:
			return err
		case *secret.value != "" && normalizeSecret(*secret.value) != stored:
			return fmt.Errorf("%s has one value in the configuration file and another in %s; remove one", secret.key, filepath.Join(directory, secret.key))
		default:
			*secret.value = stored
		}
		fileCount++
	}
	if fileCount == 0 {
		return fmt.Errorf("the secrets directory %s is missing, or has no file such as cluster.secret; write them with 'tenure secrets'", directory)
	}
	return nil
}

func readSecret(directory, key string) (string, error) {
	return ReadSecretFile(filepath.Join(directory, key))
}

// ReadSecretFile returns the content of the file at path, without what editors and shells add to it.
func ReadSecretFile(path string) (string, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return "", fmt.Errorf("read a secret: %w", err)
	}
	value := normalizeSecret(string(content))
	if !utf8.ValidString(value) || strings.ContainsRune(value, 0) {
		return "", fmt.Errorf("%s is not UTF-8 text; save it as UTF-8 or ASCII instead of UTF-16", path)
	} else if value == "" {
		return "", fmt.Errorf("%s is empty; write the secret into it", path)
	}
	return value, nil
}

func normalizeSecret(text string) string {
	return strings.TrimSpace(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(strings.TrimPrefix(text, byteOrderMark)))
}

// WriteSecrets creates directory with a file for each secret that c uses, and returns their names. It replaces no file.
func (c *Config) WriteSecrets(directory string) (names []string, err error) {
	if entries, _ := os.ReadDir(directory); len(entries) > 0 {
		return nil, fmt.Errorf("%s is not empty, and a running cluster may depend on its secrets; choose another directory", directory)
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	for _, secret := range c.listSecrets() {
		// A node that joins without a configuration file uses TLS if it has a certificate.
		if *secret.value == "" || strings.HasPrefix(secret.key, "tls.") && !c.TLS.Enabled {
			continue
		}
		if err := datadir.WriteFile(filepath.Join(directory, secret.key), []byte(normalizeSecret(*secret.value)+"\n")); err != nil {
			return nil, err
		}
		names = append(names, secret.key)
	}
	return names, nil
}
