/* The swaps that a node may ask for. None changes its role: only learning the outcome does. */

#define next (expected + 1)
#define MaySwap (expected < REVISIONS)

inline DraftAsPrimary() {
  Copy(draft, known);
  draft.foreign = false;
  draft.knocked = false;
  draft.primary = me;
  draft.primary_incarnation = self.incarnation;
  draft.standby_incarnation = NOBODY
}

inline DraftNewEpoch() {
  DraftAsPrimary();
  draft.epoch = next;
  draft.wal = next
}

#define Swap(guard, action) \
  atomic { d_step { guard -> action(); self.unsettled = true; draft_expects = expected }; Arbitrate() }

/* A store that is not trusted has forgotten whether the mate took over, so only the mate can say that it did not. */
#define MateAgrees (reset_sent[1 - me] == self.seen && (MateCannotPromote || reset_sender[1 - me] == self.gated_on))
#ifdef WITHOUT_RestoreNeedsBothNodes
#define MayRewrite (self.role == PRIMARY && MaySwap && (!self.foreign || MateInFailsafe))
#else
#define MayRewrite (self.role == PRIMARY && MaySwap && (!self.foreign || MateAgrees))
#endif

/* This also ends failsafe mode, and voids the WAL. */
#ifdef WITHOUT_AdmissionFollowsGating
#define MayAdmit (MayRewrite && mate.role == FOLLOWER)
#define admitted mate.incarnation
#else
#define MayAdmit (MayRewrite && self.gated_on != NOBODY)
#define admitted self.gated_on
#endif
inline Admit() {
  DraftAsPrimary();
  draft.standby_incarnation = admitted;
  draft.wal = next;
  if
  :: DECLINES && !self.foreign && known.standby_incarnation == NOBODY && self.invited == NOBODY -> self.invited = admitted
  :: else -> self.admitting = true
  fi
}

/* The same record again, which in the gateway tells how far the WAL reaches. */
#define MayRenew (RENEWALS && MayAdmit && !self.foreign && known.standby_incarnation == self.gated_on)
inline Renew() {
  DraftAsPrimary();
  draft.standby_incarnation = self.gated_on;
  self.renewing = true
}

/* A primary that is alone already uses it to void a WAL that it cannot keep up. */
#define MayDrop (MayRewrite && MayActAgainstMate)
inline Drop() {
  DraftAsPrimary();
  draft.wal = (known.standby_incarnation == NOBODY -> next : known.wal)
}

#define MaySwitchOver (self.role == PRIMARY && MaySwap && !self.foreign && self.gated_on != NOBODY && \
                       known.standby_incarnation == self.gated_on)
inline SwitchOver() {
  DraftNewEpoch();
  draft.primary = 1 - me;
  draft.primary_incarnation = self.gated_on;
  draft.standby_incarnation = self.incarnation;
  self.admitting = true
}

#ifdef WITHOUT_PromiseIsKept
#define MayTakeOver (MaySwap && !self.foreign && NamesMeStandby && MayActAgainstMate)
#elif defined(DEFECT_RENEWAL_ENDS_FAILSAFE_MODE)
#define MayTakeOver (MaySwap && !self.foreign && NamesMeStandby && MayActAgainstMate && self.failsafe_on != edition)
#else
#define MayTakeOver (MaySwap && !self.foreign && NamesMeStandby && MayActAgainstMate && !Covers(self.failsafe_on) && \
                     self.declines != edition)
#endif
inline TakeOver() {
  DraftNewEpoch();
#ifdef WITHOUT_PrimaryIsNamedInTheRecord
  self.role = PRIMARY;
#endif
}

/* The primary gives way, and the standby writes the switchover for it. */
#define MayRelieve MayTakeOver
inline Relieve() {
  DraftNewEpoch();
  draft.standby_incarnation = known.primary_incarnation
}

/* It may come from a third machine, which has read the latest record and knows nothing else. */
#define MayKnock (KNOCKS && me == 0 && latest < REVISIONS && Exists(history[latest]) && !history[latest].knocked && \
                  !history[latest].foreign)
inline Knock() {
  latest++;
  Copy(history[latest], history[latest - 1]);
  history[latest].knocked = true
}

#ifdef DEFECT_ANY_WAL_IS_RESUMED
#define HasNamedWal (disk[me].lineage == known.lineage)
#else
#define HasNamedWal (disk[me].wal == known.wal)
#endif
#define MayResume (self.role == JOINING && MaySwap && !self.foreign && Exists(known) && known.primary == me && \
                   HasNamedWal)
inline Resume() {
  DraftNewEpoch();
  draft.wal = known.wal
}

/* Also the first start, and the swap that only ends a lineage. It inherits nothing, so it is safe whoever is alive, and
   in any role: a primary ends its own lineage when an application has seen more of it, or its end. */
#define MayColdStart (MayActAgainstMate && MaySwap && (latest > 0 || me == 0))
inline ColdStart() {
  DraftNewEpoch();
  draft.lineage = next;
  draft.replaced_epoch = (self.foreign -> 0 : known.epoch)
}
