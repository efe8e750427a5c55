package admin

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// Category groups problems by the question that they answer.
type Category string

// The categories, in the order of display.
const (
	CategoryImpact   Category = "impact"   // What fails for clients?
	CategoryCause    Category = "cause"    // What is broken?
	CategoryRecovery Category = "recovery" // What lacks redundancy, and what is being done about it?
)

// ProblemKind identifies a problem for programs. Its values are stable, and docs/monitoring.md lists them.
type ProblemKind string

// FormatRunbook returns the page and the anchor of the kind's remedy, as a path in the repository and in the release archive.
func (k ProblemKind) FormatRunbook() string { return "docs/monitoring.md#" + string(k) }

type problemKindEntry struct {
	kind     ProblemKind
	category Category
}

// problemKinds is in the order of display within each category, and is complete once the package is initialized.
var problemKinds []problemKindEntry

func newProblemKind(category Category, name string) ProblemKind {
	problemKinds = append(problemKinds, problemKindEntry{ProblemKind(name), category})
	return ProblemKind(name)
}

// The problem kinds.
var (
	KindBackendUnavailable = newProblemKind(CategoryImpact, "backend_unavailable")
	KindNoGateway          = newProblemKind(CategoryImpact, "no_gateway")
	KindShardsUnavailable  = newProblemKind(CategoryImpact, "shards_unavailable")
	KindVolumesUnavailable = newProblemKind(CategoryImpact, "volumes_unavailable")
	KindVolumesDamaged     = newProblemKind(CategoryImpact, "volumes_damaged")
	KindVolumesLost        = newProblemKind(CategoryImpact, "volumes_lost")
	KindWritesLost         = newProblemKind(CategoryImpact, "writes_lost")
	KindWritesUnavailable  = newProblemKind(CategoryImpact, "writes_unavailable")
	KindOverloaded         = newProblemKind(CategoryImpact, "overloaded")
	KindRequestsRefused    = newProblemKind(CategoryImpact, "requests_refused")
	KindRequestsStalled    = newProblemKind(CategoryImpact, "requests_stalled")
	KindServerErrors       = newProblemKind(CategoryImpact, "server_errors")

	KindVersionMismatch       = newProblemKind(CategoryCause, "version_mismatch")
	KindHostUnreachable       = newProblemKind(CategoryCause, "host_unreachable")
	KindNodeUnreachable       = newProblemKind(CategoryCause, "node_unreachable")
	KindDiskFailed            = newProblemKind(CategoryCause, "disk_failed")
	KindLinkDown              = newProblemKind(CategoryCause, "link_down")
	KindDiskFull              = newProblemKind(CategoryCause, "disk_full")
	KindLimitReached          = newProblemKind(CategoryCause, "limit_reached")
	KindCorruptKeys           = newProblemKind(CategoryCause, "corrupt_keys")
	KindNodeNotReady          = newProblemKind(CategoryCause, "node_not_ready")
	KindNameRefused           = newProblemKind(CategoryCause, "name_refused")
	KindConfigurationMismatch = newProblemKind(CategoryCause, "configuration_mismatch")
	KindOwnerErrors           = newProblemKind(CategoryCause, "owner_errors")
	KindOwnerSlow             = newProblemKind(CategoryCause, "owner_slow")
	KindNoController          = newProblemKind(CategoryCause, "no_controller")

	KindVolumesDegraded   = newProblemKind(CategoryRecovery, "volumes_degraded")
	KindCopiesMissing     = newProblemKind(CategoryRecovery, "copies_missing")
	KindVolumesSharedHost = newProblemKind(CategoryRecovery, "volumes_shared_host")
	KindVolumesUnmerged   = newProblemKind(CategoryRecovery, "volumes_unmerged")
	KindRepairDelayed     = newProblemKind(CategoryRecovery, "repair_delayed")
	KindCopiesPending     = newProblemKind(CategoryRecovery, "copies_pending")
	KindBucketsConverting = newProblemKind(CategoryRecovery, "buckets_converting")
	KindNodeDraining      = newProblemKind(CategoryRecovery, "node_draining")
	KindShardsMoving      = newProblemKind(CategoryRecovery, "shards_moving")
	KindBackendMoving     = newProblemKind(CategoryRecovery, "backend_moving")
	KindScrubOverdue      = newProblemKind(CategoryRecovery, "scrub_overdue")
)

// Problem is something that needs attention, or is still in progress.
type Problem struct {
	Kind     ProblemKind `json:"kind"`
	Category Category    `json:"category"`
	Runbook  string      `json:"runbook"`
	// Nodes names every node that the problem concerns, and Hosts their hosts. Message names only the first few.
	Nodes   []string `json:"nodes"`
	Hosts   []string `json:"hosts"`
	Message string   `json:"message"`
}

func (p Problem) String() string { return p.Message }

func getKindIndex(kind ProblemKind) int {
	return slices.IndexFunc(problemKinds, func(entry problemKindEntry) bool { return entry.kind == kind })
}

// addProblem adds a problem that concerns the nodes with the given names.
func (s *Status) addProblem(kind ProblemKind, names []string, format string, arguments ...any) {
	problem := Problem{
		Kind: kind, Category: problemKinds[getKindIndex(kind)].category, Runbook: kind.FormatRunbook(),
		Nodes: append([]string{}, names...), Hosts: []string{}, Message: fmt.Sprintf(format, arguments...),
	}
	for _, name := range names {
		if node := s.FindNode(name); node != nil {
			problem.Hosts = append(problem.Hosts, node.Host)
		}
	}
	slices.Sort(problem.Hosts)
	problem.Hosts = slices.Compact(problem.Hosts)
	s.Problems = append(s.Problems, problem)
}

func (s *Status) sortProblems() {
	categories := []Category{CategoryImpact, CategoryCause, CategoryRecovery}
	slices.SortStableFunc(s.Problems, func(a, b Problem) int {
		return cmp.Or(slices.Index(categories, a.Category)-slices.Index(categories, b.Category), getKindIndex(a.Kind)-getKindIndex(b.Kind))
	})
}

// ListProblems returns the problems of one category.
func (s *Status) ListProblems(category Category) []Problem {
	return slices.DeleteFunc(slices.Clone(s.Problems), func(problem Problem) bool { return problem.Category != category })
}

// FindProblem returns the first problem of the given kind, or nil.
func (s *Status) FindProblem(kind ProblemKind) *Problem {
	if index := slices.IndexFunc(s.Problems, func(problem Problem) bool { return problem.Kind == kind }); index >= 0 {
		return &s.Problems[index]
	}
	return nil
}

// IsNamed reports whether a problem concerns the node or the host with the given name.
func (s *Status) IsNamed(name string) bool {
	return slices.ContainsFunc(s.Problems, func(problem Problem) bool {
		return slices.Contains(problem.Nodes, name) || slices.Contains(problem.Hosts, name)
	})
}

// FormatProblems returns the messages of all problems in one line.
func (s *Status) FormatProblems() string {
	messages := make([]string, len(s.Problems))
	for index, problem := range s.Problems {
		messages[index] = problem.Message
	}
	return strings.Join(messages, "; ")
}
