#include "sidecar/retainer.h"

#include "sidecar/context.h"

namespace hitless::exec {
namespace {

constexpr size_t kBytesInBlock = 256 * kKiB, kMostUnansweredBytes = 32 * kMiB;
constexpr Duration kLongestTick = 250ms;  // Of a pause only this counts, since the program may have stood still too.

void AddCopy(Bytes& block, const OpenReads::Stored& read) {
  const client::Message& message = read.message;
  mailbox::AddToBlock(block, time(nullptr),
                      {.lineage = message.name.lineage,
                       .tags = uint64_t{message.name.local_tag} << 32 | message.name.peer_tag,
                       .tsn = message.name.tsn,
                       .peer_address = AsBytes(read.peer_address),
                       .peer_port = read.peer_port,
                       .local_port = read.local_port,
                       .stream = message.stream,
                       .payload_protocol = message.payload_protocol,
                       .unordered = message.unordered,
                       .payload = message.payload});
}

}  // namespace

Retainer::Retainer(Context& context)
    : context_(context),
      withheld_notes_{.run = static_cast<uint32_t>(context.random() << 2 | 2)},
      last_tick_(context.now) {
  BeginRun();
}

void Retainer::BeginRun() {
  notes_ = {.run = static_cast<uint32_t>(context_.random() | 1)};
  change_ = {.run = notes_.run, .second = change_.second, .ring_seconds = size().seconds};
  is_known_to_pair_ = false;
  ring_ = {};
}

// Under `answer` a message without a key has nothing but its copy, so from the first of those on some are kept anyway.
Duration Retainer::kept_for() const {
  const Settings& settings = context_.settings;
  const bool keeps_none = settings.retain_for == 0s && !settings.retain_bytes;
  const bool needs_some = settings.contract.finished_by == Contract::FinishedBy::kAnswer && has_had_doubt_;
  return keeps_none && needs_some ? Settings().retain_for : settings.retain_for;
}

// Where receipts exist, the copies are only the net under a false contract. Otherwise they are all that there is.
mailbox::RingSize Retainer::size() const {
  constexpr uint64_t kBytesWithReceipts = 512 * kMiB;
  const Settings& settings = context_.settings;
  const uint64_t by_default = notes_.without_receipt == 0 ? kBytesWithReceipts : UINT64_MAX;
  return {static_cast<uint32_t>(std::chrono::ceil<std::chrono::seconds>(kept_for()).count()),
          settings.retain_bytes.value_or(settings.retain_for == 0s ? 0 : by_default)};
}

void Retainer::Add(const OpenReads::Stored& read, bool is_in_doubt) {
  if (is_in_doubt && !has_had_doubt_) OnFirstDoubt();
  ++notes_.reads;
  notes_.without_receipt += is_in_doubt ? 1 : 0;
  doubts_in_block_ += is_in_doubt ? 1 : 0;
  if (!keeps_copies()) return;
  if (is_in_doubt) notes_.NoteNoReceipt(messages_in_block_);
  ++messages_in_block_;
  AddCopy(change_.block, read);
  if (change_.block.size() >= kBytesInBlock) Send();
}

void Retainer::AddWithheld(const OpenReads::Stored& message) {
  AddCopy(withheld_, message);
  withheld_notes_.NoteNoReceipt(withheld_notes_.reads);
  withheld_notes_.without_receipt = ++withheld_notes_.reads;
  if (withheld_.size() >= kBytesInBlock) SendWithheld();
}

// Each block counts only its own, since the operator may have dropped the earlier ones.
void Retainer::SendWithheld() {
  mailbox::AddToBlock(withheld_, time(nullptr), std::exchange(withheld_notes_, {.run = withheld_notes_.run}));
  Submit({.run = withheld_notes_.run, .block = std::exchange(withheld_, {})});
}

// The reads before it have no copies, so they are of another run.
void Retainer::OnFirstDoubt() {
  const bool has_kept_copies = keeps_copies();
  has_had_doubt_ = true;
  if (has_kept_copies || !keeps_copies()) return;
  Log("A message has no key, and only a copy can keep it. So copies are kept in spite of --retain-for 0.");
  KeepAll();
}

// Even with no copies the pair must know of the run, since it feeds nothing back while its program may be paused.
void Retainer::Save() {
  if (!withheld_.empty()) SendWithheld();
  if (messages_in_block_ != 0 || doubts_in_block_ != 0 || (notes_.reads != 0 && !is_known_to_pair_)) Send();
}

void Retainer::EndBlock() {
  notes_.ring = size();
  mailbox::AddToBlock(change_.block, time(nullptr), notes_);
  notes_.lacks_receipt.clear();
  messages_in_block_ = 0;
}

void Retainer::Send() {
  if (messages_in_block_ != 0 || doubts_in_block_ != 0) {
    EndBlock();
    ring_.OnCopied(change_.second, {change_.block.size(), std::exchange(doubts_in_block_, 0)});
  }
  is_known_to_pair_ = true;
  Submit(change_);
  change_.block.clear();
}

void Retainer::Submit(const mailbox::Retention& change) {
  Bytes encoded;
  Encoder{encoded}(mailbox::AsideChange{.retention = change});
  PollRoom();
  const uint64_t number = context_.uplink ? context_.uplink->client().SetAside(encoded) : 0;
  if (number != 0) {
    unanswered_bytes_ += unanswered_.emplace_back(Request{number, encoded.size()}).bytes;
  } else {
    lacks_room_ = false;
  }
  if (number == 0 && !change.block.empty()) context_.complaints.Add("The pair does not retain the program's reads.");
}

void Retainer::PollRoom() {
  for (; context_.uplink && !unanswered_.empty(); unanswered_.pop_front()) {
    const client::Status status = context_.uplink->client().SetAsideOutcome(unanswered_.front().number);
    if (status == client::Status::kTimedOut) break;
    unanswered_bytes_ -= unanswered_.front().bytes;
    lacks_room_ = status == client::Status::kQueueFull;
  }
  if (lacks_room_)
    context_.complaints.Add("The pair has no room for more retained reads, so messages wait until it has.");
}

bool Retainer::lacks_room() const {
  return (lacks_room_ || unanswered_bytes_ > kMostUnansweredBytes) && context_.can_commit();
}

void Retainer::KeepAll() {
  Save();
  BeginRun();
}

// Once it has read, it tells the pair of its run each second, since a new primary knows neither that nor the release.
void Retainer::Tick() {
  awake_ += std::min(context_.now - std::exchange(last_tick_, context_.now), kLongestTick);
  const auto second = static_cast<uint32_t>(awake_ / 1s);
  const bool is_new_second = std::exchange(change_.second, second) != second;
  const bool has_news = is_new_second && is_known_to_pair_;
  PollRoom();
  if (!lacks_room_) had_room_at_ = awake_;
  if (!context_.can_commit() || context_.succession.is_leaving()) return;
  if (is_new_second) ReleaseOldest();
  if (has_news || (lacks_room_ && unanswered_.empty())) Send();
}

// The pair makes room by itself. If that has not helped for long, as it cannot in version 2.0.1, only the time counts.
void Retainer::ReleaseOldest() {
  constexpr Duration kPairMakesRoomWithin = 10s;
  if (ring_.empty()) return;
  const uint64_t bytes = awake_ < had_room_at_ + kPairMakesRoomWithin ? size().bytes : 0;
  context_.counters.reads_left_window += ring_.Release(awake_, kept_for(), bytes);
  change_.released_before = ring_.released_before();
  // The counts must outlast the last copy.
  if (ring_.empty() && notes_.without_receipt != 0 && messages_in_block_ == 0 && doubts_in_block_ == 0) EndBlock();
}

}  // namespace hitless::exec
