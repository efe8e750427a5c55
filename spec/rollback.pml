/*
 * Detection of a rollback: the verdict of R32 (rollback.CheckHistory) on the observations of one replica set.
 *
 * The replica set is one disk with one boot ID, since quorum.pml covers its replicas. A set of writes is a bit mask, which stands for a
 * lineage or an observation. The backend may restart at any time, on its current disk or on any earlier snapshot. Metadata servers
 * restart at any time, and then have seen nothing. Any witness may be silent in any call, so no timeout is trusted.
 *
 * A server uses a boot once it has checked it. It acknowledges a write after most witnesses have recorded it, and after one more call
 * to the backend, which is the fence get of R4. An operator may waive any witnesses while the disk holds every acknowledged write,
 * or at any time with WRONG_OPERATOR.
 *
 * Records only grow, so one step writes or reads them for all witnesses: a round counts from its end, and a check from its start.
 *
 * The last ABSENT_COUNT witnesses are absent since a recovery, and count in no quorum until the disk has the map of their registration.
 * They may run before that. One step writes that map and its records, since publication.pml covers their order.
 *
 * The PROBE_ cases are the limits of the fault model, which docs/guarantees.md states. Map positions are further evidence, and are omitted.
 */

#ifndef WITNESS_COUNT
#define WITNESS_COUNT 3
#endif
#ifndef WRITE_COUNT
#define WRITE_COUNT 1
#endif
#ifndef LAST_BOOT_ID
#define LAST_BOOT_ID 3
#endif
#ifndef ABSENT_COUNT
#define ABSENT_COUNT 0
#endif
#ifndef SERVER_COUNT
#define SERVER_COUNT 2
#endif
#define REGISTRATION (1 << WRITE_COUNT)
#define PRESENT_COUNT (WITNESS_COUNT - ABSENT_COUNT)
#define NO_BOOT_ID 0

#define includes(held, expected) (((expected) & ~(held)) == 0)
#define has_witness(mask, witness) (((mask) >> (witness)) & 1)

/* The witnesses of the map among writes are those below this count. */
#define count_witnesses(writes) (includes(writes, REGISTRATION) -> WITNESS_COUNT : PRESENT_COUNT)

#ifdef MUTANT_COMMIT_COUNTS_ABSENT
#define count_commit_witnesses(writes) WITNESS_COUNT
#else
#define count_commit_witnesses(writes) count_witnesses(writes)
#endif
#if defined(MUTANT_CHECK_COUNTS_ABSENT)
#define count_check_witnesses(writes) WITNESS_COUNT
#elif defined(MUTANT_CHECK_OMITS_REGISTERED)
#define count_check_witnesses(writes) PRESENT_COUNT
#else
#define count_check_witnesses(writes) count_witnesses(writes)
#endif
#ifdef MUTANT_COMMIT_AWAITS_MINORITY
#define has_majority(count, total) (2 * (count) + 1 >= (total))
#else
#define has_majority(count, total) (2 * (count) > (total))
#endif
#ifdef MUTANT_CHECK_AWAITS_MINORITY
#define has_quorum(count, total) (2 * (count) + 1 >= (total))
#else
#define has_quorum(count, total) (2 * (count) >= (total))
#endif

/* The backend. waived_witnesses is in the memory of its process. */
byte disk, snapshot, boot_id = 1, waived_witnesses;
/* The disks of the witnesses. */
byte record[WITNESS_COUNT];
/* The memory of the metadata servers. */
byte verified_boot_id[SERVER_COUNT], seen[SERVER_COUNT];
/* These exist only for the assertions and the bounds. */
byte acknowledged, started_write_count;
bool was_operator_wrong;

active proctype environment() {
	end: do
	:: d_step { snapshot != disk -> snapshot = disk }
	:: atomic {
		boot_id < LAST_BOOT_ID -> boot_id++;
		if
		:: skip
		:: disk = snapshot
		fi;
#ifndef MUTANT_WAIVER_OUTLIVES_BOOT
		waived_witnesses = 0
#endif
	}
	:: atomic {
#ifndef WRONG_OPERATOR
		includes(disk, acknowledged) ->
#endif
		/* The witnesses are symmetric, so they are waived in order. */
		waived_witnesses = (2 * waived_witnesses + 1) % (1 << WITNESS_COUNT);
		was_operator_wrong = was_operator_wrong || !includes(disk, acknowledged)
	}
#if ABSENT_COUNT > 0
	/* The absent witnesses may also be waived before the others. */
	:: d_step { includes(disk, acknowledged) -> waived_witnesses = waived_witnesses | (1 << WITNESS_COUNT) - (1 << PRESENT_COUNT) }
#endif
#ifdef PROBE_WITNESS_ROLLED_BACK
	:: record[0] = 0
#endif
	od
}

active [SERVER_COUNT] proctype server() {
	byte self = _pid - 1, witness, checked_boot_id, answered_witnesses, evidence, unwaived_evidence, count, total, write;
	bool is_confirmed, is_recorded, has_recorded, holds_acknowledged_writes, obeys_every_answer;

	end: do
	:: d_step { verified_boot_id[self] != NO_BOOT_ID -> verified_boot_id[self] = NO_BOOT_ID; seen[self] = 0; has_recorded = false }

	/* A read. */
	:: d_step {
		verified_boot_id[self] == boot_id ->
		holds_acknowledged_writes = includes(disk, acknowledged) || was_operator_wrong;
		assert(holds_acknowledged_writes);
		holds_acknowledged_writes = false;
		seen[self] = disk
	}

	/* A write. */
	:: d_step {
		verified_boot_id[self] == boot_id && started_write_count < WRITE_COUNT ->
		write = 1 << started_write_count; started_write_count++; disk = disk | write; seen[self] = disk
	}
		atomic {
			for (witness : 0 .. WITNESS_COUNT - 1) {
				if
				:: record[witness] = record[witness] | seen[self]; count = count + (witness < count_commit_witnesses(seen[self]))
				:: skip
				fi
			}
			is_recorded = has_majority(count, count_commit_witnesses(seen[self])); count = 0; witness = 0
		}
		d_step {
#ifdef MUTANT_EXEMPT_UNTIL_RECORDED
			has_recorded = has_recorded || is_recorded;
#endif
			if
#ifdef PROBE_COMMIT_TIMEOUT
			:: verified_boot_id[self] == boot_id -> acknowledged = acknowledged | write
#elif defined(MUTANT_NO_CALL_AFTER_RECORDS)
			:: is_recorded -> acknowledged = acknowledged | write
#else
			:: is_recorded && verified_boot_id[self] == boot_id -> acknowledged = acknowledged | write
#endif
			:: else
			fi;
			is_recorded = false; write = 0
		}

#if ABSENT_COUNT > 0
	/* The registration. The present witnesses are symmetric, so the first majority of them records it. */
	:: d_step {
		verified_boot_id[self] == boot_id && !includes(acknowledged, REGISTRATION) ->
		disk = disk | REGISTRATION; seen[self] = disk; acknowledged = acknowledged | REGISTRATION;
#ifndef MUTANT_REGISTRATION_UNRECORDED
		for (witness : 0 .. PRESENT_COUNT / 2) {
			record[witness] = record[witness] | seen[self]
		}
#endif
		witness = 0
	}
#endif

	/* The check of a boot, at a start or later. */
	:: d_step { verified_boot_id[self] != boot_id -> checked_boot_id = boot_id }
		atomic {
			for (witness : 0 .. WITNESS_COUNT - 1) {
				if
				:: answered_witnesses = answered_witnesses | (1 << witness); evidence = evidence | record[witness];
#ifdef MUTANT_WAIVER_OVERRIDES_ANSWER
					unwaived_evidence = unwaived_evidence | (has_witness(waived_witnesses, witness) -> 0 : record[witness])
#endif
				:: skip
				fi
			}
			witness = 0;
			if
			:: SERVER_COUNT > 1 && verified_boot_id[1 - self] != NO_BOOT_ID -> evidence = evidence | seen[1 - self];
#ifdef MUTANT_MEMBER_CONFIRMS_ANY_BOOT
				is_confirmed = true
#else
				is_confirmed = verified_boot_id[1 - self] == checked_boot_id
#endif
			:: skip
			fi
		}
		/* One reply has the lineage and the waiver. */
		atomic {
#ifdef MUTANT_RECORDS_READ_BEFORE_BOOT
			checked_boot_id = boot_id; is_confirmed = false;
#endif
			for (witness : 0 .. count_check_witnesses(disk) - 1) {
				count = count + has_witness(answered_witnesses, witness);
				total = total + (has_witness(answered_witnesses, witness) || !has_witness(waived_witnesses, witness))
			}
			is_confirmed = is_confirmed || has_quorum(count, total);
#ifdef MUTANT_EXEMPT_UNTIL_RECORDED
			is_confirmed = is_confirmed || verified_boot_id[self] != NO_BOOT_ID && !has_recorded;
#endif
#ifdef PROBE_SILENT_WITNESSES_SHARE_A_HOST
			is_confirmed = is_confirmed || has_witness(answered_witnesses, 0);
#endif
#ifndef MUTANT_WAIVER_OVERRIDES_ANSWER
			unwaived_evidence = evidence;
#endif
			if
			:: checked_boot_id == boot_id && is_confirmed && includes(disk, unwaived_evidence | seen[self]) ->
				obeys_every_answer = includes(disk, evidence);
				assert(obeys_every_answer);
				obeys_every_answer = false;
				verified_boot_id[self] = boot_id
			:: else
			fi;
			witness = 0; checked_boot_id = 0; answered_witnesses = 0; evidence = 0; unwaived_evidence = 0; count = 0; total = 0; is_confirmed = false
		}
	od
}
