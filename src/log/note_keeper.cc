#include "log/note_keeper.h"

namespace hitless::log {

// A successor goes on naming its predecessor until it has a stamp of its own, so that the predecessor's log can still
// be resumed. If it admits another mate first, the start of its epoch stands for all that came before.
void NoteKeeper::Step(bool is_fed) {
  if (membership_.role() == pair::Role::kJoining) return;
  const pair::PrimaryRules* const primary = membership_.primary();
  const std::optional<pair::Incarnation> standby = primary ? primary->gating_mate() : std::nullopt;
  if (standby && !(is_ours() && note_.mate == standby)) {
    Write(*standby, std::max(our_stamp(), pair::LogStamp{membership_.term().epoch}));
  } else if (is_ours()) {
    Write(note_.mate, note_.stamp);
  } else if (is_fed) {
    Write(membership_.term().primary.incarnation, {});
  }
}

// Once a standby has been dropped, the commit falls back to what this machine's disk has. The note names that standby
// until this disk has caught up, since only the standby's log could be resumed meanwhile.
void NoteKeeper::OnCommitted(uint64_t index) {
  const pair::LogStamp stamp{membership_.term().epoch, index};
  if (stamp >= our_stamp()) Write(membership_.primary()->gating_mate().value_or(pair::Incarnation{}), stamp);
}

void NoteKeeper::OnEnded(const Lineage& lineage) {
  if (note_.lineage == lineage) environment_.NoteRevealed(note_ = {});
}

void NoteKeeper::Write(pair::Incarnation mate, pair::LogStamp stamp) {
  const pair::Revealed note{.lineage = membership_.term().lineage,
                            .epoch = membership_.term().epoch,
                            .home = arbiter_.record().value().home(),
                            .self = membership_.self().incarnation,
                            .mate = mate,
                            .stamp = stamp,
                            .last_turn = watch_.now()};
  if (std::exchange(note_, note) != note) environment_.NoteRevealed(note);
}

}  // namespace hitless::log
