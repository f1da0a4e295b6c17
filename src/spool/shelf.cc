#include "spool/shelf.h"

#include <fmt/core.h>

#include "spool/traces.h"

namespace hitless::spool {
namespace {

namespace frame = mailbox::frame;

constexpr size_t kCallersRemembered = 8;
// A machine calls every second while it may be waited for.
constexpr int kInspectionsPerHandIn = 3;

std::optional<exchange::Message> DecodeMessage(ByteView bytes) {
  const std::optional<RawRecord> record = TakeRecord(bytes);
  return record ? DecodeRecordAs<exchange::Message>(*record) : std::nullopt;
}

// A spare's provisional spool would otherwise stay until its lineage ends, and then repeat what was consumed long ago.
// One from before a WAL was resumed does stay: it may have what that WAL had lost.
bool IsReplaced(const exchange::Listed& listed, const View& view) {
  return listed.label.provisional && listed.label.lineage == view.living && view.whole_copies &&
         listed.label.epoch <= view.whole_copies->epoch && listed.branch == view.whole_copies->branch;
}

}  // namespace

void Shelf::Execute(Order order) {
  needs_review_ = needs_review_ || !std::holds_alternative<Request>(order);
  std::visit([this](auto& alternative) { On(alternative); }, order);
}

void Shelf::Step() {
  if (!wants_step()) return;
  collection_.Step(view_.wal_room);
  needs_review_ = true;
}

std::optional<Excerpt> Shelf::ExcerptOf(SpoolId id, uint32_t from) {
  const Spool* const spool = collection_.Find(id);
  if (spool == nullptr) return std::nullopt;
  auto piece = CutPiece(collection_, {.edition = spool->index.Edition(), .from = from, .release_piece = UINT32_MAX});
  if (!piece) return std::nullopt;
  Excerpt excerpt{.label = spool->index.label, .piece = *std::move(piece)};
  if (from > 0) return excerpt;
  for (const auto& [number, entry] : spool->index.blocks) excerpt.contents.push_back({number, entry.count});
  return excerpt;
}

void Shelf::On(const Keep& keep) {
  collection_.Add(keep);
  report_.seen = keep.number;
}

void Shelf::On(const View& view) {
  if (view.standing != view_.standing || view.living != view_.living) {
    readers_.clear();
    gathered_.clear();
    handed_in_.clear();
  }
  for (auto& [id, spool] : collection_.spools()) {
    if (view.living != view_.living) spool.pieces_passed_on = 0;
  }
  if (view.calls && !view_.calls && conversation_ == Conversation::kResting) conversation_ = Conversation::kDue;
  if (view.wal_room == 0 && view_.wal_room > 0) collection_.TryAgainAtOnce();  // The node is leaving.
  view_ = view;
}

void Shelf::On(Released& released) {
  releases_are_of_ = released.living;
  disposal_.OnReleases(std::move(released.releases));
  std::vector<SpoolId> traces;
  for (const auto& [id, spool] : collection_.spools()) {
    if (IsTrace(spool.index) && spool.index.label.lineage == released.living) traces.push_back(id);
  }
  const Permit permit = *PermitRemoval(proof::LaterCopy{true, true});  // Only a whole copy has the releases.
  for (const SpoolId id : traces) collection_.Remove(id, permit, /*may_have_unread=*/false);
}

void Shelf::On(const Inspect&) {
  collection_.Inspect();
  fetcher_.Inspect();
  for (auto& [machine, inspections] : handed_in_) --inspections;
  std::erase_if(handed_in_, [](const auto& entry) { return entry.second == 0; });
  if (!fetcher_.is_fetching()) notices_.Give(view_.possible_owners);
  if (conversation_ == Conversation::kResting) conversation_ = Conversation::kDue;
}

void Shelf::On(const Discard& discard) {
  if (collection_.Find(discard.id) == nullptr) return;
  collection_.Remove(discard.id, discard.permit, /*may_have_unread=*/false);
  log_.Write(Severity::kInfo, "spool_replaced", "A whole, later copy has replaced spool " + ToString(discard.id) + ".");
}

void Shelf::On(const GiveUp& order) {
  for (const SpoolDigest mark : sealer_.MarksToGiveUp(view_, order.machine)) operators_marks_.insert(mark);
}

// The node has made sure that it comes from the owner.
void Shelf::On(const Request& request) {
  Review();
  Bytes& answer = report_.answers.emplace_back(Report::Answer{request.connection}).bytes;
  std::visit([&](const auto& asked) { Serve(request, asked, answer); }, request.frame);
}

void Shelf::Serve(const Request& request, const frame::OpenSpool& open, Bytes& answer) {
  readers_.erase(request.application);
  const auto offer = report_.decisions.offers.find(request.application);
  if (offer == report_.decisions.offers.end() || offer->second != open.lineage)
    return AppendRecord(answer, frame::SpoolGone{open.reading});
  Reading reading(collection_, disposal_.releases(), sealer_.Select(request.application, offer->second), open.accepted);
  frame::SpoolOpened opened = reading.opened();
  opened.reading = open.reading;
  AppendRecord(answer, opened);
  readers_.emplace(request.application, Reader{request.connection, open.reading, std::move(reading)});
}

void Shelf::Serve(const Request& request, const frame::ReadSpool& read, Bytes& answer) {
  const auto reader = readers_.find(request.application);
  if (reader == readers_.end() || reader->second.connection != request.connection ||
      reader->second.number != read.reading) {
    return AppendRecord(answer, frame::SpoolGone{read.reading});
  }
  if (!std::exchange(reader->second.has_begun, true))
    reader->second.reading.OnReleases(disposal_.releases(), request.application);
  std::optional<frame::SpoolBlocks> blocks = reader->second.reading.Next();
  if (!blocks || blocks->is_last) readers_.erase(reader);
  needs_review_ = needs_review_ || !blocks;
  if (!blocks) return AppendRecord(answer, frame::SpoolGone{read.reading});
  blocks->reading = read.reading;
  AppendRecord(answer, *blocks);
}

// Nothing is decided before this machine has read all of its folder, and the log has all that those spools pass on.
void Shelf::Review() {
  if (!std::exchange(needs_review_, false)) return;
  notices_.Withdraw();
  disposal_.Step();
  NoteLateSpools();
  report_.decisions = {};
  report_.releases_seen = disposal_.releases().settled();
  if (view_.standing != Standing::kPrimary || releases_are_of_ != view_.living) return;
  if (ProposeWhatTheLogLacks() || !collection_.is_loaded()) return;
  std::vector<Decisions::Release> marks = std::move(report_.decisions.releases);
  report_.decisions = sealer_.Decide(view_, WhoHasHandedIn());
  std::ranges::move(marks, std::back_inserter(report_.decisions.releases));
}

void Shelf::NoteLateSpools() {
  for (const auto& [id, spool] : collection_.spools()) {
    const Index& index = spool.index;
    if (index.is_empty() || !disposal_.IsLate(index) || !announced_.insert(id).second) continue;
    log_.Write(
        Severity::kAlarm, "spool_late",
        fmt::format("Spool {} of '{}' has come after its lineage was sealed, so no application is offered it. It "
                    "may have messages that nobody has read: export it, and then remove it.",
                    ToString(id), index.label.application));
  }
}

// The mate's heartbeats say whether it has spools, so it need not call.
Sealer::HandedIn Shelf::WhoHasHandedIn() {
  if (std::exchange(losses_, collection_.losses()) != losses_) {
    gathered_.clear();
    handed_in_.clear();
  }
  Sealer::HandedIn machines;
  for (const auto& [machine, inspections] : handed_in_) machines.insert(machine);
  const Custody& custody = view_.custody;
  if (const std::optional<uint64_t> digest = custody.mates_digest) {
    if (digest == 0U || digest == Digest() || std::ranges::count(gathered_, *digest) > 0)
      machines.insert(*custody.mate);
  }
  const auto may_yet_be_read = [&](const auto& entry) {
    return entry.second.index.label.application.empty() && !collection_.IsGivenUp(entry.first);
  };
  if (std::ranges::none_of(collection_.spools(), may_yet_be_read))
    machines.insert(view_.hands_in_as.begin(), view_.hands_in_as.end());
  return machines;
}

// Proposes the next piece of the releases in its head that the log lacks, and with the last one the spool's mark.
void Shelf::PassOn(Spool& spool, SpoolDigest mark) {
  const Label& label = spool.index.label;
  const std::vector<mailbox::ReleasedNames>& pieces = spool.index.head->releases;
  for (size_t& next = spool.pieces_passed_on; next < pieces.size(); ++next) {
    const std::string owner(pieces[next].lineage == Lineage{} ? kOperator : label.application);
    const ReleaseFilter& known = disposal_.FilterOf({.application = owner, .lineage = pieces[next].lineage});
    mailbox::ReleasedNames news = known.NewAmong(pieces[next]);
    if (news.empty()) continue;
    report_.decisions.releases.push_back({owner, std::move(news)});
    if (next + 1 < pieces.size()) return;
    break;
  }
  report_.decisions.releases.push_back({label.application, {.lineage = label.lineage, .spools = {mark}}});
}

// The releases of one spool at a time, since copies of a lineage pass on the same.
bool Shelf::ProposeWhatTheLogLacks() {
  const mailbox::Releases& releases = disposal_.releases();
  Decisions& decisions = report_.decisions;
  mailbox::Seals seals = releases.seals();
  for (auto& [id, spool] : collection_.spools()) {
    const Index& index = spool.index;
    if (!spool.IsDue(view_.living) || !index.head) continue;
    for (const mailbox::Seal& seal : index.head->seals()) {
      if (seals.IsNew(seal)) seals.Add(decisions.seals.emplace_back(seal));
    }
    const SpoolDigest mark = DigestOf(Mark::kPassedOn, id);
    if (spool.passed_on_to == view_.living || index.head->releases.empty() || HasMark(releases, index.label, mark)) {
      spool.passed_on_to = view_.living;
    } else if (decisions.releases.empty()) {
      PassOn(spool, mark);
    }
  }
  const bool lacks_some = !decisions.releases.empty() || !decisions.seals.empty();
  for (const auto& [id, spool] : collection_.spools()) {
    const Label& label = spool.index.label;
    if (!lacks_some && spool.index.is_empty() && disposal_.IsLate(spool.index))
      decisions.releases.push_back({label.application, {.lineage = label.lineage, .spools = {spool.index.Edition()}}});
  }
  operators_marks_.insert(collection_.removals().begin(), collection_.removals().end());
  std::erase_if(operators_marks_, [&](SpoolDigest mark) { return HasMark(releases, {}, mark); });
  for (const SpoolDigest mark : operators_marks_)
    decisions.releases.push_back({std::string(kOperator), {.spools = {mark}}});
  return lacks_some;
}

void Shelf::On(const Call& call) {
  Bytes& reply = report_.replies.emplace_back(Report::Answer{call.connection}).bytes;
  std::optional<exchange::Message> heard = DecodeMessage(call.message);
  if (heard && view_.standing == Standing::kPrimary && collection_.is_loaded())
    AppendRecord(reply, Answer(*std::move(heard)));
}

// It goes on at once for as long as pieces flow, and otherwise at the next inspection.
void Shelf::On(const Reply& reply) {
  conversation_ = Conversation::kResting;
  std::optional<exchange::Message> heard = DecodeMessage(reply.message);
  if (!heard) return;
  const bool was_refused = asked_ && !heard->piece;
  exchange::Message answer = Answer(*std::move(heard));
  if (!answer.piece && (!answer.want || was_refused) && answer.finished.empty()) return;
  next_call_ = std::move(answer);
}

exchange::Message Shelf::Introduce() const {
  exchange::Message message{
      .standing = view_.standing, .digest = Digest(), .hands_in_as = view_.hands_in_as, .living = view_.living};
  for (const auto& [id, spool] : collection_.spools()) {
    const Index& index = spool.index;
    if (!spool.IsDue(view_.living)) continue;
    message.spools.push_back(
        {index.label, index.Edition(), !spool.draft, index.head ? std::optional(index.head->branch) : std::nullopt});
  }
  // An operator may tidy up a spare after the pair has got its spool.
  if (view_.standing != Standing::kOutsider)
    message.removed.assign(collection_.removals().begin(), collection_.removals().end());
  return message;
}

// Of a spool whose lineage lives on elsewhere. Returns whether that may go now, which a failing disk does not hold up.
bool Shelf::LeaveTrace(SpoolDigest edition, const std::optional<Lineage>& living) {
  const auto is_replaced = [&](const auto& entry) {
    return entry.second.index.label.lineage == living && entry.second.index.Edition() == edition;
  };
  const auto replaced = std::ranges::find_if(collection_.spools(), is_replaced);
  if (replaced == collection_.spools().end() || IsTrace(replaced->second.index)) return true;
  std::optional<Index> trace = TraceOf(replaced->second.index);
  if (!trace) return true;
  const SpoolId id = trace->label.id;
  if (collection_.Find(id) == nullptr) collection_.Add(*std::move(trace), {});
  return collection_.Find(id)->state() != State::kWriting;
}

exchange::Message Shelf::Answer(exchange::Message heard) {
  if (heard.piece) fetcher_.OnPiece(*std::move(heard.piece), view_.wal_room);
  for (const SpoolDigest edition : heard.finished) {
    if (LeaveTrace(edition, heard.living)) disposal_.OnFinished(edition);
  }
  for (const SpoolDigest edition : heard.removed) {
    disposal_.OnFinished(edition);
    if (view_.standing == Standing::kPrimary) operators_marks_.insert(edition);
  }
  disposal_.Step();

  std::vector<SpoolDigest> finished;
  std::vector<exchange::Listed> lacking;
  std::set<SpoolDigest> on_their_disk;
  for (const exchange::Listed& listed : heard.spools) {
    if (listed.on_disk) on_their_disk.insert(listed.edition);
    if (view_.standing == Standing::kOutsider) continue;
    if (IsReplaced(listed, view_) || disposal_.IsFinished(listed.label, listed.edition)) {
      if (IsReplaced(listed, view_) || disposal_.IsSure(listed.edition)) finished.push_back(listed.edition);
    } else if (listed.label.lineage != view_.living && fetcher_.Lacks(listed)) {
      lacking.push_back(listed);
    }
  }
  for (auto& [id, spool] : collection_.spools()) {
    if (heard.standing != Standing::kOutsider) spool.is_on_other_disk = on_their_disk.contains(spool.index.Edition());
  }
  NoteCaller(heard, /*has_more=*/!lacking.empty());

  std::optional<exchange::Piece> piece = heard.want ? CutPiece(collection_, *heard.want) : std::nullopt;
  exchange::Message answer = Introduce();
  answer.finished = std::move(finished);
  answer.want = fetcher_.Choose(lacking, view_.memory);
  answer.piece = std::move(piece);
  return answer;
}

void Shelf::NoteCaller(const exchange::Message& heard, bool has_more) {
  std::erase(gathered_, heard.digest);
  for (const MachineId& machine : heard.hands_in_as) handed_in_.erase(machine);
  if (has_more) return;
  gathered_.push_back(heard.digest);
  if (gathered_.size() > kCallersRemembered) gathered_.erase(gathered_.begin());
  if (heard.living && heard.living != view_.living) return;
  for (const MachineId& machine : heard.hands_in_as) handed_in_[machine] = kInspectionsPerHandIn;
}

uint64_t Shelf::Digest() const {
  uint64_t digest = 0;
  for (const auto& [id, spool] : collection_.spools()) {
    if (spool.IsDue(view_.living)) digest += spool.index.Edition().value;
  }
  for (const SpoolDigest edition : collection_.removals()) digest -= edition.value;
  return digest;
}

void Shelf::ReportSpools(Report& report) const {
  std::map<Consignment, bool> is_copied;
  for (const auto& [id, spool] : collection_.spools()) {
    if (spool.draft && spool.draft->consignment) {
      bool& all = is_copied.try_emplace(*spool.draft->consignment, true).first->second;
      all = all && spool.is_on_other_disk;
    }
    report.in_memory = report.in_memory || (spool.draft && spool.IsDue(view_.living));
    const std::string& application = spool.index.label.application;
    report.lineages.emplace(application, spool.index.label.lineage.number());
    for (size_t piece = 0; spool.index.head && piece < spool.index.head->releases.size(); ++piece)
      report.lineages.emplace(application, spool.index.head->releases[piece].lineage.number());
    const Lineage& lineage = spool.index.label.lineage;
    if (lineage == view_.living) report.withheld = lineage;
    if (spool.is_finished) continue;
    report.spools.push_back(StatusOf(spool.index, spool.state()));
    report.spools.back().is_late = disposal_.IsLate(spool.index);
    if (spool.index.is_whole() && disposal_.releases().seals().Find(lineage) == nullptr)
      report.kept.push_back({application, {lineage, spool.index.head->offered(), spool.index.head->owners()}});
  }
  for (const auto& [consignment, all] : is_copied) {
    if (all) report.copied.push_back(consignment);
  }
}

Report Shelf::TakeReport() {
  Review();
  const Decisions& last = report_.decisions;
  Report report = std::exchange(report_, {.seen = report_.seen,
                                          .decisions = {last.offers, last.awaited, last.are_all_sealed},
                                          .releases_seen = report_.releases_seen});
  ReportSpools(report);
  report.incomplete = !collection_.is_loaded();
  report.has_files = collection_.has_files() || fetcher_.is_fetching();
  report.safe = collection_.TakeSafe();
  report.digest = Digest();
  report.pieces_fetched = fetcher_.pieces();
  report.fetched_in_memory = fetcher_.bytes_in_memory();

  const std::pair state(report.digest, report.in_memory);
  const bool is_due = conversation_ == Conversation::kDue || state != told_;
  const bool may_call = conversation_ != Conversation::kAwaitingReply && collection_.is_loaded();
  if (may_call && (next_call_ || (view_.calls && is_due))) {
    const exchange::Message call = next_call_ ? *std::exchange(next_call_, std::nullopt) : Introduce();
    AppendRecord(report.call.emplace(), call);
    conversation_ = Conversation::kAwaitingReply;
    asked_ = call.want.has_value();
    told_ = state;
  }
  return report;
}

}  // namespace hitless::spool
