package api

import (
	"errors"
	"io"
	"sync/atomic"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/gateway/admission"
	"tenure/internal/object"
	"tenure/internal/platform/sched"
)

const (
	// MaxBatchCount is the largest number of entries that a front end should pass at a time. Starting them takes an event loop about 2 ms.
	MaxBatchCount = 1024
	// BatchEntryBytes estimates the memory of one entry in progress, without its body.
	BatchEntryBytes = 2 << 10
	// downloadConcurrency is the number of bodies that one batch reads at a time.
	downloadConcurrency = 64
)

// batch is the entries of one call. One task of an event loop starts them all, so they share their appends and their calls to each owner.
type batch struct {
	// pendingCount counts the entries and the tasks that have not ended.
	pendingCount atomic.Int64
	done         sched.Signal
	// failure is the error of an entry that got no answer. No further entry is started, since each could wait as long.
	failure atomic.Pointer[error]
}

// runBatch calls start in a task, and returns once that and each of entryCount entries have ended.
// failure passes that of the batch on to the request's next of its kind, so that an outage costs one timeout.
func (r *Request) runBatch(entryCount int, failure **error, start func(*batch)) {
	if entryCount == 0 {
		return
	}
	b := &batch{done: r.service.runtime.NewSignal()}
	b.failure.Store(*failure)
	b.pendingCount.Store(int64(entryCount) + 1)
	r.service.options.GoOnAnyLoop(func() {
		start(b)
		b.finishEntry(nil)
	})
	b.done.Wait(sched.Forever)
	*failure = b.failure.Load()
}

func (b *batch) finishEntry(err error) {
	if err != nil && (errors.Is(err, object.ErrOverloaded) || errors.Is(err, object.ErrUnavailable) && !errors.Is(err, object.ErrDataLost)) {
		b.failure.CompareAndSwap(nil, new(err))
	}
	if b.pendingCount.Add(-1) == 0 {
		b.done.Notify()
	}
}

// selectError returns authorizationErr, or else the reason to start no further entry, or nil.
func (b *batch) selectError(authorizationErr error) error {
	if failure := b.failure.Load(); authorizationErr == nil && failure != nil {
		return *failure
	}
	return authorizationErr
}

// Lookup is one entry of LookUpObjects, which sets Version or Err.
type Lookup struct {
	Name    object.Name
	Version *object.Object
	Err     error
	batch   *batch
}

type lookupReceiver Lookup

func (l *lookupReceiver) HandleResult(version *object.Object, err error) {
	l.Version, l.Err = version, err
	l.batch.finishEntry(err)
}

// LookUpObjects is LookUpObject for each of lookups. The flow control can refuse only the first entry of a request.
func (r *Request) LookUpObjects(lookups []Lookup) {
	r.runBatch(len(lookups), &r.lookupFailure, func(b *batch) {
		for index := range lookups {
			lookup := (*lookupReceiver)(&lookups[index])
			input, err := r.authorizeLookup(clustermap.PermitDownload, lookup.Name)
			if lookup.batch, err = b, b.selectError(err); err != nil {
				lookup.HandleResult(nil, err)
				continue
			}
			input.IsAdmitted, r.isAdmitted = r.isAdmitted, true
			r.service.store.StartLookup(input, lookup)
		}
	})
}

// Put is one entry of PutObjects, which sets Result or Err.
type Put struct {
	object.PutInput
	Result object.WriteResult
	Err    error
	batch  *batch
}

type putReceiver Put

func (p *putReceiver) HandleResult(result object.WriteResult, err error) {
	p.Result, p.Err = result, err
	p.batch.finishEntry(err)
}

// PutObjects is PutObject for each of puts, in no order. No Body may wait, and r.Client must not be an object.MemoryHolder.
func (r *Request) PutObjects(puts []Put) {
	store := r.service.store
	r.runBatch(len(puts), &r.putFailure, func(b *batch) {
		for index := range puts {
			put := (*putReceiver)(&puts[index])
			err := b.selectError(r.authorizeWrite(&put.Write))
			if put.batch = b; err != nil {
				put.HandleResult(object.WriteResult{}, err)
			} else if put.Size > admission.SmallBodyBytes { // StartPut would wait for its transfer.
				r.service.runtime.GoOnLoop(func() { store.StartPut(&put.PutInput, put) })
			} else {
				put.IsAdmitted, r.isAdmitted = r.isAdmitted, true
				store.StartPut(&put.PutInput, put)
			}
		}
	})
}

// Download is one entry of DownloadObjects, which fills Data or sets Err.
type Download struct {
	Name object.Name
	// Version is a result of a lookup of Name, and Data has its size.
	Version *object.Object
	Data    []byte
	Err     error
	input   object.LookupInput
}

// DownloadObjects is DownloadObject for each of downloads, several at a time.
func (r *Request) DownloadObjects(downloads []Download) {
	r.runBatch(len(downloads), &r.downloadFailure, func(b *batch) {
		for index := range downloads {
			downloads[index].input, downloads[index].Err = r.authorizeLookup(clustermap.PermitDownload, downloads[index].Name)
		}
		var startedCount atomic.Int64
		runWorker := func() {
			for index := int(startedCount.Add(1)) - 1; index < len(downloads); index = int(startedCount.Add(1)) - 1 {
				download := &downloads[index]
				if download.Err = b.selectError(download.Err); download.Err == nil && len(download.Data) > 0 {
					download.Err = download.readData(r.service.store)
				}
				b.finishEntry(download.Err)
			}
		}
		for range min(len(downloads), downloadConcurrency) - 1 {
			r.service.runtime.GoOnLoop(runWorker)
		}
		runWorker()
	})
}

func (d *Download) readData(store Store) error {
	content, err := store.DownloadObject(d.input, d.Version, 0, int64(len(d.Data)))
	if err != nil {
		return err
	}
	defer content.Close()
	_, err = io.ReadFull(content, d.Data)
	return err
}
