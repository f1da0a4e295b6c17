#include "sidecar/retainer.h"

#include "mailbox/retained_block.h"
#include "sidecar/context.h"

namespace hitless::exec {
namespace {

constexpr size_t kBytesInBlock = 256 * kKiB, kMostUnansweredBytes = 32 * kMiB;
constexpr Duration kLongestTick = 250ms;  // Of a pause only this counts, since the program may have stood still too.

}  // namespace

Retainer::Retainer(Context& context)
    : context_(context), expiry_(context.settings.retain_for), last_tick_(context.now) {
  BeginRun();
}

void Retainer::BeginRun() {
  change_ = {.run = static_cast<uint32_t>(context_.random() | 1), .second = change_.second};
  expiry_.KeepAll();
}

void Retainer::Add(const OpenReads::Stored& read, bool is_in_doubt) {
  const client::Message& message = read.message;
  mailbox::AddToBlock(change_.block, read.time,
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
  has_doubts_ |= is_in_doubt;
  ++in_block_.reads;
  in_block_.bytes += message.payload.size();
  in_block_.smallest = std::min(in_block_.smallest, message.payload.size());
  if (change_.block.size() >= kBytesInBlock) Send();
}

bool Retainer::MayHoldAny() const {
  return has_doubts_ && context_.counters.messages_read > context_.counters.messages_written;
}

void Retainer::Save() {
  if (!change_.block.empty()) Send();
  if (!MayHoldAny()) expiry_.OnNoDoubt(change_.second);
}

void Retainer::Send() {
  expiry_.OnCopied(change_.second, std::exchange(in_block_, {}));
  Bytes encoded;
  Encoder{encoded}(mailbox::AsideChange{.retention = change_});
  PollRoom();
  const uint64_t number = context_.uplink ? context_.uplink->client().SetAside(encoded) : 0;
  if (number != 0) {
    unanswered_bytes_ += unanswered_.emplace_back(Request{number, encoded.size()}).bytes;
  } else {
    lacks_room_ = false;
  }
  if (number == 0 && !change_.block.empty()) context_.complaints.Add("The pair does not retain the program's reads.");
  change_.block.clear();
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
  if (!change_.block.empty()) Send();
  BeginRun();
}

// While it has copies it tells the pair of its run each second, since a new primary knows neither that nor the release.
void Retainer::Tick() {
  awake_ += std::min(context_.now - std::exchange(last_tick_, context_.now), kLongestTick);
  const auto second = static_cast<uint32_t>(awake_ / 1s);
  const bool is_new_second = std::exchange(change_.second, second) != second;
  const bool has_news = is_new_second && !expiry_.empty();
  PollRoom();
  if (!context_.can_commit() || context_.succession.is_leaving()) return;
  if (is_new_second) Review();
  if (has_news || (lacks_room_ && unanswered_.empty())) Send();
}

void Retainer::Review() {
  if (!MayHoldAny()) expiry_.OnNoDoubt(change_.second);
  const Counters& counters = context_.counters;
  const auto unanswered = static_cast<int64_t>(counters.messages_read - counters.messages_written);
  change_.released_before = expiry_.Review(awake_, {unanswered, context_.threads.Memory(), lacks_room_});
}

}  // namespace hitless::exec
