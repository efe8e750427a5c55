package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
)

// The commands of an earlier release do not check this themselves (bug 1359).
func TestUpdateKeepsTheJobClaimsOfARole(t *testing.T) {
	draft := clustermap.NewDraft(&clustermap.Map{Roles: []clustermap.Role{{Name: "main", Subjects: []string{"job"}, JobClaims: []string{"a", "b"}}}})
	setJobClaims := func(names ...string) error {
		change := &controllerrpc.RoleChange{Parts: controllerrpc.RoleJobClaims, Values: clustermap.Role{JobClaims: names}}
		return updateRole(draft, &controllerrpc.Change{Name: "main", Role: change}, time.Time{})
	}
	require.NotNil(t, setJobClaims("b", "a"))
	require.NotNil(t, setJobClaims())
	require.Nil(t, setJobClaims("a", "b"))
}
