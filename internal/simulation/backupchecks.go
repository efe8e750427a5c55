package simulation

import (
	"bytes"
	"cmp"
	"crypto/md5"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"tenure/internal/archive"
	"tenure/internal/archive/archivetest"
	"tenure/internal/archive/store/storetest"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/gateway/api"
	"tenure/internal/node/role"
	"tenure/internal/object"
	"tenure/internal/tools/history"
)

const (
	publisherCount = 2
	// archiveClientID is the client in the history whose reads are the restore points.
	archiveClientID = -2
)

func getArtifactName(publisher int, number uint64) object.Name {
	return getName(fmt.Sprintf("artifacts/%d/%d", publisher, number))
}

func getManifestName(publisher int) object.Name { return getName(fmt.Sprint("manifests/", publisher)) }

// runPublisher creates an artifact, replaces its manifest by one that names only that, and deletes the previous artifact.
// It is fastest while a cut is taken. It ends at the first request whose outcome stays unknown.
func (c *client) runPublisher() {
	for number := uint64(1); !c.isStopping; number++ {
		markCount := c.archive.markCount
		c.WaitUntil(c.scenario.MaxThinkTime, func() bool { return c.archive.markCount > markCount })
		content := binary.LittleEndian.AppendUint64(nil, number)
		body, callers := &payload{data: content, digest: md5.Sum(content)}, []object.Caller{c.newCaller(), c.newCaller(), c.newCaller()}
		for step, name := range []object.Name{getArtifactName(c.id, number), getManifestName(c.id), getArtifactName(c.id, number-1)} {
			write := object.Write{Caller: callers[step], Name: name}
			err := c.sendCall(write.IdempotencyKey, func(request *api.Request) error {
				if step == 2 {
					return request.DeleteObject(&write)
				}
				return getError(request.PutObject(body.newInput(write)))
			})
			if err != nil {
				return
			}
		}
	}
}

// archiveChecker checks each restore point when it is stored, and each deletion of a file (R48 to R50).
type archiveChecker struct {
	*cluster
	files *storetest.Memory
	// points has the names of the files of each restore point, or nil once that is pruned.
	points map[string]map[string]bool
	// versionTimes has the time of the first call of the archive after each map. A round makes one before its cut.
	versionTimes []versionTime
	// allowsLostBodies is set once a test has lost every copy of a body.
	allowsLostBodies bool
	// hasClone is set once a test has started a second writer.
	hasClone bool
	// isSuspended is set while a test has damaged the archive.
	isSuspended bool
}

type versionTime struct {
	version clustermap.Version
	time    time.Duration
}

func (a *archiveChecker) recordMapVersion() {
	if version := a.maps.latest.Version; len(a.versionTimes) == 0 || a.versionTimes[len(a.versionTimes)-1].version < version {
		a.versionTimes = append(a.versionTimes, versionTime{version, a.Now()})
	}
}

func (a *archiveChecker) checkCall(operation storetest.Operation, name string) {
	_, isKnown := a.points[name]
	switch {
	case a.isSuspended:
	case operation == storetest.OperationPut && strings.HasPrefix(name, "points/") && !isKnown:
		if err := a.checkPoint(name); err != nil {
			a.Fail(fmt.Errorf("restore point %s: %w", name, err))
		}
	case operation == storetest.OperationPut && strings.HasPrefix(name, "conflicts/") && !a.hasClone:
		a.Fail(fmt.Errorf("R63: %s was stored, and the archive has one writer", name))
	case operation == storetest.OperationDelete && isKnown:
		a.points[name] = nil
		a.CountFault("reached: restore point pruned")
	case operation == storetest.OperationDelete:
		for _, point := range slices.Sorted(maps.Keys(a.points)) {
			if a.points[point][name] {
				a.Fail(fmt.Errorf("R49: %s was deleted, and the restore point %s needs it", name, point))
			}
		}
	}
}

func (a *archiveChecker) checkPoint(name string) error {
	ids, err := archive.ListPoints(a.files)
	if err != nil {
		return err
	}
	point, _, err := archive.ReadPoint(a.files, ids[slices.IndexFunc(ids, func(id archive.PointID) bool { return id.GetName() == name })])
	if err != nil {
		return err
	}
	sizes, err := archive.ListFiles(a.files, point)
	if err != nil {
		return fmt.Errorf("R49: %w", err)
	}
	a.points[name] = map[string]bool{}
	for id := range sizes {
		a.points[name][id.GetName()] = true
	}
	objects, err := archivetest.ReadObjects(a.files, point)
	if err != nil {
		return fmt.Errorf("R49: %w", err)
	}
	a.CountFault("reached: restore point")
	a.recordReads(point, objects)
	return a.checkManifests(objects)
}

func (a *archiveChecker) checkManifests(objects map[object.Name]archivetest.Object) error {
	for _, name := range slices.SortedFunc(maps.Keys(objects), compareNames) {
		var publisher int
		if objects[name].IsLost && !a.allowsLostBodies {
			return fmt.Errorf("R50: it lacks the body of %v", name)
		} else if _, err := fmt.Sscanf(name.Key, "manifests/%d", &publisher); err != nil {
			continue
		}
		manifest := objects[name].Body
		if artifact := getArtifactName(publisher, binary.LittleEndian.Uint64(manifest)); !bytes.Equal(objects[artifact].Body, manifest) {
			return fmt.Errorf("R48: %s names %s, which has the body %x", name.Key, artifact.Key, objects[artifact].Body)
		}
	}
	return nil
}

func compareNames(left, right object.Name) int {
	return cmp.Or(strings.Compare(left.Bucket, right.Bucket), strings.Compare(left.Key, right.Key))
}

// recordReads adds the point's version of each key to the history, as a read that has lasted for the whole round.
func (a *archiveChecker) recordReads(point *archive.Point, objects map[object.Name]archivetest.Object) {
	if a.clients == nil {
		return
	}
	start := a.versionTimes[slices.IndexFunc(a.versionTimes, func(seen versionTime) bool { return seen.version >= point.Round })].time
	for _, key := range a.clients.keys {
		read := history.Operation{Client: archiveClientID, Kind: history.KindGet, Key: key, Start: start, End: a.Now(), Outcome: history.OutcomeNotFound}
		if archived, isFound := objects[getName(key)]; isFound {
			digest := md5.Sum(archived.Body)
			read.Outcome, read.ETag, read.Content = history.OutcomeSuccess, archived.ETag.String(), hex.EncodeToString(digest[:])
		}
		a.clients.recorder.Record(read)
	}
}

// listETags returns the ETag of each object in the buckets that settings include.
func (c *cluster) listETags(settings *clustermap.BackupSettings) (etags map[object.Name]object.ETag, err error) {
	err = c.waitForSuccess("listing the archived buckets", func() error {
		listed := map[object.Name]object.ETag{}
		etags = listed
		return c.callAnyGateway(func(gateway *role.Gateway) error {
			for _, bucket := range c.maps.latest.Buckets {
				for input, isTruncated := (object.ListInput{Bucket: bucket.Name, Limit: 1000}), settings.IncludesBucket(&bucket); isTruncated; {
					page, err := gateway.Store.ListEntries(&input)
					if err != nil {
						return err
					}
					for _, entry := range page.Entries {
						listed[object.Name{Bucket: bucket.Name, Key: entry.Key}] = entry.ETag
					}
					if isTruncated = page.IsTruncated; isTruncated {
						input.ContinueAfter(page)
					}
				}
			}
			return nil
		})
	})
	return etags, err
}

// checkFinalPoint compares a new restore point with listings before and after it, which differ only by expiry and by delayed requests.
func (c *cluster) checkFinalPoint(settings clustermap.BackupSettings) error {
	before, err := c.listETags(&settings)
	if err != nil {
		return err
	}
	point, err := c.createPoint(settings)
	if err != nil {
		return err
	}
	objects, err := archivetest.ReadObjects(c.archive.files, point)
	if err != nil {
		return err
	}
	after, err := c.listETags(&settings)
	names := slices.Concat(slices.Collect(maps.Keys(before)), slices.Collect(maps.Keys(objects)))
	for _, name := range slices.SortedFunc(slices.Values(names), compareNames) {
		var archived object.ETag
		if version, isFound := objects[name]; isFound {
			archived = version.ETag
		}
		if err == nil && archived != before[name] && archived != after[name] {
			return fmt.Errorf("R50: the last restore point has %v with ETag %v, and the cluster had %v and then %v", name, archived, before[name], after[name])
		}
	}
	return err
}
