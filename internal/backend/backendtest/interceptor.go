package backendtest

import "tenure/internal/backend"

// Call describes one intercepted put, get or list. Key is the prefix of a list.
type Call struct {
	Method    string // "put", "get" or "list".
	Partition backend.Partition
	Key       string
}

// Interceptor lets a test delay, fail or observe the calls to a backend.
type Interceptor struct {
	backend.Backend
	// Intercept, if set, replaces each call. It calls execute to pass the call on.
	Intercept func(call Call, execute func() error) error
}

func (i *Interceptor) runCall(call Call, execute func() error) error {
	if i.Intercept == nil {
		return execute()
	}
	return i.Intercept(call, execute)
}

// Put implements backend.Backend.
func (i *Interceptor) Put(partition backend.Partition, key string, value []byte) error {
	return i.runCall(Call{"put", partition, key}, func() error { return i.Backend.Put(partition, key, value) })
}

// Get implements backend.Backend.
func (i *Interceptor) Get(partition backend.Partition, key string, options backend.GetOptions) (value []byte, found bool, err error) {
	err = i.runCall(Call{"get", partition, key}, func() (err error) {
		value, found, err = i.Backend.Get(partition, key, options)
		return err
	})
	return value, found, err
}

// List implements backend.Backend.
func (i *Interceptor) List(partition backend.Partition, prefix, after string, limit int) (keys []string, err error) {
	err = i.runCall(Call{"list", partition, prefix}, func() (err error) {
		keys, err = i.Backend.List(partition, prefix, after, limit)
		return err
	})
	return keys, err
}
