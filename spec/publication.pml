/*
 * Publication of a map across a rollback of the backend: R59 of docs/protocols. The implementation is mapstore.Writer.Commit.
 *
 * One controller commits one map, since map.pml covers elections. rollback.pml covers the quorums of the witnesses and the check of a boot,
 * so here one record stands for them: a successor starts only on a disk that includes it, and a call of the controller succeeds only on
 * a disk that includes the controller's own writes. A successor adopts the proposal if the disk has it (R12).
 *
 * Any process may read the published map, keep it, and pass it on at any later time. No step depends on a clock.
 */

#define PROPOSAL 1
#define PUBLICATION 2
#define includes(held, expected) (((expected) & ~(held)) == 0)

byte disk, snapshot, record;
bool process_has_map, successor_lacks_map;

active proctype environment() {
	end: do
	:: snapshot = disk
	:: disk = snapshot
	:: atomic { includes(disk, PUBLICATION) -> process_has_map = true }
	:: atomic { includes(disk, record) && !includes(disk, PROPOSAL) -> successor_lacks_map = true; break }
	od
}

active proctype controller() {
#ifdef MUTANT_ROUND_BEFORE_PROPOSAL
	record = disk;
#endif
	atomic { !successor_lacks_map -> disk = disk | PROPOSAL };
#if !defined(MUTANT_ROUND_AFTER_PUBLICATION) && !defined(MUTANT_ROUND_BEFORE_PROPOSAL)
	if
	:: record = PROPOSAL
#ifdef PROBE_ROUND_FAILS
	:: skip
#endif
	fi;
#endif
	atomic {
#ifndef MUTANT_PUT_ON_ANY_BOOT
		includes(disk, PROPOSAL) ->
#endif
		disk = disk | PUBLICATION
	};
	record = PROPOSAL | PUBLICATION
}

active proctype check_history() {
	bool successor_has_every_map;
	atomic {
		successor_has_every_map = !successor_lacks_map || !process_has_map && !includes(disk, PUBLICATION);
		assert(successor_has_every_map)
	}
}
