#include "sidecar/retainer.h"

#include "mailbox/retained_block.h"
#include "sidecar/context.h"

namespace hitless::exec {
namespace {

constexpr size_t kBytesInBlock = 256 * kKiB;
// A program that ignores one message, or never rests, shows a sign for ever. That prolongs no more copies than these.
constexpr size_t kMostProlongedBytes = 128 * kMiB;
constexpr Duration kLongestTick = 250ms;  // Of a pause only this counts, since the program may have stood still too.

}  // namespace

Retainer::Retainer(Context& context) : context_(context), last_tick_(context.now) { BeginRun(); }

void Retainer::BeginRun() {
  change_ = {.run = static_cast<uint32_t>(context_.random() | 1), .second = change_.second};
  retained_.clear();
  retained_bytes_ = 0;
}

void Retainer::OnRead(const Record& record) {
  const client::Up& up = record.association->up;
  const sctp_sndrcvinfo& info = record.header.info;
  mailbox::AddToBlock(change_.block, time(nullptr),
                      {.lineage = record.name.lineage,
                       .tags = uint64_t{record.name.local_tag} << 32 | record.name.peer_tag,
                       .tsn = record.name.tsn,
                       .peer_address = up.peer_addresses.empty() ? ByteView() : AsBytes(up.peer_addresses.front()),
                       .peer_port = up.peer_port,
                       .local_port = up.local_port,
                       .stream = info.sinfo_stream,
                       .payload_protocol = ntohl(info.sinfo_ppid),
                       .unordered = (info.sinfo_flags & SCTP_UNORDERED) != 0,
                       .payload = record.payload});
  if (change_.block.size() >= kBytesInBlock) Send();
}

void Retainer::Save() {
  if (!change_.block.empty()) Send();
  if (!context_.unfinished.may_hold_any()) holds_none_before_ = change_.second;
}

void Retainer::Send() {
  if (retained_.empty() || retained_.back().number != change_.second) retained_.push_back({change_.second});
  retained_.back().bytes += change_.block.size();
  retained_bytes_ += change_.block.size();
  Bytes encoded;
  Encoder{encoded}(mailbox::AsideChange{.retention = change_});
  const bool is_taken = context_.uplink && context_.uplink->client().SetAside(encoded) != 0;
  if (!is_taken && !change_.block.empty()) context_.complaints.Add("The pair does not retain the program's reads.");
  change_.block.clear();
}

void Retainer::KeepAll() {
  if (!change_.block.empty()) Send();
  BeginRun();
}

// While it has copies it tells the pair of its run each second, since a new primary knows neither that nor the release.
void Retainer::Tick() {
  awake_ += std::min(context_.now - std::exchange(last_tick_, context_.now), kLongestTick);
  const auto second = static_cast<uint32_t>(awake_ / 1s);
  if (std::exchange(change_.second, second) == second || retained_bytes_ == 0) return;
  if (!context_.can_commit() || context_.succession.is_leaving()) return;
  if (!context_.unfinished.may_hold_any()) holds_none_before_ = second;
  for (; !retained_.empty(); retained_.pop_front()) {
    const Second& oldest = retained_.front();
    const bool may_be_held = oldest.number >= holds_none_before_ && retained_bytes_ <= kMostProlongedBytes;
    if (may_be_held || awake_ < (oldest.number + 1) * 1s + context_.settings.retain_for) break;
    change_.released_before = oldest.number + 1;
    retained_bytes_ -= oldest.bytes;
  }
  Send();
}

}  // namespace hitless::exec
