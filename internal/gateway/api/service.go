// Package api is what a front end may do in a gateway. It holds the rules that no protocol may vary: whose secret
// is valid, what a principal is permitted to do, how a denied retry gets its outcome (R15), the stamp of a request's
// arrival (R16), the check for a revocation (R30), and the memory that a sender may hold.
//
// A front end parses its protocol, and then:
//
//  1. gets a Request from Service.NewRequest, and sets its ID, ArrivedAt and Client;
//  2. calls Authenticate or AuthenticatePassword, unless the sender is anonymous;
//  3. may call Authorize or AuthorizeChange, to refuse the request before it reads the body;
//  4. calls AdmitMemory, and charges its buffers to Request.Memory;
//  5. calls any number of operations, and then Request.Memory.Release.
//
// Each operation authorizes itself, and overwrites the Caller of its input, so a front end cannot reach the Store with a
// permission that it has not checked. The latest decision is remembered, so step 3 costs nothing twice.
//
// StartPut and StartLookup do not wait for their results. LookUpObjects and PutObjects start many in one task of an event loop, so that
// they share their appends and their calls to each owner.
//
// A Request is a value that its front end keeps, and that allocates nothing. The package waits only through
// its Store and sched.Runtime, so it runs in a task of an event loop, in a goroutine, and in the simulator.
package api

import (
	"sync"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/gateway/admission"
	"tenure/internal/object"
	"tenure/internal/platform/sched"
)

// Options configures a Service.
type Options struct {
	// RootAccessKeyID and RootSecretKey are an administrator's credential. It is disabled if either is empty.
	RootAccessKeyID, RootSecretKey string
	// ClusterSecret is the input of accesskey.ResolveSecret for the keys that the Store finds. They are disabled if it is empty.
	ClusterSecret []byte
	// MaxBufferedBytes bounds the estimated memory of the reads, listings and received
	// bodies in flight. The Store bounds the memory of the content that it writes.
	MaxBufferedBytes int64
	// GoOnAnyLoop starts the task of a batch. By default it is the runtime's GoOnLoop.
	GoOnAnyLoop func(task func())
}

// GetDefaultOptions returns the production settings, with no credential.
func GetDefaultOptions() Options { return Options{MaxBufferedBytes: 2 << 30} }

// Service is shared by all front ends of a gateway. Any goroutine may use it.
type Service struct {
	store   Store
	runtime sched.Runtime
	options Options
	rootKey clustermap.AccessKey
	memory  *admission.Budget
	// getSessionCache allocates the cache when the first job sends a request.
	getSessionCache func() *sessionCache
}

// NewService returns a Service. store must wait only through runtime.
func NewService(store Store, runtime sched.Runtime, options Options) *Service {
	if options.GoOnAnyLoop == nil {
		options.GoOnAnyLoop = runtime.GoOnLoop
	}
	return &Service{
		store: store, runtime: runtime, options: options, memory: admission.NewBudget(runtime, options.MaxBufferedBytes),
		rootKey:         clustermap.AccessKey{ID: options.RootAccessKeyID, Administrator: true},
		getSessionCache: sync.OnceValue(func() *sessionCache { return new(sessionCache) }),
	}
}

// GetMemoryBudget returns the budget of all requests, to which a front end also charges the input that is no request yet.
func (s *Service) GetMemoryBudget() *admission.Budget { return s.memory }

// SubscribeClusterTime calls listener with the latest known cluster time, now and after each change. It is the source of Request.ArrivedAt.
func (s *Service) SubscribeClusterTime(listener func(clustermap.ClusterTime)) {
	s.store.SubscribeClusterTime(listener)
}

// GetRuntime returns the argument of NewService.
func (s *Service) GetRuntime() sched.Runtime { return s.runtime }

// GetClusterTime returns the latest known cluster time, or 0. It never waits.
func (s *Service) GetClusterTime() clustermap.ClusterTime { return s.store.GetClusterTime() }

// FindLifetime returns the lifetime of the object name, or of an upload of it, for the answer to an authorized operation. It never waits.
func (s *Service) FindLifetime(name object.Name, isUpload bool) object.Lifetime {
	return s.store.FindLifetime(name, isUpload)
}

// IsPublic reports whether anyone may download name.
func (s *Service) IsPublic(name object.Name) (bool, error) {
	version, err := s.store.FindPublicPrefix(name)
	return version != 0, err
}
