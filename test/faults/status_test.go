package faults_test

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"tenure/internal/node/admin"
	"tenure/internal/platform/sched"
)

const (
	samplesPerScenario = 6
	sampleConcurrency  = 16
)

func getSampleBody(key string) []byte { return bytes.Repeat([]byte(key), 100) }

// writeSampleObjects adds objects to the volumes that are open now.
func (f *fixture) writeSampleObjects() {
	for range samplesPerScenario {
		key := fmt.Sprint("sample/", len(f.sampleKeys))
		_, err := f.probers[0].client.PutObject(f.t.Context(), &s3.PutObjectInput{Bucket: aws.String(bucketName), Key: &key, Body: bytes.NewReader(getSampleBody(key))})
		require.NoError(f.t, err)
		f.sampleKeys = append(f.sampleKeys, key)
	}
}

// requireSampleObjects reads objects of every age. The prober reads only what it has just written.
func (f *fixture) requireSampleObjects() {
	require.NoError(f.t, sched.RunParallel(sched.NewSystem(), len(f.sampleKeys), sampleConcurrency, func(index int) error {
		key := f.sampleKeys[index]
		output, err := f.probers[0].client.GetObject(f.t.Context(), &s3.GetObjectInput{Bucket: aws.String(bucketName), Key: &key})
		if err != nil {
			return fmt.Errorf("key %q: %w", key, err)
		}
		defer output.Body.Close()
		body, err := io.ReadAll(output.Body)
		if err == nil && !bytes.Equal(body, getSampleBody(key)) {
			err = fmt.Errorf("key %q has a wrong body", key)
		}
		return err
	}))
}

// waitUntilNamed returns the first status with a problem that names the given node or host.
func (f *fixture) waitUntilNamed(name string) *admin.Status {
	return f.waitUntilNamedBy(name, func(status *admin.Status) bool { return status.IsNamed(name) })
}

func (f *fixture) waitUntilNamedBy(name string, hasExpectedProblem func(*admin.Status) bool) *admin.Status {
	for start := time.Now(); ; time.Sleep(probeInterval) {
		status := f.GetAdminClient().ReadStatus()
		if hasExpectedProblem(status) {
			return status
		}
		require.Less(f.t, time.Since(start), maxOutage, "no expected problem names %s; problems: %q", name, status.FormatProblems())
	}
}

// stopSafeNodes kills a node or a host that status calls safe to stop, requires that every key is still
// served, and starts it again. It prefers the affected role, for which a wrong answer is likeliest.
func (f *fixture) stopSafeNodes(status *admin.Status) {
	// The candidates depend on timing, so they must not consume the schedule's random source.
	random := rand.New(rand.NewPCG(f.random.Uint64(), 0))
	candidates := f.listSafeStops(status)
	if affected := f.FindProcess(f.affectedName); affected != nil {
		hasOtherRolesOnly := func(stopped []*process) bool {
			return !slices.ContainsFunc(stopped, func(p *process) bool { return p.Role == affected.Role })
		}
		if preferred := slices.DeleteFunc(slices.Clone(candidates), hasOtherRolesOnly); len(preferred) > 0 {
			candidates = preferred
		}
	}
	if len(candidates) == 0 {
		return
	}
	f.safeStopCount++
	stopped := candidates[random.IntN(len(candidates))]
	f.t.Logf("    stopping %s despite: %.200s", strings.Join(listNames(stopped), ", "), status.FormatProblems())
	for _, p := range stopped {
		f.killProcess(p)
	}
	f.requireService()
	f.requireSampleObjects()
	for _, p := range stopped {
		f.launchProcess(p)
	}
	f.requireService()
}

// listSafeStops omits the gateways of the probers, and the nodes that the scenario controls.
func (f *fixture) listSafeStops(status *admin.Status) (stops [][]*process) {
	for _, node := range status.Nodes {
		if p := f.FindProcess(node.Name); p != nil && node.SafeToStop {
			stops = append(stops, []*process{p})
		}
	}
	for _, host := range status.Hosts {
		if processes := f.listHostProcesses(host.Name); host.SafeToStop && slices.Equal(slices.Sorted(slices.Values(listNames(processes))), slices.Sorted(slices.Values(host.Nodes))) {
			stops = append(stops, processes)
		}
	}
	return slices.DeleteFunc(stops, func(stopped []*process) bool {
		return slices.ContainsFunc(stopped, func(p *process) bool {
			return p.Name == f.affectedName || !p.IsRunning() || !status.FindNode(p.Name).IsRunning() ||
				slices.ContainsFunc(f.probers, func(probing *prober) bool { return probing.gatewayName == p.Name })
		})
	})
}

func listNames(processes []*process) (names []string) {
	for _, p := range processes {
		names = append(names, p.Name)
	}
	return names
}
