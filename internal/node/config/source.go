package config

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/pelletier/go-toml/v2"
)

// Source is what a process has of its configuration before it calls another.
type Source struct {
	// Path is a configuration file or its directory. Only a process that joins may leave it empty.
	Path string
	// SecretsDirectory, if set, replaces cluster.secrets_directory.
	SecretsDirectory string
	// ClusterID, if set, is cluster.id. A file must not contradict it.
	ClusterID string
}

// Load returns the validated configuration of a process that does not join.
func (s Source) Load() (*Config, error) { return s.buildConfig(getDefaults(), (*Config).findProblems) }

// LoadCredentials returns a Config of which only cluster.id, the secrets and TLS are validated. Those suffice to call a node.
func (s Source) LoadCredentials() (*Config, error) {
	if s.Path == "" && s.SecretsDirectory == "" {
		return nil, errors.New("--join needs the cluster's secrets; pass --secrets-directory and --cluster-id, or --config")
	} else if s.Path == "" && s.ClusterID == "" {
		return nil, errors.New("--join needs --cluster-id, since a restored copy of a cluster has the same secrets; 'tenure status' prints the ID")
	}
	return s.buildConfig(getDefaults(), func(config *Config) []problem {
		return slices.DeleteFunc(config.findProblems(), func(found problem) bool {
			isSecret := slices.ContainsFunc(config.listSecrets(), func(secret secretField) bool { return secret.key == found.path })
			return !isSecret && found.path != "cluster.id" && found.path != "tls"
		})
	})
}

// LoadJoined returns the validated configuration of a process that has received shared, a result of Config.EncodeShared.
// The nodes are those of shared. Every other key that the file at Path has takes precedence.
func (s Source) LoadJoined(shared []byte) (*Config, error) {
	base := getDefaults()
	// The sender may run the next release, which has further keys.
	if err := toml.Unmarshal(shared, base); err != nil {
		return nil, fmt.Errorf("decode the cluster's configuration: %w", err)
	}
	nodes := base.Nodes
	base.Nodes = nil
	return s.buildConfig(base, func(config *Config) []problem {
		config.Nodes = nodes
		return config.findProblems()
	})
}

// EncodeShared returns the document that a node sends to one that joins. It has no secret.
func (c *Config) EncodeShared() (document []byte, err error) {
	shared := *c
	shared.Cluster.SecretsDirectory = ""
	for _, secret := range shared.listSecrets() {
		*secret.value = ""
	}
	for _, path := range []*string{&shared.S3.CertificateFile, &shared.S3.KeyFile} {
		if *path != "" {
			if *path, err = filepath.Abs(*path); err != nil {
				return nil, err
			}
		}
	}
	return toml.Marshal(shared)
}

// buildConfig applies s to config, and returns it unless findProblems reports any.
func (s Source) buildConfig(config *Config, findProblems func(*Config) []problem) (_ *Config, err error) {
	var lines map[string]int
	path := resolvePath(s.Path)
	if path != "" {
		document, err := os.ReadFile(path)
		if err != nil {
			return nil, fmt.Errorf("read the configuration: %w", err)
		}
		if lines, err = decodeDocument(path, document, config); err != nil {
			return nil, err
		}
	}
	if config.Cluster.ID = cmp.Or(config.Cluster.ID, s.ClusterID); s.ClusterID != "" && s.ClusterID != config.Cluster.ID {
		return nil, fmt.Errorf("--cluster-id is %q, and %s has cluster.id %q; correct or remove one", s.ClusterID, path, config.Cluster.ID)
	}
	if s.SecretsDirectory != "" {
		if config.Cluster.SecretsDirectory, err = filepath.Abs(s.SecretsDirectory); err != nil {
			return nil, err
		}
	}
	if err := config.readSecrets(path); err != nil {
		return nil, err
	}
	if path == "" {
		config.TLS.Enabled = config.TLS.Authority+config.TLS.Certificate+config.TLS.Key != ""
	}
	if err := describeProblems(path, lines, findProblems(config)); err != nil {
		return nil, err
	}
	config.resolveRelativePaths(path)
	return config, nil
}

func (c *Config) resolveRelativePaths(filePath string) {
	paths := []*string{&c.S3.CertificateFile, &c.S3.KeyFile}
	for index := range c.Nodes {
		paths = append(paths, &c.Nodes[index].DataDirectory)
	}
	for _, path := range paths {
		*path = resolveRelativePath(filePath, *path)
	}
}

// resolveRelativePath resolves path, which may be empty, against the directory of the file at filePath.
func resolveRelativePath(filePath, path string) string {
	if path == "" || filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(filepath.Dir(filePath), path)
}
