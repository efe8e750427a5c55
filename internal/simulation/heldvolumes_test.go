package simulation

import (
	"bytes"
	"crypto/md5"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/node/role"
	"tenure/internal/object"
)

func TestDownloadOfADeletedVersionOutlastsADrainOfItsServers(t *testing.T) {
	t.Parallel()
	runCopyTest(t, 1, 4, func(f *copyFixture) {
		body := &payload{data: bytes.Repeat([]byte("0123456"), 1<<20)}
		body.digest = md5.Sum(body.data)
		f.requireCall(func(gateway *role.Gateway) error {
			_, err := gateway.Store.PutObject(body.newInput(object.Write{Name: getName("key")}))
			return err
		})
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
