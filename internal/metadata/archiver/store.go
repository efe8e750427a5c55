package archiver

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"time"

	"tenure/internal/archive"
	"tenure/internal/archive/store"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/sched"
)

const (
	// maxStoreCallCount bounds the threads and the buffers of the calls that hang with their file system.
	maxStoreCallCount = 32
	storeAttemptCount = 3
)

var (
	storeBackoff    = sched.Backoff{MinDelay: 50 * time.Millisecond, MaxDelay: time.Second}
	errNoHeader     = errors.New("has no archive")
	errStoreTimeout = errors.New("the archive does not answer")
)

// boundedStore gives each call of a store a timeout, and repeats one that has failed sooner.
type boundedStore struct {
	store    store.Store
	settings clustermap.BackupSettings
	runtime  sched.Runtime
	timeout  time.Duration
	slots    *sched.Semaphore
}

func (e *environment) openStore(settings *clustermap.BackupSettings, creates bool) (*boundedStore, error) {
	opened, err := e.OpenStore(settings, creates)
	runtime := e.Endpoint.Runtime
	return &boundedStore{opened, *settings, runtime, e.options.StoreTimeout, sched.NewSemaphore(runtime, maxStoreCallCount)}, err
}

// openArchive returns the store of a running backup, once its header has shown that it is the archive which the operator has chosen.
func (e *environment) openArchive(settings *clustermap.BackupSettings) (checkedStore, error) {
	opened := e.openedStore.Load()
	if opened == nil || !reflect.DeepEqual(&opened.settings, settings) {
		var err error
		if opened, err = e.openStore(settings, false); err != nil {
			return checkedStore{}, err
		}
		e.openedStore.Store(opened)
	}
	checked := checkedStore{opened, e.SecretCheck}
	return checked, checked.checkHeader()
}

// checkedStore fails a put that may have gone to the directory under an archive's mount.
type checkedStore struct {
	*boundedStore
	// secretCheck is that of the present cluster.secret.
	secretCheck []byte
}

func (c checkedStore) Put(name string, parts ...[]byte) error {
	if err := c.boundedStore.Put(name, parts...); err != nil {
		return err
	}
	return c.checkHeader()
}

func (c checkedStore) checkHeader() error {
	header, err := archive.ReadHeader(c)
	if errors.Is(err, store.ErrNotFound) {
		return fmt.Errorf("%s %w; mount it, or stop and start the backup", c.settings.URL, errNoHeader)
	}
	if err == nil && header.ID != c.settings.ArchiveID {
		return fmt.Errorf("%s has archive ID=%016x, expected %016x; mount that one, or stop and start the backup", c.settings.URL, header.ID, c.settings.ArchiveID)
	}
	if err == nil && !bytes.Equal(header.SecretCheck, c.secretCheck) {
		return fmt.Errorf("%s is the archive of a previous cluster.secret; stop the backup, and start it into a new archive", c.settings.URL)
	}
	return err
}

func callStore[Result any](b *boundedStore, name string, call func() (Result, error)) (Result, error) {
	for attempt := 0; ; attempt++ {
		result, err := callStoreOnce(b, name, call)
		if err == nil || attempt+1 == storeAttemptCount || archive.IsDamage(err) || errors.Is(err, errStoreTimeout) {
			return result, err
		}
		storeBackoff.Sleep(b.runtime, attempt)
	}
}

func callStoreOnce[Result any](b *boundedStore, name string, call func() (Result, error)) (none Result, _ error) {
	if !b.slots.Acquire(1, b.timeout) {
		return none, fmt.Errorf("access %s: %w, and %d calls are waiting for it", name, errStoreTimeout, maxStoreCallCount)
	}
	var result Result
	var err error
	done := b.runtime.NewSignal()
	b.runtime.Go(func() {
		result, err = call()
		b.slots.Release(1)
		done.Notify()
	})
	if !done.Wait(b.timeout) {
		return none, fmt.Errorf("access %s: %w within %s", name, errStoreTimeout, b.timeout)
	}
	return result, err
}

func (b *boundedStore) Put(name string, parts ...[]byte) error {
	_, err := callStore(b, name, func() (any, error) { return nil, b.store.Put(name, parts...) })
	return err
}

func (b *boundedStore) Get(name string, offset, length int64) ([]byte, error) {
	return callStore(b, name, func() ([]byte, error) { return b.store.Get(name, offset, length) })
}

func (b *boundedStore) List(prefix, token string) ([]store.File, string, error) {
	type listedPage struct {
		files     []store.File
		nextToken string
	}
	page, err := callStore(b, prefix, func() (page listedPage, err error) {
		page.files, page.nextToken, err = b.store.List(prefix, token)
		return page, err
	})
	return page.files, page.nextToken, err
}

func (b *boundedStore) Delete(names ...string) error {
	_, err := callStore(b, "the files to delete", func() (any, error) { return nil, b.store.Delete(names...) })
	return err
}

func (b *boundedStore) GetFreeBytes() (int64, error) {
	return callStore(b, "the free space", b.store.GetFreeBytes)
}
