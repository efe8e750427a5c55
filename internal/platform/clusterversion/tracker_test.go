package clusterversion

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/platform/sched"
)

func TestOffersSelectTheHigherActiveVersion(t *testing.T) {
	previous, next, afterNext := Range{11, 11}, Range{11, 12}, Range{12, 13}
	for name, test := range map[string]struct {
		local, peer    Offer
		expectedActive Version
		expectedError  string
		exits          bool
	}{
		"next release before finalize":   {Offer{next, 0}, Offer{previous, 11}, 11, "", false},
		"two processes without version":  {Offer{next, 0}, Offer{next, 0}, 0, "", false},
		"down during finalize":           {Offer{next, 11}, Offer{afterNext, 12}, 12, "", false},
		"peer was down during finalize":  {Offer{afterNext, 12}, Offer{next, 11}, 12, "", false},
		"too old":                        {Offer{previous, 11}, Offer{next, 12}, 11, "this release is too old", true},
		"peer is too old":                {Offer{next, 12}, Offer{previous, 0}, 12, "the peer's release is too old", false},
		"too new":                        {Offer{afterNext, 0}, Offer{next, 11}, 0, "supports versions 11 and 12, and run 'tenure upgrade finalize'", false},
		"peer is too new":                {Offer{next, 11}, Offer{afterNext, 0}, 11, "the peer's release is too new", false},
		"disjoint ranges without active": {Offer{previous, 0}, Offer{afterNext, 0}, 0, "upgrade by one release at a time", false},
	} {
		hasExited := false
		tracker := NewTracker(nil, Options{Supported: test.local.Supported, Active: test.local.Active, Exit: func(error) { hasExited = true }})
		if err := tracker.AcceptOffer(test.peer); test.expectedError == "" {
			require.NoError(t, err, name)
		} else {
			require.ErrorContains(t, err, test.expectedError, name)
		}
		require.Equal(t, test.expectedActive, tracker.GetActive(), name)
		require.Equal(t, test.exits, hasExited, name)
	}
}

func TestRefusalOfAStalePeerEndsOnceTheVersionIsKnown(t *testing.T) {
	tracker := NewTracker(nil, Options{Supported: Range{12, 13}})
	require.Error(t, tracker.Activate(11))
	require.ErrorContains(t, tracker.GetRefusal(), "too new")
	require.NoError(t, tracker.Activate(12))
	require.NoError(t, tracker.GetRefusal())
	require.NoError(t, tracker.Activate(11))
	require.EqualValues(t, 12, tracker.GetActive())
}

func TestVersionIsActiveOnlyAfterItIsSaved(t *testing.T) {
	var tracker *Tracker
	saveErr, wasActive := errors.New("no space left"), false
	tracker = NewTracker(sched.NewSystem(), Options{Supported: Range{11, 12}, Save: func(version Version) error {
		wasActive = wasActive || tracker.IsActive(version)
		return saveErr
	}})
	require.True(t, tracker.IsActive(11))
	require.ErrorIs(t, tracker.Activate(12), saveErr)
	require.False(t, tracker.IsActive(12))
	saveErr = nil
	require.NoError(t, tracker.Activate(12))
	require.True(t, tracker.IsActive(12))
	require.False(t, wasActive)
}

func TestCheckFieldsFindsEveryFieldOfALaterVersion(t *testing.T) {
	type item struct {
		Name  string
		Limit int `since:"12"`
	}
	type root struct {
		List   []item
		ByName map[string]*item
		Next   *root
		Owners []string `since:"13"`
	}
	require.NoError(t, CheckFields(&root{List: []item{{Name: "a"}}, ByName: map[string]*item{"b": nil}, Next: &root{}}, 11))
	for _, value := range []*root{{List: []item{{}, {Limit: 1}}}, {ByName: map[string]*item{"b": {Limit: 1}}}, {Next: &root{List: []item{{Limit: 1}}}}} {
		require.ErrorContains(t, CheckFields(value, 11), "item.Limit needs version 12")
		require.NoError(t, CheckFields(value, 12))
	}
	require.ErrorIs(t, CheckFields(root{Owners: []string{"a"}}, 12), ErrNotActive)
}
