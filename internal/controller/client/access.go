package client

import (
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/object"
)

// SetWriteRule adds rule to bucket, or replaces the one with the same prefix. It returns once every owner enforces it.
func (c *Client) SetWriteRule(caller object.Caller, bucket string, rule clustermap.WriteRule) error {
	return c.applyChange(caller, controllerrpc.Change{Kind: controllerrpc.SetWriteRule, Name: bucket, Prefix: rule.Prefix, RuleKind: rule.Kind})
}

// DeleteWriteRule removes the rule of prefix from bucket. It returns once no owner enforces it.
func (c *Client) DeleteWriteRule(bucket, prefix string) error {
	return c.applyChange(object.Caller{}, controllerrpc.Change{Kind: controllerrpc.DeleteWriteRule, Name: bucket, Prefix: prefix})
}

// SetPublicPrefix allows anonymous reads under prefix of bucket. Each gateway applies it from its next map on.
func (c *Client) SetPublicPrefix(bucket, prefix string) error {
	return c.applyChange(object.Caller{}, controllerrpc.Change{Kind: controllerrpc.SetPublicPrefix, Name: bucket, Prefix: prefix})
}

// DeletePublicPrefix undoes SetPublicPrefix.
func (c *Client) DeletePublicPrefix(bucket, prefix string) error {
	return c.applyChange(object.Caller{}, controllerrpc.Change{Kind: controllerrpc.DeletePublicPrefix, Name: bucket, Prefix: prefix})
}

// CreateAccessKey adds key, unless one has its ID. Each gateway applies a change of a key from its next map on.
func (c *Client) CreateAccessKey(key clustermap.AccessKey) error {
	return c.changeAccessKey(controllerrpc.CreateAccessKey, key.ID, &controllerrpc.AccessKeyChange{
		Permissions: &controllerrpc.Permissions{Administrator: key.Administrator, Grants: key.Grants}, ExpiresAt: &key.ExpiresAt, Secret: new(key.GetSecret()),
	})
}

// UpdateAccessKey sets the permissions and the expiry of an existing access key. A nil parameter keeps its value.
func (c *Client) UpdateAccessKey(id string, permissions *controllerrpc.Permissions, expiresAt *int64) error {
	return c.changeAccessKey(controllerrpc.UpdateAccessKey, id, &controllerrpc.AccessKeyChange{Permissions: permissions, ExpiresAt: expiresAt})
}

// RotateAccessKey gives an access key a new secret, and keeps the current one valid for overlap.
// An overlap of 0 also ends that of an earlier rotation.
func (c *Client) RotateAccessKey(id string, secret clustermap.Secret, overlap time.Duration) error {
	return c.changeAccessKey(controllerrpc.RotateAccessKey, id, &controllerrpc.AccessKeyChange{Secret: &secret, Overlap: overlap})
}

// DeleteAccessKey deletes an access key.
func (c *Client) DeleteAccessKey(id string) error {
	return c.changeAccessKey(controllerrpc.DeleteAccessKey, id, nil)
}

func (c *Client) changeAccessKey(kind controllerrpc.ChangeKind, id string, change *controllerrpc.AccessKeyChange) error {
	return c.applyChange(object.Caller{}, controllerrpc.Change{Kind: kind, Name: id, AccessKey: change})
}

// CreateRole adds role, unless one has its name.
func (c *Client) CreateRole(role clustermap.Role) error {
	change := &controllerrpc.RoleChange{Values: role, Parts: controllerrpc.AllRoleParts}
	return c.applyChange(object.Caller{}, controllerrpc.Change{Kind: controllerrpc.CreateRole, Name: role.Name, Role: change})
}

// UpdateRole sets some parts of an existing role. It returns once every owner refuses what the role no longer permits (R30).
func (c *Client) UpdateRole(name string, change controllerrpc.RoleChange) error {
	return c.applyChange(object.Caller{}, controllerrpc.Change{Kind: controllerrpc.UpdateRole, Name: name, Role: &change})
}

// DeleteRole deletes a role. It returns once every owner refuses the credentials of its jobs (R30).
func (c *Client) DeleteRole(name string) error {
	return c.applyChange(object.Caller{}, controllerrpc.Change{Kind: controllerrpc.DeleteRole, Name: name})
}

// SetBucketLimits changes the limits of bucket that change holds, and returns once every owner uses them.
func (c *Client) SetBucketLimits(bucket string, change controllerrpc.LimitsChange) error {
	return c.applyChange(object.Caller{}, controllerrpc.Change{Kind: controllerrpc.SetBucketLimits, Name: bucket, Limits: &change})
}
