// Package prefetch loads the state of a request into the processor's cache before it is needed.
//
// That state has left the cache by the time its batch ends, and in a virtual machine each miss costs about as much as a system call.
// A batch knows which request comes next, so the misses can overlap one another, or the work for the current request. See journal/batched-requests.md.
package prefetch

import (
	"sync"
	"unsafe"
)

// LoadValue starts to load all of *value, and does not wait for it. value may be nil.
func LoadValue[Value any](value *Value) {
	if value != nil {
		loadRange(unsafe.Pointer(value), unsafe.Sizeof(*value))
	}
}

// Pool is a sync.Pool that prefetches the value which it will return next. Its zero value is ready to use.
type Pool[Value any] struct{ values sync.Pool }

// Get returns nil if the pool is empty.
func (p *Pool[Value]) Get() *Value {
	value, _ := p.values.Get().(*Value)
	if next, _ := p.values.Get().(*Value); next != nil {
		LoadValue(next)
		p.values.Put(next) // It takes the processor's private slot, so the values that are put later do not precede it.
	}
	return value
}

// GetOrNew returns a zero Value if the pool is empty.
func (p *Pool[Value]) GetOrNew() *Value {
	if value := p.Get(); value != nil {
		return value
	}
	return new(Value)
}

// Put adds value to the pool.
func (p *Pool[Value]) Put(value *Value) { p.values.Put(value) }

// MaxDepth is the length of the longest Chain.
const MaxDepth = 3

// Chain is an object that refers to further state of its request. A batch loads one depth of all its requests before the next, so it waits for no single miss.
type Chain interface {
	// LoadState starts to load the object itself at depth 0. At any other, it passes depth-1 to the object that it refers to.
	LoadState(depth int)
}

// LoadChain calls LoadState if value is a Chain.
func LoadChain(value any, depth int) {
	if chain, isChain := value.(Chain); isChain {
		chain.LoadState(depth)
	}
}

// LoadLink implements Chain for value, which refers to *next.
func LoadLink[Value, Next any](value *Value, next *Next, depth int) {
	if depth == 0 {
		LoadValue(value)
	} else {
		LoadChain(*next, depth-1)
	}
}
