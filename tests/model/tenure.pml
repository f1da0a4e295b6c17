/* Two machines that each have a record which gives them the same side: the rules of pair::Tenure.

   One record is from an older or a former arbiter. The machines share a segment, so a search is one step here, which
   finds the other machine as it is. A machine acts on its answer in a later step, and so both may find the side unused.

   The properties:
   - A machine never takes addresses that the other has used since before it began to search.
   - Once both have searched again, the one with the later record does not share them.

   The second argument of check.sh bounds the restarts. */

#define FORMER 0 /* has the earlier record */
#define LATER 1

bit uses[2];
bit found_unused[2];
bit was_in_use[2]; /* ghost: by the other machine, all the while since this one last lacked the addresses anew */
byte restarts;

#define Other(m) (1 - m)

inline Release(m) {
  uses[m] = false;
  found_unused[m] = false;
  was_in_use[m] = uses[Other(m)];
  was_in_use[Other(m)] = false
}

#ifdef DEFECT_RECORD_ALONE_GIVES_A_SIDE
#define MayTake(m) true
#else
#define MayTake(m) found_unused[m]
#endif
#ifdef DEFECT_HOLDER_NEVER_YIELDS
#define IsOutranked(m) (uses[Other(m)] && !uses[m])
#else
#define IsOutranked(m) ((uses[Other(m)] && !uses[m]) || (m == FORMER && later_runs))
#endif

bit later_runs;

inline Search(m) {
  if
  :: IsOutranked(m) -> Release(m)
  :: else -> found_unused[m] = true
  fi
}

#define Steps(m, runs) \
  :: d_step { runs -> Search(m) } \
  :: d_step { runs && !uses[m] && MayTake(m) -> assert(!was_in_use[m]); uses[m] = true } \
  :: d_step { restarts < CRASHES -> restarts++; Release(m); later_runs = later_runs && m != LATER }

/* Any step may be taken whenever its guard holds. */
init {
end:
  do
  :: d_step { !later_runs -> later_runs = true; Release(LATER) }
  :: d_step { later_runs -> Search(FORMER); Search(LATER); assert(!uses[FORMER] && found_unused[LATER]) }
  Steps(FORMER, true)
  Steps(LATER, later_runs)
  od
}
