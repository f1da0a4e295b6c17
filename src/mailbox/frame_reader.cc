#include "mailbox/frame_reader.h"

#include <fmt/core.h>

namespace hitless::mailbox {
namespace {

// The server checks its limits once for all sends that are gathered.
constexpr size_t kMostGathered = 256;
constexpr size_t kMostGatheredBytes = 32 * kKiB;

frame::Refusal WhyUnreadable(uint8_t type) {
  if (type == frame::Attach::kType || type == frame::Ping::kType)
    return {frame::Fault::kVersion, "the application's library is too old for this gateway; upgrade it"};
  return {frame::Fault::kMalformed, fmt::format("a frame of type {} is unknown or short", type)};
}

std::shared_ptr<const SendList> ListOf(std::shared_ptr<const void> bytes, std::vector<frame::Outgoing> sends) {
  SendList list{std::move(bytes), std::move(sends)};
  list.ids.reserve(list.all.size());
  for (const frame::Outgoing& send : list.all) {
    list.ids.push_back(send.association);
    list.are_sizes_valid &= !send.payload.empty() && send.payload.size() <= sctp::kMaxMessageSize;
  }
  return std::make_shared<const SendList>(std::move(list));
}

void DecodeInto(ReadFrame& read, const RawRecord& record) {
  const std::span<uint8_t> fields = SharedBytes::Borrow(record.fields.size(), read.fields);
  std::copy(record.fields.begin(), record.fields.end(), fields.begin());
  const auto keep = [&]<typename Frame>(Frame&& decoded) {
    if constexpr (std::is_base_of_v<frame::Commit, Frame>)
      read.sends = ListOf(std::move(read.fields), std::move(decoded.sends));
    read.content.emplace<frame::FromLibrary>(std::in_place_type<Frame>, std::forward<Frame>(decoded));
    return true;
  };
  if (!VisitRecord<frame::FromLibrary>({record.type, fields}, keep)) read.content = WhyUnreadable(record.type);
}

}  // namespace

void FrameReader::Read(ByteView bytes, std::vector<ReadFrame>& frames) {
  records_.Feed(bytes);
  while (const std::optional<RawRecord> record = records_.Next()) {
    records_.set_max_record_size(frame::kMaxSize);  // The first was Hello, or the server will hang up.
    const std::optional<frame::Send> send = DecodeRecordAs<frame::Send>(*record);
    send ? Gather(*send, frames) : EndGathering(frames);
    end_ += record->encoded_size();
    if (!send) DecodeInto(frames.emplace_back(ReadFrame{end_}), *record);
    if (records_.has_copied()) EndGathering(frames);
  }
  EndGathering(frames);
  if (records_.broken())
    frames.push_back({end_, frame::Refusal{frame::Fault::kMalformed, "a frame is empty or too large"}});
}

void FrameReader::Gather(const frame::Send& send, std::vector<ReadFrame>& frames) {
  const bool has_room = gathered_.size() < kMostGathered && gathered_bytes_ < kMostGatheredBytes;
  if (!has_room || send.number != first_gathered_ + gathered_.size()) EndGathering(frames);
  if (gathered_.empty()) first_gathered_ = send.number;
  gathered_.push_back(send.outgoing);
  gathered_bytes_ += send.outgoing.payload.size();
}

void FrameReader::EndGathering(std::vector<ReadFrame>& frames) {
  if (gathered_.empty()) return;
  std::shared_ptr<const void> bytes;
  uint8_t* next = SharedBytes::Borrow(std::exchange(gathered_bytes_, 0), bytes).data();
  for (frame::Outgoing& send : gathered_) {
    uint8_t* const begin = next;
    next = std::copy(send.payload.begin(), send.payload.end(), begin);
    send.payload = {begin, next};
  }
  frames.push_back({end_, frame::Send{.number = first_gathered_}, ListOf(std::move(bytes), gathered_)});
  gathered_.clear();
}

}  // namespace hitless::mailbox
