/*
 * R48: a restore point that has a write has every write whose answer preceded it.
 *
 * A client writes an artifact to shard 0, and after the answer a manifest to shard 1. A coordinator marks both owners, and then releases
 * them. A hold may time out at any moment. The owner of shard 0 may be sealed, and its successor, which has no mark, answers at once.
 */
bit is_marked[2], is_holding[2], is_confirmed[2];
bit is_released, is_sealed;
/* The first owner of shard 0 has the artifact in memory, and the log has it up to its sealed end. */
bit has_decided_artifact, has_committed_artifact, is_answered, has_manifest;
bit cut_has_artifact, cut_has_manifest;

#ifdef MUTANT_NO_HOLD
#define holds_answer 0
#else
#define holds_answer (is_holding[0] && !cut_has_artifact)
#endif
#ifdef MUTANT_TIMEOUT_UNREPORTED
#define has_lasted(shard) 1
#else
#define has_lasted(shard) is_holding[shard]
#endif
#ifdef MUTANT_NO_FENCE_CHECK
#define is_fence_absent 1
#else
#define is_fence_absent (!is_sealed)
#endif
#ifdef MUTANT_RELEASE_BEFORE_ALL_MARKS
#define may_release is_marked[0]
#else
#define may_release (is_marked[0] && is_marked[1])
#endif

#define cut_is_closed (!cut_has_manifest || cut_has_artifact)
#define cut_is_committed (!cut_has_artifact || has_committed_artifact)

active proctype system() {
	bit was_holding[2], has_release[2];
	do
	/* The coordinator and the owners. */
	:: d_step { !is_marked[0] -> is_marked[0] = 1; is_holding[0] = 1; cut_has_artifact = has_decided_artifact }
	:: d_step { !is_marked[1] -> is_marked[1] = 1; is_holding[1] = 1; cut_has_manifest = has_manifest }
	:: d_step { is_holding[0] -> is_holding[0] = 0 }
	:: d_step { is_holding[1] -> is_holding[1] = 0 }
	:: d_step { !is_released && may_release -> is_released = 1 }
	:: d_step { is_released && is_marked[0] && !has_release[0] -> has_release[0] = 1; was_holding[0] = has_lasted(0); is_holding[0] = 0 }
	:: d_step { is_released && is_marked[1] && !has_release[1] -> has_release[1] = 1; was_holding[1] = has_lasted(1); is_holding[1] = 0 }
#ifdef MUTANT_CONFIRM_UNCOMMITTED
	:: d_step { was_holding[0] && !is_confirmed[0] && is_fence_absent -> is_confirmed[0] = 1 }
#else
	:: d_step { was_holding[0] && !is_confirmed[0] && is_fence_absent && cut_is_committed -> is_confirmed[0] = 1 }
#endif
	:: d_step { was_holding[1] && !is_confirmed[1] -> is_confirmed[1] = 1 }
	/* The client, through the first owner or through its successor. */
	:: d_step { !has_decided_artifact -> has_decided_artifact = 1 }
	:: d_step { has_decided_artifact && !has_committed_artifact && !is_sealed -> has_committed_artifact = 1 }
	:: d_step { !is_sealed -> is_sealed = 1 }
	:: d_step { !is_answered && (is_sealed || has_committed_artifact && !holds_answer) -> is_answered = 1 }
	:: d_step { is_answered && !has_manifest -> has_manifest = 1 }
	:: is_confirmed[0] && is_confirmed[1] -> assert(cut_is_closed); assert(cut_is_committed); break
	od
}
