package node

import (
	"fmt"
	"path/filepath"

	"tenure/internal/gateway/accesslog"
	"tenure/internal/node/telemetry"
)

// openAccessLog returns nil unless s3.access_log_directory is set. Each gateway has its own file, since several can share a machine.
func (p *process) openAccessLog() (*accesslog.Log, error) {
	directory := p.settings.S3.AccessLogDirectory
	if directory == "" {
		return nil, nil
	}
	log, err := accesslog.Open(filepath.Join(directory, p.self.Name+".jsonl"), p.Logger)
	if err != nil {
		return nil, fmt.Errorf("s3.access_log_directory: %w", err)
	}
	return log, nil
}

func (g *gatewayService) collectAccessLogMetrics(sample *telemetry.Sample) {
	var writtenCount, droppedCount uint64
	if g.accessLog != nil {
		writtenCount, droppedCount = g.accessLog.GetCounts()
	}
	sample.AddCounter("s3_access_log_lines_total", "Lines written to the access log.", float64(writtenCount))
	sample.AddCounter("s3_access_log_dropped_lines_total", "Lines of the access log that were dropped because its file was slow or failed.", float64(droppedCount))
}
