/* What becomes of a message under `hitless exec` with the contract `answer` (docs/exec.md, "The guarantee").
 *
 * Programs own the application in turn. Each reads, has an effect for a message, answers it, and commits, in any order
 * that the contract and the fence allow. A twin takes over at any moment, and its predecessor runs on until it hears of
 * that. A death is a predecessor that takes no further step. REVISIONS bounds the programs.
 *
 * No message has two effects or two answers, and each is unconsumed, in the table, answered or set aside.
 */
#define MESSAGES 2
#define EACH(m) for (m : 0 .. MESSAGES - 1)

mtype = { UNCONSUMED, REPEATABLE, EXPOSED, GONE, UNREAD, READ, ANSWERED, FINISHED };

mtype place[MESSAGES] = UNCONSUMED; /* at the pair */
byte effects[MESSAGES], answers[MESSAGES];
bool listed[MESSAGES];
byte owner;

inline CheckPair() {
  EACH(m) { assert((place[m] != GONE) + answers[m] + listed[m] == 1) }
}

/* The pair takes it whole, and only from the owner. */
inline Commit(exposes) {
  EACH(m) {
    if
    :: state[m] == ANSWERED ->
       answers[m]++;
#ifndef DEFECT_ANSWER_LEAVES_ITS_ENTRY
       place[m] = GONE;
#endif
       state[m] = FINISHED
    :: state[m] == READ ->
#ifdef DEFECT_CONSUMED_READ_HAS_NO_ENTRY
       place[m] = GONE
#else
       place[m] = (exposes || place[m] == EXPOSED -> EXPOSED : REPEATABLE)
#endif
    :: else
    fi
  }
  CheckPair()
}

proctype Program(byte turn) {
  mtype state[MESSAGES] = UNREAD;
  bool may_act[MESSAGES], has_acted[MESSAGES];
  byte m, chosen;

  atomic {
    owner == turn - 1 -> owner = turn;
    EACH(m) {
      if
      :: place[m] == EXPOSED -> listed[m] = true; place[m] = GONE; state[m] = FINISHED
      :: place[m] == GONE -> state[m] = FINISHED
      :: else
      fi
    }
    CheckPair()
  }
end:
  do
  :: atomic {
       select (chosen : 0 .. MESSAGES - 1);
       if
       :: state[chosen] == UNREAD -> state[chosen] = READ
       :: state[chosen] == READ && may_act[chosen] && !has_acted[chosen] ->
          has_acted[chosen] = true;
          effects[chosen]++;
          assert(effects[chosen] == 1)
       :: state[chosen] == READ -> state[chosen] = ANSWERED
       :: else
       fi;
       chosen = 0
     }
  :: atomic { owner == turn -> Commit(false) }
  /* The fence lets an effect pass once a commit has exposed all reads so far. The program may be paused just then. */
  :: atomic {
       owner == turn ->
#ifdef DEFECT_EFFECT_EXPOSES_NOTHING
       Commit(false);
#else
       Commit(true);
#endif
       EACH(m) { may_act[m] = state[m] == READ }
     }
  /* It hears that it is deposed. */
  :: atomic {
       owner != turn ->
#ifdef DEFECT_DEPOSED_PROGRAM_LIVES_ON
       EACH(m) { may_act[m] = true }
#else
       break
#endif
     }
  od
}

init {
  byte turn;
  atomic {
    for (turn : 1 .. REVISIONS) { run Program(turn) }
  }
}
