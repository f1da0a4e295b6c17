/* A log that the machines' notes prove to be the latest: pair/revealed.h and log/note_keeper.h.

   Output needs both memories and one disk. Checked: whoever becomes primary has all that was ever revealed, and some
   disk has it, unless one was harmed or the disks were waived. The link, the lease and the swaps are atomic here,
   because pair.pml has those.

   REVISIONS bounds the epochs. CRASHES lets a disk be wiped or put back, and RESETS the arbiter. A machine that is down
   may boot at any time. RESTARTS adds disks that fail and begin anew, and WAIVERS adds wal.optional. */
#ifndef FACTS
#define FACTS 1
#endif
#ifndef RESTARTS
#define RESTARTS 0
#endif
#ifndef WAIVERS
#define WAIVERS 0
#endif
#ifndef REJOINS
#define REJOINS 1
#endif
#define NONE 2

/* `has` is a set of facts. Epoch 0 is no whole WAL. */
typedef Log { byte has; byte epoch; byte index };
Log mem[2], disk[2];
mtype = { joining, follower, leader };  /* One that is down is a joining one that does nothing. */
mtype role[2] = follower;
byte incarnation[2], incarnations = 2, rejoins;

typedef Note { byte self; byte mate; byte stamp };
Note note[2];

byte epoch = 1, primary, named = 1, standby = 1;  /* the record, where `named` is the primary's incarnation */
byte was_epoch, was_primary, was_named;           /* its backup */
bool put_back;
Log backup;
bit backup_of;

byte top = 1;  /* the highest epoch so far */
bool gating = true, failsafe, waiving, harmed;

/* A chain that is still filling has only the facts since it began. The older, whole one stays beside it. */
bool filling[2];
bool covered[2];  /* The mate's disk had all that came before it. */
byte before[2], part[2], part_reach[2];
byte revealed, made;

#define P primary
#define M (1 - primary)
#define Leads (role[P] == leader)
#define Max(a, b) (a > b -> a : b)
#define Stamp(log) (log.epoch * 16 + log.index)
#define Copy(to, from) to.has = from.has; to.epoch = from.epoch; to.index = from.index
#define Clear(log) log.has = 0; log.epoch = 0; log.index = 0
#define EndChain(n) filling[n] = false; covered[n] = false; before[n] = 0; part_reach[n] = 0
#define DropParts(n) EndChain(n); part[n] = 0
#define Stop(n) role[n] = joining; incarnation[n] = 0; Clear(mem[n]); EndChain(n)
#define Write(n, other, through) note[n].self = incarnation[n]; note[n].mate = other; note[n].stamp = through

#ifdef DEFECT_UNCOVERED_WAL_COUNTS
#define IsCovered(n) true
#else
#define IsCovered(n) covered[n]
#endif
#define OnADisk (Stamp(disk[P]) == Stamp(mem[P]) || gating && Stamp(disk[M]) == Stamp(mem[P]) || \
                 filling[P] && IsCovered(P) && part_reach[P] == Stamp(mem[P]))

/* The rule. */
#ifdef DEFECT_NO_NOTE_IS_NEEDED
#define PrimaryLeftANote true
#else
#define PrimaryLeftANote (note[P].self == named)
#endif
#ifdef DEFECT_RECORD_PROVES_THAT_NOBODY_TOOK_OVER
#define WasAlone true
#else
#define WasAlone (note[P].mate == 0)
#endif
#ifdef WITHOUT_ResumptionNeedsBothNotes
#define MateLeftANote (role[M] == joining && disk[M].epoch != 0 && disk[M].epoch <= epoch)
#else
#define MateLeftANote (role[M] == joining && note[M].self == note[P].mate)
#endif
#ifdef WITHOUT_ResumedLogHasAllThatWasRevealed
#define Reaches(n) true
#else
#define Reaches(n) (Stamp(disk[n]) >= note[P].stamp && (WasAlone || Stamp(disk[n]) >= note[M].stamp))
#endif
#define MayResume(n) (role[n] == joining && role[P] == joining && top < REVISIONS && disk[n].epoch != 0 && \
                      disk[n].epoch <= epoch && PrimaryLeftANote && (WasAlone -> n == P : MateLeftANote) && Reaches(n))

inline Reincarnate(n) { incarnations++; incarnation[n] = incarnations }
inline BeginEpoch(n) {
  assert((mem[n].has & revealed) == revealed);
  top++; epoch = top; primary = n; named = incarnation[n]; role[n] = leader; mem[n].epoch = epoch; mem[n].index++
}
inline Lead(n) { Stop(1 - n); BeginEpoch(n); standby = NONE; gating = false; failsafe = false }

proctype Machine(bit n) {
end:
  do
  /* Its disk. */
  :: d_step { role[n] != joining && !filling[n] -> Copy(disk[n], mem[n]) }
  :: d_step { RESTARTS && role[n] != joining && !filling[n] -> filling[n] = true; before[n] = mem[n].has }
  :: d_step { filling[n] -> part[n] = part[n] | mem[n].has & ~before[n]; part_reach[n] = Stamp(mem[n]) }
  :: d_step { filling[n] && role[1 - n] != joining && disk[1 - n].epoch != 0 &&
              (disk[1 - n].has & before[n]) == before[n] -> covered[n] = true }
  :: d_step { filling[n] -> Copy(disk[n], mem[n]); DropParts(n) }
  /* It makes room, because the mate's disk is ahead. */
  :: d_step { RESTARTS && filling[n] && gating && Leads && role[M] == follower && !filling[1 - n] &&
              Stamp(disk[1 - n]) > Stamp(disk[n]) && Stamp(disk[1 - n]) > part_reach[n] ->
              Clear(disk[n]); DropParts(n); filling[n] = true; before[n] = mem[n].has }

  /* Its faults. */
  :: d_step { role[n] != joining -> Stop(n) }
  :: d_step { role[n] == joining -> Write(n, 0, 0) }  /* a boot */
  :: d_step { CRASHES && !harmed && backup.epoch == 0 -> Copy(backup, disk[n]); backup_of = n }
  :: d_step { CRASHES && !harmed && role[n] == joining && backup_of == n ->
              harmed = true; Copy(disk[n], backup); Clear(backup); DropParts(n) }

  /* As a follower. */
  :: d_step { role[n] == joining && Leads && P != n && !gating && rejoins < REJOINS ->
              rejoins++; Reincarnate(n); role[n] = follower; Copy(mem[n], mem[P]); Write(n, named, 0);
              filling[n] = true; before[n] = mem[n].has }
  :: d_step { role[n] == follower && Leads -> Copy(mem[n], mem[P]) }
  :: d_step { role[n] == follower && standby == n && gating && !failsafe && top < REVISIONS -> Lead(n) }

  :: d_step { MayResume(n) -> Copy(mem[n], disk[n]); Reincarnate(n); Write(n, 0, Stamp(mem[n])); Lead(n) }
  od
}

init {
  atomic {
    role[0] = leader; mem[0].epoch = 1; mem[1].epoch = 1; disk[0].epoch = 1; disk[1].epoch = 1;
    incarnation[0] = 1; incarnation[1] = 2; Write(0, 2, 16); Write(1, 1, 0);
    run Machine(0); run Machine(1)
  }
end:
  do
  :: d_step { Leads && made < FACTS -> mem[P].has = mem[P].has | 1 << made; made++; mem[P].index++ }
  :: d_step { Leads && (!gating || Stamp(mem[M]) == Stamp(mem[P])) && (waiving || OnADisk) ->
              Write(P, (gating -> note[P].mate : 0), Stamp(mem[P]));
              revealed = revealed | mem[P].has;
              assert(harmed || waiving || ((disk[0].has | disk[1].has | part[0] | part[1]) & revealed) == revealed) }

  :: d_step { Leads && standby != NONE -> failsafe = true }
  :: d_step { Leads && gating ->  /* It drops the standby: by a swap, or without one in failsafe mode. */
              if :: !failsafe -> standby = NONE :: else fi; gating = false }
  :: d_step { Leads && !gating && role[M] == follower && (mem[M].has & revealed) == revealed && mem[M].epoch == epoch ->
#if defined(DEFECT_ADMISSION_FORGETS_THE_PREDECESSOR)
              Write(P, incarnation[M], note[P].stamp);
#elif !defined(DEFECT_ADMISSION_IS_NOT_NOTED)
              Write(P, incarnation[M], Max(note[P].stamp, epoch * 16));
#endif
              gating = true; failsafe = false; standby = M }
  :: d_step { Leads && gating && !failsafe && role[M] == follower && top < REVISIONS ->  /* a switchover */
              Copy(mem[M], mem[P]); role[P] = follower; standby = P; BeginEpoch((1 - standby)) }

  :: d_step { WAIVERS && Leads -> waiving = true }

  :: d_step { RESETS && was_epoch == 0 && !put_back -> was_epoch = epoch; was_primary = primary; was_named = named }
  :: d_step { was_epoch != 0 && role[0] == joining && role[1] == joining ->
              put_back = true; epoch = was_epoch; primary = was_primary; named = was_named;
              was_epoch = 0; was_primary = 0; was_named = 0 }
  od
}
