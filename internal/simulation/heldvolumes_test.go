package simulation

import (
	"bytes"
	"cmp"
	"crypto/md5"
	"errors"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/node/role"
	"tenure/internal/object"
)

func (f *copyFixture) putLargeObject(key string, size int) *payload {
	body := &payload{data: bytes.Repeat([]byte("0123456"), size/7+1)[:size]}
	body.digest = md5.Sum(body.data)
	f.requireCall(func(gateway *role.Gateway) error {
		_, err := gateway.Store.PutObject(body.newInput(object.Write{Name: getName(key)}))
		return err
	})
	return body
}

func TestDownloadOfADeletedVersionOutlastsADrainOfItsServers(t *testing.T) {
	t.Parallel()
	runCopyTest(t, 1, 4, func(f *copyFixture) {
		body := f.putLargeObject("key", 7<<20)
		var reader io.ReadCloser
		pieces := f.getPieces("key")
		f.requireCall(func(gateway *role.Gateway) (err error) {
			if reader, err = gateway.Data.Open(pieces, 0, int64(len(body.data))); err != nil {
				return err
			}
			return gateway.Store.DeleteObject(&object.Write{Name: getName("key")})
		})
		findVolume := func() *clustermap.Volume { return f.maps.latest.FindVolume(pieces[len(pieces)-1].Volume) }
		drained := f.listHolders(listAddresses(pieces[len(pieces)-1])[0])
		require.Len(t, drained, 2)
		f.restartServers(drained[0]) // This seals the volume.
		f.waitForCondition("the volume is collected", func() bool { return findVolume() == nil || findVolume().State == clustermap.VolumeCondemned })
		f.Sleep(5 * time.Second)
		assert.Nil(t, findVolume(), "a volume that stays condemned adds to the headroom of its servers")
		for _, server := range drained {
			f.drainNode(server)
		}
		f.Sleep(100 * time.Millisecond)
		for _, gateway := range f.listNodes(roleGateway) {
			gateway.process.Pause()
		}
		f.Sleep(40 * time.Second)
		for _, gateway := range f.listNodes(roleGateway) {
			gateway.process.Resume()
		}
		var data []byte
		f.requireCall(func(*role.Gateway) (err error) {
			if data, err = io.ReadAll(reader); err != nil {
				return err
			}
			return reader.Close()
		})
		require.True(t, bytes.Equal(body.data, data))
	})
}

// One server has lost its replica of a collected volume, and the other is down when the download continues.
func TestDownloadWaitsForItsLastHeldReplicaUnlessItsBytesHaveMoved(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		isDeleted, losesBothReplicas bool
		downtime, maxDuration        time.Duration
		expectedError                error
	}{
		"deleted version":   {isDeleted: true, downtime: 5 * time.Second, maxDuration: 8 * time.Second},
		"relocated version": {downtime: time.Minute, maxDuration: 2 * time.Second},
		"timeout":           {isDeleted: true, downtime: time.Minute, maxDuration: 12 * time.Second, expectedError: object.ErrSuperseded},
		"no replica":        {isDeleted: true, losesBothReplicas: true, maxDuration: 2 * time.Second, expectedError: object.ErrSuperseded},
	} {
		t.Run(name, func(t *testing.T) {
			runCopyTest(t, 1, 4, func(f *copyFixture) {
				// The body has two segments, and Open requests only the first.
				const bodyBytes = 1100 << 10
				f.scenario.Options.Extent.StreamDepth = 1
				f.scenario.Options.Collector.MaxLivePercent = 101 // Every sealed volume is collected.
				f.restartServers(f.listNodes(roleGateway, roleMetadata)...)
				f.Sleep(5 * time.Second)
				body := f.putLargeObject("key", bodyBytes)
				pieces := f.getPieces("key")
				lastPiece := pieces[len(pieces)-1]
				var reader io.ReadCloser
				f.requireCall(func(gateway *role.Gateway) error {
					version, err := gateway.Store.HeadObject(getName("key"))
					if err != nil {
						return err
					}
					if reader, err = gateway.Store.OpenObject(getName("key"), version, 0, version.Size); err != nil || !test.isDeleted {
						return err
					}
					return gateway.Store.DeleteObject(&object.Write{Name: getName("key")})
				})
				servers := f.listHolders(listAddresses(lastPiece)[0])
				f.restartServers(servers[0]) // This seals the volume.
				// The volume may move before its collection, and the lease may then hold the replica that it has left too.
				lastVolume := f.maps.latest.FindVolume(lastPiece.Volume)
				require.True(t, f.WaitUntil(copyRecoveryTimeout, func() bool {
					volume := f.maps.latest.FindVolume(lastPiece.Volume)
					lastVolume = cmp.Or(volume, lastVolume)
					return volume == nil
				}), "the volume is collected")
				servers = nil
				for _, server := range f.servers {
					if isHolder := server.device.CanReadRecord(listAddresses(lastPiece)[0]); isHolder && lastVolume.HasServer(server.name) {
						servers = append(servers, server)
					} else if isHolder {
						f.replaceDisk(server)
					}
				}
				require.Len(t, servers, 2)
				f.replaceDisk(servers[0])
				f.Sleep(time.Second)
				f.requireTwoCopies()
				f.Schedule(test.downtime, f.crashNode(servers[1]))
				if test.losesBothReplicas {
					servers[1].eraseDisk()
				}
				startTime := f.Now()
				var received bytes.Buffer
				require.ErrorIs(t, f.callAnyGateway(func(*role.Gateway) error {
					_, err := io.Copy(&received, reader)
					return errors.Join(err, reader.Close())
				}), test.expectedError)
				require.Less(t, f.Now()-startTime, test.maxDuration)
				require.True(t, bytes.HasPrefix(body.data, received.Bytes()))
				require.Equal(t, test.expectedError == nil, received.Len() == len(body.data))
			})
		})
	}
}
