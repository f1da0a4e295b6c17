/* The arbiter: a sequence of revisions. */

/* Epochs, lineages and WALs are named by the revision that began them. */
typedef Record {
  unsigned lineage : 4;
  unsigned epoch : 4;
  unsigned wal : 4;
  bit primary;                     /* its side */
  unsigned primary_incarnation : 4;
  unsigned standby_incarnation : 4; /* of the other side, or NOBODY */
  unsigned replaced_epoch : 4;      /* what a cold start put an end to */
  bit foreign;                      /* found in a wiped or restored store, not written to it */
  bit knocked;                      /* the revision before, written again by a joining node */
}

/* A node may learn of any revision, however late: from an answer, from a poll or from its mate. */
Record history[REVISIONS + 1];
byte latest;

Record draft; /* of the swap being asked for */
byte draft_expects;
Record no_record;
byte resets;

#define Exists(record) (record.epoch != 0)

inline Copy(to, from) {
  to.lineage = from.lineage;
  to.epoch = from.epoch;
  to.wal = from.wal;
  to.primary = from.primary;
  to.primary_incarnation = from.primary_incarnation;
  to.standby_incarnation = from.standby_incarnation;
  to.replaced_epoch = from.replaced_epoch;
  to.foreign = from.foreign;
  to.knocked = from.knocked
}

/* A swap is lost, or lands at once. That covers landing late, even after its sender has died: nobody can tell a swap
   that is still on its way from one that has landed and not yet been heard of. */
inline Arbitrate() {
  if
  :: d_step { draft_expects == latest && !IsMute(me) -> latest++; Copy(history[latest], draft); CheckHealthyNodeIsNamed() }
  :: true
  fi;
  d_step { Copy(draft, no_record); draft_expects = 0 }
}

#define MayRestore(backup) (latest < REVISIONS && resets < RESETS && backup <= latest)

/* The store comes back under a new identity, holding an earlier revision; revision zero is the empty store. */
inline Restore(backup) {
  resets++;
  latest++;
  Copy(history[latest], history[backup]);
  history[latest].foreign = true
}

proctype Operator() {
end:
  do
  :: d_step { MayRestore(0) -> Restore(0) }
  :: d_step { MayRestore(1) -> Restore(1) }
  :: d_step { MayRestore(2) -> Restore(2) }
  :: d_step { MayRestore(3) -> Restore(3) }
  od
}
