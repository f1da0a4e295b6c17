/* One lineage, whose spool is sealed before anybody reads it: spool::Sealer, and the roll in the record.

   Three machines, of which any that is idle may be admitted, as a spare is. A lone primary needs no lease, and any
   machine may leave the lineage at any moment, whatever the others do. Disks are honest. The operator may put a copy of
   the arbiter back, and may give a machine up.

   The rules:
   - The log names its keepers. A primary's disk has the follower's name before that is admitted.
   - The spool is given once the keepers that the latest copy names, and the record's last members, have each handed in
     their copy or been given up. A machine that has handed in its copy never serves the lineage again.
   - Only the copy with the highest stamp is given.
   - A member that has long been out of touch changes the record only on its mate's word.

   Time appears once: a member that has missed a swap is long out of touch before that swap can be undone by a backup.

   The properties, unless a machine was given up:
   - No message is given, live or from the spool, once its commit was accepted or it was read from the spool.
   - The spool has every SACKed message that no commit covers.

   The arguments of check.sh bound the swaps, the boots and the restorations. */

#define N 3
#define NOBODY N
#define IDLE 0
#define STANDBY 1
#define PRIMARY 2
#define Bit(m) (1 << m)

typedef Record {
  byte sequence;
  byte epoch;
  byte primary;
  byte standby; /* a machine, or NOBODY */
}

Record store;
Record backup;
byte role[N];
byte mate[N] = NOBODY; /* a standby's primary, or the follower that a primary's output waits for */
byte seen[N];          /* the latest sequence */
bit promised[N];       /* failsafe mode */
bit lapsed[N];
byte handed_in;
byte given_up;

/* Each machine's copy, of one message. */
byte keepers[N];
byte epoch[N];
byte position[N];
bit has[N];
bit done[N];

bit sacked;
bit accepted;
bit from_spool;
bit is_given;
byte swaps;
byte boots;
byte resets;

#define Stamp(m) (epoch[m] * 32 + position[m])
#define Counted(m) ((handed_in & Bit(m)) -> Stamp(m) : 0)
#define IsLatest(m) (Counted(m) > 0 && Counted(m) >= Counted(0) && Counted(m) >= Counted(1) && Counted(m) >= Counted(2))
#define Follows(m, p) (role[m] == STANDBY && mate[m] == p && role[p] == PRIMARY && mate[p] == m && epoch[m] == epoch[p])
#define Believes(m) (store.sequence >= seen[m] && store.epoch == epoch[m] && swaps < REVISIONS)

#ifdef DEFECT_ARBITER_ALONE_CLEARS_A_MEMBER
#define MaySwap(m) Believes(m)
#else
#define MaySwap(m) (Believes(m) && !lapsed[m])
#endif

#define Named(m) (IsLatest(m) -> keepers[m] : 0)
#define OnRoll (Bit(store.primary) | (store.standby == NOBODY -> 0 : Bit(store.standby)))
#if defined(DEFECT_SPOOL_IS_NOT_SEALED)
#define Awaited 0
#elif defined(DEFECT_ROLL_ALONE_SEALS)
#define Awaited OnRoll
#else
#define Awaited (OnRoll | Named(0) | Named(1) | Named(2))
#endif
#define IsSealed ((IsLatest(0) || IsLatest(1) || IsLatest(2)) && !(Awaited & ~(handed_in | given_up)))

#ifdef DEFECT_EVERY_COPY_IS_MERGED
#define IsRead(m) (Counted(m) > 0)
#else
#define IsRead(m) IsLatest(m)
#endif
#define Gives(m) (IsRead(m) && has[m] && !done[m])
#define Covers(m) (IsRead(m) && done[m])

inline Copy(to, from) {
  to.sequence = from.sequence;
  to.epoch = from.epoch;
  to.primary = from.primary;
  to.standby = from.standby
}

inline Swap(m, with) {
  swaps++;
  store.sequence++;
  store.epoch = epoch[m];
  store.primary = m;
  store.standby = with;
  seen[m] = store.sequence
}

inline Replicate(from, to) {
  keepers[to] = keepers[from];
  epoch[to] = epoch[from];
  position[to] = position[from];
  has[to] = has[from];
  done[to] = done[from]
}

inline Keep(m, machines) {
  keepers[m] = machines;
  position[m]++
}

inline Admit(m, other) {
#ifndef DEFECT_FOLLOWER_IS_NOT_NAMED
  Keep(m, Bit(m) | Bit(other));
#endif
  mate[m] = other;
  mate[other] = m;
  Replicate(m, other);
  role[other] = STANDBY;
  Swap(m, other);
  seen[other] = store.sequence
}

inline GoOnAlone(m) {
  mate[m] = NOBODY;
  Keep(m, Bit(m))
}

inline Leave(m) {
  role[m] = IDLE;
  mate[m] = NOBODY;
  seen[m] = 0;
  promised[m] = false;
  lapsed[m] = false
}

inline Reveal(m) {
  sacked = sacked | has[m];
  accepted = accepted | done[m]
}

inline Consume(m) {
  assert(given_up || !(accepted || from_spool));
  done[m] = true;
  position[m]++
}

inline Give() {
  from_spool = Gives(0) || Gives(1) || Gives(2);
  is_given = true;
  assert(given_up || !(from_spool && accepted));
  assert(given_up || !sacked || from_spool || Covers(0) || Covers(1) || Covers(2))
}

#define Alone(m) (role[m] == PRIMARY && mate[m] == NOBODY)

#define StepsWith(m, o) \
  :: d_step { Follows(o, m) -> Replicate(m, o) } \
  :: d_step { Follows(o, m) && position[o] == position[m] -> Reveal(m) } \
  :: d_step { Follows(o, m) && sacked && has[m] && !done[m] -> Consume(m) } \
  :: d_step { Follows(o, m) -> lapsed[m] = false; lapsed[o] = false } \
  :: d_step { Follows(o, m) && promised[o] -> GoOnAlone(m) } \
  :: d_step { Alone(m) && role[o] == IDLE && !(handed_in & Bit(o)) && Stamp(m) >= Stamp(o) && store.primary == m && \
              Believes(m) -> Admit(m, o) }

#define Steps(m, o, p) \
  StepsWith(m, o) \
  StepsWith(m, p) \
  :: d_step { role[m] == PRIMARY && !has[m] && !sacked -> has[m] = true; position[m]++ } \
  :: d_step { Alone(m) -> Reveal(m) } \
  :: d_step { Alone(m) && sacked && has[m] && !done[m] -> Consume(m) } \
  :: d_step { role[m] != IDLE && store.sequence > seen[m] -> seen[m] = store.sequence } \
  :: d_step { role[m] != IDLE -> lapsed[m] = true } \
  :: d_step { role[m] == STANDBY -> promised[m] = true } \
  :: d_step { role[m] == PRIMARY && !Alone(m) && store.primary == m && MaySwap(m) -> Swap(m, NOBODY); GoOnAlone(m) } \
  :: d_step { role[m] == STANDBY && !promised[m] && store.standby == m && MaySwap(m) -> \
              role[m] = PRIMARY; epoch[m]++; Swap(m, NOBODY); GoOnAlone(m) } \
  :: d_step { role[m] != IDLE && boots < CRASHES -> boots++; Leave(m) } \
  :: d_step { !(handed_in & Bit(m)) -> Leave(m); handed_in = handed_in | Bit(m) } \
  :: d_step { !given_up && (Awaited & ~handed_in & Bit(m)) -> given_up = Bit(m) }

#define Lapse(m) lapsed[m] = lapsed[m] || (role[m] != IDLE && seen[m] < store.sequence)

init {
  d_step {
    role[0] = PRIMARY;
    epoch[0] = 1;
    GoOnAlone(0);
    Swap(0, NOBODY);
    Copy(backup, store)
  }
end:
  do
  :: d_step { resets < RESETS -> Copy(backup, store) }
  :: d_step { resets < RESETS -> resets++; Lapse(0); Lapse(1); Lapse(2); Copy(store, backup) }
  :: d_step { IsSealed && !is_given -> Give() }
  Steps(0, 1, 2)
  Steps(1, 2, 0)
  Steps(2, 0, 1)
  od
}
