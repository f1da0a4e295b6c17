#include "spool/shelf.h"

namespace hitless::spool {
namespace {

namespace frame = mailbox::frame;

constexpr size_t kCallersRemembered = 8;

std::optional<exchange::Message> DecodeMessage(ByteView bytes) {
  const std::optional<RawRecord> record = TakeRecord(bytes);
  return record ? DecodeRecordAs<exchange::Message>(*record) : std::nullopt;
}

// It was written only to pass releases on.
bool IsSilent(const Index& index) {
  return index.label.blocks == 0 && !index.shows_loss() && index.head->summary.checkpoint.empty();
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
  if (view.standing != view_.standing || view.living != view_.living) readers_.clear();
  for (auto& [id, spool] : collection_.spools()) {
    if (view.living != view_.living) spool.pieces_passed_on = 0;
  }
  if (view.calls && !view_.calls && conversation_ == Conversation::kResting) conversation_ = Conversation::kDue;
  if (view.wal_room == 0 && view_.wal_room > 0) collection_.TryAgainAtOnce();  // The node is leaving.
  view_ = view;
}

void Shelf::On(Released& released) { disposal_.OnReleases(std::move(released.releases)); }

void Shelf::On(const Inspect&) {
  collection_.Inspect();
  fetcher_.Inspect();
  if (!fetcher_.is_fetching()) notices_.Give(view_.possible_owners);
  if (conversation_ == Conversation::kResting) conversation_ = Conversation::kDue;
}

void Shelf::On(const Discard& discard) {
  if (collection_.Find(discard.id) == nullptr) return;
  collection_.Remove(discard.id, discard.permit, /*may_have_unread=*/false);
  log_.Write(Severity::kInfo, "spool_replaced", "A whole, later copy has replaced spool " + ToString(discard.id) + ".");
}

// The node has made sure that it comes from the owner.
void Shelf::On(const Request& request) {
  Review();
  Bytes& answer = report_.answers.emplace_back(Report::Answer{request.connection}).bytes;
  std::visit([&](const auto& asked) { Serve(request, asked, answer); }, request.frame);
}

void Shelf::Serve(const Request& request, const frame::OpenSpool& open, Bytes& answer) {
  readers_.erase(request.application);
  const auto offer = report_.offers.find(request.application);
  if (offer == report_.offers.end() || offer->second != open.lineage)
    return AppendRecord(answer, frame::SpoolGone{open.reading});
  const std::vector<const Spool*> spools = SpoolsOf(request.application, open.lineage);
  Reading reading(collection_, disposal_.releases(), spools, open.accepted);
  if (report_.awaiting_mate.contains(request.application) && Reading::LacksOldest(spools)) reading.ReportDamage();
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
  std::optional<frame::SpoolBlocks> blocks = reader->second.reading.Next();
  if (!blocks || blocks->is_last) readers_.erase(reader);
  if (!blocks) return AppendRecord(answer, frame::SpoolGone{read.reading});
  blocks->reading = read.reading;
  AppendRecord(answer, *blocks);
}

std::vector<const Spool*> Shelf::SpoolsOf(const std::string& application, const Lineage& lineage) const {
  std::vector<const Spool*> spools;
  for (const auto& [id, spool] : collection_.spools()) {
    const Label& label = spool.index.label;
    if (spool.IsDue(view_.living) && label.application == application && label.lineage == lineage)
      spools.push_back(&spool);
  }
  return spools;
}

// Leftovers alone are worth a reading only if they make a message together.
bool Shelf::HasSomethingToGive(const std::vector<const Spool*>& spools) {
  if (!std::ranges::all_of(spools, [](const Spool* spool) { return spool->index.is_leftover(); })) return true;
  if (spools.size() < 2) return false;
  Reading trial(collection_, disposal_.releases(), spools, {});
  std::optional<frame::SpoolBlocks> blocks = trial.Next();
  while (blocks && blocks->blocks.empty() && !blocks->is_last) blocks = trial.Next();
  return blocks && !blocks->blocks.empty();
}

// An application is offered its oldest lineage first. But first the log must have all
// that it has released in any of them.
void Shelf::Review() {
  if (!std::exchange(needs_review_, false)) return;
  notices_.Withdraw();
  disposal_.Step();
  report_.offers.clear();
  report_.awaiting_mate.clear();
  report_.proposals.clear();
  report_.releases_seen = disposal_.releases().settled();
  if (view_.standing != Standing::kPrimary) return;
  ProposeWhatTheLogLacks();

  std::map<std::pair<std::string, LineageRank>, Lineage> candidates;
  std::set<std::string> held_up;
  for (const auto& [id, spool] : collection_.spools()) {
    const Label& label = spool.index.label;
    if (!spool.IsDue(view_.living)) continue;
    candidates[{label.application, RankOf(label.lineage)}] = label.lineage;
    if (spool.passed_on_to != view_.living) held_up.insert(label.application);
  }
  for (const auto& [key, lineage] : candidates) {
    const std::string& application = key.first;
    if (held_up.contains(application) || report_.offers.contains(application)) continue;
    const std::vector<const Spool*> spools = SpoolsOf(application, lineage);
    if (!HasSomethingToGive(spools)) continue;
    report_.offers[application] = lineage;
    const bool has_holes = Reading::HasHoles(spools);
    const bool awaits_former_mate =
        view_.custody.MayBeOnFormerHolder(lineage) && (has_holes || Reading::HasGap(spools));
    if ((view_.lacks_mate && (has_holes || Reading::LacksOldest(spools))) || awaits_former_mate)
      report_.awaiting_mate.insert(application);
  }
  std::set<std::string> unread = std::move(held_up);
  for (const auto& [application, lineage] : report_.offers) unread.insert(application);
  if (!fetcher_.is_fetching()) disposal_.LimitLeftovers(view_.custody, unread);
}

// Proposes the next piece of the releases in its head that the log lacks, and with the last one the spool's mark.
void Shelf::PassOn(Spool& spool, SpoolDigest mark) {
  const Label& label = spool.index.label;
  const std::vector<mailbox::ReleasedNames>& pieces = spool.index.head->releases;
  for (size_t& next = spool.pieces_passed_on; next < pieces.size(); ++next) {
    const ReleaseFilter& known =
        disposal_.FilterOf({.application = label.application, .lineage = pieces[next].lineage});
    mailbox::ReleasedNames news = known.NewAmong(pieces[next]);
    if (news.empty()) continue;
    report_.proposals.push_back({label.application, std::move(news)});
    if (next + 1 < pieces.size()) return;
    break;
  }
  report_.proposals.push_back({label.application, {.lineage = label.lineage, .spools = {mark}}});
}

// For one spool at a time, since copies of a lineage pass on the same releases.
void Shelf::ProposeWhatTheLogLacks() {
  const mailbox::Releases& releases = disposal_.releases();
  for (auto& [id, spool] : collection_.spools()) {
    const Index& index = spool.index;
    if (!spool.IsDue(view_.living) || spool.passed_on_to == view_.living) continue;
    const SpoolDigest mark = IsSilent(index) ? index.Edition() : DigestOf(Mark::kPassedOn, id);
    if (!index.head || index.head->releases.empty() || HasMark(releases, index.label, mark)) {
      spool.passed_on_to = view_.living;
    } else if (report_.proposals.empty()) {
      PassOn(spool, mark);
    }
  }
  removals_.insert(collection_.removals().begin(), collection_.removals().end());
  std::erase_if(removals_, [&](SpoolDigest edition) { return HasMark(releases, {}, edition); });
  for (const SpoolDigest edition : removals_) report_.proposals.push_back({"", {.spools = {edition}}});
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
      .standing = view_.standing, .digest = Digest(), .empty_copies = collection_.empty_copies().all()};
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

exchange::Message Shelf::Answer(exchange::Message heard) {
  for (EmptyCopy& copy : heard.empty_copies) collection_.empty_copies().Add(std::move(copy));
  if (heard.piece) fetcher_.OnPiece(*std::move(heard.piece), view_.wal_room);
  for (const SpoolDigest edition : heard.finished) disposal_.OnFinished(edition);
  for (const SpoolDigest edition : heard.removed) {
    disposal_.OnFinished(edition);
    if (view_.standing == Standing::kPrimary) removals_.insert(edition);
  }
  disposal_.Step();

  std::vector<SpoolDigest> finished;
  std::vector<exchange::Listed> lacking;
  std::set<SpoolDigest> on_their_disk;
  for (const exchange::Listed& listed : heard.spools) {
    if (listed.on_disk) on_their_disk.insert(listed.edition);
    if (view_.standing == Standing::kOutsider) continue;
    if (IsReplaced(listed, view_) || disposal_.IsFinished(listed.label, listed.edition)) {
      finished.push_back(listed.edition);
    } else if (listed.label.lineage != view_.living && fetcher_.Lacks(listed)) {
      lacking.push_back(listed);
    }
  }
  for (auto& [id, spool] : collection_.spools()) {
    if (heard.standing != Standing::kOutsider) spool.is_on_other_disk = on_their_disk.contains(spool.index.Edition());
  }
  std::vector<uint64_t>& gathered = report_.gathered;
  std::erase(gathered, heard.digest);
  if (lacking.empty()) gathered.push_back(heard.digest);
  if (gathered.size() > kCallersRemembered) gathered.erase(gathered.begin());

  std::optional<exchange::Piece> piece = heard.want ? CutPiece(collection_, *heard.want) : std::nullopt;
  exchange::Message answer = Introduce();
  answer.finished = std::move(finished);
  answer.want = fetcher_.Choose(lacking, view_.memory);
  answer.piece = std::move(piece);
  return answer;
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
    if (!spool.is_finished && !spool.index.is_leftover()) report.spools.push_back(StatusOf(spool.index, spool.state()));
  }
  for (const auto& [consignment, all] : is_copied) {
    if (all) report.copied.push_back(consignment);
  }
}

Report Shelf::TakeReport() {
  Review();
  // What a caller had was of no use before the damage was found. It may be now.
  size_t unreadable = 0;
  for (const auto& [id, spool] : collection_.spools()) {
    if (!spool.draft) unreadable += spool.index.label.blocks - spool.index.blocks.size();
  }
  if (unreadable > std::exchange(unreadable_blocks_, unreadable)) report_.gathered.clear();
  Report report = std::exchange(report_, {.seen = report_.seen,
                                          .gathered = report_.gathered,
                                          .offers = report_.offers,
                                          .awaiting_mate = report_.awaiting_mate,
                                          .releases_seen = report_.releases_seen});
  ReportSpools(report);
  report.incomplete = !collection_.is_loaded();
  report.has_files = collection_.has_files() || fetcher_.is_fetching();
  report.safe = collection_.TakeSafe();
  report.digest = Digest();
  report.is_fetching = fetcher_.is_fetching();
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
