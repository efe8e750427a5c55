package gateway

import (
	"errors"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
)

// CreateBucket first records at an owner whether the name is in use, and asks the
// controller only if it is not. Some clients create their bucket at every start, and
// the map cannot hold an outcome for each refusal. All attempts of a request
// follow the first record, so a retry never contradicts an earlier answer (R15).
func (g *Gateway) CreateBucket(caller object.Caller, name string) error {
	latest, err := g.refreshMap()
	if err != nil {
		return err
	}
	write := &metadatarpc.Write{Operation: metadatarpc.OperationRecordStatus, Stamp: caller.GetStamp(latest), Details: &metadatarpc.WriteDetails{Status: metadatarpc.StatusOK}}
	if caller.Denial != nil {
		write.Operation = metadatarpc.OperationFindOutcome
	} else if latest.IsRevoked(caller.Authorization, clustermap.PermitAdministrator, name, "") {
		write.Details.Status = metadatarpc.StatusAccessRevoked
	} else if g.bucketIndex.FindBucket(latest, name) != nil {
		write.Details.Status = metadatarpc.StatusBucketExists
	}
	write.Object.Creator.ID = g.deriveRequestID(&object.Write{Caller: caller, Name: object.Name{Bucket: name}}, requestScope{operation: object.NameCreateBucket})
	request := &metadatarpc.Request{Bucket: clustermap.NoBucket, Key: name, Write: write}
	reply, err := g.router.Call(latest.GetShardID(request.Bucket, name), request, g.getRequestDeadline())
	if err != nil {
		return err
	}
	if reply.Status == metadatarpc.StatusUndecided {
		return caller.Denial
	}
	if err := reply.Status.GetError(); err != nil {
		return err
	}
	return convertControllerError(g.buckets.CreateBucket(caller, name))
}

// DeleteBucket deletes a bucket that holds no object.
func (g *Gateway) DeleteBucket(caller object.Caller, name string) error {
	return convertControllerError(g.buckets.DeleteBucket(caller, name))
}

// SetLifecycleRules replaces the bucket's rules. An empty list removes them.
func (g *Gateway) SetLifecycleRules(caller object.Caller, bucket string, rules []clustermap.LifecycleRule) error {
	return convertControllerError(g.buckets.SetLifecycleRules(caller, bucket, rules))
}

// convertControllerError expresses the controller's own refusals as an error of package object.
func convertControllerError(err error) error {
	if errors.Is(err, controllerrpc.ErrInvalidRequest) || errors.Is(err, controllerrpc.ErrLimitReached) || errors.Is(err, controllerrpc.ErrTooManyRules) {
		return &object.SettingsError{Reason: err.Error()}
	}
	return err
}
