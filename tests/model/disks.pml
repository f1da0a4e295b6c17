/* Two machines, each with its own WAL of one log: node/durability.h and pair/joining_rules.cc.

   Output needs both memories and one disk that counts. Checked: whoever becomes primary has all that was ever revealed,
   and some disk has it, unless one was wiped or the disks were waived. The link, the lease and the swaps are atomic
   here, because pair.pml has those. Every restart is a boot, after which only a comparison resumes a log. notes.pml has the rest.

   REVISIONS bounds the epochs, CRASHES the disks that are wiped, and RESETS the stores that are put back. RESTARTS adds
   disks that fail and begin anew, and WAIVERS adds wal.optional. */
#ifndef FACTS
#define FACTS 1
#endif
#ifndef STEPS
#define STEPS 2  /* The primary adds nothing to a log of this length, but for the start of an epoch. */
#endif
#ifndef RESTARTS
#define RESTARTS 0
#endif
#ifndef WAIVERS
#define WAIVERS 0
#endif
#define NONE 2
#define NEVER 255

/* `has` is a set of facts. Epoch 0 is no whole WAL. `sole` is the id in a last `Sole`. */
typedef Log { byte has; byte epoch; byte index; byte sole };
Log mem[2], flight[2], disk[2];
mtype = { joining, follower, leader };  /* One that is down is a joining one that does nothing. */
mtype role[2] = follower;

byte epoch = 1, primary, standby = 1, id = 1;  /* the record */
bool waived;
byte was_epoch, was_primary, was_id;  /* a former store */
bool put_back;

byte top = 1, ids = 1;  /* the highest epoch so far, as applications and logs prove it, and the last id */
bool gating = true, failsafe, waiving, harmed, ever_waived;
byte shared_at;  /* The mate's disk counts once the primary's has this index. */

/* A chain that is still filling has only the facts since it began. The older, whole one stays beside it. */
bool filling[2];
bool covered[2];  /* The mate's disk had all that came before it. */
byte before[2], part[2];
byte relied[2];  /* the stamp of its last batch on which output may rely */
byte revealed, made;

#define P primary
#define M (1 - primary)
#define Leads (role[P] == leader)
#define HasRoom (mem[P].index < STEPS)
#define Stamp(log) (log.epoch * 16 + log.index)
#define Copy(to, from) to.has = from.has; to.epoch = from.epoch; to.index = from.index; to.sole = from.sole
#define Clear(log) log.has = 0; log.epoch = 0; log.index = 0; log.sole = 0
#define EndChain(n) filling[n] = false; covered[n] = false; before[n] = 0
#define DropParts(n) EndChain(n); part[n] = 0; relied[n] = 0
#define Stop(n) role[n] = joining; Clear(mem[n]); EndChain(n)

#ifdef DEFECT_UNCOVERED_WAL_COUNTS
#define IsCovered(n) true
#else
#define IsCovered(n) covered[n]
#endif
/* Either disk counts for an epoch only with a batch of that epoch. */
#define OnWhole(n) (disk[n].epoch == epoch -> disk[n].has : 0)
#define OnOwnDisk (OnWhole(P) | (filling[P] && IsCovered(P) && relied[P] / 16 == epoch -> before[P] | part[P] : 0))

#define MateCounts (gating && shared_at != NEVER && \
                    (shared_at == 0 || disk[P].epoch == epoch && disk[P].index >= shared_at))

#ifdef DEFECT_FILLING_WAL_HAS_NO_VETO
#define IsLatest(n) true
#else
#define IsLatest(n) (Stamp(disk[n]) >= relied[n])
#endif
#ifdef WITHOUT_ComparisonNeedsBothVotes
#define Votes(n) IsLatest(n)
#else
#define Votes(n) (disk[n].epoch != 0 && IsLatest(n))
#endif
#ifdef WITHOUT_OnlyTheHighestStampIsResumed
#define Outranks(a, b) (disk[a].index >= disk[b].index)
#else
#define Outranks(a, b) (Stamp(disk[a]) >= Stamp(disk[b]))
#endif

#define MayResume(n) (role[n] == joining && flight[n].epoch == 0 && top < REVISIONS && !waived && disk[n].epoch != 0)

inline GoSole() { shared_at = NEVER; mem[P].index++; mem[P].sole = id }
inline NewId() { ids++; id = ids }
inline BeginEpoch(n) {
  top++; epoch = top; primary = n; role[n] = leader; mem[n].epoch = epoch; waiving = false;
#ifdef DEFECT_SUCCESSOR_FORGETS_THE_WAIVER
  waived = false
#endif
}
inline Lead(n) {
  assert((mem[n].has & revealed) == revealed);
  Stop(1 - n);
  BeginEpoch(n);
  standby = NONE; gating = false; failsafe = false;
  GoSole()
}

proctype Machine(bit n) {
end:
  do
  /* Its disk. A crash keeps any write that was in flight, or loses it. */
  :: d_step { role[n] != joining && !filling[n] -> Copy(flight[n], mem[n]) }
  :: d_step { flight[n].epoch != 0 -> Copy(disk[n], flight[n]); Clear(flight[n]) }
  :: d_step { RESTARTS && role[n] != joining && !filling[n] && flight[n].epoch == 0 ->
              filling[n] = true; before[n] = mem[n].has }
  :: d_step { filling[n] -> part[n] = part[n] | mem[n].has & ~before[n];
              relied[n] = (role[n] == leader && IsCovered(n) -> Stamp(mem[n]) : relied[n]) }
  :: d_step { filling[n] && role[1 - n] != joining && disk[1 - n].epoch != 0 &&
              (disk[1 - n].has & before[n]) == before[n] -> covered[n] = true }
  :: d_step { filling[n] -> Copy(disk[n], mem[n]); DropParts(n) }
  /* It makes room, because the mate's disk is ahead. */
  :: d_step { RESTARTS && filling[n] && gating && Leads && role[M] == follower && IsLatest(1 - n) &&
              Stamp(disk[1 - n]) > Stamp(disk[n]) && Stamp(disk[1 - n]) > relied[n] ->
              Clear(disk[n]); DropParts(n); filling[n] = true; before[n] = mem[n].has }
  :: d_step { role[n] != joining -> Stop(n); Clear(flight[n]) }
  :: d_step { CRASHES && role[n] == joining && !harmed -> harmed = true; Clear(disk[n]); Clear(flight[n]); DropParts(n) }

  /* As a follower. */
  :: d_step { role[n] == joining && Leads && P != n && !gating && flight[n].epoch == 0 ->
              role[n] = follower; Copy(mem[n], mem[P]); mem[n].sole = 0; filling[n] = true; before[n] = mem[n].has }
  :: d_step { role[n] == follower && Leads -> Copy(mem[n], mem[P]); mem[n].sole = 0 }
  :: d_step { role[n] == follower && standby == n && !failsafe && top < REVISIONS -> NewId(); Lead(n) }

  /* The gateway compares in fewer cases than this, since the disks here are never put back. */
  :: d_step { MayResume(n) && role[1 - n] == joining && flight[1 - n].epoch == 0 && Votes(0) && Votes(1) &&
              Outranks(n, 1 - n) -> Copy(mem[n], disk[n]); NewId(); Lead(n) }
  od
}

init {
  atomic {
    role[0] = leader; mem[0].epoch = 1; mem[1].epoch = 1; disk[0].epoch = 1; disk[1].epoch = 1;
    run Machine(0); run Machine(1)
  }
end:
  do
  :: d_step { Leads && HasRoom && made < FACTS -> mem[P].has = mem[P].has | 1 << made; made++; mem[P].index++ }
  :: d_step { Leads -> revealed = revealed | mem[P].has & (gating -> mem[M].has : 255) &
                                             (waiving -> 255 : OnOwnDisk | (MateCounts -> OnWhole(M) : 0));
              assert(harmed || ever_waived || ((disk[0].has | disk[1].has | part[0] | part[1]) & revealed) == revealed) }

  :: d_step { Leads && standby != NONE -> failsafe = true }
  :: d_step { Leads && gating && HasRoom ->  /* It drops the standby: by a swap, or without one in failsafe mode. */
              if :: !failsafe -> standby = NONE :: else fi; gating = false; GoSole() }
  :: d_step { Leads && !gating && role[M] == follower && (mem[M].has & revealed) == revealed && mem[M].epoch == epoch ->
              gating = true; failsafe = false; standby = M }
  :: d_step { Leads && gating && !failsafe && role[M] == follower && top < REVISIONS && HasRoom ->  /* a switchover */
              Copy(mem[M], mem[P]); role[P] = follower; standby = P; BeginEpoch((1 - standby)); NewId();
              mem[P].index++; mem[P].sole = 0; shared_at = 0 }

  :: d_step { Leads && gating && shared_at != NEVER && HasRoom -> GoSole() }  /* The mate's disk has failed. */
  :: d_step { Leads && gating && shared_at == NEVER && HasRoom && disk[M].epoch == epoch ->
              mem[P].index++; mem[P].sole = 0; shared_at = mem[P].index }
  :: d_step { Leads && gating && shared_at != NEVER && shared_at != 0 ->  /* Ours is too bad to write `Shared`. */
              NewId(); shared_at = 0 }

  :: d_step { WAIVERS && Leads && !waiving -> waived = true; waiving = true; ever_waived = true }
  :: d_step { WAIVERS && Leads && waived && ((OnWhole(P) | (MateCounts -> OnWhole(M) : 0)) & revealed) == revealed ->
              waiving = false; waived = false }

  :: d_step { RESETS && was_epoch == 0 -> was_epoch = epoch; was_primary = primary; was_id = id }
  :: d_step { RESETS && was_epoch != 0 && !put_back && role[0] == joining && role[1] == joining ->
              put_back = true; epoch = was_epoch; primary = was_primary; id = was_id }
  od
}
