/*
 * Plans: R37 of docs/protocols, with the parts of R18 to R20, R22 and R27 that depend on it, for one volume and one bucket.
 *
 * Each planner reads a published map, decides one change on it, and sends the result, which arrives at any time, and any
 * number of times. Nothing stops a deposed planner, and the model omits the check of its incarnation, so safety does not
 * depend on that. The controller commits other maps meanwhile. map.pml shows that it is their only writer.
 *
 * The volume has one movable replica, on server 0 or 1. A server deletes its data once a map that has changed the volume
 * does not refer to it. A partial copy lacks records until it has merged its former server.
 */

#ifndef LAST_VERSION
#define LAST_VERSION 6
#endif
#define PLANNER_COUNT 2
#define NONE 2
#define SEALED 0
#define CONDEMNED 1
#define REMOVED 2
#define EMPTY 0
#define PARTIAL 1
#define COMPLETE 2

/* The published map. planned_at is the controller's record of the last version that changed what a plan reads. */
byte version = 1, planned_at = 1;
byte state = SEALED, server = 0, former = NONE, changed_at = 1;
bool has_rule = true, has_cutoff;

byte data[2];
/* The owner's map, and the version with which it last reported that it has no pointer into the volume. */
byte owner_version = 1, confirmed_at;
bool owner_knows_condemnation, has_pointer;

typedef Plan { byte base, state, server, former; bool changes_volume, raises_cutoff };
Plan plans[PLANNER_COUNT];

bool records_kept = true, pointer_valid = true, cutoff_has_rule = true;

#define plan plans[planner]
#define is_idle (plan.base == 0)

inline begin_plan(next_state, next_server, next_former) {
	plan.base = version;
	plan.state = next_state;
	plan.server = next_server;
	plan.former = next_former;
	plan.changes_volume = true
}

#ifdef MUTANT_ANY_BASE
#define is_current true
#else
#define is_current (plan.base >= planned_at)
#endif

proctype run_planner(byte planner) {
	do
	/* R18, R27: a copy is made after the map that the plan reads. */
	:: d_step { is_idle && state != REMOVED && former == NONE && data[server] == COMPLETE -> data[1 - server] = COMPLETE; begin_plan(state, 1 - server, NONE) }
	:: d_step { is_idle && state != REMOVED && former == NONE && data[1 - server] == EMPTY -> data[1 - server] = PARTIAL; begin_plan(state, 1 - server, server) }
	:: d_step { is_idle && state != REMOVED && former != NONE && data[server] == COMPLETE -> begin_plan(state, server, NONE) }
	/* This plan only discards the unlisted copies. */
	:: d_step { is_idle && state != REMOVED -> begin_plan(state, server, former) }
	/* R19, R22 */
	:: d_step { is_idle && state == SEALED -> begin_plan(CONDEMNED, server, former) }
	:: d_step { is_idle && state == CONDEMNED && confirmed_at >= changed_at -> begin_plan(REMOVED, server, former) }
	/* R20 */
	:: d_step { is_idle && has_rule && !has_cutoff -> plan.base = version; plan.raises_cutoff = true }
	:: d_step { !is_idle -> begin_plan(0, 0, 0); plan.base = 0; plan.changes_volume = false; plan.raises_cutoff = false }
	/* The controller applies the plan. */
	:: d_step {
		!is_idle && version < LAST_VERSION && is_current ->
		version++;
		planned_at = version;
		if
		:: plan.changes_volume ->
			state = plan.state;
			server = plan.server;
			former = plan.former;
#ifdef MUTANT_PLANNER_VERSION
			changed_at = plan.base + 1;
#else
			changed_at = version;
#endif
			data[1 - server] = (former == NONE -> EMPTY : data[1 - server])
#ifdef MUTANT_ANY_BUCKET
		:: plan.raises_cutoff ->
#else
		:: plan.raises_cutoff && has_rule ->
#endif
			has_cutoff = true;
			cutoff_has_rule = has_rule
		:: else
		fi;
		records_kept = state == REMOVED || data[server] == COMPLETE || former != NONE && data[former] == COMPLETE;
		pointer_valid = state != REMOVED || !has_pointer;
		assert(records_kept);
		assert(pointer_valid);
		assert(cutoff_has_rule)
	}
	od
}

proctype run_cluster() {
	do
	/* A map that changes nothing that a plan reads, one that removes the rule, and the first map of a term. */
	:: d_step { version < LAST_VERSION -> version++ }
	:: d_step { version < LAST_VERSION && has_rule -> version++; has_rule = false }
	:: d_step {
		version < LAST_VERSION ->
		version++;
#ifdef MUTANT_TERM_FORGETS_CHANGES
		planned_at = 0
#else
		planned_at = version
#endif
	}
	:: d_step { former != NONE && data[server] == PARTIAL -> data[server] = data[former] }
	:: d_step { owner_version < version -> owner_version = version; owner_knows_condemnation = state != SEALED }
	:: d_step { !has_pointer && !owner_knows_condemnation -> has_pointer = true }
	:: d_step { has_pointer -> has_pointer = false }
	:: d_step { !has_pointer && confirmed_at < owner_version -> confirmed_at = owner_version }
	od
}

init {
	byte planner;
	atomic {
		data[0] = COMPLETE;
		for (planner : 0 .. PLANNER_COUNT - 1) { run run_planner(planner) }
		run run_cluster()
	}
}
