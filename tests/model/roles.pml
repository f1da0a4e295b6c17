/* What a node does on learning of a revision. */

/* Every copy of the lineage that did not get the new fact is now stale. */
inline Reveal() {
  assert(self.whole);
  mate.whole = mate.whole && (mate.lineage != self.lineage || self.gated_on == mate.incarnation);
  disk[me].whole = disk[me].whole && (disk[me].lineage != self.lineage || self.writing_wal);
  disk[1 - me].whole = disk[1 - me].whole && disk[1 - me].lineage != self.lineage
}

inline Rejoin() {
  self.role = JOINING;
#ifndef WITHOUT_RejoiningTakesANewIncarnation
  self.incarnation++;
#endif
  self.lineage = 0;
  self.epoch = 0;
  self.gated_on = NOBODY;
  self.failsafe_on = 0;
  self.declines = 0;
  self.unsettled = false;
  self.admitting = false;
  self.invited = NOBODY;
  self.renewing = false;
  self.writing_wal = false;
  self.whole = false
}

inline Restart() {
  Rejoin();
  self.seen = 0;
  self.foreign = 0
}

/* A copy whose lineage has ended goes to the spool, and is never served again. Only the last primary's memory makes an
   exact spool. Any other is at least once, which claims nothing. */
#ifdef WITHOUT_OnlyTheLastPrimaryIsExact
#define HasLastWord (self.role == PRIMARY && known.lineage != self.lineage)
#else
#define HasLastWord (self.role == PRIMARY && known.replaced_epoch == self.epoch)
#endif

inline Promote() {
  if
  :: known.lineage == known.epoch -> /* a cold start */
     assert(!HasLastWord || self.whole);
     self.writing_wal = false;
     self.whole = true
  :: known.lineage != known.epoch && self.role == JOINING -> /* resumed */
     self.writing_wal = true;
     self.whole = disk[me].whole
  :: else
  fi;
  self.role = PRIMARY;
  self.lineage = known.lineage;
  self.epoch = known.epoch;
  self.gated_on = known.standby_incarnation
}

#ifdef WITHOUT_NoWalIsExact
#define WalHasLastWord true
#else
#define WalHasLastWord false
#endif

/* A node decides that on the arbiter's own word, which it has asked for since it began to join. An older revision may
   be from a store that has since been replaced, and the lineage with it. */
#define MaySpoolWal (self.role == JOINING && self.seen == latest && disk[me].wal != 0 && Exists(known) && \
                         disk[me].lineage != known.lineage)
inline SpoolWal() {
  assert(!WalHasLastWord || disk[me].whole);
  disk[me].wal = 0;
  disk[me].lineage = 0;
  disk[me].whole = false
}

inline StepAside() {
  if
  :: HasLastWord -> assert(self.whole)
  :: else
  fi;
  if
  :: self.role != JOINING -> Rejoin()
  :: else
  fi
}

inline Trust(revision) {
  self.seen = revision;
  self.foreign = 0;
  self.unsettled = false;
  self.admitting = false;
  self.invited = NOBODY;
  self.renewing = false;
  if
  :: known.epoch == self.epoch -> skip
  :: known.epoch != self.epoch && NamesMePrimary -> Promote()
  :: known.epoch != self.epoch && NamesMeStandby -> /* a switchover */
     self.role = FOLLOWER;
     self.epoch = known.epoch;
     self.gated_on = NOBODY;
     self.writing_wal = false
  :: else -> StepAside()
  fi
}

inline NoticeReset(revision) {
#ifdef WITHOUT_OnlyALaterRecordSettlesASwap
  self.unsettled = false;
  self.admitting = false;
  self.invited = NOBODY;
  self.renewing = false;
#endif
  self.foreign = revision;
  reset_sent[me] = self.seen;
  reset_sender[me] = self.incarnation
}

inline Learn(revision) {
  if
#ifdef WITHOUT_RestoredRecordIsNotTrusted
  :: history[revision].foreign && (self.role != JOINING || !Exists(history[revision])) -> NoticeReset(revision)
#else
  :: history[revision].foreign -> NoticeReset(revision)
#endif
  :: else -> Trust(revision)
  fi
}
