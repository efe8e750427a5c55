package node

import (
	"log/slog"
	"math"
	"os"
)

// reloadOnHangup handles SIGHUP, which tools that renew certificates or rotate logs send. It never ends the process.
func reloadOnHangup(hangups <-chan os.Signal, running service, logger *slog.Logger) {
	for range hangups {
		if gateway, ok := running.(*gatewayService); ok {
			gateway.reloadFiles()
		} else {
			logger.Info("SIGHUP has no effect on this role; restart the node to apply a changed configuration")
		}
	}
}

func (g *gatewayService) reloadFiles() {
	if g.accessLog != nil {
		g.accessLog.RequestReopen()
	}
	if g.keyPair == nil {
		g.Logger.Info("SIGHUP reloads no certificate, because s3.certificate_file is not set")
	} else if err := g.keyPair.Reload(); err != nil {
		g.Logger.Error("reloading s3.certificate_file and s3.key_file failed, so the previous certificate stays in use", "error", err)
	} else {
		g.Logger.Info("reloaded the certificate", "expires_at", g.keyPair.GetExpiry())
	}
}

// getCertificateExpiry returns Unix seconds, or infinity for a gateway that serves plain HTTP.
func (g *gatewayService) getCertificateExpiry() float64 {
	if g.keyPair == nil {
		return math.Inf(1)
	}
	return float64(g.keyPair.GetExpiry().Unix())
}
