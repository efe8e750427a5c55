package cli

import (
	"fmt"
	"io"
)

// checkedWriter keeps the last error of output, so that a command need not check each write.
type checkedWriter struct {
	output io.Writer
	err    error
}

func (w *checkedWriter) Write(data []byte) (int, error) {
	writtenBytes, err := w.output.Write(data)
	if err != nil {
		w.err = fmt.Errorf("the command has run, but its output is incomplete: %w", err)
	}
	return writtenBytes, err
}
