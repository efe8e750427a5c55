package verify

import (
	"fmt"
	"time"

	"tenure/internal/node/admin"
)

const copyPollInterval = 250 * time.Millisecond

// NewCopyCheck returns an Options.CheckCopies for a Tenure cluster. It reads every copy of every
// piece. For a storage server that is unreachable, it waits up to timeout for its return or a repair.
// A damaged or missing copy fails at once, because reading it starts a repair that would hide it.
func NewCopyCheck(client *admin.Client, timeout time.Duration) func(bucket, key string) error {
	return func(bucket, key string) error {
		for deadline := time.Now().Add(timeout); ; time.Sleep(copyPollInterval) {
			location, err := client.Locate(bucket, key)
			if err != nil {
				return err
			}
			if location.Version == nil {
				return fmt.Errorf("owner %s has no version of key %q", location.Owner, key)
			}
			isFinal := time.Now().After(deadline)
			for _, piece := range location.Version.Pieces {
				for _, replica := range piece.Copies {
					if replica.State != admin.CopyGood {
						err = fmt.Errorf("the copy of key %q in volume %d on %q is %s: %s", key, piece.Volume, replica.Server, replica.State, replica.Error)
					}
					if replica.State == admin.CopyDamaged {
						return err
					}
				}
			}
			if err == nil || isFinal {
				return err
			}
		}
	}
}
