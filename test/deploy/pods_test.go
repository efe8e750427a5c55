package deploy

import (
	"cmp"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/node/config"
)

// This file does for a pod what Kubernetes would. Processes share one network, file system and resolver, so it makes three
// substitutions in the rendered text: a loopback address for a DNS name and for "every interface", and a directory for each mount.

var (
	wildcardPattern = regexp.MustCompile(`(^|["=]):(\d+)`)
	dnsNamePattern  = regexp.MustCompile(`([\w-]+\.)?([\w-]+)\.builds\.svc\.cluster\.local`)
	variablePattern = regexp.MustCompile(`\$\((\w+)\)`)
)

type scheduler struct {
	t                  *testing.T
	executable, subnet string
	release            release
	// secrets has the directory of each Secret.
	secrets map[string]string
	// ips is indexed by the name of a pod.
	ips  map[string]string
	pods []*pod
}

type pod struct {
	*localcluster.Process
	workload *manifest
	ip, root string
	// environment begins the command of the process, and that of `kubectl exec`.
	environment []string
}

func (s *scheduler) getIP(podName string) string {
	if s.ips[podName] == "" {
		s.ips[podName] = fmt.Sprintf("%s.%d", s.subnet, 1+len(s.ips))
	}
	return s.ips[podName]
}

// resolveName returns the addresses that a headless Service publishes for name, with commas between them.
func (s *scheduler) resolveName(name string) string {
	parts := dnsNamePattern.FindStringSubmatch(name)
	service, workload := s.release.findObject(s.t, parts[2], "Service"), s.release.findObject(s.t, parts[2], "StatefulSet")
	require.True(s.t, service.Spec.ClusterIP == "None" && service.Spec.PublishNotReadyAddresses && workload.Spec.ServiceName == parts[2])
	require.Equal(s.t, workload.Spec.Template.Metadata.Labels, service.Spec.Selector)
	var ips []string
	for index := range *workload.Spec.Replicas {
		if podName := fmt.Sprintf("%s-%d", parts[2], index); parts[1] == "" || parts[1] == podName+"." {
			ips = append(ips, s.getIP(podName))
		}
	}
	require.NotEmpty(s.t, ips, name)
	return strings.Join(ips, ",")
}

func (s *scheduler) translateText(p *pod, text string) string {
	for _, mount := range p.getContainer().VolumeMounts {
		text = strings.ReplaceAll(text, mount.MountPath, p.root+mount.MountPath)
	}
	return wildcardPattern.ReplaceAllString(dnsNamePattern.ReplaceAllStringFunc(text, s.resolveName), "${1}"+p.ip+":${2}")
}

// mountVolumes also updates the files of a running pod.
func (s *scheduler) mountVolumes(p *pod) {
	for _, mount := range p.getContainer().VolumeMounts {
		directory := p.root + mount.MountPath
		require.NoError(s.t, os.MkdirAll(directory, 0o700))
		for _, volume := range p.workload.Spec.Template.Spec.Volumes {
			if volume.Name == mount.Name && volume.ConfigMap.Name != "" {
				for name, content := range s.release.findObject(s.t, volume.ConfigMap.Name, "ConfigMap").Data {
					require.NoError(s.t, os.WriteFile(filepath.Join(directory, name), []byte(s.translateText(p, content)), 0o600))
				}
			} else if info, _ := os.Lstat(directory); volume.Name == mount.Name && info.IsDir() {
				require.NoError(s.t, os.Remove(directory))
				require.NoError(s.t, os.Symlink(s.secrets[volume.Secret.SecretName], directory))
			}
		}
	}
}

func (s *scheduler) startPod(role string, index int) *pod {
	workload := s.release.findWorkload(s.t, role)
	name := fmt.Sprintf("%s-%d", workload.Metadata.Name, index)
	p := &pod{workload: workload, ip: s.getIP(name), root: s.t.TempDir(), environment: []string{"env", "-i", "GOMAXPROCS=2"}}
	s.mountVolumes(p)
	fields := map[string]string{
		"status.podIP": p.ip, "spec.nodeName": fmt.Sprint("machine-", index), "metadata.labels['apps.kubernetes.io/pod-index']": strconv.Itoa(index),
	}
	variables := map[string]string{}
	for _, variable := range p.getContainer().Env {
		variables[variable.Name] = cmp.Or(fields[variable.ValueFrom.FieldRef.FieldPath], s.translateText(p, variable.Value))
		require.NotEmpty(s.t, variables[variable.Name], variable.Name)
		p.environment = append(p.environment, variable.Name+"="+variables[variable.Name])
	}
	command := append(slices.Clone(p.environment), s.executable)
	for _, argument := range p.getContainer().Args {
		expanded := variablePattern.ReplaceAllStringFunc(argument, func(reference string) string { return variables[strings.Trim(reference, "$()")] })
		command = append(command, s.translateText(p, expanded))
	}
	p.Process = clustertest.NewProcess(s.t, config.Node{Name: name}, command)
	require.NoError(s.t, p.Start())
	s.pods = append(s.pods, p)
	return p
}

func (p *pod) getContainer() *container { return &p.workload.Spec.Template.Spec.Containers[0] }

// getAddress returns that of the container's port with portName, or "".
func (p *pod) getAddress(portName string) string {
	for _, port := range p.getContainer().Ports {
		if port.Name == portName {
			return config.JoinAddress(p.ip, port.ContainerPort)
		}
	}
	return ""
}

func (p *pod) passesProbe(check probe) bool {
	response, err := http.Get("http://" + p.getAddress(check.HTTPGet.Port) + check.HTTPGet.Path)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return response.StatusCode == http.StatusOK
}

// listEndpoints returns the addresses to which a Service forwards its port with portName.
func (s *scheduler) listEndpoints(serviceName, portName string) (addresses []string) {
	service := s.release.findObject(s.t, serviceName, "Service")
	for _, p := range s.pods {
		for _, port := range service.Spec.Ports {
			if port.Name == portName && p.IsRunning() && maps.Equal(service.Spec.Selector, p.workload.Spec.Template.Metadata.Labels) {
				addresses = append(addresses, p.getAddress(port.TargetPort))
			}
		}
	}
	require.NotEmpty(s.t, addresses)
	return addresses
}
