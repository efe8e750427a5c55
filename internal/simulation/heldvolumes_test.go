package simulation

import (
	"bytes"
	"crypto/md5"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/node/role"
	"tenure/internal/object"
)

func TestDownloadOfADeletedVersionOutlastsTheReplacementOfEveryDisk(t *testing.T) {
	t.Parallel()
	runCopyTest(t, 1, 2, func(f *copyFixture) {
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
		f.restartServers(f.servers[0]) // This seals the volumes.
		f.waitForCondition("the volume is collected", func() bool { return findVolume() == nil || findVolume().State == clustermap.VolumeCondemned })
		f.Sleep(5 * time.Second)
		for _, server := range f.servers {
			f.replaceDisk(server)
			f.Sleep(5 * time.Second)
			f.requireTwoCopies()
		}
		var data []byte
		f.requireCall(func(*role.Gateway) (err error) {
			if data, err = io.ReadAll(reader); err != nil {
				return err
			}
			return reader.Close()
		})
		require.True(t, bytes.Equal(body.data, data))
		f.waitForCondition("the volume is removed", func() bool { return findVolume() == nil })
	})
}
