//go:build !amd64

package index

import "unsafe"

func prefetchLine(unsafe.Pointer) {}
