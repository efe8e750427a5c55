package repair_test

import (
	"testing"

	"tenure/internal/node/config"
)

// Reads and deletes must pass a load balancer, since only deletes make such a store writable again.
func TestGatewayThatStartsInAFullStoreIsReady(t *testing.T) {
	f := startFixture(t, 2, func(settings *config.Config) {
		limitDisks(settings)
		settings.Collection.GracePeriod = "1h" // No space is freed.
	})
	f.fillPermanently()
	f.Restart(f.GetProcesses(config.RoleGateway)[0])
	f.requireReadable()
}

func TestGatewayThatStartsWithOneStorageHostIsReady(t *testing.T) {
	f := startFixture(t, 2, collectQuickly)
	f.writeObjects(10)
	f.FindProcess("storage-1").Kill()
	f.Restart(f.GetProcesses(config.RoleGateway)[0])
	f.requireReadable()
}
