package deploy

import (
	"fmt"
	"slices"
	"testing"

	"tenure/internal/platform/knownissue"
)

// checkStatefulSets returns the first error of check. It accepts a StatefulSet whose pods Kubernetes does not update.
func checkStatefulSets(t *testing.T, rendered release, check func(*manifest) error) error {
	for _, role := range []string{"storage", "backend"} {
		if set := rendered.findWorkload(t, role); set.Spec.UpdateStrategy.Type != "OnDelete" {
			if err := check(set); err != nil {
				return err
			}
		}
	}
	return nil
}

// A restarted pod has a new address, and its name resolves to the old one for the TTL of the cluster's DNS, which is 30 s under kubeadm.
func TestRollingUpdateWaitsForTheNameOfARestartedPod(t *testing.T) {
	const ttlSeconds = 30
	rendered := renderChart(t, "storage.replicas=3")
	knownissue.Check(t, 1390, checkStatefulSets(t, rendered, func(set *manifest) error {
		if rendered.findObject(t, set.Spec.ServiceName, "Service").Spec.ClusterIP == "None" && set.Spec.MinReadySeconds < ttlSeconds {
			return fmt.Errorf("%s has minReadySeconds=%d, expected at least %d", set.Metadata.Name, set.Spec.MinReadySeconds, ttlSeconds)
		}
		return nil
	}))
}

// Under the policy Parallel, Kubernetes deletes the outdated pod with the highest number without checking the others.
func TestUnreadyPodHoldsBackARollingUpdate(t *testing.T) {
	rendered := renderChart(t, "storage.replicas=3")
	hasHook := slices.ContainsFunc(rendered, func(object manifest) bool { return object.Metadata.Annotations["helm.sh/hook"] == "pre-upgrade" })
	knownissue.Check(t, 1390, checkStatefulSets(t, rendered, func(set *manifest) error {
		if set.Spec.PodManagementPolicy == "Parallel" && !hasHook {
			return fmt.Errorf("%s has podManagementPolicy=Parallel, and no hook checks the status before an update", set.Metadata.Name)
		}
		return nil
	}))
}
