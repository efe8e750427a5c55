package logging

import (
	"bytes"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBlockedDestinationCostsOnlyCountedRecords(t *testing.T) {
	const recordBytes, recordCount = 1 << 10, 3 * maxPendingBytes >> 10
	source, destination := io.Pipe()
	var writer *AsyncWriter
	totalDroppedCount := 0
	writer = NewAsyncWriter(destination, func(droppedCount int) {
		totalDroppedCount += droppedCount
		_, _ = io.WriteString(writer, "dropped\n")
	})
	for index := range recordCount {
		_, _ = fmt.Fprintf(writer, "%0*d\n", recordBytes-1, index)
	}
	go func() {
		writer.Close()
		<-writer.stopped
		_ = destination.Close()
	}()
	output, err := io.ReadAll(source)
	require.NoError(t, err)
	require.True(t, bytes.HasSuffix(output, []byte("dropped\n")))
	records := strings.Fields(strings.ReplaceAll(string(output), "dropped", ""))
	require.IsIncreasing(t, records)
	require.Equal(t, recordCount, len(records)+totalDroppedCount)
	require.LessOrEqual(t, len(records)*recordBytes, 2*maxPendingBytes)
}
