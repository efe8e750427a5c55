/*
 * Controller election and map publication: R12 and R13 of docs/protocols.
 * The implementation is internal/cluster/mapstore.
 *
 * The backend abstraction is that of log.pml. Each candidate has one ballot,
 * equal to its process ID, and the candidates start in any order. A proposal's
 * index is ballot * MAPS_PER_BALLOT + map_index, so index order is
 * (ballot, version) order. All proposals have different contents.
 */

#ifndef CANDIDATE_COUNT
#define CANDIDATE_COUNT 3
#endif
#ifndef MAPS_PER_BALLOT
#define MAPS_PER_BALLOT 2
#endif
#define PROPOSAL_COUNT (CANDIDATE_COUNT * MAPS_PER_BALLOT)

#define get_bit(index) (1 << (index))
#define has_bit(mask, index) (((mask) & get_bit(index)) != 0)

/* Backend state. */
byte begun_ballots, durable_ballots;
short begun_proposals, durable_proposals;
byte version[PROPOSAL_COUNT];
short ancestors[PROPOSAL_COUNT];
short committed_proposals;
short published_versions;

/* A proposal is eligible for deletion once a proposal with a higher index is committed. */
#ifdef MUTANT_DELETE_BELOW_UNCOMMITTED
#define is_deletable(index) ((durable_proposals >> ((index) + 1)) != 0)
#else
#define is_deletable(index) ((committed_proposals >> ((index) + 1)) != 0)
#endif

/* Of any two committed maps, the one with the lower index is an ancestor of the other. */
inline check_chain(proposal, index) {
	for (index : 0 .. PROPOSAL_COUNT - 1) {
		if
		:: has_bit(committed_proposals, index) ->
#ifndef CHECK_VERSIONS_ONLY
			chain_valid = (index < proposal -> has_bit(ancestors[proposal], index) : has_bit(ancestors[index], proposal));
			assert(chain_valid);
#endif
#ifdef PROBE_COMMIT_ORDER
			commit_in_version_order = (version[index] < version[proposal]);
			assert(commit_in_version_order);
#endif
			skip
		:: else
		fi
	};
	index = 0
}

active [CANDIDATE_COUNT] proctype run_candidate() {
	byte index, proposal, parent_version;
	short durable_at_start, next_ancestors;
	bool chain_valid = true, version_unused = true;
#ifdef PROBE_COMMIT_ORDER
	bool commit_in_version_order;
#endif
#ifdef PROBE_VERSION_GAP
	bool ancestors_durable;
#endif

	/* R12: put the ballot. */
	atomic { begun_ballots = begun_ballots | get_bit(_pid); proposal = _pid * MAPS_PER_BALLOT };
#ifndef MUTANT_LIST_BEFORE_BALLOT_RETURNS
	durable_ballots = durable_ballots | get_bit(_pid);
#endif

	/* R12: list the proposals and adopt the highest. */
	durable_at_start = durable_proposals;
	do
	:: atomic {
		index < PROPOSAL_COUNT && has_bit(begun_proposals, index) ->
		if
#ifdef MUTANT_ADOPT_BY_VERSION_ONLY
		:: version[index] <= parent_version
#endif
		:: else ->
			parent_version = version[index];
			next_ancestors = ancestors[index] | get_bit(index)
		fi;
		durable_at_start = durable_at_start & ~get_bit(index);
		index++
	}
	:: atomic {
		index < PROPOSAL_COUNT && (!has_bit(durable_at_start, index) || is_deletable(index)) ->
		durable_at_start = durable_at_start & ~get_bit(index);
		index++
	}
	:: atomic { index == PROPOSAL_COUNT -> index = 0; break }
	od;

	do
	:: atomic { /* R12: put one proposal. */
		proposal < (_pid + 1) * MAPS_PER_BALLOT ->
		version[proposal] = parent_version + 1;
		ancestors[proposal] = next_ancestors;
		begun_proposals = begun_proposals | get_bit(proposal)
	};
#ifndef MUTANT_CHECK_BEFORE_PROPOSAL_RETURNS
	durable_proposals = durable_proposals | get_bit(proposal);
#endif

	/*
	 * R12: list the ballots. The list can show no higher ballot exactly when no
	 * higher ballot was durable at its start. A list that shows a higher ballot
	 * has no effect on the backend, so the candidate blocks here in that case.
	 */
#ifndef MUTANT_NO_BALLOT_RECHECK
	(durable_ballots >> (_pid + 1)) == 0;
#endif
	atomic { /* The list returns after an unbounded delay. */
		check_chain(proposal, index);
		committed_proposals = committed_proposals | get_bit(proposal)
	};

	atomic { /* R13: begin the put of map/<version>. */
		version_unused = !has_bit(published_versions, version[proposal]);
		assert(version_unused);
#ifdef PROBE_VERSION_GAP
		/* An ancestor that is not yet durable can never commit, so its version is never published. */
		ancestors_durable = ((ancestors[proposal] & ~durable_proposals) == 0);
		assert(ancestors_durable);
#endif
		published_versions = published_versions | get_bit(version[proposal]);
		parent_version = version[proposal];
		next_ancestors = ancestors[proposal] | get_bit(proposal);
		proposal++
	}
	od
}
