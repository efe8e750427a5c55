package accesslog

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var sampleEntry = Entry{
	Time: time.Unix(1e9, 123456789), Duration: 4 * time.Millisecond, KeyID: "runner-17", Authentication: "signature", Address: "10.1.2.3:51234",
	Operation: "PutObject", Bucket: "cache", Key: "cas/" + strings.Repeat("0123456789abcdef", 4), IfNoneMatch: []byte("*"), Status: 200,
	ETag: []byte("0123456789abcdef0123456789abcdef"), ByteCount: 8192, RequestID: []byte("3b45e9b782ba4216"), IdempotencyKey: []byte("0b9c2f0e-6f0c-4c55-9d5e-0d7c8a1f3b21"),
}

func openLog(t testing.TB, path string) *Log {
	log, err := Open(path, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	return log
}

func TestBlockedFileDropsAndCountsLines(t *testing.T) {
	path := filepath.Join(t.TempDir(), "pipe")
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	reader, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	require.NoError(t, err)
	defer reader.Close()
	log, line := openLog(t, path), sampleEntry.AppendLine(nil)
	lineCount := 3 * maxPendingBytes / len(line)
	for range lineCount {
		log.AddLine(line)
	}
	closed := make(chan error)
	go func() { closed <- log.Close(context.Background()) }()
	content, err := io.ReadAll(reader)
	require.NoError(t, err)
	require.NoError(t, <-closed)
	writtenCount, droppedCount := log.GetCounts()
	require.Greater(t, droppedCount, uint64(lineCount/4))
	require.EqualValues(t, lineCount, writtenCount+droppedCount)
	require.True(t, bytes.Equal(bytes.Repeat(line, int(writtenCount)), content))
}

func TestFullDiskDropsAndCountsLines(t *testing.T) {
	log := openLog(t, "/dev/full")
	log.AddLine(sampleEntry.AppendLine(nil))
	require.NoError(t, log.Close(t.Context()))
	writtenCount, droppedCount := log.GetCounts()
	require.Equal(t, []uint64{0, 1}, []uint64{writtenCount, droppedCount})
}

// FuzzLine checks that any key yields one line of valid JSON that decodes to the key.
func FuzzLine(f *testing.F) {
	f.Add("a\"b\\c\n\x1b[2J\x7f\u009bé☃\xff\xe2\x98")
	f.Fuzz(func(t *testing.T, key string) {
		line := (&Entry{Key: key, IfMatch: []byte(key)}).AppendLine(nil)
		require.Equal(t, len(line)-1, bytes.IndexFunc(line, func(character rune) bool { return character < ' ' }))
		var decoded struct {
			Key     string
			IfMatch string `json:"if_match"`
		}
		require.NoError(t, json.Unmarshal(line, &decoded))
		expected := string([]rune(key[:min(len(key), maxValueBytes)]))
		require.Equal(t, []string{expected, expected}, []string{decoded.Key, decoded.IfMatch})
	})
}

func BenchmarkAppendLine(b *testing.B) {
	b.ReportAllocs()
	var line []byte
	for b.Loop() {
		line = sampleEntry.AppendLine(line[:0])
	}
}

// BenchmarkStandardHandler is the baseline of BenchmarkAppendLine.
func BenchmarkStandardHandler(b *testing.B) {
	b.ReportAllocs()
	handler, e := slog.NewJSONHandler(io.Discard, nil), &sampleEntry
	for b.Loop() {
		record := slog.NewRecord(e.Time, slog.LevelInfo, "", 0)
		record.AddAttrs(slog.String("key_id", e.KeyID), slog.String("authentication", e.Authentication), slog.String("address", e.Address),
			slog.String("operation", e.Operation), slog.String("bucket", e.Bucket), slog.String("key", e.Key), slog.String("if_none_match", string(e.IfNoneMatch)),
			slog.Int("status", e.Status), slog.String("etag", string(e.ETag)), slog.Int64("bytes", e.ByteCount), slog.Int64("duration_us", e.Duration.Microseconds()),
			slog.String("request_id", string(e.RequestID)), slog.String("idempotency_key", string(e.IdempotencyKey)))
		if err := handler.Handle(b.Context(), record); err != nil {
			b.Fatal(err)
		}
	}
}
