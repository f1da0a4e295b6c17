#include "mailbox/frame_reader.h"

#include <fmt/core.h>

namespace hitless::mailbox {
namespace {

// A vector that grew by copying them would leave their views behind.
static_assert(std::is_nothrow_move_constructible_v<ReadFrame>);

frame::Refusal WhyUnreadable(uint8_t type) {
  if (type == frame::Attach::kType || type == frame::Ping::kType)
    return {frame::Fault::kVersion, "the application's library is too old for this gateway; upgrade it"};
  return {frame::Fault::kMalformed, fmt::format("a frame of type {} is unknown or short", type)};
}

void DecodeInto(ReadFrame& read, const RawRecord& record) {
  Append(read.fields, record.fields);
  const auto keep = [&]<typename Frame>(Frame&& decoded) {
    if constexpr (std::is_same_v<Frame, frame::Send>) read.payloads.emplace_back(decoded.outgoing.payload);
    if constexpr (std::is_base_of_v<frame::Commit, Frame>) {
      read.payloads.reserve(decoded.sends.size());
      for (const frame::Outgoing& send : decoded.sends) read.payloads.emplace_back(send.payload);
    }
    read.content.emplace<frame::FromLibrary>(std::in_place_type<Frame>, std::forward<Frame>(decoded));
    return true;
  };
  if (!VisitRecord<frame::FromLibrary>({record.type, read.fields}, keep)) read.content = WhyUnreadable(record.type);
}

void PrefetchStartOf(const auto& items) {
  constexpr size_t kMost = 2 * kKiB;  // The processor follows a longer run by itself.
  const auto bytes = std::as_bytes(std::span(items));
  for (size_t at = 0; at < std::min(bytes.size(), kMost); at += kCacheLine) PrefetchLine(&bytes[at]);
}

}  // namespace

void ReadFrame::Prefetch() const {
  const auto* const decoded = std::get_if<frame::FromLibrary>(&content);
  const frame::Commit* commit = std::get_if<frame::Commit>(decoded);
  if (!commit) commit = std::get_if<frame::RelayCommit>(decoded);
  if (!commit) return;
  PrefetchStartOf(commit->sends);
  PrefetchStartOf(payloads);
  if (!commit->selection) return;
  PrefetchStartOf(commit->selection->released);
  PrefetchStartOf(commit->selection->checkpoints);
}

void FrameReader::Read(ByteView bytes, std::vector<ReadFrame>& frames) {
  records_.Feed(bytes);
  while (const std::optional<RawRecord> record = records_.Next()) {
    records_.set_max_record_size(frame::kMaxSize);  // The first was Hello, or the server will hang up.
    DecodeInto(frames.emplace_back(), *record);
    frames.back().end = end_ += record->encoded_size();
  }
  if (records_.broken())
    frames.push_back({end_, frame::Refusal{frame::Fault::kMalformed, "a frame is empty or too large"}});
}

}  // namespace hitless::mailbox
