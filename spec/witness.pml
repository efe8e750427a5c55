/*
 * The order of the witnesses' round and the fence get: R4 and R32.
 * The implementation is internal/metadata/commitlog and internal/cluster/witness.
 *
 * One batch, one seal, and one restart of the backend, which keeps its disks or loses the batch.
 * The witnesses are one correct record, which stands for the intersection of two quorums.
 */

bit boot, has_batch, has_fence, is_recorded;
bool is_acknowledged, is_sealed, is_batch_replayed;

/* The new boot lacks the batch, and so contradicts whoever has seen its put. */
#define is_rolled_back (boot == 1 && !has_batch)

active proctype restart_backend() {
	atomic {
		boot = 1;
		if
		:: has_batch = 0; has_fence = 0
		:: skip
		fi
	}
}

active proctype run_owner() {
	atomic { boot == 0 -> has_batch = 1 };
#ifdef MUTANT_FENCE_GET_BEFORE_ROUND
	!is_rolled_back && !has_fence;
	is_recorded = 1;
#else
	is_recorded = 1;
	!is_rolled_back && !has_fence;
#endif
	atomic { is_acknowledged = true; assert(!is_sealed || is_batch_replayed) }
}

active proctype seal_log() {
	boot == 1 && !(is_rolled_back && is_recorded);
	has_fence = 1;
	atomic { is_batch_replayed = has_batch; is_sealed = true; assert(!is_acknowledged || is_batch_replayed) }
}
