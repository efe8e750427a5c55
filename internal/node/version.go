package node

import (
	"tenure/internal/node/admin"
	"tenure/internal/node/telemetry"
	"tenure/internal/platform/clusterversion"
)

// getVersionOptions follows openDataDirectory.
func (p *process) getVersionOptions() clusterversion.Options {
	options := clusterversion.Options{Supported: clusterversion.GetSupported(), Exit: p.reportFailure}
	if p.directory != nil {
		options.Active, options.Save = p.directory.GetClusterVersion(), p.directory.SaveClusterVersion
	}
	return options
}

func (p *process) describeVersions() admin.NodeVersions {
	offer := p.Transport.GetClusterVersion().GetOffer()
	return admin.NodeVersions{Min: offer.Supported.Min, Max: offer.Supported.Max, Active: offer.Active, OlderPeerHosts: p.Transport.ListOlderPeers()}
}

func (p *process) collectVersionMetrics(sample *telemetry.Sample) {
	offer := p.Transport.GetClusterVersion().GetOffer()
	sample.AddGauge("cluster_version", "The active cluster version, or 0 until the node has learned it.", float64(offer.Active))
	sample.AddGauge("max_cluster_version", "The highest cluster version of the node's release. It exceeds the active one until the upgrade is finalized.",
		float64(offer.Supported.Max))
}
