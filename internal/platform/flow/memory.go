package flow

import (
	"sync"
	"time"

	"tenure/internal/platform/sched"
)

const (
	// headroomDivisor is the ratio of the memory that an access key holds to what it must leave free.
	headroomDivisor = 3
	// memoryPollInterval is the time between two attempts of an account's first waiter.
	memoryPollInterval = 5 * time.Millisecond
)

// MemoryShares divides a memory budget between access keys. Memory cannot be taken back, so a key gets more only while it leaves free a
// part of what it holds. One key can thus use three quarters of the budget, a key that holds less always finds room, and keys that all want more
// converge to equal shares. Its zero value is empty, and any goroutine may use it.
type MemoryShares struct {
	mutex    sync.Mutex
	accounts map[MemoryAccount]*accountState
}

// GetLargestShare returns the part of a budget of limitBytes up to which an account can grow.
func GetLargestShare(limitBytes int64) int64 {
	return limitBytes / (headroomDivisor + 1) * headroomDivisor
}

// MemoryAccount has one share. An access key has one for each Kind of request that must not starve its others.
type MemoryAccount struct {
	AccessKey string
	Kind      uint8
}

// accountState exists while its account holds memory or waits for it.
type accountState struct {
	usedBytes   int64
	waiterCount int
	// turn is held by the first waiter. isOverloaded is set after a timeout, until none is left.
	turn         *sched.Semaphore
	isOverloaded bool
}

// MemoryRequest asks for ByteCount on behalf of Account.
type MemoryRequest struct {
	Account   MemoryAccount
	ByteCount int64
	// Take takes the memory from the budget, if at least headroomBytes then remain free. It must not block.
	Take func(headroomBytes int64) bool
}

// Reserve reports whether request got its memory within timeout. An account's requests wait in order, except those with a timeout of 0.
func (s *MemoryShares) Reserve(runtime sched.Runtime, request MemoryRequest, timeout time.Duration) (isReserved bool) {
	var turn *sched.Semaphore
	s.editAccount(request.Account, func(account *accountState) {
		if isReserved = (timeout <= 0 || account.waiterCount == 0) && account.takeMemory(request); isReserved || timeout <= 0 {
			return
		}
		if account.waiterCount++; account.turn == nil {
			account.turn = sched.NewSemaphore(runtime, 1)
		}
		turn = account.turn
	})
	if turn == nil {
		return isReserved
	}
	defer s.editAccount(request.Account, func(account *accountState) {
		account.waiterCount--
		account.isOverloaded = account.waiterCount > 0 && (account.isOverloaded || !isReserved)
	})
	deadline := runtime.Now() + timeout
	if !turn.Acquire(1, timeout) {
		return false
	}
	defer turn.Release(1)
	for ; ; runtime.Sleep(memoryPollInterval) {
		if s.editAccount(request.Account, func(account *accountState) { isReserved = account.takeMemory(request) }); isReserved || runtime.Now() >= deadline {
			return isReserved
		}
	}
}

func (a *accountState) takeMemory(request MemoryRequest) bool {
	if !request.Take(a.usedBytes / headroomDivisor) {
		return false
	}
	a.usedBytes += request.ByteCount
	return true
}

// Release subtracts byteCount from what the named account holds. The caller returns it to the budget.
func (s *MemoryShares) Release(name MemoryAccount, byteCount int64) {
	if byteCount != 0 {
		s.editAccount(name, func(account *accountState) { account.usedBytes -= byteCount })
	}
}

// GetAdmissionTimeout returns how long a new request of the named account waits for memory: as long as at a Gate, or not at all if maxWaiterCount already do.
func (s *MemoryShares) GetAdmissionTimeout(name MemoryAccount, maxWaiterCount int) (timeout time.Duration) {
	s.editAccount(name, func(account *accountState) {
		switch {
		case account.waiterCount >= maxWaiterCount:
		case account.isOverloaded:
			timeout = MaxWait
		default:
			timeout = maxBurstWait
		}
	})
	return timeout
}

func (s *MemoryShares) editAccount(name MemoryAccount, edit func(*accountState)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	account := s.accounts[name]
	if account == nil {
		if account = (&accountState{}); s.accounts == nil {
			s.accounts = map[MemoryAccount]*accountState{}
		}
		s.accounts[name] = account
	}
	if edit(account); account.usedBytes == 0 && account.waiterCount == 0 {
		delete(s.accounts, name)
	}
}
