/* What becomes of each copy of one lineage's state: demotion, catching up, reuse and freeing.

   pair.pml shows that the record names one primary, and only a standby that output has waited for. So here the record
   changes at once, and the detail is in the copies. A copy is a row of messages by their index in the log, where zero
   is one that it lacks. After a takeover or a resumption, an index may be given to another message.

   The properties:
     1. A follower that is whole has the primary's message at every index that it has reached.
     2. Only a fault takes from a node a message that has been revealed. When the lineage ends, it spools them all.
     3. A WAL is erased only when the working copy in memory has every revealed message that is in it, or the
        spool on the disk has.
     4. Until the first crash, a message is revealed only when the mate or the WAL has it too.

   Each WITHOUT_ macro removes the rule that it names, which the C++ asserts under the same name.
   check.sh shows that a property then fails. */

#define LENGTH 2
#define MESSAGES 3
#define EPOCHS REVISIONS /* the first bound of check.sh */

#define JOINING 0
#define CATCHING_UP 1
#define STANDBY 2
#define PRIMARY 3

typedef Copy { byte at[LENGTH] }

typedef Node {
  byte role;
  Copy working;
  byte epoch;  /* with `reached`, its place in the log */
  byte reached;
  Copy kept;    /* set aside to catch up */
  Copy partial; /* left by a catch-up that was abandoned */
  Copy wal;
  byte wal_reached;
  byte spooling; /* two sets of messages: handed to the spool, and synced there */
  byte spooled;
  byte had; /* ghost: the set of messages that it has held since its last fault */
}

Node node[2];
byte epoch = 1;
bit log_is_kept;      /* the primary has its log from the follower's place on */
bit wal_is_named; /* by the record, as the WAL of its primary */
bit recorded_primary;
byte mate_had; /* how much of the log, when output stopped waiting for it */
bit ended;
byte messages;
byte crashes;
byte revealed; /* ghost: a set of messages */

#define self node[me]
#define mate node[1 - me]

#define One(message) ((1 << (message)) >> 1)
#define In(copy) (One(copy.at[0]) | One(copy.at[1]))
#define Holds(n) (In(n.working) | In(n.kept) | In(n.partial) | In(n.wal) | n.spooling | n.spooled)
#define Lacks(copy, reached, index) (index < reached && copy.at[index] == 0)
#define IsWhole(copy, reached) (!Lacks(copy, reached, 0) && !Lacks(copy, reached, 1))
#define Follows (self.role == CATCHING_UP || self.role == STANDBY)
#define Agrees(index) (index >= self.reached || self.working.at[index] == mate.working.at[index])

inline Clear(copy) { copy.at[0] = 0; copy.at[1] = 0 }
inline Assign(to, from) { to.at[0] = from.at[0]; to.at[1] = from.at[1] }

inline Audit(n) {
  n.had = n.had | Holds(n);
  assert((n.had & revealed & ~Holds(n)) == 0)
}
#define Step(guard, action) d_step { guard -> action; Audit(self); Audit(mate) }

inline EraseWal() {
  assert((In(self.wal) & revealed & ~(In(self.working) | self.spooled)) == 0);
  Clear(self.wal);
  self.wal_reached = 0
}

/* The primary. */

#define MayReceive (self.role == PRIMARY && self.reached < LENGTH && messages < MESSAGES)
inline Receive() { messages++; self.working.at[self.reached] = messages; self.reached++ }

/* A WAL gets the live log first, and older payloads behind it. It may be written beside a standby too. */
#define Wals (self.role == PRIMARY && wal_is_named)
#define MayStartWal (self.role == PRIMARY && !wal_is_named)
inline StartWal() { EraseWal(); self.wal_reached = self.reached; wal_is_named = true }
#define MayLog (Wals && self.wal_reached < self.reached)
inline Log() { self.wal.at[self.wal_reached] = self.working.at[self.wal_reached]; self.wal_reached++ }
#define MayFill(index) (Wals && Lacks(self.wal, self.wal_reached, index))
#define MayStopWal (Wals && mate.role == STANDBY)
inline StopWal() { EraseWal(); wal_is_named = false }

/* What the mate never had goes to a new WAL first, and output waits for it. */
#ifdef WITHOUT_OutputWaitsForWhatNeitherFollowerHas
#define IsInWal(index) (index < self.wal_reached)
#else
#define IsInWal(index) (index < self.wal_reached && (index < mate_had || self.wal.at[index] != 0))
#endif
#define MayReveal(index) (self.role == PRIMARY && index < self.reached && \
                          (mate.role == STANDBY -> index < mate.reached : wal_is_named) && \
                          (!wal_is_named || IsInWal(index)))
inline Reveal(index) {
  revealed = revealed | One(self.working.at[index]);
  assert(crashes > 0 || (One(self.working.at[index]) & (Holds(mate) | In(self.wal))))
}

#define MayDemote (self.role == PRIMARY && mate.role == STANDBY)
inline Demote() {
  mate.role = CATCHING_UP;
  mate_had = mate.reached;
#ifdef WITHOUT_DemotedStandbyKeepsItsCopy
  Clear(mate.working)
#endif
}
#define MayDropLog (self.role == PRIMARY && mate.role != STANDBY && log_is_kept)

/* The follower. Every new epoch may be a branch, so a place is good only in its own. */

#ifdef WITHOUT_PlaceIsGoodOnlyInItsEpoch
#define IsFed (Follows && mate.role == PRIMARY && (log_is_kept || self.epoch != epoch) && self.reached <= mate.reached)
#else
#define IsFed (Follows && mate.role == PRIMARY && log_is_kept && self.epoch == epoch)
#endif
#define MayApply (IsFed && self.reached < mate.reached)
inline Apply() { self.working.at[self.reached] = mate.working.at[self.reached]; self.reached++ }

#define MayStepAside (self.role == CATCHING_UP && !IsFed)

/* The model has room for two earlier copies. With no room, the node does not try again. */
#define MayBegin (self.role == JOINING && mate.role == PRIMARY && (In(self.kept) == 0 || In(self.partial) == 0))
inline Begin() {
  if
#ifdef WITHOUT_CatchUpKeepsTheEarlierCopy
  :: !IsWhole(self.working, self.reached) -> skip
#endif
  :: else ->
     if
     :: In(self.kept) == 0 -> Assign(self.kept, self.working)
     :: else -> Assign(self.partial, self.working)
     fi
  fi;
  Clear(self.working);
#ifdef WITHOUT_WalOutlastsKeptCopies
  EraseWal();
#endif
  self.role = CATCHING_UP;
  self.epoch = epoch;
  self.reached = mate.reached;
  log_is_kept = true
}

#define MayRestate(index) (IsFed && Lacks(self.working, self.reached, index))
/* Messages are compared where the code compares their digests. */
#ifdef WITHOUT_OnlyAnEqualRangeIsReused
#define MayReuse(copy, index) (MayRestate(index) && copy.at[index] != 0)
#else
#define MayReuse(copy, index) (MayRestate(index) && copy.at[index] == mate.working.at[index])
#endif
inline Reuse(copy, index) { self.working.at[index] = copy.at[index]; copy.at[index] = 0 }

#define HasEarlierCopies (In(self.kept) | In(self.partial) | In(self.wal) | self.wal_reached)
#ifdef WITHOUT_OnlyAWholeCopyReplacesOthers
#define MayFree (Follows && HasEarlierCopies)
#else
#define MayFree (Follows && HasEarlierCopies && IsWhole(self.working, self.reached))
#endif
inline Free() { Clear(self.kept); Clear(self.partial); EraseWal() }

#define MayBeAdmitted (self.role == CATCHING_UP && IsFed && IsWhole(self.working, self.reached) && !HasEarlierCopies && \
                       (revealed & ~In(self.working)) == 0)

#define IsWrong (IsFed && IsWhole(self.working, self.reached) && !(Agrees(0) && Agrees(1)))

/* Changes of epoch, and faults. */

inline BecomePrimary() {
  epoch++;
  self.epoch = epoch;
  self.role = PRIMARY;
  recorded_primary = me;
  log_is_kept = false
}

#define MayTakeOver (self.role == STANDBY && epoch < EPOCHS)
inline TakeOver() {
  BecomePrimary();
  wal_is_named = false;
  mate_had = self.reached;
  mate.role = JOINING;
#ifdef WITHOUT_DeposedNodeKeepsItsCopy
  Clear(mate.working)
#endif
}

/* A switchover to a standby that never hears of it. The former primary is the standby for a moment, and takes over. */
#define MayHandOverInVain (self.role == PRIMARY && mate.role == STANDBY && epoch < EPOCHS)
inline HandOverInVain() {
  EraseWal();
  TakeOver();
#ifndef DEFECT_FORGETS_WHAT_IT_HANDED_OVER
  mate_had = mate.reached
#endif
}

#define MayResume (!ended && self.role == JOINING && recorded_primary == me && wal_is_named && epoch < EPOCHS && \
                   IsWhole(self.wal, self.wal_reached))
inline Resume() {
  BecomePrimary();
  mate.role = (mate.role == STANDBY -> CATCHING_UP : mate.role)
}

inline Crash() {
  crashes++;
  self.role = JOINING;
  Assign(self.working, self.wal);
  self.reached = self.wal_reached;
  Clear(self.kept);
  Clear(self.partial);
  self.spooling = 0;
  self.had = 0
}

/* The end of the lineage. The WAL stands in for the spool until that is synced. */

#define MayEnd (!ended && self.role == JOINING && mate.role != PRIMARY)
inline End() { ended = true; mate.role = JOINING; epoch = 0; mate_had = 0; log_is_kept = false }

#define MaySpool (ended && (In(self.working) | In(self.kept) | In(self.partial)))
inline Spool() {
  self.spooling = In(self.working);
#ifndef WITHOUT_EveryCopyIsSpooled
  self.spooling = self.spooling | In(self.kept) | In(self.partial);
#endif
  Clear(self.working);
  Clear(self.kept);
  Clear(self.partial);
  self.reached = 0;
#ifdef WITHOUT_WalStaysUntilTheSpoolIsSynced
  EraseWal()
#endif
}
inline SyncSpool() { self.spooled = self.spooled | self.spooling; self.spooling = 0; EraseWal() }

#define ForIndex(index) \
  :: Step(MayFill(index), self.wal.at[index] = self.working.at[index]) \
  :: Step(MayReveal(index), Reveal(index)) \
  :: Step(MayRestate(index), self.working.at[index] = mate.working.at[index]) \
  :: Step(MayReuse(self.kept, index), Reuse(self.kept, index)) \
  :: Step(MayReuse(self.partial, index), Reuse(self.partial, index))

proctype Machine(bit me) {
end:
  do
  ForIndex(0)
  ForIndex(1)
  :: Step(MayReceive, Receive())
  :: Step(MayStartWal, StartWal())
  :: Step(MayLog, Log())
  :: Step(MayStopWal, StopWal())
  :: Step(MayDemote, Demote())
  :: Step(MayDropLog, log_is_kept = false)
  :: Step(MayApply, Apply())
  :: Step(MayStepAside, self.role = JOINING)
  :: Step(MayBegin, Begin())
  :: Step(MayFree, Free())
  :: Step(MayBeAdmitted, self.role = STANDBY; mate_had = 0)
  :: Step(MayTakeOver, TakeOver())
  :: Step(MayHandOverInVain, HandOverInVain())
  :: Step(MayResume, Resume())
  :: Step(MayEnd, End())
  :: Step(MaySpool, Spool())
  :: Step(self.spooling, SyncSpool())
  :: Step(crashes < CRASHES, Crash())
  :: IsWrong -> assert(false)
  od
}

init {
  atomic {
    node[0].role = PRIMARY;
    node[0].epoch = epoch;
    run Machine(0);
    run Machine(1)
  }
}
