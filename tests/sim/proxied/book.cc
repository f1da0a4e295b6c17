#include "proxied/book.h"

#include <utility>

namespace hitless::sim {

Conversation ProxyBook::Begin(Talk talk) {
  talk.began = run_.now();
  talks_.push_back(std::move(talk));
  return talks_.size() - 1;
}

void ProxyBook::OnEnded(Conversation conversation, Ending ending) {
  Talk& talk = talks_[conversation];
  talk.ending = ending;
  run_.Trace("book", "conversation {} has ended: {}", conversation, static_cast<int>(ending));
  if (ending == Ending::kRefused) return run_.Count("proxy: handshake refused");
  if (talk.other != 0 && talks_[talk.other].is_closed_on_purpose) run_.Count("proxy: close passed on");
  if (!circumstances_.single_faults || ending == Ending::kByChoice) return;
  if (talk.is_backends) {
    run_.Require(talk.other == 0 || talk.may_move || talks_[talk.other].may_end,
                 "a backend's association {} has ended without a cause", conversation);
  } else {
    run_.Require(talk.may_end, "a peer's association {} has ended without a cause", conversation);
  }
}

Bytes ProxyBook::Write(Conversation from, Saying& saying, const Letter& form) {
  saying.number = entries_.size();
  entries_.push_back({from, saying, form, run_.now(), talks_[from].resets});
  run_.Trace("book", "letter {} is written in conversation {}, stream {}", saying.number, from, form.stream);
  return Say(talks_[from].dialect, saying, form.size);
}

void ProxyBook::Bind(Conversation peers, Conversation leg_number) {
  Talk &peer = talks_[peers], &leg = talks_[leg_number];
  if (leg.other == peers) return;
  run_.Require(leg.other == 0, "a backend's association {} carries two of the peers'", leg_number);
  leg.other = peers;
  if (peer.other != 0 && circumstances_.single_faults) {
    const Talk& former = talks_[std::min(peer.other, leg_number)];
    run_.Require(former.may_move || former.is_closed_on_purpose, "conversation {} has moved without a cause", peers);
    run_.Require(peer.dialect != Dialect::kPlain, "conversation {} has moved, though it cannot be replayed", peers);
  }
  if (peer.other != 0) run_.Count("proxy: opening replayed");
  peer.other = std::max(peer.other, leg_number);
  peer.is_disturbed |= leg.is_disturbed;
  peer.may_end |= leg.has_refusal_on_its_way && peer.dialect == Dialect::kPlain;
  if (IsOfLostLineage(peer) || IsOfLostLineage(leg)) return;
  run_.Require(source_ports_.try_emplace({leg.lineage, peer.owner}, leg.source_port).first->second == leg.source_port &&
                   peers_.try_emplace({leg.lineage, leg.source_port}, peer.owner).first->second == peer.owner,
               "the source port {} is not that of peer {}", leg.source_port, peer.owner);
}

void ProxyBook::CheckArrival(Entry& entry, Conversation at, const Saying& saying, const Arrival& arrival) {
  const uint32_t number = saying.number;
  Talk &talk = talks_[at], &writer = talks_[entry.from];
  Saying expected = entry.saying;
  expected.is_repeated = saying.is_repeated;
  const bool has_stream =
      arrival.stream == entry.form.stream || (talk.is_backends && entry.form.stream >= talk.streams);
  run_.Require(talk.is_backends != writer.is_backends && has_stream && arrival.unordered == entry.form.unordered &&
                   arrival.protocol == PayloadProtocolOf(writer.dialect) &&
                   std::ranges::equal(arrival.payload, Say(writer.dialect, expected, entry.form.size)),
               "letter {} is not what was written", number);
  // A request without the flag may be late, in a backend that is given up but lives.
  const bool may_repeat = talk.is_backends && writer.dialect == Dialect::kDiameter &&
                          std::ranges::count(entry.arrived_at, at) == 0 && entry.arrived_at.size() == 1 &&
                          (saying.is_repeated || at < entry.arrived_at.front());
  run_.Require(entry.arrived_at.empty() || may_repeat, "letter {} has arrived twice", number);
  if (saying.is_repeated) run_.Count("proxy: request repeated");
  run_.Require(!saying.is_repeated || writer.is_disturbed || !circumstances_.single_faults,
               "letter {} is flagged without a cause", number);
  entry.arrived_at.push_back(at);
  if (!arrival.unordered && talk.is_backends) {
    run_.Require(std::exchange(talk.latest[entry.form.stream], number) < number, "letter {} was overtaken", number);
  } else if (!arrival.unordered) {
    run_.Require(std::exchange(writer.latest_at_peer[entry.form.stream], number) < number, "letter {} was overtaken",
                 number);
  }
}

void ProxyBook::OnArrived(Conversation at, const Saying& saying, const Arrival& arrival) {
  const uint32_t number = saying.number;
  run_.Trace("book", "letter {} has arrived in conversation {}", number, at);
  run_.Require(number > 0 && number < entries_.size(), "a message is no letter");
  Entry& entry = entries_[number];
  Talk &talk = talks_[at], &writer = talks_[entry.from];
  talk.is_backends ? Bind(entry.from, at) : Bind(at, entry.from);
  CheckArrival(entry, at, saying, arrival);
  if (saying.kind == Saying::Kind::kAnswer)
    run_.Require(!std::exchange(entries_[saying.request].is_answered, true), "{} is answered twice", saying.request);
  if (talk.is_backends && writer.dialect == Dialect::kNgap) {
    const bool is_first = !talk.resets_heard;
    run_.Require(talk.resets_heard.emplace(talk.resets_heard.value_or(entry.resets)) == entry.resets,
                 "letter {} is about a UE that a Reset has ended", number);
    const auto has_same_ues = [&](const Talk& other) {
      return &other != &talk && other.other == entry.from && other.resets_heard == entry.resets;
    };
    run_.Require(!is_first || std::ranges::none_of(talks_, has_same_ues), "letter {} is about another core's UE",
                 number);
  }
  const Duration stall = run_.now() - entry.written;
  if (circumstances_.timed && !talk.is_disturbed && !writer.is_disturbed) worst_stall_ = std::max(worst_stall_, stall);
  run_.Require(!circumstances_.timed || talk.is_disturbed || writer.is_disturbed || stall <= 3s,
               "letter {} stalled for {:.0f} ms", number, Milliseconds(stall));
}

// Its lineage is noted as it begins, and may just then be changing.
bool ProxyBook::IsOfLostLineage(const Talk& talk) const {
  return circumstances_.lineage_ended && (talk.lineage != circumstances_.recorded_lineage || talk.lineage == 0);
}

// What a lost lineage had is in its spools, which the other classes of run look at.
std::optional<std::string> ProxyBook::Outstanding(const Listed& listed) {
  for (uint32_t number = 1; number < entries_.size(); ++number) {
    const Entry& entry = entries_[number];
    const Talk& writer = talks_[entry.from];
    const bool is_listed = listed.set_aside.contains(number) || listed.in_doubt.contains(number);
    const bool is_calm = !writer.is_disturbed && !writer.may_end && !writer.is_backends && circumstances_.single_faults;
    run_.Require(!is_listed || !is_calm, "letter {} is listed without a cause", number);
    if (is_listed && !entry.is_read)
      run_.Count(listed.set_aside.contains(number) ? "proxy: message set aside"
                                                   : "proxy: unread message found among the copies");
    if (is_listed || IsOfLostLineage(writer)) continue;
    if ((entry.is_acknowledged || !writer.ending) && !entry.is_read)
      return fmt::format("letter {} is neither read nor listed", number);
    const bool is_request = writer.dialect == Dialect::kDiameter && !writer.is_backends;
    if (is_request && !writer.ending && !entry.is_answered) return fmt::format("request {} has no answer", number);
  }
  for (Conversation number = 1; number < talks_.size(); ++number) {
    const Talk& talk = talks_[number];
    if (talk.ending || talk.other == 0) continue;
    // With enough faults, a close cannot be told from a backend's death.
    const bool must_follow = talk.is_backends || (circumstances_.single_faults && !has_outages);
    const auto is_its_next_leg = [&](const Talk& each) {
      return each.is_backends && !each.ending && each.source_port == talks_[talk.other].source_port;
    };
    const bool has_moved =
        !talk.is_backends && talks_[talk.other].may_pass_for_death && std::ranges::any_of(talks_, is_its_next_leg);
    if (talks_[talk.other].ending && must_follow && !has_moved)
      return fmt::format("conversation {} has outlived its other leg", number);
  }
  return std::nullopt;
}

}  // namespace hitless::sim
