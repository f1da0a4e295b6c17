/* An arbiter that goes back in time under an identity that the nodes know: the rules of pair::Arbiter for restoring.

   pair.pml has stores that never come back. Here the operator may put any of three in front of the pair, again and
   again, or empty one. A restoration may land at any later time, and no swap is answered: a node has to read.
   A is the primary and B its standby. B can take over, and A can restart and resume its WAL.

   The property: once one of them has gone on alone, the other does not.

   The arguments of check.sh bound the sequence numbers, A's crashes and what the operator does. */

#define EMPTY 0
#define PAIRED 1 /* the record names B as standby */
#define ALONE 2
#define TAKEN 3 /* B has taken over */
#define NO_STORE 3

typedef Record {
  unsigned says : 2;
  unsigned store : 2;
  unsigned process : 2; /* of A */
  unsigned restored_as : 5; /* the sequence number of the last restoration */
  unsigned sequence : 5;
}

typedef Try {
  Record text;
  unsigned expects : 5;
}

Record stores[3];
Record known[2];
Try tries[2]; /* on their way */
byte current;
byte resets;
byte crashes;

/* What each has found in place of its record. */
byte reset_store[2] = NO_STORE;
byte reset_sequence[2];

byte bound_to = NO_STORE; /* B believes no other store */
bit agreed;               /* and has said so since A found the present reset */
byte tried_in = NO_STORE;
byte tried_through;
byte disowned_through;
bit restarted;
byte wal_home;

bit a_went_on; /* ghost: beyond what B has */
bit b_went_on;

#define A 0
#define B 1
#define here stores[current]
#define Home(record) (record.store + 4 * record.restored_as)
#define Max(a, b) (a > b -> a : b)
#define SeesReset(node) (reset_store[node] != NO_STORE)
#define Same(x, y) (x.says == y.says && x.store == y.store && x.process == y.process && x.sequence == y.sequence)
#define last_sequence Max(known[A].sequence, disowned_through)

inline Copy(to, from) {
  to.says = from.says;
  to.store = from.store;
  to.process = from.process;
  to.restored_as = from.restored_as;
  to.sequence = from.sequence
}

inline Clear(record) {
  record.says = EMPTY;
  record.store = 0;
  record.process = 0;
  record.restored_as = 0;
  record.sequence = 0
}

inline Trust(node, record) {
  Copy(known[node], record);
  reset_store[node] = NO_STORE;
  reset_sequence[node] = 0;
  if
  :: node == A -> disowned_through = tried_through; agreed = false
  :: else -> bound_to = NO_STORE
  fi
}

inline NoticeReset(node) {
  agreed = agreed && (node == B || (reset_store[A] == current && reset_sequence[A] == here.sequence));
  reset_store[node] = current;
  reset_sequence[node] = here.sequence
}

#ifdef DEFECT_TRIES_ARE_NEVER_DISOWNED
#define Disowned(record) false
#else
#define Disowned(record) (record.says != TAKEN && record.sequence <= disowned_through)
#endif
#define ABelieves(record) (Same(record, known[A]) || (record.sequence > known[A].sequence && !Disowned(record)))

#ifdef DEFECT_AGREEMENT_BINDS_NOBODY
#define Bound false
#else
#define Bound (bound_to != NO_STORE)
#endif
#define BBelieves(record) (Bound -> (record.store == bound_to && record.sequence >= known[B].sequence + 2) \
                                  : (Same(record, known[B]) || record.sequence > known[B].sequence))

#define Read(node, believes) \
  if \
  :: here.says != EMPTY && believes -> Trust(node, here) \
  :: else -> NoticeReset(node) \
  fi

inline HearPrimary() {
  if
  :: SeesReset(A) && SeesReset(B) && Same(known[A], known[B]) -> bound_to = reset_store[A]; agreed = true
  :: known[A].sequence > known[B].sequence -> Trust(B, known[A])
  :: else -> bound_to = NO_STORE
  fi
}

#define IsUp (!restarted && known[A].says != TAKEN && known[A].process == crashes)
#define next_try Max(last_sequence + 2, tried_through + 1)
#define MayTry(slot) (IsUp && agreed && tries[slot].text.says == EMPTY && next_try < REVISIONS)
inline Restore(slot) {
  disowned_through = (tried_in == reset_store[A] -> disowned_through : tried_through);
  tried_in = reset_store[A];
  tried_through = next_try;
#ifdef WITHOUT_RestorationNamesNoStandby
  tries[slot].text.says = known[A].says;
#else
  tries[slot].text.says = ALONE;
#endif
  tries[slot].text.store = tried_in;
  tries[slot].text.process = crashes;
  tries[slot].text.restored_as = tried_through;
  tries[slot].text.sequence = tried_through;
  tries[slot].expects = reset_sequence[A]
}

inline Arrive(slot) {
  if
  :: tries[slot].text.store == current && tries[slot].expects == here.sequence -> Copy(here, tries[slot].text)
  :: else
  fi;
  Clear(tries[slot].text);
  tries[slot].expects = 0
}

#define MaySwap(node) (!SeesReset(node) && Same(here, known[node]) && last_sequence < REVISIONS)
#ifdef DEFECT_ADMISSION_BEFORE_THE_WAL_HAS_MOVED
#define WalHasMoved true
#else
#define WalHasMoved (wal_home == Home(known[A]))
#endif
#ifdef WITHOUT_WalIsResumedOnlyAtHome
#define WalIsAtHome true
#else
#define WalIsAtHome (wal_home == Home(here))
#endif

/* An admission is not answered either, so output waits for B until A has read a later record. */
byte admitting_on;
#define MayAdmit (IsUp && MaySwap(A) && !b_went_on && (known[A].says == PAIRED || WalHasMoved))
inline Admit() {
  a_went_on = false;
  admitting_on = known[A].sequence;
  here.says = PAIRED;
  here.sequence = last_sequence + 1
}
#define MayGoAlone (IsUp && known[A].says == ALONE && known[A].sequence > admitting_on)

inline Crash() {
  crashes++;
  restarted = true;
  tried_in = NO_STORE;
  tried_through = 0;
  admitting_on = 0
}

#define MayResume (restarted && (here.says == PAIRED || here.says == ALONE) && WalIsAtHome)
inline Resume() {
  assert(!b_went_on);
  a_went_on = true;
  restarted = false;
  here.says = ALONE;
  here.process = crashes;
  here.sequence++;
  Trust(A, here)
}

/* Any step may be taken whenever its guard holds. */
init {
  d_step {
    here.says = PAIRED;
    here.sequence = 1;
    Copy(known[A], here);
    Copy(known[B], here)
  }
end:
  do
  :: d_step { resets < RESETS && current != 0 -> resets++; current = 0 }
  :: d_step { resets < RESETS && current != 1 -> resets++; current = 1 }
  :: d_step { resets < RESETS && current != 2 && resets > 0 -> resets++; current = 2 }
  :: d_step { resets < RESETS -> resets++; Clear(here) }

  :: d_step { IsUp -> Read(A, ABelieves(here)) }
  :: d_step { IsUp && known[B].sequence > known[A].sequence && ABelieves(known[B]) -> Trust(A, known[B]) }
  :: d_step { MayTry(0) -> Restore(0) }
  :: d_step { MayTry(1) -> Restore(1) }
  :: d_step { tries[0].text.says != EMPTY -> Arrive(0) }
  :: d_step { tries[1].text.says != EMPTY -> Arrive(1) }
  :: d_step { IsUp -> wal_home = Home(known[A]) }
  :: d_step { MayAdmit -> Admit() }
  :: d_step { IsUp && MaySwap(A) -> here.says = ALONE; here.sequence = last_sequence + 1 }
  :: d_step { MayGoAlone -> assert(!b_went_on); a_went_on = true }
  :: d_step { crashes < CRASHES -> Crash() }
  :: d_step { MayResume -> Resume() }

  :: d_step { !b_went_on -> Read(B, BBelieves(here)) }
  :: d_step { !b_went_on && IsUp -> HearPrimary() }
  :: d_step { !b_went_on && MaySwap(B) && here.says == PAIRED ->
              here.says = TAKEN; here.sequence++; Trust(B, here); assert(!a_went_on); b_went_on = true }
  od
}
