package controller_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/simulation/simulator"
)

// cutAllButLocalGateway leaves the metadata server name with links to only the backend and localGateway.
func cutAllButLocalGateway(c *cluster, name, localGateway string) (heal func()) {
	others := c.listAddresses("metadata", "storage", "gateway")
	return c.cutLinks(name, slices.DeleteFunc(others, func(address string) bool { return address == localGateway })...)
}

// Every metadata server is cut off until each has resigned. Then all cuts heal, except that of a controller that was elected again.
func TestCutOffControllerIsReplacedAfterAPartialHeal(t *testing.T) {
	t.Parallel()
	faults := map[string]func(c *cluster, name, localGateway string) (heal func()){
		"relays carry only its own calls": func(c *cluster, name, _ string) func() {
			c.BlockLink(simulator.AnyCaller, name)
			healLinks := c.cutLinks(name, c.listAddresses("metadata")...)
			return func() {
				c.UnblockLink(simulator.AnyCaller, name)
				healLinks()
			}
		},
		"only one gateway reaches it": cutAllButLocalGateway,
	}
	for description, injectFault := range faults {
		t.Run(description, func(t *testing.T) {
			runCluster(t, shape{metadataCount: 3, storageCount: 3, gatewayCount: 3}, func(c *cluster) {
				names, healFunctions := c.listAddresses("metadata"), map[string]func(){}
				for index, name := range names {
					healFunctions[name] = injectFault(c, name, fmt.Sprintf("gateway-%d", index))
				}
				c.Sleep(5 * time.Second)
				var previous clustermap.IncarnationID
				var electedAt time.Duration
				c.waitForMap(time.Minute, "no term lasted 1 s", func(current *clustermap.Map) bool {
					if current.Controller != previous {
						previous, electedAt = current.Controller, c.Now()
					}
					return current.Controller != 0 && c.Now()-electedAt > time.Second
				})
				controller := c.newest.FindMember(c.newest.Controller).Name
				require.Less(t, c.measureOutage(func() {
					for _, name := range names {
						if name != controller {
							healFunctions[name]()
						}
					}
					c.Sleep(40 * time.Second)
				}), 10*time.Second)
				require.NotEqual(t, controller, c.findMember(true))
				c.verifyWrittenObjects()
			})
		})
	}
}

// A sealed server can join again only by calling the controller, so a cut-off controller that seals the others could never be replaced.
func TestControllerThatReachesNoMemberSealsNone(t *testing.T) {
	t.Parallel()
	runCluster(t, shape{metadataCount: 3, storageCount: 3, gatewayCount: 3}, func(c *cluster) {
		for index := range 3 * shardCount {
			c.Go(func() {
				for {
					_ = c.putObject(index%len(c.gateways), bucketName, fmt.Sprint(index)) // Failed requests make the gateway report their owners.
					c.Sleep(400 * time.Millisecond)
				}
			})
		}
		// One member's probes fail first, while the other's have not yet failed twice.
		firstName := c.findMember(false)
		cutAllButLocalGateway(c, firstName, strings.Replace(firstName, "metadata", "gateway", 1))
		c.Sleep(750 * time.Millisecond)
		for index, name := range c.listAddresses("metadata") {
			cutAllButLocalGateway(c, name, fmt.Sprintf("gateway-%d", index))
		}
		c.Sleep(30 * time.Second)
		require.Zero(t, c.countSeals())
	})
}
