// Package deploy renders the Helm chart, and runs the commands and the configuration of its pods as processes. It needs no Kubernetes.
package deploy

import (
	"bytes"
	"errors"
	"flag"
	"io"
	"os/exec"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"
)

const (
	repositoryRoot = "../.."
	requiredValues = "clusterId=example,secretName=tenure-secrets,image.tag=test"
)

var helmPath = flag.String("helm", "", "the `path` of helm, which `make test-chart` installs")

// manifest has the fields of the chart's objects that decide what runs.
type manifest struct {
	Kind     string
	Metadata struct {
		Name        string
		Annotations map[string]string
	}
	Data map[string]string
	Spec struct {
		Replicas       *int
		MaxUnavailable int `yaml:"maxUnavailable"`
		// Selector has the labels of a Service, and "matchLabels" for other kinds.
		Selector                 map[string]any
		ServiceName              string `yaml:"serviceName"`
		ClusterIP                string `yaml:"clusterIP"`
		PublishNotReadyAddresses bool   `yaml:"publishNotReadyAddresses"`
		Ports                    []struct {
			Name       string
			TargetPort string `yaml:"targetPort"`
		}
		Template podTemplate

		PodManagementPolicy string                `yaml:"podManagementPolicy"`
		MinReadySeconds     int                   `yaml:"minReadySeconds"`
		UpdateStrategy      struct{ Type string } `yaml:"updateStrategy"`
	}
}

type podTemplate struct {
	Metadata struct{ Labels, Annotations map[string]any }
	Spec     struct {
		Containers []container
		Volumes    []struct {
			Name      string
			ConfigMap struct{ Name string } `yaml:"configMap"`
			Secret    struct {
				SecretName string `yaml:"secretName"`
			}
		}
	}
}

type container struct {
	Args []string
	Env  []struct {
		Name, Value string
		ValueFrom   struct {
			FieldRef struct {
				FieldPath string `yaml:"fieldPath"`
			} `yaml:"fieldRef"`
		} `yaml:"valueFrom"`
	}
	Ports []struct {
		Name          string
		ContainerPort int `yaml:"containerPort"`
	}
	VolumeMounts []struct {
		Name      string
		MountPath string `yaml:"mountPath"`
	} `yaml:"volumeMounts"`
	StartupProbe   probe `yaml:"startupProbe"`
	LivenessProbe  probe `yaml:"livenessProbe"`
	ReadinessProbe probe `yaml:"readinessProbe"`
}

type probe struct {
	HTTPGet struct{ Path, Port string } `yaml:"httpGet"`
}

type release []manifest

func runHelm(t *testing.T, arguments ...string) ([]byte, error) {
	if *helmPath == "" {
		t.Skip("run `make test-chart`")
	}
	command := exec.CommandContext(t.Context(), *helmPath, append(arguments, repositoryRoot+"/deploy/helm/tenure")...)
	command.Env = []string{"HOME=" + t.TempDir()}
	return command.CombinedOutput()
}

func renderChart(t *testing.T, values string) (rendered release) {
	output, err := runHelm(t, "template", "--namespace=builds", "--set="+requiredValues, "--set="+values, "store")
	require.NoError(t, err, string(output))
	for decoder := yaml.NewDecoder(bytes.NewReader(output)); ; {
		var next manifest
		err := decoder.Decode(&next)
		if errors.Is(err, io.EOF) {
			return rendered
		}
		require.NoError(t, err)
		rendered = append(rendered, next)
	}
}

func (r release) findObject(t *testing.T, name string, kinds ...string) *manifest {
	index := slices.IndexFunc(r, func(object manifest) bool { return object.Metadata.Name == name && slices.Contains(kinds, object.Kind) })
	require.GreaterOrEqual(t, index, 0, "the chart has no %v named %s", kinds, name)
	return &r[index]
}

func (r release) findWorkload(t *testing.T, role string) *manifest {
	return r.findObject(t, "store-"+role, "Deployment", "StatefulSet")
}

func TestChartHasABudgetForEachRole(t *testing.T) {
	output, err := runHelm(t, "lint", "--strict", "--set="+requiredValues)
	require.NoError(t, err, string(output))
	rendered := renderChart(t, "gateway.maxReplicas=40")
	scaled := renderChart(t, "storage.replicas=5,backend.replicas=6,metadata.replicas=4")
	edited := renderChart(t, "config.cluster.copies=3")
	for _, role := range []string{"gateway", "metadata", "storage", "backend"} {
		workload, budget := rendered.findWorkload(t, role), rendered.findObject(t, "store-"+role, "PodDisruptionBudget")
		require.Equal(t, workload.Spec.Template.Metadata.Labels, workload.Spec.Selector["matchLabels"])
		require.Equal(t, workload.Spec.Selector, budget.Spec.Selector)
		require.Equal(t, 1, budget.Spec.MaxUnavailable)
		require.Equal(t, workload.Spec.Template, scaled.findWorkload(t, role).Spec.Template, "scaling must restart no pod")
		require.NotEqual(t, workload.Spec.Template, edited.findWorkload(t, role).Spec.Template, "a changed setting must restart the pods")
	}
	rendered.findObject(t, "store-gateway", "HorizontalPodAutoscaler")
	require.Nil(t, rendered.findWorkload(t, "gateway").Spec.Replicas, "an upgrade must not undo the autoscaler's choice")
}

func TestChartRefusesUnsafeValues(t *testing.T) {
	for values, expected := range map[string]string{
		"clusterId=":              "set clusterId",
		"secretName=":             "set secretName",
		"backend.replicas=2":      "backend.replicas at least 3",
		"config.cluster.secret=x": "belongs in the Secret",
	} {
		output, err := runHelm(t, "template", "--set="+requiredValues, "--set="+values, "store")
		require.Error(t, err)
		require.Contains(t, string(output), expected)
	}
}
