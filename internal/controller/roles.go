package controller

import (
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/platform/rpc"
)

func createRole(draft *clustermap.Draft, change *controllerrpc.Change, _ time.Time) *rpc.Error {
	switch {
	case draft.FindRole(change.Name) != nil:
		return controllerrpc.ErrRoleExists
	case len(draft.Roles) >= controllerrpc.MaxRoleCount:
		return controllerrpc.ErrTooManyRoles
	}
	return mergeRole(draft, clustermap.Role{Name: change.Name, Nonce: change.Role.Values.Nonce}, 0, change.Role)
}

func updateRole(draft *clustermap.Draft, change *controllerrpc.Change, _ time.Time) *rpc.Error {
	existing := draft.FindRole(change.Name)
	if existing == nil {
		return controllerrpc.ErrNoSuchRole
	} else if change.Role.ChangesJobClaims(existing) {
		return controllerrpc.ErrJobClaimsChanged
	}
	return mergeRole(draft, *existing, existing.Msgsize(), change.Role)
}

// mergeRole stores role with the parts that change sets. previousBytes is what the role counts toward the limit of all settings now.
func mergeRole(draft *clustermap.Draft, role clustermap.Role, previousBytes int, change *controllerrpc.RoleChange) *rpc.Error {
	change.ApplyTo(&role)
	switch growthBytes := role.Msgsize() - previousBytes; {
	case controllerrpc.TrustsAll(&role):
		return controllerrpc.ErrRoleTrustsAll
	case role.Msgsize() > controllerrpc.MaxRoleBytes:
		return controllerrpc.ErrRoleTooLarge
	case growthBytes > 0 && controllerrpc.MeasureTotalSettings(&draft.Map)+growthBytes > controllerrpc.MaxTotalSettingBytes:
		return controllerrpc.ErrLimitReached
	}
	draft.PutRole(role)
	return nil
}

func deleteRole(draft *clustermap.Draft, change *controllerrpc.Change, _ time.Time) *rpc.Error {
	if draft.FindRole(change.Name) == nil {
		return controllerrpc.ErrNoSuchRole
	}
	draft.RemoveRole(change.Name)
	return nil
}
