package backendmodel

import (
	"bytes"
	"fmt"
	"slices"

	"tenure/internal/backend"
	"tenure/internal/simulation/simulator"
)

// Monitor fails the simulation if a wrapped backend breaks the contract.
type Monitor struct{ *Ledger }

// NewMonitor returns a Monitor for a backend that starts empty.
func NewMonitor(s *simulator.Simulator) *Monitor { return &Monitor{newLedger(s)} }

// Wrap returns process's client, with checks. Every client of the backend must be wrapped.
func (m *Monitor) Wrap(process *simulator.Process, client backend.Backend) backend.Backend {
	return &monitoredClient{Monitor: m, process: process, client: client}
}

// Unwrap returns the client that was passed to Wrap, of which wrapped is the result.
func Unwrap(wrapped backend.Backend) backend.Backend { return wrapped.(*monitoredClient).client }

type monitoredClient struct {
	*Monitor
	process *simulator.Process
	client  backend.Backend
}

func (c *monitoredClient) reportViolation(problem string, partition backend.Partition, key string) {
	c.simulator.Fail(fmt.Errorf("backend contract: %s: process=%q partition=%q key=%q", problem, c.process.GetName(), partition.Name, key))
}

func (c *monitoredClient) Put(partition backend.Partition, key string, value []byte) error {
	e, _ := c.startPut(Call{c.process, OperationPut, partition, key}, value)
	err := c.client.Put(partition, key, value)
	if err == nil {
		c.markDurable(e)
	}
	return err
}

func (c *monitoredClient) Get(partition backend.Partition, key string, options backend.GetOptions) ([]byte, bool, error) {
	state, start := c.startCall(Call{c.process, OperationGet, partition, key})
	value, found, err := c.client.Get(partition, key, options)
	switch e := state.byKey[key]; {
	case err != nil:
	case found && (e == nil || !bytes.Equal(options.ClipValue(e.value), value)):
		c.reportViolation("a get returned a value that was never put", partition, key)
	case !found && e != nil && e.isGuaranteed(start):
		c.reportViolation("a get missed a successful put", partition, key)
	}
	return value, found, err
}

func (c *monitoredClient) Delete(partition backend.Partition, keys ...string) error {
	state, deleted := c.startDelete(c.process, partition, keys)
	for _, e := range deleted {
		state.removeListed(e.key)
	}
	return c.client.Delete(partition, keys...)
}

func (c *monitoredClient) List(partition backend.Partition, prefix, after string, limit int) ([]string, error) {
	state, start := c.startCall(Call{c.process, OperationList, partition, prefix})
	keys, err := c.client.List(partition, prefix, after, limit)
	if err != nil {
		return nil, err
	}
	previous := after
	for index, key := range keys {
		if index >= limit || key <= previous || state.byKey[key] == nil {
			c.reportViolation("a list is too long, is out of order or has a key that was never put", partition, key)
		}
		previous = key
	}
	for e := range state.scanListed(prefix, after) {
		if len(keys) == limit && e.key > previous {
			break
		}
		if _, isListed := slices.BinarySearch(keys, e.key); !isListed && e.isGuaranteed(start) {
			c.reportViolation("a list missed a successful put", partition, e.key)
		}
	}
	return keys, nil
}
