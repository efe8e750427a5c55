package index

import "unsafe"

//go:noescape
func prefetchLine(address unsafe.Pointer)
